package api

import (
	"context"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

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
		p.wakeSender()
	}
}

func (p *pipeline) wakeSender() {
	select {
	case p.sendSignal <- struct{}{}:
	default:
	}
}

func (p *pipeline) sendResponses(ctx context.Context) error {
	sentInfo := p.server.info.getFresh()
	client, redirect := p.server.clients.AddClient(getMobility(ctx))
	defer client.Close()
	err := p.stream.Send(&tagstorev1.PipelineResponse{Gateway: sentInfo, MoveTo: redirect, FallbackGateway: client.GetFallback()})
	var calls []*pipelineCall
	for heartbeats := time.Tick(heartbeatInterval); err == nil; {
		select {
		case <-p.sendSignal:
			p.mutex.Lock()
			calls, p.finished = p.finished, calls[:0]
			notices := p.notices
			p.notices = nil
			p.mutex.Unlock()
			if err = p.sendResults(calls); err == nil && len(notices) > 0 {
				err = p.sendResponse(&tagstorev1.PipelineResponse{YieldNotices: notices})
			}
			client.AddCalls(len(calls))
			clear(calls)
		case address := <-client.Moves:
			err = p.sendResponse(&tagstorev1.PipelineResponse{MoveTo: address})
		case <-heartbeats:
			heartbeat := &tagstorev1.PipelineResponse{FallbackGateway: client.GetFallback()}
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
	c.page, c.err, c.result.Read, c.result.LookupKey, c.result.AcquireLock, c.result.Error = nil, nil, nil, nil, nil, nil
}
