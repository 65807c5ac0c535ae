package simulation

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/contract/resend"
)

// This file takes the place of the sockets, goroutines and timers of package client and of the
// Pipeline service. Package resend decides what is sent again and what a failure means.

const (
	// maxUnresponsiveDuration and responseTimeout end a session, as in package client.
	maxUnresponsiveDuration = 400 * time.Millisecond
	responseTimeout         = 20 * time.Second
)

var errUnsent = dcb.Errorf(dcb.CodeUnavailable, "the request was not sent")

// pipelineClient is the client of one application.
type pipelineClient struct {
	// current is nil while there is no gateway. sessions also has the replaced ones with pending calls.
	current  *pipelineSession
	sessions []*pipelineSession
	unsent   []*pipelineCall
	// retryTimeout is the time after which a call is not sent again.
	retryTimeout time.Duration
	caller       backend.Caller
	seenPosition uint64
}

type pipelineSession struct {
	*stream
	lane        *gatewayLane
	lockClient  backend.LockClient
	pending     []*pipelineCall
	respondedAt time.Duration
	isFailing   bool
}

type pipelineCall struct {
	resend.Call
	startedAt        time.Duration
	deadline, sentAt time.Duration
	// submit runs in the gateway. It is the only field of a call without a result.
	submit     func(*pipelineSession)
	fail       func(error)
	isFinished bool
	// failure is the gateway's answer to the last send, or nil.
	failure *dcb.Error
}

// startCall queues call, for which submit runs in the gateway at each send. done runs once.
func startCall[Result any](
	a *application, call *pipelineCall, submit func(s *pipelineSession, reply func(Result, error)), done func(Result, error),
) {
	call.fail = func(err error) {
		var zero Result
		done(zero, err)
	}
	call.submit = func(s *pipelineSession) {
		serveCall(s, call, submit, func(result Result, err error) {
			s.sendToApplication(func() {
				s.pending = slices.DeleteFunc(s.pending, func(other *pipelineCall) bool { return other == call })
				code := dcb.GetCode(err)
				if s.isFailing = code == dcb.CodeUnavailable || code == dcb.CodeOutcomeUnknown; err != nil {
					a.handleCallFailure(call, dcb.ConvertError(err))
				} else if !call.isFinished {
					call.isFinished = true
					done(result, nil)
				}
			})
		})
	}
	call.deadline = a.now + a.client.retryTimeout
	a.sendCall(call)
}

// drawLateDelay returns the delay of a send that later runs of its command, or its answer, can overtake.
func (c *cluster) drawLateDelay() time.Duration {
	return c.drawDuration(c.getAppendLatency(), 64*c.getAppendLatency())
}

// serveCall sometimes does what a gateway may do at any time, but rarely does: it refuses
// a call, gives up on one that continues, or lets later calls and results overtake it.
func serveCall[Result any](s *pipelineSession, call *pipelineCall, submit func(*pipelineSession, func(Result, error)), reply func(Result, error)) {
	a := s.application
	var zero Result
	if percent := a.applications.lateSendPercent; percent > 0 && a.clients.isRunning && (call.IsProvisional || call.IsCheck) && !call.IsChained && a.drawPercent(percent) {
		s.gateway.scheduleWork(a.drawLateDelay(), func() { submit(s, func(Result, error) {}) })
		reply(zero, call.BuildUnansweredError("a proxy has given up"))
		return
	}
	if !a.clients.isRunning || !a.drawPercent(a.applications.callFaultPercent) {
		submit(s, reply)
		return
	}
	delay := a.addJitter(drawElement[time.Duration](a.random, 1, 1, 4) * a.getAppendLatency())
	switch fault := a.random.IntN(5); {
	case fault == 0:
		reply(zero, dcb.Errorf(dcb.CodeOverloaded, "the gateway has refused the call"))
	case fault == 1:
		submit(s, func(Result, error) {})
		s.gateway.scheduleWork(drawElement(a.random, 0, delay), func() { reply(zero, call.BuildUnansweredError("the gateway has given up")) })
	case fault == 2 && !call.IsChained:
		s.gateway.scheduleWork(delay, func() { submit(s, reply) })
	default:
		submit(s, func(result Result, err error) { s.gateway.scheduleWork(delay, func() { reply(result, err) }) })
	}
}

