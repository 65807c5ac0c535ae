package lane

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// maxCallbackRows bounds a batch of calls with callbacks.
const maxCallbackRows = 1 << (sizeClassCount - 1)

// entry is the way into a lane from other goroutines. It implements backend.Backend, backend.Batcher and backend.StallReporter.
type entry struct {
	lane *Lane
	post func(func())
	// observer may be nil.
	observer *backend.Observer
}

// NewBackend returns the entry point of l. post must run its argument as a step of the machine, in the order of the calls.
// observer, which may be nil, receives traced and slow calls.
func NewBackend(l *Lane, post func(func()), observer *backend.Observer) backend.Backend {
	return entry{lane: l, post: post, observer: observer}
}

func (e entry) openBatch(source backend.BatchSource) *batch {
	known := e.lane.identity.Load()
	if known == nil {
		return nil
	}
	b := takeBatch(source.ExpectedBytes)
	b.BatchSource, b.entry, b.identity, b.isPipelined = source, e, known, true
	b.names.startColumn(known.hasher)
	return b
}

func (e entry) HasStalledPartition() bool { return e.lane.preparer.hasStalledSet.Load() }

// HasDownPartition implements GatewayInfo.has_down_partition. It never blocks.
func (e entry) HasDownPartition() bool {
	known := e.lane.identity.Load()
	return known != nil && known.lostPartitions != nil
}

func (e entry) OpenBatch(source backend.BatchSource) backend.Batch {
	if b := e.openBatch(source); b != nil {
		return b
	}
	return nil
}

// callbackSink passes each result to the function whose index is the ID of its call.
type callbackSink[Result any] struct {
	callbacks     []func(Result, error)
	convertResult func(*backend.BatchedResult) Result
}

func (s *callbackSink[Result]) AcceptResults(results []backend.BatchedResult) {
	for index := range results {
		if result := &results[index]; result.Err != nil {
			s.callbacks[result.Label.ID](*new(Result), result.Err)
		} else {
			s.callbacks[result.Label.ID](s.convertResult(result), nil)
		}
	}
}

// submitRows submits calls as rows. Consecutive ones from one source share a batch.
func submitRows[Request, Result any](
	e entry, calls []backend.Call[Request, Result], isCheck bool, convertRequest func(Request) *dcb.AppendRequest, convertResult func(*backend.BatchedResult) Result,
) {
	for len(calls) > 0 {
		first, count := &calls[0], 1
		for count < min(len(calls), maxCallbackRows) && calls[count].Context == first.Context && calls[count].Caller == first.Caller &&
			calls[count].ReceivedAt.Equal(first.ReceivedAt) && calls[count].IsLight == first.IsLight && calls[count].IsPipelined == first.IsPipelined {
			count++
		}
		sink := &callbackSink[Result]{make([]func(Result, error), count), convertResult}
		b := e.openBatch(backend.BatchSource{Context: first.Context, ReceivedAt: first.ReceivedAt, Caller: first.Caller, Sink: sink, ExpectedBytes: count * minClassBytes})
		for index, call := range calls[:count] {
			if sink.callbacks[index] = call.Done; b == nil {
				call.Done(*new(Result), translate.NewNotJoinedError())
			} else {
				b.AddAppend(convertRequest(call.Request), backend.BatchedCall{
					Label: backend.CallLabel{ID: uint64(index), IsCheck: isCheck}, Timeout: call.Timeout, BarePosition: call.BarePosition, TraceParent: call.TraceParent,
				})
			}
		}
		if calls = calls[count:]; b != nil {
			b.isPipelined = first.IsPipelined
			b.Submit(time.Time{}, 0, first.IsLight)
		}
	}
}

func (e entry) SubmitAppends(calls []backend.AppendCall) {
	submitRows(e, calls, false, func(request *dcb.AppendRequest) *dcb.AppendRequest { return request }, func(result *backend.BatchedResult) dcb.AppendResult { return result.Result })
}

func (e entry) SubmitChecks(calls []backend.CheckCall) {
	submitRows(e, calls, true, (*dcb.CheckRequest).ToAppend, (*backend.BatchedResult).GetCheckResult)
}

func (e entry) SubmitLocks(calls []backend.LockCall) {
	known, steps := e.lane.identity.Load(), make([]lockStep, 0, len(calls))
	for _, call := range calls {
		if known != nil {
			steps = append(steps, newLockStep(known.hasher, call))
		} else if call.Request != nil {
			call.Done(dcb.LockGrant{}, translate.NewNotJoinedError())
		}
	}
	e.post(func() {
		// A release names an append that was submitted before it.
		e.lane.acceptArrivals()
		for index := range steps {
			e.lane.locks.runStep(&steps[index])
		}
	})
}

// submitQueries starts what buildQuery returns for each of calls, in one step of the machine.
func submitQueries[Request, Result any](e entry, buildQuery func(*fingerprinter, backend.Call[Request, Result]) query, calls ...backend.Call[Request, Result]) {
	known := e.lane.identity.Load()
	if known == nil {
		for _, call := range calls {
			call.Done(*new(Result), translate.NewNotJoinedError())
		}
		return
	}
	names, queries := &fingerprinter{hasher: known.hasher}, make([]query, len(calls))
	for index, call := range calls {
		names.forgetTags()
		call.Done = observeQuery(e.observer, call)
		queries[index] = buildQuery(names, call)
	}
	e.post(func() {
		e.lane.now = e.lane.env.Now()
		for _, built := range queries {
			built.startQuery(&e.lane.reader)
		}
	})
}

// submitQuery is submitQueries for one call.
func submitQuery[Request, Result any](e entry, call backend.Call[Request, Result], buildQuery func(*fingerprinter, backend.Call[Request, Result]) query) {
	submitQueries(e, buildQuery, call)
}

func (e entry) SubmitReads(calls []backend.ReadCall) { submitQueries(e, newPageQuery, calls...) }

func (e entry) SubmitCounts(calls []backend.CountCall) { submitQueries(e, newCountQuery, calls...) }

func (e entry) SubmitKeyLookups(calls []backend.KeyCall) {
	for index, call := range calls {
		if !call.Request.Fence {
			submitQuery(e, call, newKeyQuery)
			continue
		}
		submitRows(e, calls[index:index+1], true, func(request *dcb.KeyRequest) *dcb.AppendRequest {
			return (&dcb.CheckRequest{IdempotencyKey: request.IdempotencyKey, CallID: request.CallID, CallScope: request.CallScope}).ToAppend()
		}, func(result *backend.BatchedResult) dcb.KeyStatus { return result.GetCheckResult().Key })
	}
}
