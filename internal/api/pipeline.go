package api

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/backend"
	"github.com/wildgate/tagstore/internal/readbudget"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// maxInFlightCost bounds the calls of one stream whose results are unsent.
	// At the bound the stream is not read, and flow control blocks the client.
	// A call costs its size plus one of the amounts below, which allows at most
	// 32,768 appends, or 2,048 calls that can return a page. A call whose small
	// page is larger costs that instead, so one stream cannot use up the read budget.
	maxInFlightCost = 64 << 20
	plainCallCost   = 2 << 10
	pageCallCost    = 32 << 10

	// The field numbers of PipelineRequest.calls and PipelineCall.id.
	callsFieldNumber  = 1
	callIDFieldNumber = 1
)

// pipeline serves one Pipeline stream. One goroutine receives calls and submits
// them, in order, to one lane. The lane's callbacks queue the outcomes. A second
// goroutine converts and sends whatever has been queued since its last send.
type pipeline struct {
	server   *Server
	stream   tagstorev1.EventStore_PipelineServer
	caller   *Token
	capacity *semaphore.Weighted
	account  *readbudget.Account

	// lane is chosen at the first call, so streams used only for discovery do not skew the spread.
	lane        backend.Backend
	submitReads func([]backend.ReadCall)
	// The receiver decodes into message, and collects the admitted calls.
	message tagstorev1.PipelineCall
	appends []backend.AppendCall
	reads   []backend.ReadCall
	counts  []backend.CountCall

	mutex    sync.Mutex
	finished []*pipelineCall
	// sendSignal wakes the sender when finished becomes non-empty.
	sendSignal chan struct{}
}

// pipelineCall is one call from its receipt to the sending of its result.
type pipelineCall struct {
	pipeline  *pipeline
	cost      int64
	startTime time.Time
	metrics   *operationMetrics
	request   *dcb.AppendRequest
	// result gets page and err from the sender: callbacks run on the lane's
	// goroutine, where converting events would delay other calls.
	result tagstorev1.PipelineResult
	page   *dcb.ReadPage
	err    error
	// appendResponse backs result.Append.
	appendResponse tagstorev1.AppendResponse
}

