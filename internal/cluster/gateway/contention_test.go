package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// newContendedHarness returns a gateway that knows of an event with the tag "hot" at position 950.
func newContendedHarness(t *testing.T) *harness {
	h := newHarness(t)
	refused := h.submitAppend(newConditionalRequest("hot", 900))
	h.acknowledgePrepares("a", "b")
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictGuardFailed, Position: 950})
	requireConflict(t, refused.err, 950)
	return h
}

func requireConflict(t *testing.T, err error, position uint64) {
	t.Helper()
	require.Equal(t, dcb.CodeConflict, dcb.GetCode(err))
	require.Equal(t, position, dcb.ConvertError(err).Position)
	require.Positive(t, dcb.ConvertError(err).RetryAfter)
}

func TestContendersOfContendedItemSendNothing(t *testing.T) {
	h := newContendedHarness(t)
	winner := h.submitAppend(newConditionalRequest("hot", 950))
	loser := h.submitAppend(newConditionalRequest("hot", 950))
	require.Equal(t, 3, h.acknowledgePrepares("a", "b"))
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Position: 1001})
	require.Equal(t, uint64(1001), winner.result.FirstPosition)

	requireConflict(t, loser.err, 1001)
	require.Zero(t, h.acknowledgePrepares())
	require.Empty(t, h.takeCommitBatches())
}

func TestKnownConflictWaitsForAKeyLookupAtAFreshHead(t *testing.T) {
	h := newContendedHarness(t)
	request := newConditionalRequest("hot", 900)
	request.IdempotencyKey, request.IsNewKey = h.generateKey(0), true
	refused := h.submitAppend(request)
	require.Zero(t, h.answerLookups(findNothing))
	h.answerHeads(initialHead)
	require.False(t, refused.done)
	require.Equal(t, 1, h.answerLookups(findNothing))

	requireConflict(t, refused.err, 950)
	require.Zero(t, h.acknowledgePrepares())
	require.Empty(t, h.takeCommitBatches())
}

func TestKnownConflictFencesACallersKey(t *testing.T) {
	h := newContendedHarness(t)
	request := newConditionalRequest("hot", 900)
	request.IdempotencyKey = "key"
	refused := h.submitAppend(request)
	h.answerLookups(findNothing)
	batch := h.takeCommitBatch()
	require.True(t, batch.Requests[0].IsFence)
	require.False(t, refused.done)
	h.decideBatch(batch, protocol.Verdict{Code: protocol.VerdictKeyFenced})
	requireConflict(t, refused.err, 950)
	require.Zero(t, h.acknowledgePrepares())
}

func TestKnownConflictRefusesKeyCreatedBeyondTheHead(t *testing.T) {
	h := newContendedHarness(t)
	request := newConditionalRequest("hot", 900)
	request.IdempotencyKey, request.IsNewKey = h.generateKey(initialHead+1), true
	refused := h.submitAppend(request)
	h.answerHeads(initialHead)
	require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(refused.err))
}

func TestReadThatFailsTheCandidateRestartsItsContenders(t *testing.T) {
	h := newContendedHarness(t)
	h.submitAppend(newConditionalRequest("hot", 950))
	require.Equal(t, 3, h.acknowledgePrepares())
	outdated := h.submitAppend(newConditionalRequest("hot", 950))
	h.submitAppend(newConditionalRequest("hot", 990))
	require.Zero(t, h.acknowledgePrepares())

	h.submitRead(dcb.ReadRequest{Query: newConditionalRequest("hot", 0).Condition.FailIfEventsMatch, After: 950, Head: initialHead})
	h.answerLookups(func(protocol.Lookup) protocol.LookupResult {
		return protocol.LookupResult{Covered: initialHead, Events: []protocol.StoredEvent{newStoredEvent(t, 980, "hot")}}
	})
	requireConflict(t, outdated.err, 980)
	require.Equal(t, 3, h.acknowledgePrepares())
}

func TestAppendSkipsItsWriteOnlyIfTheRefusedTotalFailsItsLimit(t *testing.T) {
	h := newHarness(t)
	submitLimit := func(limit dcb.Limit) (recordCount int) {
		request := newRequest("", "hot")
		limit.Item, limit.After = dcb.QueryItem{Tags: []string{"hot"}}, initialHead
		request.Limits = []dcb.Limit{limit}
		h.submitAppend(request)
		return h.acknowledgePrepares("a", "b")
	}
	require.Equal(t, 3, submitLimit(dcb.Limit{MaxCount: new(uint64(5))}))
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictGuardFailed, Total: protocol.Total{Count: 6}})
	require.Equal(t, 3, submitLimit(dcb.Limit{MinCount: new(uint64(6))}))
	require.Zero(t, submitLimit(dcb.Limit{MaxCount: new(uint64(5))}))
}

func TestRetryDelayFollowsTheWritersThatWait(t *testing.T) {
	const writerCount = 1000
	h := newContendedHarness(t)
	getDelay := func(eventTag string) time.Duration {
		request := newConditionalRequest("hot", 900)
		request.Events[0].Tags = []string{eventTag}
		refused := h.submitAppend(request)
		requireConflict(t, refused.err, 950)
		return dcb.ConvertError(refused.err).RetryAfter
	}
	for range writerCount - 2 { // The harness has refused the first.
		getDelay("hot")
	}
	require.Equal(t, writerCount*retryInterval, getDelay("hot"))
	require.Less(t, getDelay("other"), 2*retryInterval, "an append that only reads the item")
	h.advanceTime(contentionTimeout + time.Second/2)
	require.Equal(t, (writerCount+1)*retryInterval-contentionTimeout-time.Second/2, getDelay("hot"), "the item outlasts its timeout")
	for range 2 * maxRetryBacklog / retryInterval {
		require.Less(t, getDelay("hot"), maxRetryBacklog+2*retryInterval)
	}
}
