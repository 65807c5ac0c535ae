package api

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

// The field numbers of PipelineRequest.calls, clock_ms and cluster_id, and of PipelineCall.id.
const (
	callsFieldNumber   = 1
	clockFieldNumber   = 2
	clusterFieldNumber = 3
	callIDFieldNumber  = 1
)

const (
	// maxCollectedAppends bounds the appends that wait for the rest of their batch to be decoded.
	maxCollectedAppends = 512
	// meanCostSampleCount is the length of the moving average in meanAppendCost.
	meanCostSampleCount = 64
	// maxClockMilliseconds keeps a client's time from overflowing.
	maxClockMilliseconds = 1 << 42
)

func convertClock(milliseconds uint64) time.Duration {
	return time.Duration(min(milliseconds, maxClockMilliseconds)) * time.Millisecond
}

// receiveCalls decodes a batch call by call, so that the stream's credit also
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
		// The decoders and batches copy what they keep.
		batch.Free()
		batch = nil
	}
}

func (p *pipeline) startCalls(ctx context.Context, batch []byte) error {
	defer p.submitCalls()
	p.now = time.Now()
	p.receivedAt, p.clockOrigin = p.now, p.now.Add(-convertClock(findVarint(batch, clockFieldNumber)))
	if p.namedClusterID == "" {
		named := string(findField(batch, clusterFieldNumber))
		if err := dcb.CheckClusterID(named, p.server.history.getClusterID()); err != nil {
			// The stream ends without an Error detail, which would apply to its unanswered calls.
			return status.Error(codes.FailedPrecondition, err.Error())
		}
		p.namedClusterID = named
	}
	for len(batch) > 0 {
		number, encoded, malformed := consumeField(&batch)
		if malformed != nil {
			return status.Error(codes.InvalidArgument, malformed.Message)
		}
		if number != callsFieldNumber || p.addToBatch(encoded, len(batch)) {
			continue
		}
		call := p.newCall()
		decoded, err := p.decodeCall(call, encoded)
		if p.collector.hasChainMember && isChainMember(decoded.append) {
			// The members of a chain must reach the lane in order.
			p.submitCalls()
		}
		if err := p.startCall(ctx, call, len(encoded), decoded, err); err != nil {
			return err
		}
	}
	return nil
}

// startCall waits for credit, and then collects call or answers it with failure. It fails only when ctx ends.
func (p *pipeline) startCall(ctx context.Context, call *pipelineCall, size int, decoded decodedCall, failure error) error {
	account, cost := p.estimateCost(decoded)
	call.credit, call.cost = account, int64(max(cost, 2*size))
	switch {
	// An invalid release has an answer, which needs credit.
	case decoded.release != nil && decoded.release.Validate() == nil:
		call.cost = 0
	case decoded.lock != nil:
		// Lock requests keep their credit until releases arrive, so a paused stream could wait for itself.
		if failure = account.Charge(call.cost); failure != nil {
			call.cost = 0
		}
	// An admitted HTTP batch may exceed the window.
	case !account.TryAcquire(call.cost) && (p.stream != nil || account.Charge(call.cost) != nil):
		p.submitCalls()
		if account.Acquire(ctx, call.cost, 0) != nil {
			return context.Canceled
		}
		p.now = time.Now()
	}
	if !p.unanswered.TryAcquire(1) {
		p.submitCalls()
		<-ctx.Done()
		return ctx.Err()
	}
	if call.startTime = p.now; failure == nil {
		failure = p.admitCall(call, decoded)
	}
	if failure != nil {
		call.enqueueResult(failure)
	} else if len(p.appends)+len(p.checks) == maxCollectedAppends {
		p.submitCalls()
	}
	return nil
}

// decodedCall has one request, or none if decoding failed.
type decodedCall struct {
	append  *dcb.AppendRequest
	check   *dcb.CheckRequest
	read    *dcb.ReadRequest
	count   *dcb.CountRequest
	key     *dcb.KeyRequest
	lock    *dcb.LockRequest
	release *dcb.LockRelease
}

func (p *pipeline) estimateCost(d decodedCall) (account *credit.Account, cost int) {
	switch {
	case d.append != nil:
		return p.selectAppendCredit(estimateAppendCost(d.append))
	case d.check != nil:
		return p.selectAppendCredit(estimateCheckCost(d.check))
	case d.read != nil:
		return p.readCredit, estimateReadCost(d.read)
	case d.count != nil:
		return p.readCredit, callCost + estimateItemsCost(d.count.Items)
	case d.key != nil:
		return p.readCredit, receiptCost
	case d.lock != nil:
		// The read of the missed events is charged when it starts.
		return p.otherCredit, 2 * callCost
	default:
		return p.otherCredit, callCost
	}
}

