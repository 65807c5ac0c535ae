package simulation

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/contract/pacing"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/driver"
	"github.com/wildgate/tagstore/internal/decide/router"
	"github.com/wildgate/tagstore/internal/decide/totals"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// application is one process of a user. It hosts the production machine, as a driver.Driver does.
type application struct {
	*cluster
	suspender
	name    string
	decider *decider
	// uplink and downlink are paused while the process is cut off.
	uplink, downlink suspender
	streams          []*stream
	client           pipelineClient

	machine *driver.Machine
	// executor and router are those of machine.
	executor       *decide.Executor
	router         *router.Router
	decoder        router.Decoder
	routingStreams map[router.SessionID]*routingStream
	// evaluationDelay is the mean round trip to a remote worker, or 0. Inputs arrive meanwhile.
	evaluationDelay time.Duration
	isEvaluating    bool
	// flushAt is the earliest flush that is scheduled, in the cluster's time.
	flushAt, startedAt, tickedAt time.Duration
	// Each run and each folded event occupies the process for its cost, from busySince to busyUntil.
	runCost, eventCost, busySince, busyUntil, processorTime time.Duration
	// calls are the unanswered ones.
	calls         []*decisionCall
	subscriptions []*clientSubscription
	// estimates and foldVersions belong to the direct calls.
	estimates    *totals.Estimates
	foldVersions map[string]foldVersion
}

func (c *cluster) startApplication(rules *decider) *application {
	all := &c.applications
	all.startCount++
	a := &application{
		cluster: c, name: fmt.Sprintf("a%d", all.startCount), decider: rules, routingStreams: map[router.SessionID]*routingStream{},
		flushAt: decide.Never, startedAt: c.now, runCost: all.runCost, eventCost: all.eventCost,
		evaluationDelay: drawElement(c.random, 0, 0, all.evaluationDelay),
		client:          pipelineClient{retryTimeout: all.retryTimeout, caller: backend.Caller{ID: drawElement[uint64](c.random, 0, 0, 0, 0, 0, 0, 0, 1), MayRead: true}},
	}
	a.estimates, a.foldVersions = totals.NewEstimates(all.estimateCount), map[string]foldVersion{}
	if all.isUniform {
		a.client.caller.ID = 0
		for kind := range rules.folds {
			rules.folds[kind].IsPortable = true
		}
	}
	c.writeTrace("%s starts with decider %s %s", a.name, rules.name, rules.version)
	config := all.executor
	config.Random, config.CodeHash, config.StateCodec = c.random, rules.codeHash, rules
	config.Probe = func(name string) {
		c.counters[name]++
		c.writeTrace("%s probe %s", a.name, name)
	}
	routing := router.Config{
		OwnerCount: all.ownerCount, DisableForwarding: c.drawPercent(all.unroutedPercent),
		EncodeCommand: encodeCommand, EncodeResult: encodeResult,
	}
	if all.isIsolated {
		driver.IsolateMember(&config, &routing)
	}
	a.machine = driver.NewMachine(driver.Host{SendRequests: a.sendRequests, ApplyRouting: a.applyRouting, DeliverAnswer: a.deliverAnswer}, config, routing)
	a.executor, a.router = a.machine.Executor, a.machine.Router
	a.decoder = router.Decoder{DecodeResult: decodeResult, DecodeCommand: func(data []byte) (any, []decide.Item, error) {
		c.counters["decision.forwarded"]++
		return c.decodeCommand(data)
	}}
	all.running = append(all.running, a)
	a.runStep(a.runTicks)
	return a
}

func (a *application) getTime() time.Duration { return a.now - a.startedAt }

// pauseProcess also stands for the stall meter of a driver.
func (a *application) pauseProcess() (resume func()) {
	pausedAt, resumeProcess := a.now, a.suspender.pauseProcess()
	return func() {
		a.router.RecordStall(a.now - pausedAt)
		resumeProcess()
	}
}

// runStep runs step as an input. The steps that follow within the cluster's flush delay share one flush.
func (a *application) runStep(step func()) {
	a.runUnlessSuspended(func() {
		a.router.SetTime(a.getTime())
		step()
		a.scheduleFlush(a.now + a.addJitter(a.settings.flushDelay))
	})
}