func (a *application) sendCall(call *pipelineCall) {
	switch s := a.client.current; {
	case call.isFinished:
	case call.fail != nil && a.now > call.deadline:
		a.abortCall(call)
	case s == nil:
		a.client.unsent = append(a.client.unsent, call)
	default:
		call.RecordSend()
		call.failure = nil
		if call.sentAt = a.now; call.fail != nil {
			s.pending = append(s.pending, call)
		}
		s.sendToGateway(func() { call.submit(s) })
	}
}

func (a *application) handleCallFailure(call *pipelineCall, failure *dcb.Error) {
	if call.isFinished {
		return
	}
	if call.failure = failure; !call.RecordFailure(failure) && !call.Fence.RecordFailure(failure, a.now-call.startedAt) {
		a.failCall(call)
		return
	}
	a.counters["client.resent_after_"+string(failure.Code)]++
	delay, maxJitter := call.IncreaseDelay()
	a.scheduleStep(delay+time.Duration(a.random.Int64N(int64(maxJitter))), func() { a.sendCall(call) })
}

// abortCall ends call in any state, as the end of its context does.
func (a *application) abortCall(call *pipelineCall) {
	if !call.isFinished {
		call.RecordAbort(errUnsent)
		a.failCall(call)
	}
}

func (a *application) failCall(call *pipelineCall) {
	call.isFinished = true
	err := call.GetFinalError()
	if call.failure != nil && err != call.failure {
		a.counters["client.refusal_in_doubt"]++
	}
	call.fail(err)
}

// replaceSession moves the client to any gateway. The previous session stays open for its pending calls.
func (a *application) replaceSession() {
	gateways := slices.DeleteFunc(a.listProcesses(), func(p *process) bool { return len(p.lanes) == 0 || !p.isRunning() })
	if len(gateways) == 0 || !a.uplink.isRunning() || !a.downlink.isRunning() {
		return
	}
	s := &pipelineSession{stream: a.openStream(drawElement(a.random, gateways...)), respondedAt: a.now}
	s.lane = drawElement(a.random, s.gateway.lanes...)
	s.lockClient = backend.LockClient{Caller: a.client.caller, Yield: func(chainID uint64, name dcb.LockName) {
		s.sendToApplication(func() { a.executor.Yield(chainID, name) })
	}}
	s.onGatewayEnd = func() { s.lane.SubmitLocks([]backend.LockCall{{Client: &s.lockClient}}) }
	s.onApplicationEnd = func() { a.endSession(s) }
	a.client.current, a.client.sessions = s, append(a.client.sessions, s)
	for _, chainID := range a.executor.GetChainIDs() {
		a.executor.Yield(chainID, dcb.LockName{})
	}
	a.sendUnsentCalls()
}

func (a *application) sendUnsentCalls() {
	unsent := a.client.unsent
	a.client.unsent = nil
	for _, call := range unsent {
		a.sendCall(call)
	}
}

func (a *application) endSession(s *pipelineSession) {
	s.closeStream()
	a.client.sessions = slices.DeleteFunc(a.client.sessions, func(other *pipelineSession) bool { return other == s })
	if a.client.current == s {
		a.client.current = nil
	}
	pending := s.pending
	s.pending = nil
	for _, call := range pending {
		a.handleCallFailure(call, call.BuildUnansweredError("the stream ended"))
	}
}

// checkSessions runs at each tick.
func (a *application) checkSessions() {
	for _, s := range slices.Clone(a.client.sessions) {
		if s.isResponsive() {
			s.respondedAt = a.now
		}
		isOverdue := len(s.pending) > 0 && a.now-s.pending[0].sentAt > responseTimeout
		if a.now-s.respondedAt > maxUnresponsiveDuration || isOverdue || s != a.client.current && len(s.pending) == 0 {
			a.endSession(s)
		}
	}
	if s := a.client.current; s == nil || s.isFailing && a.drawOneIn(10) {
		a.replaceSession()
	}
	a.sendUnsentCalls()
}

