// Package backend is the boundary between the public API and the gateway.
package backend

import (
	"context"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// Call is one asynchronous operation. Request must be valid, and must not be
// modified before Done runs. Done runs exactly once, within a few seconds,
// possibly on a state machine's goroutine: it must only enqueue the result and
// never block. Its error is nil or a *dcb.Error.
// The caller may then overwrite an append and its lists, but not its strings or bytes.
type Call[Request, Result any] struct {
	Request Request
	Done    func(Result, error)
	// MaxResultBytes, when not 0, is a strict bound on the events of a ReadCall's
	// page. A page whose first append does not fit is empty and has HasMore set.
	MaxResultBytes int
	// ReserveMemory, if set, is asked before the page of a ReadCall or a RecordReadCall grows to decodedBytes, beside the frameBytes of the replicas' replies.
	// It must not block. After a refusal the page ends early, or the call fails with ErrNoMemory. After the latter, and after
	// any page of a ReadCall, the latest arguments describe the result. It may be called from any goroutine, even after Done.
	ReserveMemory func(frameBytes, decodedBytes int) bool
	// Context, if set, and Timeout, if not 0, stop the call. An append whose commit request was sent continues.
	Context context.Context
	Timeout time.Duration
	// BarePosition is the highest position of an append, check, read or count whose caller has not named its history, or 0.
	// The lane refuses the call if a restore has made that ambiguous, even one that ends while the call runs.
	BarePosition uint64
	// Except for an Observer, ReceivedAt, Caller and IsLight matter only for an AppendCall or a CheckCall.
	// ReceivedAt is when the node had read
	// the call, which is its start unless it has a fence token. If it is zero, the call starts in the lane.
	ReceivedAt time.Time
	Caller     Caller
	// IsLight is set if the caller's connection has so few unfinished appends that it causes no overload.
	IsLight bool
	// IsPipelined is set if the caller closes its stream after 20 s without a result. Long checks then fail an append.
	IsPipelined bool
	// TraceParent is empty, or the W3C trace context of a sampled call.
	TraceParent string
}

// ErrCallEnded is the answer to a call whose Context or Timeout has ended.
var ErrCallEnded = dcb.Errorf(dcb.CodeUnavailable, "the call was canceled, or its deadline has passed")

// ErrNoMemory is the answer to a read whose ReserveMemory has refused the memory of its first append.
var ErrNoMemory = dcb.Errorf(dcb.CodeOverloaded, "the pages of other reads occupy this node's memory")

// The calls of a Backend.
type (
	// AppendCall commits one append. ReturnMissedEvents is left to the caller.
	AppendCall = Call[*dcb.AppendRequest, dcb.AppendResult]
	// CheckCall tests and fences a key, in order with the appends.
	CheckCall = Call[*dcb.CheckRequest, dcb.CheckResult]
	// ReadCall reads one page of at most about 2 MiB.
	ReadCall = Call[*dcb.ReadRequest, dcb.ReadPage]
	// CountCall computes totals at a linearizable head. Without items it
	// returns only that head.
	CountCall = Call[*dcb.CountRequest, dcb.CountResult]
	// KeyCall looks up an idempotency key at a linearizable head.
	KeyCall = Call[*dcb.KeyRequest, dcb.KeyStatus]
)

// Backend is one gateway lane. It is safe for concurrent use and never blocks
// on the cluster. Calls submitted by one goroutine start in order, so all
// members of a chain must use the same lane. It does not retain the slices.
// Its callers bound the unfinished calls.
type Backend interface {
	SubmitAppends(calls []AppendCall)
	SubmitChecks(calls []CheckCall)
	SubmitReads(calls []ReadCall)
	SubmitCounts(calls []CountCall)
	SubmitKeyLookups(calls []KeyCall)
	SubmitLocks(calls []LockCall)
}

// StallReporter is an optional part of a Backend.
type StallReporter interface {
	// HasStalledPartition reports whether appends wait for the silent replicas of some partitions, but not of all. It never blocks.
	HasStalledPartition() bool
}
