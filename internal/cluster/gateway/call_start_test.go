package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func (h *harness) submitReceivedAppend(request *dcb.AppendRequest, receivedAt time.Time) (*outcome[dcb.AppendResult], decodedBatch) {
	result := &outcome[dcb.AppendResult]{}
	h.backend.SubmitAppends([]backend.AppendCall{{Request: request, Done: result.recordResult, ReceivedAt: receivedAt}})
	h.gateway.Flush()
	h.acknowledgePrepares("a", "b")
	h.answerLookups(func(protocol.Lookup) protocol.LookupResult { return protocol.LookupResult{Covered: initialHead} })
	return result, h.takeCommitBatch()
}

func (h *harness) learnToken(logIndex uint64) dcb.FenceToken {
	h.env.Time += time.Microsecond
	h.deliverMessage("a", &protocol.VerdictBatch{Lease: firstLease, Head: initialHead, LogIndex: logIndex})
	h.env.Time += time.Microsecond
	return dcb.FenceToken{Position: initialHead, LogIndex: logIndex}
}

func TestEveryAppendWithACallersKeyHasAToken(t *testing.T) {
	h := newHarness(t)
	token := h.learnToken(5)
	member, newKey := newConditionalRequest("x", initialHead), newRequest(h.generateKey(initialHead), "x")
	member.IdempotencyKey, member.Condition.Chain, member.CallID, newKey.IsNewKey = "key", &dcb.ChainLink{ID: 1, Index: 1}, 7, true
	for _, request := range []*dcb.AppendRequest{member, newKey} {
		_, batch := h.submitReceivedAppend(request, time.Time{})
		require.Equal(t, token, batch.Requests[0].FenceToken)
		require.Zero(t, batch.Requests[0].CallID, "a fence with the caller's ID must stop the append")
	}
}

func TestQueuedAppendBeginsWhenItsNodeReceivedIt(t *testing.T) {
	for fenceAge, expected := range map[time.Duration]dcb.Code{time.Second / 2: dcb.CodeFenced, 2 * time.Second: ""} {
		h := newHarness(t)
		token, receivedAt := h.learnToken(5), h.env.WallTime()
		h.advanceTime(time.Second)
		h.learnToken(9)
		result, batch := h.submitReceivedAppend(newRequest("key", "x"), receivedAt)
		require.Equal(t, token, batch.Requests[0].FenceToken)
		for !result.done {
			verdict := protocol.Verdict{Code: protocol.VerdictKeyFenced, Position: initialHead, LogIndex: 9, FenceAge: fenceAge}
			if batch.Requests[0].FenceToken != token {
				verdict = protocol.Verdict{Position: initialHead + 1}
			}
			if h.decideBatch(batch, verdict); !result.done {
				batch = h.takeCommitBatch()
			}
		}
		require.Equal(t, expected, dcb.GetCode(result.err))
	}
}

func TestAppendThatIsOlderThanTheTokenHistoryGetsTheFirstToken(t *testing.T) {
	h := newHarness(t)
	receivedAt := h.env.WallTime()
	for index := range uint64(maxTokenHistoryLength + 1) {
		h.learnToken(2 + index)
	}
	_, batch := h.submitReceivedAppend(newRequest("key", "x"), receivedAt)
	require.Equal(t, dcb.NewFenceToken(0), batch.Requests[0].FenceToken)
}