func (a *application) scheduleStep(delay time.Duration, step func()) {
	a.scheduleAction(delay, func() { a.runStep(step) })
}

func (a *application) runTicks() {
	a.streams = slices.DeleteFunc(a.streams, func(s *stream) bool {
		if s.gateway.hasEnded && !s.isClosed && a.drawOneIn(2) {
			s.resetStream()
		}
		return s.isClosed
	})
	if a.checkSessions(); a.client.current != nil {
		a.router.SetAppendAddress(string(a.client.current.gateway.node.info.ID))
	}
	if a.now-a.tickedAt >= a.router.GetTickInterval() {
		a.tickedAt = a.now
		a.router.Tick()
	}
	// The goroutines of a driver's streams send these heartbeats, until its loop counts as blocked.
	const maxFlushInterval = 2 * time.Second
	if a.now < min(a.busyUntil, a.busySince+maxFlushInterval) {
		for _, id := range slices.Sorted(maps.Keys(a.routingStreams)) {
			if s := a.routingStreams[id]; s.session != nil {
				s.sendMemberFrame(&tagstorev1.MemberFrame{SentAt: int64(a.getTime())})
			}
		}
	}
	a.maintainSubscriptions()
	a.scheduleStep(pacing.HeartbeatInterval, a.runTicks)
}

func (a *application) scheduleFlush(at time.Duration) {
	if at = max(at, a.busyUntil); at >= a.flushAt {
		return
	}
	a.flushAt = at
	a.scheduleAction(at-a.now, func() {
		a.runUnlessSuspended(func() {
			if a.flushAt != at {
				return
			}
			if a.flushAt = decide.Never; !a.isEvaluating {
				a.runLoopIteration()
			}
		})
	})
}

func (a *application) runLoopIteration() {
	a.router.SetTime(a.getTime())
	batch, flushAt := a.machine.Flush(a.getTime())
	switch {
	case a.machine.IsStopped():
		// The driver, not its machine, waits for the direct calls. Here they end with their process.
		if index := slices.IndexFunc(a.calls, func(call *decisionCall) bool { return call.direct == nil }); index >= 0 {
			a.reportViolation("%s has closed without answering %v", a.name, a.calls[index])
		}
		a.endApplication(true)
	case batch != nil && a.evaluationDelay == 0:
		a.evaluateBatch(batch)
	case batch != nil:
		a.isEvaluating = true
		a.scheduleStep(a.addJitter(a.evaluationDelay), func() {
			a.evaluateBatch(batch)
			a.isEvaluating = false
		})
	}
	if flushAt != decide.Never {
		a.scheduleFlush(max(a.now, a.startedAt+flushAt))
	}
}

func (a *application) chargeProcessor(batch *decide.Batch) {
	cost := time.Duration(len(batch.Runs)) * a.runCost
	for _, slot := range batch.Slots {
		cost += time.Duration(len(slot.Events)) * a.eventCost
	}
	a.busySince, a.busyUntil, a.processorTime = a.now, a.now+cost, a.processorTime+cost
}

// evaluateBatch rarely fails to fold the events of a read.
func (a *application) evaluateBatch(batch *decide.Batch) {
	a.chargeProcessor(batch)
	batch.Evaluate(a.decider)
	for index := range batch.Slots {
		if slot := &batch.Slots[index]; len(slot.Events) > 0 && a.clients.isRunning && a.drawPercent(a.applications.foldErrorPercent) {
			slot.State, slot.Err = nil, errFoldFailed
		}
	}
}

func (a *application) applyRouting(output *router.Output) {
	for _, opening := range output.Opened {
		if s := a.openRoutingStream(opening); s != nil {
			a.routingStreams[opening.ID] = s
		} else {
			a.scheduleStep(a.settings.networkLatency, func() { a.router.EndSession(opening.ID) })
		}
	}
	for _, outgoing := range output.Frames {
		a.routingStreams[outgoing.ID].sendMemberFrame(outgoing.Frame)
	}
	for _, id := range output.Closed {
		if s := a.routingStreams[id]; s != nil {
			s.closeStream()
			delete(a.routingStreams, id)
		}
	}
	if output.NeedsProbe {
		a.startCount(&dcb.CountRequest{}, func(_ dcb.CountResult, err error) { a.router.CompleteProbe(err) })
	}
}

