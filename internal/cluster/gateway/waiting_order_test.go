package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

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
	h.advanceTime(prepareResendDelay + 2*machine.TickInterval)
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
		h.answerLookups(findNothing)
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
	h.advanceTime(lockWaitTimeout + prepareResendDelay)
	requests := decodeBatch(h.takeCommitBatches()[0].Message).Requests
	require.Len(t, requests, 2)
	require.EqualValues(t, protocol.MaxWaitCount, requests[1].WaitCount)
}
