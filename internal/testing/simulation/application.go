package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/router"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// drainTimeout bounds how long a closing application waits for its commands.
const drainTimeout = 2 * time.Second

var errClosed = errors.New("the decider is closed")

// application is one process of a user. It hosts the production executor and router, as package driver does.
type application struct {
	*cluster
	suspender
	name    string
	decider *decider
	// uplink and downlink are paused while the process is cut off.
	uplink, downlink suspender
	streams          []*stream
	client           pipelineClient

	executor       *decide.Executor
	router         *router.Router
	decoder        router.Decoder
	routingStreams map[router.SessionID]*routingStream
	// evaluationDelay is the mean round trip to a remote worker, or 0. Inputs arrive meanwhile.
	evaluationDelay time.Duration
	isEvaluating    bool
	// flushAt is the earliest flush that is scheduled, in the cluster's time.
	flushAt, startedAt time.Duration
	// drainDeadline is decide.Never until the application closes.
	drainDeadline time.Duration
	// calls are the unanswered ones.
	calls         []*decisionCall
	subscriptions []*clientSubscription
}

func (c *cluster) startApplication(rules *decider) *application {
	all := &c.applications
	all.startCount++
	a := &application{
		cluster: c, name: fmt.Sprintf("a%d", all.startCount), decider: rules, routingStreams: map[router.SessionID]*routingStream{},
		flushAt: decide.Never, startedAt: c.now, drainDeadline: decide.Never,
		evaluationDelay: drawElement(c.random, 0, 0, all.evaluationDelay),
		client:          pipelineClient{retryTimeout: all.retryTimeout, caller: backend.Caller{ID: drawElement[uint64](c.random, 0, 0, 0, 0, 0, 0, 0, 1), MayRead: true}},
	}
	c.writeTrace("%s starts with decider %s %s", a.name, rules.name, rules.version)
	config := all.executor
	config.Random, config.CodeHash, config.StateCodec = c.random, rules.codeHash, rules
	config.Probe = func(name string) {
		c.counters[name]++
		c.writeTrace("%s probe %s", a.name, name)
	}
	a.executor = decide.NewExecutor(config)
	a.router = router.New(router.Config{
		Executor: a.executor, Random: c.random, OwnerCount: all.ownerCount, DisableForwarding: c.drawPercent(all.unroutedPercent),
		EncodeCommand: encodeCommand, EncodeResult: encodeResult,
	})
	a.decoder = router.Decoder{DecodeCommand: c.decodeCommand, DecodeResult: decodeResult}
	all.running = append(all.running, a)
	a.runStep(a.runTicks)
	return a
}

func (a *application) getTime() time.Duration { return a.now - a.startedAt }

// runStep runs step as an input. The steps that follow within the cluster's flush delay share one flush.
func (a *application) runStep(step func()) {
	a.runUnlessSuspended(func() {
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
	a.router.Tick()
	a.maintainSubscriptions()
	a.scheduleStep(tagstorev1.RoutingHeartbeatInterval, a.runTicks)
}

func (a *application) scheduleFlush(at time.Duration) {
	if at >= a.flushAt {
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
	flushAt := min(a.flushMachines(), a.drainDeadline)
	if !a.isEvaluating && a.drainDeadline != decide.Never && (a.getTime() >= a.drainDeadline || len(a.calls) == 0 && a.router.IsDrained()) {
		a.router.Close(errClosed)
		a.executor.Close(errClosed)
		if a.flushMachines(); len(a.calls) > 0 {
			a.reportViolation("%s has closed without answering %v", a.name, a.calls[0])
		}
		a.endApplication(true)
	} else if flushAt != decide.Never {
		a.scheduleFlush(max(a.now, a.startedAt+flushAt))
	}
}

// flushMachines returns the application's time of the next flush.
func (a *application) flushMachines() time.Duration {
	output := a.executor.Flush(a.getTime())
	for _, request := range output.Requests {
		a.sendRequest(request)
	}
	for _, command := range output.Answered {
		if command.IsForwarded {
			a.counters["decision.forwarded"]++
			a.router.HandleAnswer(command)
		} else {
			a.router.RecordAnswer(command)
			a.router.RecordAnswer(command)
			a.recordAnswer(command)
		}
	}
	flushAt := min(output.FlushAt, a.flushRouter())
	if batch := output.Batch; batch != nil && a.evaluationDelay == 0 {
		a.evaluateBatch(batch)
	} else if batch != nil {
		a.isEvaluating = true
		a.scheduleStep(a.addJitter(a.evaluationDelay), func() {
			a.evaluateBatch(batch)
			a.isEvaluating = false
		})
	}
	return flushAt
}

// evaluateBatch rarely fails to fold the events of a read.
func (a *application) evaluateBatch(batch *decide.Batch) {
	batch.Evaluate(a.decider)
	for index := range batch.Slots {
		if slot := &batch.Slots[index]; len(slot.Events) > 0 && a.clients.isRunning && a.drawPercent(a.applications.foldErrorPercent) {
			slot.State, slot.Err = nil, errFoldFailed
		}
	}
}

func (a *application) flushRouter() time.Duration {
	output := a.router.Flush(a.getTime())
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
	for _, command := range output.Answered {
		a.recordAnswer(command)
	}
	return output.FlushAt
}

func (a *application) sendRequest(request decide.Request) {
	switch r := request.(type) {
	case *decide.Append:
		sent := r.BuildRequest(new(decide.AppendBuffer))
		a.traceValue("sends an append", sent)
		record := a.recordDecisionAppend(sent)
		a.startAppend(sent, func(result dcb.AppendResult, err error) {
			a.writeTrace("%s append %q: %+v %v", a.name, sent.IdempotencyKey, result, err)
			record(result, err)
			r.Result, r.Err = result, err
			a.completeRequest(r)
		})
	case *decide.Read:
		a.startRead(&r.Request, func(page dcb.ReadPage, err error) {
			r.Page, r.Err = page, err
			a.completeRequest(r)
		})
	case *decide.Lookup:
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
	a.runStep(func() {
		if a.drainDeadline == decide.Never {
			a.drainDeadline = a.getTime() + drainTimeout
			a.router.Leave()
		}
	})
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