// selectAppendCredit adds cost to meanAppendCost, and returns it with its account.
func (p *pipeline) selectAppendCredit(cost int) (*credit.Account, int) {
	mean := p.meanAppendCost.Load()
	p.meanAppendCost.Store(mean + (int64(cost)-mean)/meanCostSampleCount)
	if cost >= minLargeAppendCost {
		return p.largeAppendCredit, cost
	}
	return p.appendCredit, cost
}

// reserveMaps is upload.reserveMaps for one call of a stream.
func (c *pipelineCall) reserveMaps(entryCount int) error {
	if entryCount < minReservedMapEntries {
		return nil
	}
	p, cost := c.pipeline, memory.EstimateMapBytes(entryCount)
	// The collected calls may hold the credit.
	p.submitCalls()
	err := p.mapCredit.Acquire(p.ctx, cost, 0)
	if p.now = time.Now(); err == nil {
		c.mapCost = cost
	}
	return err
}

func (p *pipeline) decodeCall(call *pipelineCall, encoded []byte) (decoded decodedCall, err error) {
	message, metrics := &p.message, p.server.metrics
	if decoded.append = decodeSmallAppend(encoded, call); decoded.append != nil {
		call.metrics = metrics.appends
		return decoded, nil
	}
	defer message.Reset()
	if err := decodeMessage(encoded, message, call.reserveMaps); err != nil {
		call.result.Id = findVarint(encoded, callIDFieldNumber)
		return decoded, err
	}
	call.result.Id, call.deadlineMilliseconds, call.traceParent = message.Id, message.DeadlineMs, copySampledParent(message.Traceparent)
	switch {
	case countSetFields(message.Append != nil, message.Check != nil, message.Read != nil, message.Count != nil, message.LookupKey != nil,
		message.AcquireLock != nil, message.ReleaseLock != nil) != 1:
		err = dcb.Errorf(dcb.CodeInvalidArgument, "call %d must have exactly one of append, check, read, count, lookupKey, acquireLock and releaseLock", message.Id)
	case message.Append != nil:
		call.metrics = metrics.appends
		decoded.append, err = message.Append.ToDCB()
	case message.Check != nil:
		call.metrics = metrics.checks
		decoded.check, err = message.Check.ToDCB()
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
	case decoded.check != nil:
		return collectCall(call, &p.checks, getCheckRight(decoded.check), decoded.check, call.finishCheck)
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

func (c *pipelineCall) admitRequest(right Right, request interface{ Validate() error }) (err error) {
	p := c.pipeline
	c.barePosition, err = p.server.admitPositions(p.caller, p.namedClusterID, right, request)
	return err
}

func collectCall[Request interface{ Validate() error }, Result any](
	call *pipelineCall, calls *[]backend.Call[Request, Result], right Right, request Request, done func(Result, error),
) error {
	if err := call.admitRequest(right, request); err != nil {
		return err
	}
	p := call.pipeline
	collected := backend.Call[Request, Result]{
		Request: request, Done: done, Caller: p.lockClient.Caller, Context: p.ctx, ReceivedAt: p.receivedAt,
		BarePosition: call.barePosition, IsPipelined: p.stream != nil, TraceParent: call.traceParent,
	}
	if call.deadlineMilliseconds != 0 {
		if collected.Timeout = convertClock(call.deadlineMilliseconds) - p.now.Sub(p.clockOrigin); collected.Timeout <= 0 {
			return backend.ErrCallEnded
		}
	}
	*calls = append(*calls, collected)
	return nil
}

func (p *pipeline) submitCalls() {
	if p.lane == nil {
		return
	}
	if len(p.appends)+len(p.checks) > 0 && p.appendCredit.GetConnectionCredit() <= credit.MaxLightBytes {
		for index := range p.appends {
			p.appends[index].IsLight = true
		}
		for index := range p.checks {
			p.checks[index].IsLight = true
		}
	}
	flushCalls(&p.appends, p.lane.SubmitAppends)
	flushCalls(&p.checks, p.lane.SubmitChecks)
	if c := &p.collector; !c.hasChainMember {
		flushCalls(&p.locks, p.lane.SubmitLocks)
	} else if c.earlierLockCount > 0 {
		p.lane.SubmitLocks(p.locks[:c.earlierLockCount])
		p.locks = slices.Delete(p.locks, 0, c.earlierLockCount)
	}
	flushCalls(&p.reads, p.submitReads)
	flushCalls(&p.counts, p.lane.SubmitCounts)
	flushCalls(&p.keyLookups, p.lane.SubmitKeyLookups)
	// The batch may wait for credit, which the other calls hold.
	p.submitBatch()
	flushCalls(&p.locks, p.lane.SubmitLocks)
}

func flushCalls[Call any](calls *[]Call, submit func([]Call)) {
	if len(*calls) > 0 {
		submit(*calls)
		clear(*calls)
		*calls = (*calls)[:0]
	}
}
