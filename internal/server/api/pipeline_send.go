package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func (c *pipelineCall) finishAppend(result dcb.AppendResult, err error) {
	p := c.pipeline
	if err == nil {
		c.result.Append = c.appendResponse.SetResult(result)
	} else if missed := getMissedRead(p.caller, c.request, err); missed != nil {
		// A lane's callback must not wait for that lane's input queue.
		go p.submitReads([]backend.ReadCall{{Request: missed, BarePosition: c.barePosition, Done: func(page dcb.ReadPage, readError error) {
			c.page = &page
			c.enqueueResult(attachMissedEvents(err, missed, page, readError))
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

// takeFinished exchanges the queued calls for the memory of buffer.
func (p *pipeline) takeFinished(buffer []*pipelineCall) (calls []*pipelineCall, notices []*tagstorev1.YieldNotice) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	calls, notices, p.finished, p.notices = p.finished, p.notices, buffer[:0], nil
	return calls, notices
}

func (p *pipeline) sendResponses(ctx context.Context) error {
	cachedInfo := p.server.info.getFresh()
	sentInfo := p.server.history.addClusterID(cachedInfo)
	client, redirect := p.server.clients.AddClient(getMobility(ctx))
	defer client.Close()
	callScope, sentToken := p.server.config.IssueCallScope(), p.server.config.GetFenceToken()
	err := p.stream.Send(&tagstorev1.PipelineResponse{
		Gateway: sentInfo, MoveTo: redirect, AppendWindow: p.getAppendWindow(), FallbackGateway: client.GetFallback(), CallScope: callScope,
		FenceToken: new(tagstorev1.FenceToken).SetToken(sentToken), ReadTagPrefixes: getCaller(p.ctx).getReadTagPrefixes(),
	})
	var calls []*pipelineCall
	var batched batchSender
	for heartbeats := time.Tick(heartbeatInterval); err == nil; {
		select {
		case <-p.sendSignal:
			var notices []*tagstorev1.YieldNotice
			calls, notices = p.takeFinished(calls)
			p.takeBatched(&batched)
			// A client needs the history of a position before the position.
			if info := p.server.history.addClusterID(sentInfo); info != sentInfo {
				sentInfo, err = info, p.sendResponse(&tagstorev1.PipelineResponse{Gateway: info})
			}
			if err = cmp.Or(err, p.sendBatched(&batched), p.sendResults(calls)); err == nil && len(notices) > 0 {
				err = p.sendResponse(&tagstorev1.PipelineResponse{YieldNotices: notices})
			}
			client.AddCalls(len(calls) + len(batched.results))
			clear(calls)
		case address := <-client.Moves:
			err = p.sendResponse(&tagstorev1.PipelineResponse{MoveTo: address})
		case <-heartbeats:
			heartbeat := &tagstorev1.PipelineResponse{FallbackGateway: client.GetFallback(), AppendWindow: p.getAppendWindow(), HasStalledPartition: p.server.hasStalledPartition()}
			if callScope == 0 {
				callScope = p.server.config.IssueCallScope()
				heartbeat.CallScope = callScope
			}
			if token := p.server.config.GetFenceToken(); token != sentToken {
				sentToken, heartbeat.FenceToken = token, new(tagstorev1.FenceToken).SetToken(token)
			}
			if info := p.server.info.latest.Load(); info != cachedInfo {
				cachedInfo, sentInfo = info, p.server.history.addClusterID(info)
				heartbeat.Gateway = sentInfo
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
	if len(calls) == 0 {
		return nil
	}
	p.observeResults(calls)
	results := make([]*tagstorev1.PipelineResult, 0, len(calls))
	size := 0
	for i, call := range calls {
		if call.err != nil {
			call.result.Error = tagstorev1.FromError(call.err)
		} else if call.page != nil {
			call.result.Read = tagstorev1.FromReadPage(*call.page)
		}
		results = append(results, &call.result)
		size += call.result.SizeVT()
		if size < tagstorev1.MaxBatchBytes && i < len(calls)-1 {
			continue
		}
		if err := p.sendResultMessage(&tagstorev1.PipelineResponse{Results: results}, size); err != nil {
			return err
		}
		p.releaseCalls(calls[i+1-len(results) : i+1])
		results, size = results[len(results):], 0
	}
	return nil
}

// sendResultMessage sends a PipelineResponse of size bytes, which may be encoded.
func (p *pipeline) sendResultMessage(message any, size int) error {
	err := p.account.Send(func() error { return p.stream.SendMsg(message) })
	if err == nil && size > writeQuotaBytes {
		// gRPC has only queued the results. They keep their credit until a further message fits behind them.
		err = p.sendResponse(new(tagstorev1.PipelineResponse))
	}
	return err
}

func (p *pipeline) sendResponse(response *tagstorev1.PipelineResponse) error {
	return p.account.Send(func() error { return p.stream.Send(response) })
}

func (s *Server) hasStalledPartition() bool {
	return slices.ContainsFunc(s.config.Lanes, func(lane backend.Backend) bool {
		reporter, isReporter := lane.(backend.StallReporter)
		return isReporter && reporter.HasStalledPartition()
	})
}

func (p *pipeline) getAppendWindow() uint32 {
	return uint32(max(p.appendCredit.GetAllowance()/p.meanAppendCost.Load(), 1))
}

// observeResults reports the latencies of finished calls to the metrics and the pools.
func (p *pipeline) observeResults(calls []*pipelineCall) {
	now := time.Now()
	var appends, reads credit.LeastLatency
	for _, c := range calls {
		latency := now.Sub(c.startTime)
		if c.metrics != nil {
			c.metrics.observeCall(latency, c.err)
		}
		if c.err == nil && c.credit == p.appendCredit {
			appends.RecordLatency(latency)
		} else if c.err == nil && c.credit == p.readCredit {
			reads.RecordLatency(latency)
		}
	}
	p.server.pools.appends.RecordLatency(appends.TakeLatency(), now)
	p.server.pools.reads.RecordLatency(reads.TakeLatency(), now)
}

// releaseCalls frees the credit, the pages and the memory of sent calls.
func (p *pipeline) releaseCalls(calls []*pipelineCall) {
	var cost int64
	for i, c := range calls {
		if cost += c.cost; i == len(calls)-1 || calls[i+1].credit != c.credit {
			c.credit.Release(cost)
			cost = 0
		}
		if c.mapCost > 0 {
			p.mapCredit.Release(c.mapCost)
		}
		p.account.ReleasePage(c.page)
		c.recycleMemory()
	}
	p.unanswered.Release(int64(len(calls)))
}
