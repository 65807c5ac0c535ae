package gateway

import (
	"fmt"
	"testing"
	"time"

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
	h.advanceTime(minHedgeDelays[checkClass])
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
	h.advanceTime(machine.TickInterval)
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

// answerLate submits an append, and answers its lookups after delay. It returns their targets.
func (h *harness) answerLate(delay time.Duration) (targets []protocol.NodeID) {
	h.submitAppend(newRequest(fmt.Sprint(h.env.Now()), "x"))
	h.acknowledgePrepares("a", "b", "c")
	h.advanceTime(delay)
	for _, sent := range machinetest.TakeMessages[*protocol.LookupBatch](h.env) {
		result := findNothing(sent.Message.Lookups[0])
		result.ID, targets = sent.Message.Lookups[0].ID, append(targets, sent.To.Node)
		h.deliverMessage(sent.To.Node, &protocol.LookupReply{Results: []protocol.LookupResult{result}})
	}
	return targets
}

func TestUsualLatencyCausesNoHedge(t *testing.T) {
	const latency = 40 * time.Millisecond
	h := newHarness(t)
	require.Greater(t, len(h.answerLate(latency)), 1)
	for range 5 {
		require.Len(t, h.answerLate(latency), 1)
	}
	require.Len(t, h.answerLate(4*latency), 2)
}

func TestReplicaWithFastPreparesAndSlowLookupsLosesItsRank(t *testing.T) {
	h := newHarnessOn(t, "gateway")
	slow := h.answerLate(sweepInterval)[0]
	h.advanceTime(sweepInterval)
	require.NotContains(t, h.answerLate(0), slow)
}

func TestSaturatedReplicaSetGetsNoEarlyHedges(t *testing.T) {
	h := newHarness(t)
	h.submitAppend(newRequest("k", "x"))
	h.acknowledgePrepares("a", "b", "c")
	require.Equal(t, []protocol.NodeID{"a"}, h.takeLookupTargets())
	h.gateway.topology.peers["b"].RecordLatency(time.Second)
	h.gateway.topology.peers["c"].down = true
	h.advanceTime(maxHedgeDelay - machine.TickInterval)
	require.Empty(t, h.takeLookupTargets())
	h.advanceTime(maxHedgeDelay / 2)
	require.Len(t, h.takeLookupTargets(), 1, "the lookup may be lost")
}