func (s *Server) servePipeline(stream tagstorev1.EventStore_PipelineServer) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	p := &pipeline{
		server: s, stream: stream, caller: getCaller(ctx), account: s.openStreamAccount(ctx),
		capacity: semaphore.NewWeighted(maxInFlightCost), sendSignal: make(chan struct{}, 1),
	}
	defer p.account.Close()
	// Holding the whole capacity proves that all results were sent, and admits no further call.
	drainAndEnd := func(cause error) {
		_ = p.capacity.Acquire(ctx, maxInFlightCost) // Fails only if the stream has already ended.
		cancel(cause)
	}
	// This status has no Error detail: it says nothing about unanswered calls.
	defer context.AfterFunc(s.lifetime, func() { drainAndEnd(status.Error(codes.Unavailable, "this node is shutting down")) })()
	go func() { drainAndEnd(p.receiveCalls(ctx)) }()
	if err := p.sendResponses(ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// receiveCalls decodes a batch call by call, so that the stream's capacity also
// bounds what has been decoded.
func (p *pipeline) receiveCalls(ctx context.Context) error {
	var batch mem.Buffer
	for {
		if err := p.stream.RecvMsg(&batch); err != nil {
			return err
		}
		if p.lane == nil {
			p.lane = p.server.selectLane(&p.server.pipelineCount)
			p.submitReads = p.account.BindLane(p.lane)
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
		call.cost = int64(len(encoded) + decoded.getResultCost())
		if !p.capacity.TryAcquire(call.cost) {
			p.submitCalls()
			if err := p.capacity.Acquire(ctx, call.cost); err != nil {
				return err
			}
		}
		if err == nil {
			err = p.admitCall(call, decoded)
		}
		if err != nil {
			call.enqueueResult(err)
		}
	}
	return nil
}

// decodedCall has one request, or none if decoding failed.
type decodedCall struct {
	append *dcb.AppendRequest
	read   *dcb.ReadRequest
	count  *dcb.CountRequest
}

func (d decodedCall) getResultCost() int {
	switch {
	case d.read != nil:
		return max(pageCallCost, readbudget.GetSmallPageBytes(d.read.Query))
	case d.append != nil && d.append.ReturnMissedEvents && d.append.Condition != nil:
		return max(pageCallCost, readbudget.GetSmallPageBytes(d.append.Condition.FailIfEventsMatch))
	default:
		return plainCallCost
	}
}

func (p *pipeline) decodeCall(call *pipelineCall, encoded []byte) (decoded decodedCall, err error) {
	message, metrics := &p.message, p.server.metrics
	if call.result.Id, decoded.append = decodeSmallAppend(encoded); decoded.append != nil {
		call.metrics = metrics.appends
		return decoded, nil
	}
	defer message.Reset()
	if err := decodeMessage(encoded, message); err != nil {
		call.result.Id = findCallID(encoded)
		return decoded, err
	}
	call.result.Id = message.Id
	switch hasAppend, hasRead, hasCount := message.Append != nil, message.Read != nil, message.Count != nil; {
	case hasAppend && !hasRead && !hasCount:
		call.metrics = metrics.appends
		decoded.append, err = message.Append.ToDCB()
	case hasRead && !hasAppend && !hasCount:
		call.metrics, decoded.read = metrics.reads, message.Read.ToDCB()
	case hasCount && !hasAppend && !hasRead:
		call.metrics, decoded.count = metrics.counts, message.Count.ToDCB()
	default:
		err = dcb.Errorf(dcb.CodeInvalidArgument, "call %d must have exactly one of append, read and count", message.Id)
	}
	return decoded, err
}

func (p *pipeline) admitCall(call *pipelineCall, decoded decodedCall) error {
	switch {
	case decoded.append != nil:
		call.request = decoded.append
		return collectCall(p, &p.appends, RightAppend, decoded.append, call.finishAppend)
	case decoded.read != nil:
		return collectCall(p, &p.reads, RightRead, decoded.read, call.finishRead)
	default:
		return collectCall(p, &p.counts, RightRead, decoded.count, call.finishCount)
	}
}

func collectCall[Request interface{ Validate() error }, Result any](
	p *pipeline, calls *[]backend.Call[Request, Result], right Right, request Request, done func(Result, error),
) error {
	err := p.server.admitRequest(p.caller, right, request)
	if err == nil {
		*calls = append(*calls, backend.Call[Request, Result]{Request: request, Done: done})
	}
	return err
}

func (p *pipeline) submitCalls() {
	if p.lane != nil {
		flushCalls(&p.appends, p.lane.SubmitAppends)
		flushCalls(&p.reads, p.submitReads)
		flushCalls(&p.counts, p.lane.SubmitCounts)
	}
}

func flushCalls[Call any](calls *[]Call, submit func([]Call)) {
	if len(*calls) > 0 {
		submit(*calls)
		clear(*calls)
		*calls = (*calls)[:0]
	}
}

func (c *pipelineCall) finishAppend(result dcb.AppendResult, err error) {
	p := c.pipeline
	if err == nil {
		c.result.Append = c.appendResponse.SetResult(result)
	} else if missed := p.server.handleConflict(p.caller, c.request, err); missed != nil {
		// A lane's callback must not wait for that lane's input queue.
		go p.submitReads([]backend.ReadCall{{Request: missed, Done: func(page dcb.ReadPage, readError error) {
			c.page = &page
			c.enqueueResult(attachMissedEvents(err, page, readError))
		}}})
		return
	}
	c.enqueueResult(err)
}

func (c *pipelineCall) finishRead(page dcb.ReadPage, err error) {
	c.page = &page
	c.enqueueResult(err)
}

func (c *pipelineCall) finishCount(result dcb.CountResult, err error) {
	if err == nil {
		c.result.Count = tagstorev1.FromCountResult(result)
	}
	c.enqueueResult(err)
}

// enqueueResult queues the call for the sender. err is nil after a success.
func (c *pipelineCall) enqueueResult(err error) {
	c.err, c.request = err, nil
	p := c.pipeline
	p.mutex.Lock()
	p.finished = append(p.finished, c)
	isFirst := len(p.finished) == 1
	p.mutex.Unlock()
	if isFirst {
		select {
		case p.sendSignal <- struct{}{}:
		default:
		}
	}
}

func (p *pipeline) sendResponses(ctx context.Context) error {
	sentInfo := p.server.info.getFresh()
	err := p.stream.Send(&tagstorev1.PipelineResponse{Gateway: sentInfo})
	var calls []*pipelineCall
	sample := rateSample{startTime: time.Now()}
	for heartbeats := time.Tick(heartbeatInterval); err == nil; {
		select {
		case <-p.sendSignal:
			p.mutex.Lock()
			calls, p.finished = p.finished, calls[:0]
			p.mutex.Unlock()
			err = p.sendResults(calls)
			sample.callCount += len(calls)
			clear(calls)
		case <-heartbeats:
			heartbeat := &tagstorev1.PipelineResponse{ShouldMove: p.server.imbalance.checkStream(&sample, time.Now())}
			if info := p.server.info.latest.Load(); info != sentInfo {
				heartbeat.Gateway, sentInfo = info, info
			}
			p.server.info.startRefresh()
			err = p.sendResponse(heartbeat)
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return err
}

func (p *pipeline) sendResults(calls []*pipelineCall) error {
	now := time.Now()
	results := make([]*tagstorev1.PipelineResult, 0, len(calls))
	size, cost := 0, int64(0)
	for i, call := range calls {
		if call.err != nil {
			call.result.Error = tagstorev1.FromError(call.err)
		} else if call.page != nil {
			call.result.Read = tagstorev1.FromReadPage(*call.page)
		}
		if call.metrics != nil {
			call.metrics.observeCall(now.Sub(call.startTime), call.err)
		}
		results = append(results, &call.result)
		size, cost = size+call.result.SizeVT(), cost+call.cost
		if size < tagstorev1.MaxBatchBytes && i < len(calls)-1 {
			continue
		}
		if err := p.sendResponse(&tagstorev1.PipelineResponse{Results: results}); err != nil {
			return err
		}
		for _, sent := range calls[i+1-len(results) : i+1] {
			sent.releaseResult()
		}
		p.capacity.Release(cost)
		results, size, cost = results[len(results):], 0, 0
	}
	return nil
}

func (p *pipeline) sendResponse(response *tagstorev1.PipelineResponse) error {
	return p.account.Send(func() error { return p.stream.Send(response) })
}

// releaseResult frees the page of a sent call, while the sender still refers to the call.
func (c *pipelineCall) releaseResult() {
	c.pipeline.account.ReleasePage(c.page)
	c.page, c.err, c.result.Read, c.result.Error = nil, nil, nil, nil
}
