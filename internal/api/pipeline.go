package api

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/backend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// maxInFlightCost bounds the calls of one stream whose results are unsent.
	// At the bound the stream is not read, and flow control blocks the client.
	// A call costs its size plus one of the amounts below, which allows at most
	// 32,768 appends, or 2,048 calls that can return a page.
	maxInFlightCost = 64 << 20
	plainCallCost   = 2 << 10
	pageCallCost    = 32 << 10
)

// pipeline serves one Pipeline stream. One goroutine receives calls and submits
// them, in order, to one lane. The lane's callbacks queue the outcomes. A second
// goroutine converts and sends whatever has been queued since its last send.
type pipeline struct {
	server   *Server
	stream   tagstorev1.EventStore_PipelineServer
	caller   *Token
	capacity *semaphore.Weighted

	// lane is chosen at the first call, so streams used only for discovery do not skew the spread.
	lane backend.Backend
	// The receiver collects admitted calls here.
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
}

func (s *Server) servePipeline(stream tagstorev1.EventStore_PipelineServer) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	p := &pipeline{
		server: s, stream: stream, caller: getCaller(ctx),
		capacity: semaphore.NewWeighted(maxInFlightCost), sendSignal: make(chan struct{}, 1),
	}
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

func (p *pipeline) receiveCalls(ctx context.Context) error {
	for {
		batch, err := p.stream.Recv()
		if err != nil {
			return err
		}
		if p.lane == nil {
			p.lane = p.server.selectLane(&p.server.pipelineCount)
		}
		now := time.Now()
		for _, message := range batch.Calls {
			call := &pipelineCall{pipeline: p, cost: getCallCost(message), startTime: now}
			call.result.Id = message.Id
			if !p.capacity.TryAcquire(call.cost) {
				p.submitCalls()
				if err := p.capacity.Acquire(ctx, call.cost); err != nil {
					return err
				}
			}
			if err := p.admitCall(call, message); err != nil {
				call.enqueueResult(err)
			}
		}
		p.submitCalls()
	}
}

func getCallCost(message *tagstorev1.PipelineCall) int64 {
	if message.Read != nil || message.Append.GetReturnMissedEvents() {
		return int64(message.SizeVT()) + pageCallCost
	}
	return int64(message.SizeVT()) + plainCallCost
}

func (p *pipeline) admitCall(call *pipelineCall, message *tagstorev1.PipelineCall) (err error) {
	metrics := p.server.metrics
	switch hasAppend, hasRead, hasCount := message.Append != nil, message.Read != nil, message.Count != nil; {
	case hasAppend && !hasRead && !hasCount:
		call.metrics = metrics.appends
		if call.request, err = message.Append.ToDCB(); err != nil {
			return err
		}
		return collectCall(p, &p.appends, RightAppend, call.request, call.finishAppend)
	case hasRead && !hasAppend && !hasCount:
		call.metrics = metrics.reads
		return collectCall(p, &p.reads, RightRead, message.Read.ToDCB(), call.finishRead)
	case hasCount && !hasAppend && !hasRead:
		call.metrics = metrics.counts
		return collectCall(p, &p.counts, RightRead, message.Count.ToDCB(), call.finishCount)
	default:
		return dcb.Errorf(dcb.CodeInvalidArgument, "call %d must have exactly one of append, read and count", message.Id)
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
		flushCalls(&p.reads, p.lane.SubmitReads)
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
		c.result.Append = tagstorev1.FromAppendResult(result)
	} else if missed := p.server.handleConflict(p.caller, c.request, err); missed != nil {
		// A lane's callback must not wait for that lane's input queue.
		go p.lane.SubmitReads([]backend.ReadCall{{Request: missed, Done: func(page dcb.ReadPage, readError error) {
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
	c.err = err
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
	for heartbeats := time.Tick(heartbeatInterval); err == nil; {
		select {
		case <-p.sendSignal:
			p.mutex.Lock()
			calls, p.finished = p.finished, calls[:0]
			p.mutex.Unlock()
			err = p.sendResults(calls)
			clear(calls)
		case <-heartbeats:
			heartbeat := new(tagstorev1.PipelineResponse)
			if info := p.server.info.latest.Load(); info != sentInfo {
				heartbeat.Gateway, sentInfo = info, info
			}
			p.server.info.startRefresh()
			err = p.stream.Send(heartbeat)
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
		if err := p.stream.Send(&tagstorev1.PipelineResponse{Results: results}); err != nil {
			return err
		}
		p.capacity.Release(cost)
		results, size, cost = results[len(results):], 0, 0
	}
	return nil
}
