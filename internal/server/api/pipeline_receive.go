package api

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/server/readbudget"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// The field numbers of PipelineRequest.calls and PipelineCall.id.
const (
	callsFieldNumber  = 1
	callIDFieldNumber = 1
)

// maxSubmittedAppends bounds the appends that a stream submits between two checks of its lane's backlog.
// An append above maxUncheckedAppendBytes always causes a check.
const (
	maxSubmittedAppends     = 512
	maxUncheckedAppendBytes = 64 << 10
)

// receiveCalls decodes a batch call by call, so that the stream's capacity also
// bounds what has been decoded.
func (p *pipeline) receiveCalls(ctx context.Context) error {
	defer p.releaseAllLocks()
	var batch mem.Buffer
	for {
		if err := p.stream.RecvMsg(&batch); err != nil {
			return err
		}
		if p.lane == nil {
			p.bindLane(p.server.selectLane(&p.server.pipelineCount))
		}
		if err := p.startCalls(ctx, batch.ReadOnlyData()); err != nil {
			return err
		}
		// Both decoders copy what they keep.
		batch.Free()
		batch = nil
	}
}

func (p *pipeline) startCalls(ctx context.Context, batch []byte) error {
	defer p.submitCalls()
	for now := time.Now(); len(batch) > 0; {
		number, encoded, malformed := consumeField(&batch)
		if malformed != nil {
			return status.Error(codes.InvalidArgument, malformed.Message)
		}
		if number != callsFieldNumber {
			continue
		}
		call := &pipelineCall{pipeline: p, startTime: now}
		decoded, err := p.decodeCall(call, encoded)
		if err := p.startCall(ctx, call, len(encoded), decoded, err); err != nil {
			return err
		}
	}
	return nil
}

// startCall waits for capacity, and then collects call or answers it with failure. It fails only when ctx ends.
func (p *pipeline) startCall(ctx context.Context, call *pipelineCall, size int, decoded decodedCall, failure error) error {
	call.cost = int64(size + decoded.getResultCost())
	if !p.capacity.TryAcquire(call.cost) {
		p.submitCalls()
		if err := p.capacity.Acquire(ctx, call.cost); err != nil {
			return err
		}
	}
	if decoded.append != nil && (len(p.appends)%maxSubmittedAppends == 0 || size > maxUncheckedAppendBytes) {
		if err := p.awaitLane(ctx, size); err != nil {
			return err
		}
	}
	if failure == nil {
		failure = p.admitCall(call, decoded)
	}
	if failure != nil {
		call.enqueueResult(failure)
	}
	return nil
}

