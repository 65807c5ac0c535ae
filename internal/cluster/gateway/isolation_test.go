package gateway

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

func TestLaneIsIsolatedOnlyWhileNoNodeAnswers(t *testing.T) {
	h := newHarnessOn(t, "gateway")
	h.submitAppend(newRequest("", "x"))
	for range 4 * isolationRoundCount {
		h.acknowledgePrepares("b", "c")
		h.advanceTime(sweepInterval)
		require.False(t, h.gateway.Status().IsIsolated, "only the leader is silent")
	}
	h.advanceTime(heartbeatInterval + leaderTimeout + isolationRoundCount*sweepInterval)
	require.True(t, h.gateway.Status().IsIsolated)
	h.acknowledgePrepares("c")
	require.False(t, h.gateway.Status().IsIsolated)
}

// runStorageRounds returns the last result of ProbeStorage. The leader and the replica on respondingNode answer.
func (h *harness) runStorageRounds(roundCount int, respondingNode protocol.NodeID) (isCutOff bool) {
	for range roundCount {
		h.advanceTime(storageRoundInterval)
		h.deliverMessage("a", &protocol.HeadReply{})
		machinetest.TakeMessages[*protocol.PrepareBatch](h.env)
		// Several workers share one round.
		h.gateway.ProbeStorage()
		isCutOff = h.gateway.ProbeStorage()
		for _, sent := range machinetest.TakeMessages[*protocol.PrepareBatch](h.env) {
			if sent.To.Node == respondingNode {
				h.gateway.Step(sent.To, &protocol.PrepareReply{ID: sent.Message.ID})
			}
		}
	}
	return isCutOff
}

func TestLaneIsCutOffOnlyWhileNoRunningStorageNodeAnswers(t *testing.T) {
	h := newHarnessOn(t, "gateway")
	require.False(t, h.runStorageRounds(3*storageRoundCount, "c"), "one storage node answers")
	require.False(t, h.runStorageRounds(storageRoundCount-1, ""), "the silence is short")
	require.True(t, h.runStorageRounds(2, ""))
	require.False(t, h.runStorageRounds(2, "b"), "a link is restored")

	next := *h.clusterMap
	next.Version, next.Nodes = next.Version+1, slices.Clone(next.Nodes)
	for index := range next.Nodes {
		next.Nodes[index].Down = true
	}
	h.deliverMessage("a", &protocol.View{Map: &next, Leader: "a"})
	require.False(t, h.runStorageRounds(3*storageRoundCount, ""), "all storage nodes are down")
	require.False(t, newHarnessOn(t, "b").runStorageRounds(3*storageRoundCount, ""), "the node has a replica")
}

// A lane that is not isolated stays ready, so clients are sent to it. See journal/bug-subscriber-stays-on-failing-gateway.md.
func TestLaneThatReachesNoStorageNodeIsIsolated(t *testing.T) {
	h := newHarnessOn(t, "gateway")
	require.True(t, h.runStorageRounds(3*storageRoundCount, ""))
	var err error
	if !h.gateway.Status().IsIsolated {
		err = errors.New("the lane is not isolated")
	}
	knownbug.Expect(t, "the lane is not isolated", err)
}

// One of three replicas is no quorum, so the lane can commit no command of its workers.
func TestLaneThatReachesOneOfThreeStorageNodesIsCutOff(t *testing.T) {
	var err error
	if !newHarnessOn(t, "gateway").runStorageRounds(3*storageRoundCount, "c") {
		err = errors.New("the lane is not cut off")
	}
	knownbug.Expect(t, "the lane is not cut off", err)
}
