package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestAppendStopsWaitingOnceAReadShowsItsConflict(t *testing.T) {
	for _, kind := range []protocol.LookupKind{protocol.LookupForward, protocol.LookupBackward} {
		h := newContendedHarness(t)
		h.deliverNotices(firstGeneration)
		h.backend.SubmitAppends([]backend.AppendCall{{Request: newConditionalRequest("hot", initialHead), Done: new(outcome[dcb.AppendResult]).recordResult}})
		h.gateway.Flush()
		h.gateway.Flush()
		h.acknowledgePrepares("a", "b")
		h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictWait, LogIndex: firstGeneration})
		require.Len(t, h.gateway.contended, 1)
		for _, item := range h.gateway.contended {
			waiting := item.waiting[0]
			item.hasSeveralWriters = true
			lookup := &protocol.Lookup{Kind: kind, Item: waiting.commit.Guards[0].Item}
			h.gateway.recordReadMatch(lookup, []protocol.StoredEvent{{Position: initialHead}})
			require.True(t, waiting.isWaiting)
			h.gateway.recordReadMatch(lookup, []protocol.StoredEvent{{Position: initialHead + 1}})
			require.False(t, waiting.isWaiting)
		}
	}
}

func TestRetryAfterAnEarlyReplyIsOutOfTurnUnlessTheLaneHasAGrant(t *testing.T) {
	for _, hasGrant := range []bool{false, true} {
		item, result := &contendedItem{hasSeveralWriters: true, hasGrant: hasGrant}, &outcome[dcb.AppendResult]{}
		(&retryClaim{item: item, conflict: &dcb.Error{Code: dcb.CodeConflict}, done: result.recordResult}).sendEarlyReply()
		require.True(t, result.done)
		require.Equal(t, !hasGrant, item.awaitsWinner)
	}
}
