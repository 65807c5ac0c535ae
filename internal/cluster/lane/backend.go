package lane

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// entry is the way into a lane from other goroutines. It implements backend.Backend and backend.Batcher.
type entry struct {
	lane *Lane
	post func(func())
}

// NewBackend returns the entry point of l. post must run its argument as a step of the machine, in the order of the calls.
func NewBackend(l *Lane, post func(func())) backend.Backend { return entry{lane: l, post: post} }

func (e entry) openBatch(source backend.BatchSource) *batch {
	known := e.lane.identity.Load()
	if known == nil {
		return nil
	}
	b := takeBatch(source.ExpectedBytes)
	b.BatchSource, b.entry, b.identity = source, e, known
	b.names.startColumn(known.hasher)
	return b
}

func (e entry) OpenBatch(source backend.BatchSource) backend.Batch {
	if b := e.openBatch(source); b != nil {
		return b
	}
	return nil
}

// callbackSink passes the result of a batch of one row to a function.
type callbackSink func(*backend.BatchedResult)

func (s callbackSink) AcceptResults(results []backend.BatchedResult) { s(&results[0]) }

// submitRow submits request, which stands for that of call, as a batch of its own.
func submitRow[Request, Result any](e entry, call backend.Call[Request, Result], request *dcb.AppendRequest, convertResult func(*backend.BatchedResult) Result) {
	done := call.Done
	b := e.openBatch(backend.BatchSource{Context: call.Context, ReceivedAt: call.ReceivedAt, Caller: call.Caller, Sink: callbackSink(func(result *backend.BatchedResult) {
		if result.Err != nil {
			done(*new(Result), result.Err)
		} else {
			done(convertResult(result), nil)
		}
	})})
	if b == nil {
		done(*new(Result), translate.NewNotJoinedError())
		return
	}
	b.AddAppend(request, backend.BatchedCall{Timeout: call.Timeout, BarePosition: call.BarePosition})
	b.Submit(time.Time{}, 0, call.IsLight)
}

func (e entry) SubmitAppends(calls []backend.AppendCall) {
	for _, call := range calls {
		if condition := call.Request.Condition; condition != nil && condition.Chain != nil {
			call.Done(dcb.AppendResult{}, newUnsupportedError("chains"))
		} else {
			submitRow(e, call, call.Request, func(result *backend.BatchedResult) dcb.AppendResult { return result.Result })
		}
	}
}

func (e entry) SubmitChecks(calls []backend.CheckCall) {
	for _, call := range calls {
		submitRow(e, call, call.Request.ToAppend(), (*backend.BatchedResult).GetCheckResult)
	}
}

func (e entry) SubmitLocks(calls []backend.LockCall) {
	for _, call := range calls {
		if call.Request != nil {
			call.Done(dcb.LockGrant{}, newUnsupportedError("locks"))
		}
	}
}

// submitQuery starts what buildQuery returns as a step of the machine.
func submitQuery[Request, Result any](e entry, call backend.Call[Request, Result], buildQuery func(*fingerprinter, backend.Call[Request, Result]) query) {
	known := e.lane.identity.Load()
	if known == nil {
		call.Done(*new(Result), translate.NewNotJoinedError())
		return
	}
	built := buildQuery(&fingerprinter{hasher: known.hasher}, call)
	e.post(func() {
		e.lane.now = e.lane.env.Now()
		built.startQuery(&e.lane.reader)
	})
}

func (e entry) SubmitReads(calls []backend.ReadCall) {
	for _, call := range calls {
		submitQuery(e, call, newPageQuery)
	}
}

func (e entry) SubmitCounts(calls []backend.CountCall) {
	for _, call := range calls {
		submitQuery(e, call, newCountQuery)
	}
}

func (e entry) SubmitKeyLookups(calls []backend.KeyCall) {
	for _, call := range calls {
		if request := call.Request; request.Fence {
			check := dcb.CheckRequest{IdempotencyKey: request.IdempotencyKey, CallID: request.CallID, CallScope: request.CallScope}
			submitRow(e, call, check.ToAppend(), func(result *backend.BatchedResult) dcb.KeyStatus { return result.GetCheckResult().Key })
		} else {
			submitQuery(e, call, newKeyQuery)
		}
	}
}

// RefusingArchive is a backend.Archive for a node with these lanes, which serve no backups and restores yet.
type RefusingArchive struct{}

func refuseArchiveCalls[Request, Result any](calls []backend.Call[Request, Result]) {
	for _, call := range calls {
		call.Done(*new(Result), newUnsupportedError("backups, restores and imports"))
	}
}

// SubmitRecordReads refuses calls.
func (RefusingArchive) SubmitRecordReads(calls []backend.RecordReadCall) { refuseArchiveCalls(calls) }

// SubmitRestores refuses calls.
func (RefusingArchive) SubmitRestores(calls []backend.RestoreCall) { refuseArchiveCalls(calls) }

// SubmitKeyUses refuses calls.
func (RefusingArchive) SubmitKeyUses(calls []backend.KeyUseCall) { refuseArchiveCalls(calls) }

// SubmitRestoreChanges refuses calls.
func (RefusingArchive) SubmitRestoreChanges(calls []backend.RestoreChangeCall) {
	refuseArchiveCalls(calls)
}