func (a *application) sendRequests(requests []decide.Request) {
	for _, request := range requests {
		all := &a.applications
		if all.requestCost == 0 {
			a.sendRequest(request)
			continue
		}
		cost := all.requestCost
		if _, isAppend := request.(*decide.Append); !isAppend {
			cost /= 4
		}
		all.storeBusyUntil = max(all.storeBusyUntil, a.now) + cost
		a.scheduleStep(all.storeBusyUntil-a.now, func() { a.sendRequest(request) })
	}
}

// copyQuery stands for the client's encoding. A delayed send may reach its gateway after a resend has been answered, when the executor may reuse the tags.
func copyQuery(query dcb.Query) dcb.Query {
	query.Items = slices.Clone(query.Items)
	for index, item := range query.Items {
		query.Items[index].Tags = slices.Clone(item.Tags)
	}
	return query
}

func (a *application) sendRequest(request decide.Request) {
	switch r := request.(type) {
	case *decide.Append:
		sent := r.BuildRequest(new(decide.AppendBuffer))
		sent.Limits = copyLimits(sent.Limits)
		var original dcb.Query
		if sent.Condition != nil {
			original = sent.Condition.FailIfEventsMatch
			sent.Condition.FailIfEventsMatch = copyQuery(original)
		}
		a.traceValue("sends an append", sent)
		record := a.recordDecisionAppend(sent)
		a.startAppend(sent, func(result dcb.AppendResult, err error) {
			a.writeTrace("%s append %q: %+v %v", a.name, sent.IdempotencyKey, result, err)
			if sent.Condition != nil && !reflect.DeepEqual(sent.Condition.FailIfEventsMatch, original) {
				a.reportViolation("%s has changed the condition of an append in flight from %v to %v", a.name, sent.Condition.FailIfEventsMatch, original)
			}
			record(result, err)
			r.Result, r.Err = result, err
			a.completeRequest(r)
		})
	case *decide.Read:
		sent := r.Request
		sent.Query = copyQuery(sent.Query)
		a.startRead(&sent, func(page dcb.ReadPage, err error) {
			if !reflect.DeepEqual(sent.Query, r.Request.Query) {
				a.reportViolation("%s has changed the query of a read in flight from %v to %v", a.name, sent.Query, r.Request.Query)
			}
			r.Page, r.Err = page, err
			a.completeRequest(r)
		})
	case *decide.Lookup:
		if r.Request.Fence {
			a.applications.recordFence(r.Request.IdempotencyKey, r.Request.CallID)
		}
		a.startKeyLookup(&r.Request, func(status dcb.KeyStatus, err error) {
			r.Status, r.Err = status, err
			a.completeRequest(r)
		})
	case *decide.Acquisition:
		a.startLockRequest(&r.Request, func(grant dcb.LockGrant, err error) {
			r.Grant, r.Err = grant, err
			a.completeRequest(r)
		})
	case *decide.Release:
		a.traceValue("releases a lock", r)
		a.sendLockRelease(&r.Request)
	}
}

func (a *application) completeRequest(request decide.Request) {
	a.traceValue("completes a request", request)
	a.executor.Complete(request)
}

func (a *application) traceValue(action string, value any) {
	if a.trace != nil {
		a.writeTrace("%s %s: %.*s", a.name, action, maxTracedMessageLength, describeValue(value))
	}
}

// closeApplication starts a graceful end.
func (a *application) closeApplication() {
	a.runStep(func() { a.machine.Drain(a.getTime()) })
}

// endApplication ends the process at once. The loss of its machine closes no stream.
func (a *application) endApplication(closesStreams bool) {
	a.writeTrace("%s stops", a.name)
	a.hasEnded = true
	a.applications.running = slices.DeleteFunc(a.applications.running, func(other *application) bool { return other == a })
	for _, call := range a.calls {
		call.endedAt = min(call.endedAt, a.now)
	}
	for _, s := range a.streams {
		if closesStreams {
			s.closeStream()
		}
	}
}
