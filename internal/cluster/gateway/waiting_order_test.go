package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

func TestMemberIsSubmittedAfterTheVerdictOfTheMemberThatItFollows(t *testing.T) {
	h := newHarness(t)
	request := newChainMember("", 2)
	request.Condition.Chain.Follows = 1
	first, second := h.submitAppend(newChainMember("", 1)), h.submitAppend(request)
	h.acknowledgePrepares("a", "b")
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictRetry})
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Position: initialHead + 1})
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Position: initialHead + 2})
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
