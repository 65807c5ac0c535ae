package decide_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
)

// These tests script races that the simulator reaches too rarely. There is one item, whose state
// is the concatenated types of its events. A command appends one event per letter, or is refused if it has none.

var raceItem = decide.NewItem(&decide.Fold{Initial: "", CodeHash: 1, IsPortable: true}, []string{"show"})

// race is an executor whose store serves each request when the test says so.
type race struct {
	*decide.Executor
	t        *testing.T
	now      time.Duration
	log      []dcb.SequencedEvent
	requests []decide.Request
	answered []*decide.Command
	// committedIndexes has the members of the chain that have committed.
	committedIndexes []uint64
	// seenStates has the input of each run.
	seenStates []string
}

// newRace returns an executor that has committed the event "a".
func newRace(t *testing.T, codeHash uint64) *race {
	r := &race{t: t}
	r.Executor = decide.NewExecutor(decide.Config{Random: rand.New(rand.NewPCG(1, 1)), CodeHash: codeHash, StateCodec: r, CacheItemCount: 1, DisableLocks: true})
	// The second command keeps the item in the cache.
	r.submitCommand(t.Context(), "a")
	r.requireResult(r.submitCommand(t.Context(), ""), "a")
	return r
}

func (*race) CopyState(_ *decide.Fold, state any) (any, bool) { return state, true }

func (r *race) ApplyEvent(_ *decide.Fold, state any, event decide.FoldEvent) (any, error) {
	return state.(string) + event.Type, nil
}

func (r *race) Decide(run *decide.Run) {
	run.Events, run.Result = buildRaceEvents(run.Command.(string)), run.Inputs[0].State
	r.seenStates = append(r.seenStates, run.Result.(string))
}

func (r *race) EncodeState(_ *decide.Fold, state any) ([]byte, error) {
	return []byte(state.(string)), nil
}
func (r *race) DecodeState(_ *decide.Fold, data []byte) (any, error) { return string(data), nil }

func buildRaceEvents(letters string) (events []dcb.Event) {
	for letter := range strings.SplitSeq(letters, "") {
		events = append(events, dcb.Event{Type: letter, Tags: raceItem.Tags})
	}
	return events
}

func (r *race) submitCommand(call decide.Call, letters string) *decide.Command {
	command := &decide.Command{Value: letters, Items: []decide.Item{raceItem}, Call: call, Key: "key " + letters, Hash: decide.HasResultBit}
	r.Submit(command)
	r.flushExecutor()
	return command
}

func (r *race) flushExecutor() {
	for isDue := true; isDue; {
		output := r.Flush(r.now)
		r.requests, r.answered = append(r.requests, output.Requests...), append(r.answered, output.Answered...)
		if isDue = output.FlushAt <= r.now; output.Batch != nil {
			output.Batch.Evaluate(r)
		}
	}
}

// takeRequest returns the oldest request, which must be of type R.
func takeRequest[R decide.Request](r *race) R {
	r.t.Helper()
	require.NotEmpty(r.t, r.requests)
	request, hasType := r.requests[0].(R)
	require.True(r.t, hasType, "the request is a %T", r.requests[0])
	r.requests = r.requests[1:]
	return request
}

func (r *race) appendEvents(events []dcb.Event) dcb.AppendResult {
	for _, event := range events {
		r.log = append(r.log, dcb.SequencedEvent{Event: event, Position: uint64(len(r.log) + 1)})
	}
	return dcb.AppendResult{FirstPosition: uint64(len(r.log) - len(events) + 1), LastPosition: uint64(len(r.log))}
}

// serveRequest sets the reply of request. It knows no committed keys.
func (r *race) serveRequest(request decide.Request) decide.Request {
	switch request := request.(type) {
	case *decide.Read:
		request.Page = dcb.ReadPage{Events: r.log[request.Request.ItemAfter[0]:], Head: uint64(len(r.log)), Position: uint64(len(r.log))}
	case *decide.Append:
		sent := request.BuildRequest(new(decide.AppendBuffer))
		require.NoError(r.t, sent.Validate())
		switch link := sent.Condition.Chain; {
		case len(link.DependsOn) > 0 && !slices.Contains(r.committedIndexes, link.DependsOn[0]):
			request.Err = &dcb.Error{Code: dcb.CodeDependencyFailed}
		case uint64(len(r.log))-sent.Condition.ItemAfter[0] > link.SeenCounts[0]:
			request.Err = &dcb.Error{Code: dcb.CodeConflict}
		default:
			request.Result, r.committedIndexes = r.appendEvents(sent.Events), append(r.committedIndexes, link.Index)
		}
	}
	return request
}

// deliverReply lets enough time pass for a retry.
func (r *race) deliverReply(request decide.Request) {
	r.Complete(request)
	r.flushExecutor()
	r.now += 50 * time.Millisecond
	r.flushExecutor()
}

// requireResult serves all requests in order. command must then have been decided on the state expected.
func (r *race) requireResult(command *decide.Command, expected string) {
	r.t.Helper()
	for len(r.requests) > 0 {
		r.deliverReply(r.serveRequest(takeRequest[decide.Request](r)))
	}
	require.Contains(r.t, r.answered, command)
	require.NoError(r.t, command.Answer.Err)
	require.Equal(r.t, expected, command.Answer.Result)
}

func (r *race) loseReply(request *decide.Append) {
	request.Result, request.Err = dcb.AppendResult{}, &dcb.Error{Code: dcb.CodeOutcomeUnknown}
	r.deliverReply(request)
}