func (a *application) startAppend(request *dcb.AppendRequest, done func(dcb.AppendResult, error)) *pipelineCall {
	call := &pipelineCall{startedAt: a.now, Call: resend.Call{IsAppend: true, IsProvisional: request.IsProvisional, IsChained: request.Condition != nil && request.Condition.Chain != nil}}
	if request.FenceToken.IsZero() && request.NeedsFence() {
		request = new(*request)
		call.Fence.Token, request.CallID = dcb.NewFenceToken(a.client.seenPosition), a.random.Uint32()
	}
	startCall(a, call, func(s *pipelineSession, reply func(dcb.AppendResult, error)) {
		request := new(*request)
		request.FenceToken = request.FenceToken.Max(call.Fence.Token)
		submitCall(a.cluster, s.lane, func(calls []backend.AppendCall) {
			if calls[0].Caller = a.client.caller; !call.IsChained && a.drawOneIn(8) {
				// The deadline falls into any stage of the append.
				calls[0].Timeout = a.addJitter(a.getAppendLatency())
			}
			s.lane.SubmitAppends(calls)
		}, request, reply)
	}, func(result dcb.AppendResult, err error) {
		a.client.seenPosition = max(a.client.seenPosition, result.LastPosition)
		done(result, err)
	})
	return call
}

// submitBoundedRead reads a page of at most maxBytes, as a gateway does that is short of memory.
// It uses no bound if maxBytes is 0, or if the first event does not fit.
func (c *cluster) submitBoundedRead(lane *gatewayLane, request *dcb.ReadRequest, maxBytes int, reply func(dcb.ReadPage, error)) {
	submitCall(c, lane, func(calls []backend.ReadCall) {
		calls[0].MaxResultBytes = maxBytes
		lane.SubmitReads(calls)
	}, request, func(page dcb.ReadPage, err error) {
		if maxBytes != 0 && page.HasMore && len(page.Events) == 0 {
			c.submitBoundedRead(lane, request, 0, reply)
		} else {
			reply(page, err)
		}
	})
}

func (a *application) startRead(request *dcb.ReadRequest, done func(dcb.ReadPage, error)) {
	startCall(a, &pipelineCall{}, func(s *pipelineSession, reply func(dcb.ReadPage, error)) {
		a.submitBoundedRead(s.lane, request, a.applications.maxPageBytes, reply)
	}, done)
}

func (a *application) startCount(request *dcb.CountRequest, done func(dcb.CountResult, error)) {
	startCall(a, &pipelineCall{}, func(s *pipelineSession, reply func(dcb.CountResult, error)) {
		submitCall(a.cluster, s.lane, s.lane.SubmitCounts, request, reply)
	}, done)
}

func (a *application) startCheck(request *dcb.CheckRequest, done func(dcb.CheckResult, error)) *pipelineCall {
	call := &pipelineCall{Call: resend.Call{IsCheck: true}}
	startCall(a, call, func(s *pipelineSession, reply func(dcb.CheckResult, error)) {
		submitCall(a.cluster, s.lane, func(calls []backend.CheckCall) {
			calls[0].Caller = a.client.caller
			s.lane.SubmitChecks(calls)
		}, request, reply)
	}, done)
	return call
}

func (a *application) startKeyLookup(request *dcb.KeyRequest, done func(dcb.KeyStatus, error)) {
	startCall(a, &pipelineCall{Call: resend.Call{IsChained: request.RequiredTags != nil}}, func(s *pipelineSession, reply func(dcb.KeyStatus, error)) {
		submitCall(a.cluster, s.lane, s.lane.SubmitKeyLookups, request, reply)
	}, done)
}

func (a *application) startLockRequest(request *dcb.LockRequest, done func(dcb.LockGrant, error)) {
	var session *pipelineSession
	startCall(a, &pipelineCall{Call: resend.Call{IsChained: true}}, func(s *pipelineSession, reply func(dcb.LockGrant, error)) {
		session = s
		a.submitLockRequest(s.lane, &s.lockClient, request, func(grant dcb.LockGrant, err error) {
			missed := backend.GetMissedRead(request, &grant)
			if err != nil || missed == nil || !request.ReturnMissedEvents {
				reply(grant, err)
				return
			}
			a.submitBoundedRead(s.lane, missed, a.applications.maxPageBytes, func(page dcb.ReadPage, err error) {
				if err == nil {
					grant.Missed = &page
				}
				reply(grant, nil)
			})
		})
	}, func(grant dcb.LockGrant, err error) {
		grant.MustYield = grant.MustYield || session != a.client.current
		done(grant, err)
	})
}

func (a *application) sendLockRelease(release *dcb.LockRelease) {
	a.sendCall(&pipelineCall{submit: func(s *pipelineSession) {
		s.lane.SubmitLocks([]backend.LockCall{{Client: &s.lockClient, Release: release}})
	}})
}
