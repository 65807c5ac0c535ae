package gateway

import (
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/backend"
	"github.com/wildgate/tagstore/internal/protocol"
)

const (
	// quotaBytes bounds the estimated memory of a lane's unfinished appends,
	// and separately that of its reads and counts.
	quotaBytes = 48 << 20
	// operationBytes and scanBytes estimate memory for the quotas.
	operationBytes = 1024
	scanBytes      = 384
	// overloadRetryDelay is the delay suggested with CodeOverloaded.
	overloadRetryDelay = 50 * time.Millisecond
)

// quota counts the weight of unfinished operations.
type quota struct{ used atomic.Int64 }

// acquire admits any weight while the quota is not exhausted, so that small
// operations cannot starve a large one.
func (q *quota) acquire(weight int64) bool {
	if q.used.Add(weight)-weight >= quotaBytes {
		q.release(weight)
		return false
	}
	return true
}

func (q *quota) release(weight int64) { q.used.Add(-weight) }

func newOverloadedError(format string, arguments ...any) *dcb.Error {
	err := dcb.Errorf(dcb.CodeOverloaded, format, arguments...)
	err.RetryAfter = overloadRetryDelay
	return err
}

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
	submitCalls(l, &l.gateway.appendQuota, calls, newAppendOperation)
}

func (l lane) SubmitReads(calls []backend.ReadCall) {
	submitCalls(l, &l.gateway.readQuota, calls, newReadOperation)
}

func (l lane) SubmitCounts(calls []backend.CountCall) {
	submitCalls(l, &l.gateway.readQuota, calls, newCountOperation)
}

type startable interface {
	coordinator
	start(g *Gateway)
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
			call.Done(noResult, dcb.Errorf(dcb.CodeUnavailable, "this node has not joined a cluster yet"))
			continue
		}
		if created := newOperation(*hasher, call); limit.acquire(created.getOperation().weight) {
			admitted = append(admitted, created)
		} else {
			call.Done(noResult, newOverloadedError("the gateway has %d MiB of requests in flight", quotaBytes>>20))
		}
	}
	if len(admitted) == 0 {
		return
	}
	l.post(func() {
		g.now = g.env.Now()
		for _, created := range admitted {
			created.getOperation().startedAt = g.now
			created.start(g)
		}
	})
}

// close marks the operation finished and returns its weight to limit.
func (o *operation) close(limit *quota) {
	o.finished = true
	limit.release(o.weight)
}
