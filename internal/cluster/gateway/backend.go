package gateway

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// lane encodes, hashes and admits calls on the caller's goroutine, which keeps
// that work off the state machine and bounds what is posted to it.
type lane struct {
	gateway *Gateway
	post    func(func())
}

// NewBackend returns the entry point of g. post must run its argument as a
// step of the machine, in the order of the calls.
func NewBackend(g *Gateway, post func(func())) backend.Backend {
	return lane{gateway: g, post: post}
}

func (l lane) SubmitAppends(calls []backend.AppendCall) {
	submitCalls(l, &l.gateway.appendQuota, calls, l.newAppendOperation)
}

func (l lane) GetResumption(appendBytes int) <-chan struct{} {
	return l.gateway.appendQuota.getResumption(operationBytes + 2*int64(appendBytes))
}

func (l lane) SubmitReads(calls []backend.ReadCall) {
	submitCalls(l, &l.gateway.readQuota, calls, newReadOperation)
}

func (l lane) SubmitCounts(calls []backend.CountCall) {
	submitCalls(l, &l.gateway.readQuota, calls, newCountOperation)
}

func (l lane) SubmitKeyLookups(calls []backend.KeyCall) {
	submitCalls(l, &l.gateway.appendQuota, calls, newKeyOperation)
}

// continuesChain reports whether request depends on an earlier chain member. It
// may use the withheld part of the quota: a refusal would fail every member
// behind it, so an overloaded lane would starve its hottest tag.
func continuesChain(request any) bool {
	a, isAppend := request.(*dcb.AppendRequest)
	return isAppend && a.Condition != nil && a.Condition.Chain != nil && len(a.Condition.Chain.DependsOn) > 0
}

func newNotJoinedError() *dcb.Error {
	return dcb.Errorf(dcb.CodeUnavailable, "this node has not joined a cluster yet")
}

type startable interface {
	coordinator
	startOperation(g *Gateway)
}

func submitCalls[Request, Result any, Operation startable](
	l lane, limit *quota, calls []backend.Call[Request, Result],
	newOperation func(protocol.Hasher, backend.Call[Request, Result]) Operation,
) {
	g := l.gateway
	hasher := g.hasher.Load()
	admitted := make([]Operation, 0, len(calls))
	var noResult Result
	for _, call := range calls {
		if hasher == nil {
			call.Done(noResult, newNotJoinedError())
			continue
		}
		// A flood of small requests is refused without encoding them.
		if !limit.isExhausted(&limit.quotaClass, call.Request) {
			created := newOperation(*hasher, call)
			weight := created.getOperation().weight
			if class := limit.selectClass(weight); !limit.isExhausted(class, call.Request) {
				class.used.Add(weight)
				admitted = append(admitted, created)
				continue
			}
		}
		call.Done(noResult, newOverloadedError("the gateway has too many requests in flight"))
	}
	if len(admitted) == 0 {
		return
	}
	l.post(func() {
		g.now = g.env.Now()
		for _, created := range admitted {
			created.getOperation().startedAt = g.now
			created.startOperation(g)
		}
	})
}
