package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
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

// runStorageRounds returns the last result of ProbeStorage. The leader and the replicas on respondingNodes answer.
func (h *harness) runStorageRounds(roundCount int, respondingNodes ...protocol.NodeID) (isCutOff bool) {
	for range roundCount {
		h.advanceTime(storageRoundInterval)
		h.deliverMessage("a", &protocol.HeadReply{})
		machinetest.TakeMessages[*protocol.PrepareBatch](h.env)
		// Several workers share one round.
		h.gateway.ProbeStorage()
		isCutOff = h.gateway.ProbeStorage()
		for _, sent := range machinetest.TakeMessages[*protocol.PrepareBatch](h.env) {
			if slices.Contains(respondingNodes, sent.To.Node) {
				h.gateway.Step(sent.To, &protocol.PrepareReply{ID: sent.Message.ID})
			}
		}
	}
	return isCutOff
}

func TestLaneIsCutOffOnlyWhileRunningStorageNodesAreSilent(t *testing.T) {
	h := newHarnessOn(t, "gateway")
	require.False(t, h.runStorageRounds(3*storageRoundCount, "b", "c"), "two storage nodes answer")
	require.False(t, h.runStorageRounds(storageRoundCount-1, ""), "the silence is short")
	require.True(t, h.runStorageRounds(2, ""))
	require.False(t, h.runStorageRounds(2, "a", "b"), "two links are restored")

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
	require.True(t, h.gateway.Status().IsIsolated)
	require.False(t, h.runStorageRounds(2, "a", "b", "c"))
	require.False(t, h.gateway.Status().IsIsolated)
}

// One of three replicas is no quorum, so the lane can commit no command of its workers.
func TestLaneThatReachesOneOfThreeStorageNodesIsCutOff(t *testing.T) {
	require.True(t, newHarnessOn(t, "gateway").runStorageRounds(3*storageRoundCount, "c"))
}

func TestOneSilentNodeBesideADownOneCutsOffNoLane(t *testing.T) {
	h := newHarnessOn(t, "gateway")
	h.setDownNodes("a")
	require.False(t, h.runStorageRounds(3*storageRoundCount, "c"))
}

func TestLaneThatReachesOnePartitionIsNeverCutOff(t *testing.T) {
	h := newHarnessOn(t, "gateway")
	next, added := *h.clusterMap, []protocol.NodeID{"d", "e", "f"}
	next.Version, next.Hasher.PartitionCount = next.Version+1, 2
	next.Partitions = append(next.Partitions, protocol.Partition{Replicas: added})
	for _, id := range added {
		next.Nodes = append(next.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: id}, Incarnation: 1})
	}
	h.deliverMessage("a", &protocol.View{Map: &next, Leader: "a"})
	for range 3 * storageRoundCount {
		require.False(t, h.runStorageRounds(1, "e", "f"))
	}
	require.True(t, h.runStorageRounds(3*storageRoundCount, "a", "f"), "one replica of each partition answers")
}

// setDownNodes installs a map in which exactly downNodes are marked down.
func (h *harness) setDownNodes(downNodes ...protocol.NodeID) {
	next := *h.clusterMap
	next.Version, next.Nodes = next.Version+1, slices.Clone(next.Nodes)
	for index := range next.Nodes {
		next.Nodes[index].Down = slices.Contains(downNodes, next.Nodes[index].ID)
	}
	h.clusterMap = &next
	h.deliverMessage("a", &protocol.View{Map: &next, Leader: "a"})
}
