package lane

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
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

func TestReadThatFailsTheCandidateRestartsItsContenders(t *testing.T) {
	h := newContendedHarness(t)
	h.submitAppend(newConditionalRequest("hot", 950))
	require.Equal(t, 3, h.acknowledgePrepares())
	outdated := h.submitAppend(newConditionalRequest("hot", 950))
	h.submitAppend(newConditionalRequest("hot", 990))
	require.Zero(t, h.acknowledgePrepares())

	h.recordReadMatch("hot", 980)
	requireConflict(t, outdated.err, 980)
	require.Equal(t, 3, h.acknowledgePrepares())
}

func TestAppendSkipsItsWriteOnlyIfTheRefusedTotalFailsItsLimit(t *testing.T) {
	h := newHarness(t)
	submitLimit := func(limit dcb.Limit) (rowCount int) {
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

func TestMemberNamesTheMemberThatItFollowsUntilThatHasFinished(t *testing.T) {
	h := newHarness(t)
	request := newChainMember("", 2)
	request.Condition.Chain.Follows = 1
	first, second := h.submitAppend(newChainMember("", 1)), h.submitAppend(request)
	h.acknowledgePrepares("a", "b")
	sent := h.takeCommitBatches()
	require.Len(t, sent, 2)
	earlier, later := decodeBatch(sent[0].Message), decodeBatch(sent[1].Message)
	require.Equal(t, earlier.Requests[0].Sequence, later.Requests[0].Follows)
	h.decideBatch(earlier, protocol.Verdict{Code: protocol.VerdictRetry})
	earlier = h.takeCommitBatch()
	h.decideBatch(later, protocol.Verdict{Code: protocol.VerdictRetry})
	later = h.takeCommitBatch()
	require.Equal(t, earlier.Requests[0].Sequence, later.Requests[0].Follows, "the follower names the latest request of a retried member")
	h.decideBatch(earlier, protocol.Verdict{Position: initialHead + 1})
	h.decideBatch(later, protocol.Verdict{Code: protocol.VerdictRetry})
	batch := h.takeCommitBatch()
	require.Zero(t, batch.Requests[0].Follows)
	h.decideBatch(batch, protocol.Verdict{Position: initialHead + 2})
	require.EqualValues(t, initialHead+1, first.result.FirstPosition)
	require.EqualValues(t, initialHead+2, second.result.FirstPosition)
}

func TestAppendsAreNotDeferredBehindOneWithoutAQuorum(t *testing.T) {
	h := newContendedHarness(t)
	h.submitAppend(newConditionalRequest("hot", 950))
	for _, tag := range []string{"second", "third"} {
		deferred := newConditionalRequest("hot", 950)
		deferred.Events[0].Tags = append(deferred.Events[0].Tags, tag)
		h.submitAppend(deferred)
	}
	require.Equal(t, 3, h.acknowledgePrepares(), "only the candidate is written")
	h.advanceTime(prepareResendDelay + sweepInterval)
	h.acknowledgePrepares("a", "b")
	requestCount := 0
	for _, sent := range h.takeCommitBatches() {
		requestCount += int(sent.Message.Requests.Count)
	}
	require.Equal(t, 3, requestCount)
}

func TestDeferredAppendsRunTogetherAfterTheirCandidateExceedsALimit(t *testing.T) {
	const appendCount = 5
	h := newContendedHarness(t)
	submitPurchases := func() {
		for range appendCount {
			request := newConditionalRequest("hot", 950)
			request.Limits = []dcb.Limit{{Item: dcb.QueryItem{Tags: []string{"hot"}}, After: 950, MaxCount: new(uint64(0))}}
			h.submitAppend(request)
		}
	}
	refuseSubmitted := func() (requestCount int) {
		h.acknowledgePrepares("a", "b")
		h.answerChecks(initialHead)
		for _, sent := range h.takeCommitBatches() {
			batch := decodeBatch(sent.Message)
			h.decideBatch(batch, slices.Repeat([]protocol.Verdict{{Code: protocol.VerdictGuardFailed, GuardIndex: 1, Total: protocol.NewTotal(1)}}, len(batch.Requests))...)
			requestCount += len(batch.Requests)
		}
		return requestCount
	}
	submitPurchases()
	require.Equal(t, 1, refuseSubmitted())
	require.Equal(t, appendCount-1, refuseSubmitted())
	submitPurchases()
	require.Equal(t, appendCount, refuseSubmitted(), "the limit is now known to refuse")
}

func TestMemberIgnoresLocksAfterItsDependencyHasUsedTheTimeout(t *testing.T) {
	h := newHarness(t)
	h.submitAppend(newChainMember("", 1))
	h.acknowledgePrepares("a", "b")
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictWait})
	h.submitAppend(newChainMember("", 2, 1))
	h.acknowledgePrepares("a", "b")
	h.advanceTime(protocol.LockWaitTimeout + prepareResendDelay)
	requests := decodeBatch(h.takeCommitBatches()[0].Message).Requests
	require.Len(t, requests, 2)
	require.EqualValues(t, protocol.MaxWaitCount, requests[1].WaitCount)
}