func TestErrorAfterAnUnknownOutcomeIsNotDefinite(t *testing.T) {
	r := newRace(t, 1)
	command := r.submitCommand(t.Context(), "b")
	r.loseReply(takeRequest[*decide.Append](r))
	lookup := takeRequest[*decide.Lookup](r)
	lookup.Err = &dcb.Error{Code: dcb.CodeUnauthenticated}
	r.deliverReply(lookup)
	require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(command.Answer.Err))
}

func TestCloseReportsAnAppendInFlightAsUnknown(t *testing.T) {
	r := newRace(t, 1)
	appending, refusing := r.submitCommand(t.Context(), "b"), r.submitCommand(t.Context(), "")
	// This is the form of the error of a read that a closed client has not sent.
	r.Close(fmt.Errorf("%w (%w)", &dcb.Error{Code: dcb.CodeUnavailable}, context.Canceled))
	require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(appending.Answer.Err))
	require.ErrorIs(t, appending.Answer.Err, context.Canceled)
	require.True(t, appending.MayHaveCommitted, "the origin of a forwarded command must fence the key before it refuses")
	require.Equal(t, dcb.CodeUnavailable, dcb.GetCode(refusing.Answer.Err))
}

func TestRefusalAfterAnUnknownOutcomeFencesTheKey(t *testing.T) {
	r := newRace(t, 1)
	r.submitCommand(t.Context(), "b")
	r.loseReply(takeRequest[*decide.Append](r))
	r.deliverReply(takeRequest[*decide.Lookup](r))
	r.deliverReply(r.serveRequest(takeRequest[*decide.Read](r)))
	second := takeRequest[*decide.Append](r)
	second.Err = &dcb.Error{Code: dcb.CodeLimitExceeded}
	r.deliverReply(second)
	require.True(t, takeRequest[*decide.Lookup](r).Request.Fence)
}

func TestCutMemberThatCommitsCutsTheWritesThatMissedIt(t *testing.T) {
	r := newRace(t, 1)
	r.submitCommand(t.Context(), "b")
	r.submitCommand(t.Context(), "cd")
	first, cut := takeRequest[*decide.Append](r), takeRequest[*decide.Append](r)
	r.serveRequest(first)
	r.loseReply(first)
	takeRequest[*decide.Lookup](r)
	missed := r.submitCommand(t.Context(), "e")
	r.deliverReply(r.serveRequest(takeRequest[*decide.Read](r)))
	r.deliverReply(r.serveRequest(cut))
	refused := r.submitCommand(t.Context(), "")
	require.Equal(t, "abcd", r.seenStates[len(r.seenStates)-1])
	r.requireResult(missed, "abcd")
	r.requireResult(refused, "abcd")
}

// startRead submits a refused command that does not trust the cache, because another process may write the item.
func (r *race) startRead() *decide.Read {
	r.SetPeerCount(1)
	defer r.SetPeerCount(0)
	r.submitCommand(r.t.Context(), "")
	return takeRequest[*decide.Read](r)
}

func TestReadThatIncludesAnAppendInFlightIsIgnored(t *testing.T) {
	r := newRace(t, 1)
	read := r.startRead()
	r.submitCommand(t.Context(), "b")
	committed := r.serveRequest(takeRequest[*decide.Append](r))
	r.deliverReply(r.serveRequest(read))
	r.deliverReply(committed)
	r.requireResult(r.submitCommand(t.Context(), ""), "ab")
}

func TestNoRunSeesAPartOfAnAppend(t *testing.T) {
	r := newRace(t, 1)
	r.appendEvents(buildRaceEvents("bc"))
	read := r.startRead()
	read.Page = dcb.ReadPage{Events: r.log[1:2], Head: 3, Position: 2, HasMore: true}
	r.deliverReply(read)
	r.requireResult(r.submitCommand(t.Context(), "d"), "abc")
	require.NotContains(t, r.seenStates, "ab")
}

// exportSnapshot returns the snapshot of another executor after the events "a" and letters.
func exportSnapshot(t *testing.T, codeHash uint64, letters string) decide.Snapshot {
	other := newRace(t, codeHash)
	other.requireResult(other.submitCommand(t.Context(), letters), "a")
	snapshot, exists := other.ExportSnapshot(raceItem)
	require.True(t, exists)
	return snapshot
}

func TestSnapshotThatIncludesAnAppendInFlightIsIgnored(t *testing.T) {
	r := newRace(t, 1)
	r.submitCommand(t.Context(), "b")
	committed := r.serveRequest(takeRequest[*decide.Append](r))
	r.appendEvents(buildRaceEvents("c"))
	r.ImportSnapshot(raceItem, exportSnapshot(t, 1, "bc"))
	r.deliverReply(committed)
	r.requireResult(r.submitCommand(t.Context(), ""), "abc")
}

func TestSnapshotIsUsedOnlyByTheSameCode(t *testing.T) {
	// The snapshot's "x" stands for the way in which its code folds the event "b".
	for codeHash, expected := range map[uint64]string{1: "ax", 2: "ab"} {
		r := newRace(t, 1)
		r.appendEvents(buildRaceEvents("b"))
		r.ImportSnapshot(raceItem, exportSnapshot(t, codeHash, "x"))
		r.requireResult(r.submitCommand(t.Context(), ""), expected)
	}
}

func TestEndedCallSendsNoAppend(t *testing.T) {
	r := newRace(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// The executor has just looked for ended calls.
	r.now += time.Second
	r.flushExecutor()
	require.ErrorIs(t, r.submitCommand(ctx, "b").Answer.Err, context.Canceled)
	require.Empty(t, r.requests)
}
