package lane

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const forkPosition = initialHead - 10

// endedRestore is later than the map of a harness.
var endedRestore = protocol.Restore{Version: 5, Position: forkPosition, Histories: dcb.Histories{{ClusterID: "earlier", ForkPosition: forkPosition}}}

func (h *harness) answerHeadsAfterRestore() {
	h.flushLane()
	for _, sent := range machinetest.TakeMessages[*protocol.HeadRequest](h.env) {
		h.deliverMessage("a", &protocol.HeadReply{ID: sent.Message.ID, Head: initialHead, Restore: endedRestore})
	}
}

func TestCountChecksItsBarePositionAtItsHead(t *testing.T) {
	for position, expected := range map[uint64]dcb.Code{0: "", 1: dcb.CodeInvalidArgument} {
		h, counted := newHarness(t), &outcome[dcb.CountResult]{}
		h.backend.SubmitCounts([]backend.CountCall{{Request: &dcb.CountRequest{}, BarePosition: position, Done: counted.recordResult}})
		h.answerHeadsAfterRestore()
		require.True(t, counted.isDone())
		require.Equal(t, expected, dcb.GetCode(counted.err))
	}
}

func TestBarePositionIsRetriedDuringARestore(t *testing.T) {
	h := newHarness(t)
	h.lane.history.restore = endedRestore
	h.lane.history.restore.SourceID = 1
	require.Equal(t, dcb.CodeUnavailable, h.lane.history.checkBarePosition(1).Code)
}

func TestReadChecksItsBarePositionAtItsHead(t *testing.T) {
	for _, request := range []dcb.ReadRequest{{After: initialHead}, {After: initialHead, Head: initialHead}} {
		h, read := newHarness(t), &outcome[dcb.ReadPage]{}
		h.backend.SubmitReads([]backend.ReadCall{{Request: &request, BarePosition: initialHead, Done: read.recordResult}})
		h.answerHeadsAfterRestore()
		require.ErrorContains(t, read.err, "is the bare position 1000", "head %d", request.Head)
	}
}

func TestRetriedAppendChecksItsBarePositionAgain(t *testing.T) {
	h, appended := newHarness(t), &outcome[dcb.AppendResult]{}
	h.backend.SubmitAppends([]backend.AppendCall{{Request: newConditionalRequest("seat", initialHead), BarePosition: initialHead, Done: appended.recordResult}})
	h.flushLane()
	h.acknowledgePrepares("a", "b", "c")
	restored := *h.clusterMap
	restored.Version, restored.Restore = endedRestore.Version, endedRestore
	h.clusterMap = &restored
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictRetry})
	require.ErrorContains(t, appended.err, "is the bare position 1000")
	require.Empty(t, h.takeCommitBatches())
}

func TestTokenPassesTheFenceOfAKnownPromotion(t *testing.T) {
	h := newHarness(t)
	h.backend.SubmitCounts([]backend.CountCall{{Request: &dcb.CountRequest{}, Done: (&outcome[dcb.CountResult]{}).recordResult}})
	h.flushLane()
	for _, sent := range machinetest.TakeMessages[*protocol.HeadRequest](h.env) {
		h.deliverMessage("a", &protocol.HeadReply{ID: sent.Message.ID, Head: initialHead, Restore: protocol.Restore{Version: 500, Position: initialHead, PredecessorID: "source"}})
	}
	require.Equal(t, dcb.FenceToken{Position: initialHead, LogIndex: 500}, h.lane.GetFenceToken())
}