func TestKnownConflictIsNotWrittenButItsKeyIsChecked(t *testing.T) {
	for name, test := range map[string]struct {
		isNewKey bool
		verdict  protocol.Verdict
		expected dcb.Code
	}{
		"new key":             {true, protocol.Verdict{Code: protocol.VerdictGuardFailed}, dcb.CodeConflict},
		"caller's key":        {false, protocol.Verdict{Code: protocol.VerdictGuardFailed}, dcb.CodeConflict},
		"used key":            {false, protocol.Verdict{Code: protocol.VerdictDuplicate, Position: 940}, ""},
		"key beyond the head": {true, protocol.Verdict{Code: protocol.VerdictBeyondHead}, dcb.CodeInvalidArgument},
	} {
		t.Run(name, func(t *testing.T) {
			h := newContendedHarness(t)
			request := newConditionalRequest("hot", 900)
			request.Condition.FailIfEventsMatch.Items = slices.Insert(request.Condition.FailIfEventsMatch.Items, 0, dcb.QueryItem{Tags: []string{"cold"}})
			if request.IdempotencyKey, request.IsNewKey = "key", test.isNewKey; test.isNewKey {
				request.IdempotencyKey = h.generateKey(0)
			}
			refused := h.submitAppend(request)
			require.Zero(t, h.acknowledgePrepares())
			require.Equal(t, 1, h.answerChecks(initialHead))
			batch := h.takeCommitBatch()
			require.Equal(t, !test.isNewKey, batch.Requests[0].FencesRefusal)
			require.False(t, batch.Requests[0].Guards[0].Admits(batch.Requests[0].Guards[0].Base))
			h.decideBatch(batch, test.verdict)
			if require.Equal(t, test.expected, dcb.GetCode(refused.err)); test.expected == dcb.CodeConflict {
				requireConflict(t, refused.err, 950)
				require.Equal(t, 1, dcb.ConvertError(refused.err).ItemIndex)
			}
		})
	}
}

func (h *harness) recordReadMatch(tag string, position uint64) {
	h.lane.contended.recordReadMatch(protocol.Item{Tags: []protocol.Fingerprint{h.clusterMap.Hasher.HashTag(tag)}}, position)
	h.flushLane()
}

func TestAppendStopsWaitingOnceAReadShowsItsConflict(t *testing.T) {
	h := newContendedHarness(t)
	h.deliverNotices(firstGeneration)
	h.submitAppend(newConditionalRequest("hot", initialHead))
	h.acknowledgePrepares("a", "b")
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictWait, LogIndex: firstGeneration})
	for _, item := range h.lane.contended.items {
		item.hasSeveralWriters = true
	}
	h.recordReadMatch("hot", initialHead)
	require.Empty(t, h.takeCommitBatches())
	h.recordReadMatch("hot", initialHead+1)
	require.Len(t, h.takeCommitBatches(), 1)
}

func TestRetryAfterAnEarlyReplyIsOutOfTurnUnlessTheLaneHasAGrant(t *testing.T) {
	for _, hasGrant := range []bool{false, true} {
		h, delayed := newContendedHarness(t), new(outcome[dcb.AppendResult])
		for _, item := range h.lane.contended.items {
			item.isLocked, item.hasSeveralWriters, item.hasGrant = true, true, hasGrant
		}
		h.backend.SubmitAppends([]backend.AppendCall{{Request: newConditionalRequest("hot", 900), Done: delayed.recordResult, Caller: backend.Caller{MayRead: true}, Timeout: 2 * sweepInterval}})
		h.flushLane()
		require.False(t, delayed.isDone())
		h.advanceTime(maxReplyDelay)
		require.True(t, delayed.isDone())
		h.submitAppend(newConditionalRequest("hot", initialHead))
		h.acknowledgePrepares("a", "b")
		require.Equal(t, !hasGrant, h.takeCommitBatch().Requests[0].IsOutOfTurn)
	}
}
