package api

import (
	"context"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
)

// maxKeyAuthorizationCount bounds the concurrent reads of authorizeKey for one token. The read budget bounds the memory of all.
const maxKeyAuthorizationCount = 8

// scopedLane withholds the parts of results that may describe events outside the caller's scope, although the request is within it.
// For the positions and the receipt of a committed idempotency key, it reads that append.
type scopedLane struct {
	backend.Backend
	server *Server
	ctx    context.Context
	caller *Token
}

// restrictLane returns the lane for the calls with idempotency keys or locks of the caller of ctx. lane may be nil.
func (s *Server) restrictLane(ctx context.Context, lane backend.Backend) backend.Backend {
	if caller := getCaller(ctx); lane != nil && caller.Scope != nil && !caller.Scope.Read.IncludesAll {
		return &scopedLane{lane, s, ctx, caller}
	}
	return lane
}

func (l *scopedLane) SubmitAppends(calls []backend.AppendCall) {
	l.Backend.SubmitAppends(authorizeKeyResults(l, calls, func(dcb.AppendResult) dcb.KeyStatus { return dcb.KeyStatus{} }))
}

func (l *scopedLane) SubmitChecks(calls []backend.CheckCall) {
	l.Backend.SubmitChecks(authorizeKeyResults(l, calls, func(result dcb.CheckResult) dcb.KeyStatus { return result.Key }))
}

func (l *scopedLane) SubmitKeyLookups(calls []backend.KeyCall) {
	l.Backend.SubmitKeyLookups(authorizeKeyResults(l, calls, func(status dcb.KeyStatus) dcb.KeyStatus { return status }))
}

// SubmitLocks replaces LockGrant.ChangedAt with its upper bound, since it may be the position of an event of another type, or of a tombstone.
func (l *scopedLane) SubmitLocks(calls []backend.LockCall) {
	for index := range calls {
		if done := calls[index].Done; done != nil {
			calls[index].Done = func(grant dcb.LockGrant, err error) {
				grant.ChangedAt = max(grant.ChangedAt, grant.Position)
				done(grant, err)
			}
		}
	}
	l.Backend.SubmitLocks(calls)
}

func authorizeKeyResults[Request, Result any](l *scopedLane, calls []backend.Call[Request, Result], getKey func(Result) dcb.KeyStatus) []backend.Call[Request, Result] {
	for index := range calls {
		done := calls[index].Done
		calls[index].Done = func(result Result, err error) {
			status := getKey(result)
			if !status.Committed && dcb.GetCode(err) != dcb.CodeIdempotencyKeyReused {
				done(result, err)
				return
			}
			go func() {
				var zero Result
				if refusal := l.authorizeKey(status, err); refusal != nil {
					done(zero, refusal)
				} else {
					done(result, nil)
				}
			}()
		}
	}
	return calls
}

// OpenBatch implements backend.Batcher.
func (l *scopedLane) OpenBatch(source backend.BatchSource) backend.Batch {
	batcher, isBatcher := l.Backend.(backend.Batcher)
	if !isBatcher {
		return nil
	}
	source.Sink = scopedSink{l, source.Sink}
	return batcher.OpenBatch(source)
}

type scopedSink struct {
	lane *scopedLane
	sink backend.ResultSink
}

func (s scopedSink) AcceptResults(results []backend.BatchedResult) {
	start := 0
	for index := range results {
		if result := &results[index]; result.Key != nil || result.Err != nil && result.Err.Code == dcb.CodeIdempotencyKeyReused {
			s.sink.AcceptResults(results[start:index])
			start = index + 1
			go s.authorizeKeyResult(*result)
		}
	}
	s.sink.AcceptResults(results[start:])
}

func (s scopedSink) authorizeKeyResult(result backend.BatchedResult) {
	var refusal *dcb.Error
	if result.Err != nil {
		refusal = s.lane.authorizeKey(dcb.KeyStatus{}, result.Err)
	} else {
		refusal = s.lane.authorizeKey(*result.Key, nil)
	}
	if refusal != nil {
		result = backend.BatchedResult{Label: result.Label, StartTime: result.StartTime, Err: refusal}
	}
	s.sink.AcceptResults([]backend.BatchedResult{result})
}

// authorizeKey takes a committed status, or else the error of a reused key. It returns the error for the caller, or nil if that may have status.
func (l *scopedLane) authorizeKey(status dcb.KeyStatus, reuse error) *dcb.Error {
	var original *dcb.Error
	if reuse != nil {
		original = dcb.ConvertError(reuse)
		status.FirstPosition, status.LastPosition = original.Position, original.LastPosition
	}
	switch isVisible, err := l.isAppendVisible(status.FirstPosition, status.LastPosition); {
	case err != nil:
		// The message of the read may name a position of the append.
		failure := *dcb.ConvertError(err)
		failure.Message = "the gateway could not read the append of idempotencyKey, to compare it with the scope of the token"
		return &failure
	case isVisible:
		return original
	case reuse != nil:
		return dcb.Errorf(dcb.CodeIdempotencyKeyReused, "the idempotency key has already committed, with other events; their positions are withheld from token %q", l.caller.Name)
	}
	denial := l.caller.newScopeError("read", "the append of idempotencyKey")
	l.server.audit.logDenial(l.caller, denial)
	return dcb.ConvertError(denial)
}

func (l *scopedLane) isAppendVisible(firstPosition, lastPosition uint64) (bool, error) {
	stored, _ := l.server.keyAuthorizations.LoadOrStore(l.caller.Name, semaphore.NewWeighted(maxKeyAuthorizationCount))
	permits := stored.(*semaphore.Weighted)
	if permits.Acquire(l.ctx, 1) != nil {
		return false, backend.ErrCallEnded
	}
	defer permits.Release(1)
	// The read keeps its permit until it ends, also if the caller has left.
	account := l.server.readBudget.OpenAccount(newClient(l.ctx, nil))
	defer account.Close()
	page, err := backend.Await(context.Background(), account.BindLane(l), &dcb.ReadRequest{After: firstPosition - 1, Before: lastPosition + 1}, dcb.CodeUnavailable)
	isComplete := uint64(len(page.Events)) == lastPosition-firstPosition+1
	return isComplete && !slices.ContainsFunc(page.Events, l.isHidden), err
}

func (l *scopedLane) isHidden(event dcb.SequencedEvent) bool {
	return l.caller.Scope.findLookupViolation(&event.Event) != ""
}
