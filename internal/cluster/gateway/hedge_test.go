package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

// takeLookupTargets drops the sent lookup batches and returns their destinations.
func (h *harness) takeLookupTargets() (nodes []protocol.NodeID) {
	for _, sent := range machinetest.TakeMessages[*protocol.LookupBatch](h.env) {
		nodes = append(nodes, sent.To.Node)
	}
	return nodes
}

func TestSilentReplicaIsHedgedEarlyAndAvoidedUntilItAnswers(t *testing.T) {
	h := newHarness(t)
	h.submitAppend(newRequest("k", "x"))
	h.acknowledgePrepares("b", "c")
	require.Equal(t, []protocol.NodeID{"a"}, h.takeLookupTargets())
	h.advanceTime(minHedgeDelay - machine.TickInterval)
	require.Equal(t, 1, h.answerLookups(findNothing))
	h.takeCommitBatch()

	for range 4 {
		h.advanceTime(avoidDuration / 2)
		h.submitAppend(newRequest("", "x"))
		h.acknowledgePrepares("b", "c")
	}
	h.submitAppend(newRequest("while silent", "x"))
	require.NotContains(t, h.takeLookupTargets(), protocol.NodeID("a"))

	h.acknowledgePrepares("a")
	h.submitAppend(newRequest("after the answer", "x"))
	require.Equal(t, []protocol.NodeID{"a"}, h.takeLookupTargets())
}

func TestAnsweringReplicaIsAvoidedOnlyAfterItLostToAHedge(t *testing.T) {
	h := newHarness(t)
	h.submitAppend(newRequest("k", "x"))
	h.acknowledgePrepares("a", "b", "c")
	h.takeLookupTargets()
	h.advanceTime(minHedgeDelay - machine.TickInterval)
	require.Empty(t, h.takeLookupTargets())
	h.advanceTime(machine.TickInterval)
	require.True(t, h.gateway.lookups.isPreferred(h.gateway.topology.peers["a"]))
	require.Equal(t, 1, h.answerLookups(findNothing))

	h.submitAppend(newRequest("next", "x"))
	require.NotContains(t, h.takeLookupTargets(), protocol.NodeID("a"))
}

func TestReplicaThatIsCatchingUpGetsNoLookups(t *testing.T) {
	for _, status := range []protocol.PrepareStatus{protocol.PrepareNotReady, protocol.PrepareStored} {
		h := newHarness(t)
		h.deliverMessage("a", &protocol.PrepareReply{Status: status})
		h.advanceTime(avoidDuration)
		require.True(t, h.gateway.lookups.isPreferred(h.gateway.topology.peers["a"]))

		h.deliverMessage("a", &protocol.PrepareReply{Status: status})
		h.submitAppend(newRequest("k", "x"))
		targets := h.takeLookupTargets()
		require.NotEmpty(t, targets)
		require.NotContains(t, targets, protocol.NodeID("a"))
	}
}

func TestPeakSilenceCausesNoHedge(t *testing.T) {
	h := newHarness(t)
	h.submitAppend(newRequest("", "x"))
	h.advanceTime(maxPeakSilence)
	h.acknowledgePrepares("a", "b", "c")

	h.submitAppend(newRequest("k", "x"))
	h.advanceTime(maxPeakSilence)
	require.Len(t, h.takeLookupTargets(), 1)
	h.advanceTime(silenceMargin)
	require.Len(t, h.takeLookupTargets(), 1)
}