// awaitLane pauses the stream while its lane has a backlog. Flow control then keeps further
// calls in the client, whereas each refusal would cost a decoding and return as a resend.
func (p *pipeline) awaitLane(ctx context.Context, appendBytes int) error {
	if len(p.appends) > 0 {
		p.submitCalls()
	}
	if resumption := p.lane.GetResumption(appendBytes); resumption != nil {
		p.submitCalls()
		select {
		case <-resumption:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// decodedCall has one request, or none if decoding failed.
type decodedCall struct {
	append  *dcb.AppendRequest
	read    *dcb.ReadRequest
	count   *dcb.CountRequest
	key     *dcb.KeyRequest
	lock    *dcb.LockRequest
	release *dcb.LockRelease
}

func (d decodedCall) getResultCost() int {
	switch {
	case d.read != nil:
		return max(pageCallCost, readbudget.GetSmallPageBytes(d.read.Query))
	case d.append != nil && d.append.ReturnMissedEvents && d.append.Condition != nil:
		return max(pageCallCost, readbudget.GetSmallPageBytes(d.append.Condition.FailIfEventsMatch))
	case d.lock != nil:
		return max(pageCallCost, readbudget.GetSmallPageBytes(dcb.Query{Items: []dcb.QueryItem{d.lock.GetItem()}}))
	case d.key != nil:
		return keyCallCost
	default:
		return plainCallCost
	}
}

func (p *pipeline) decodeCall(call *pipelineCall, encoded []byte) (decoded decodedCall, err error) {
	message, metrics := &p.message, p.server.metrics
	if call.result.Id, call.origin, decoded.append = decodeSmallAppend(encoded); decoded.append != nil {
		call.metrics = metrics.appends
		return decoded, nil
	}
	defer message.Reset()
	if err := decodeMessage(encoded, message); err != nil {
		call.result.Id = findCallID(encoded)
		return decoded, err
	}
	call.result.Id, call.origin = message.Id, message.PositionOrigin
	switch {
	case countSetFields(message.Append != nil, message.Read != nil, message.Count != nil, message.LookupKey != nil,
		message.AcquireLock != nil, message.ReleaseLock != nil) != 1:
		err = dcb.Errorf(dcb.CodeInvalidArgument, "call %d must have exactly one of append, read, count, lookupKey, acquireLock and releaseLock", message.Id)
	case message.Append != nil:
		call.metrics = metrics.appends
		decoded.append, err = message.Append.ToDCB()
	case message.Read != nil:
		call.metrics, decoded.read = metrics.reads, message.Read.ToDCB()
	case message.Count != nil:
		call.metrics, decoded.count = metrics.counts, message.Count.ToDCB()
	case message.AcquireLock != nil:
		call.metrics, decoded.lock = metrics.locks, message.AcquireLock.ToDCB()
	case message.ReleaseLock != nil:
		decoded.release = message.ReleaseLock.ToDCB()
	default:
		call.metrics, decoded.key = metrics.keyLookups, message.LookupKey.ToDCB()
	}
	return decoded, err
}

func countSetFields(areSet ...bool) (count int) {
	for _, isSet := range areSet {
		if isSet {
			count++
		}
	}
	return count
}

func (p *pipeline) admitCall(call *pipelineCall, decoded decodedCall) error {
	switch {
	case decoded.append != nil:
		call.request = decoded.append
		return collectCall(call, &p.appends, RightAppend, decoded.append, call.finishAppend)
	case decoded.read != nil:
		return collectCall(call, &p.reads, RightRead, decoded.read, call.finishRead)
	case decoded.lock != nil:
		return p.collectLockRequest(call, decoded.lock)
	case decoded.release != nil:
		return p.collectLockRelease(call, decoded.release)
	case decoded.key != nil:
		return collectCall(call, &p.keyLookups, getKeyLookupRight(decoded.key), decoded.key, call.finishKeyLookup)
	default:
		return collectCall(call, &p.counts, RightRead, decoded.count, call.finishCount)
	}
}

func (c *pipelineCall) admitRequest(right Right, request interface{ Validate() error }) error {
	p := c.pipeline
	isHistoryNamed := c.origin == tagstorev1.PositionOrigin_POSITION_ORIGIN_THIS_CLUSTER || c.origin == 0 && p.namesHistory
	return p.server.admitPositions(p.caller, right, request, isHistoryNamed)
}

func collectCall[Request interface{ Validate() error }, Result any](
	call *pipelineCall, calls *[]backend.Call[Request, Result], right Right, request Request, done func(Result, error),
) error {
	err := call.admitRequest(right, request)
	if err == nil {
		*calls = append(*calls, backend.Call[Request, Result]{Request: request, Done: done, Caller: call.pipeline.lockClient.Caller})
	}
	return err
}

func (p *pipeline) submitCalls() {
	if p.lane != nil {
		flushCalls(&p.appends, p.lane.SubmitAppends)
		flushCalls(&p.locks, p.lane.SubmitLocks)
		flushCalls(&p.reads, p.submitReads)
		flushCalls(&p.counts, p.lane.SubmitCounts)
		flushCalls(&p.keyLookups, p.lane.SubmitKeyLookups)
	}
}

func flushCalls[Call any](calls *[]Call, submit func([]Call)) {
	if len(*calls) > 0 {
		submit(*calls)
		clear(*calls)
		*calls = (*calls)[:0]
	}
}
