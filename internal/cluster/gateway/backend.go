package gateway

import (
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// lane encodes and hashes calls on the caller's goroutine, which keeps that work off the state machine.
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
	submitCalls(l, calls, l.newAppendOperation)
}

func (l lane) SubmitChecks(calls []backend.CheckCall) {
	submitCalls(l, calls, l.newCheckOperation)
}

func (l lane) SubmitReads(calls []backend.ReadCall) {
	submitCalls(l, guardBarePositions(l.gateway, calls), newReadOperation)
}

func (l lane) SubmitCounts(calls []backend.CountCall) {
	submitCalls(l, guardBarePositions(l.gateway, calls), newCountOperation)
}

func (l lane) SubmitKeyLookups(calls []backend.KeyCall) {
	submitCalls(l, calls, l.newKeyOperation)
}

type startable interface {
	coordinator
	startOperation(g *Gateway)
}

func submitCalls[Request, Result any, Operation startable](
	l lane, calls []backend.Call[Request, Result],
	newOperation func(protocol.Hasher, backend.Call[Request, Result]) Operation,
) {
	g := l.gateway
	hasher := g.hasher.Load()
	admitted := make([]Operation, 0, len(calls))
	var noResult Result
	for _, call := range calls {
		if hasher == nil {
			call.Done(noResult, translate.NewNotJoinedError())
			continue
		}
		created := newOperation(*hasher, call)
		created.getOperation().lifetime = lifetime{call.Context, call.Timeout}
		admitted = append(admitted, created)
	}
	if len(admitted) == 0 {
		return
	}
	l.post(func() {
		g.now = g.env.Now()
		for _, created := range admitted {
			created.getOperation().openOperation(g)
			created.startOperation(g)
		}
	})
}
