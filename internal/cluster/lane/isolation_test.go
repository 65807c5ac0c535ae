package lane

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// runStorageRounds returns the last result of ProbeStorage. The leader and the replicas on respondingNodes answer.
func (h *harness) runStorageRounds(roundCount int, respondingNodes ...protocol.NodeID) (isCutOff bool) {
	for range roundCount {
		h.advanceTime(storageRoundInterval)
		h.deliverMessage("a", &protocol.HeadReply{})
		h.takePrepares()
		// Several workers share one round.
		h.lane.ProbeStorage()
		isCutOff = h.lane.ProbeStorage()
		for _, sent := range h.takePrepares() {
			if slices.Contains(respondingNodes, sent.To.Node) {
				h.lane.Step(sent.To, &protocol.EpochReply{ID: sent.Message.ID})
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

	h.setDownNodes("a", "b", "c")
	require.False(t, h.runStorageRounds(3*storageRoundCount, ""), "all storage nodes are down")
	require.False(t, newHarnessOn(t, "b").runStorageRounds(3*storageRoundCount, ""), "the node has a replica")
}

// A lane that is not isolated stays ready, so clients are sent to it. See journal/bug-subscriber-stays-on-failing-gateway.md.
func TestLaneThatReachesNoStorageNodeIsIsolated(t *testing.T) {
	h := newHarnessOn(t, "gateway")
	require.True(t, h.runStorageRounds(3*storageRoundCount, ""))
	require.True(t, h.lane.Status().IsIsolated)
	require.False(t, h.runStorageRounds(2, "a", "b", "c"))
	require.False(t, h.lane.Status().IsIsolated)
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
	h.setReplicas("abc", "def")
	for range 3 * storageRoundCount {
		require.False(t, h.runStorageRounds(1, "e", "f"))
	}
	require.True(t, h.runStorageRounds(3*storageRoundCount, "a", "f"), "one replica of each partition answers")
}

func TestOnlyPreferredGatewayKeepsItsLinksOpen(t *testing.T) {
	for node, expectedRoundCount := range map[protocol.NodeID]int{"origin": 2, "unlisted": 0} {
		h := newHarnessOn(t, node)
		h.changeMap(func(next *protocol.ClusterMap) {
			next.Nodes = append(next.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: "origin", Roles: protocol.RoleGateway}, Incarnation: 1})
		})
		h.lane.config.KeepaliveInterval = 3 * time.Second
		for range 4 {
			h.lane.now += time.Second
			h.lane.prober.keepLinksOpen("a")
		}
		require.Len(t, h.takePrepares(), 3*expectedRoundCount, node)
	}
}

func TestKeepalivesCoverRoutersAndVotersButNotEachMapChange(t *testing.T) {
	h := newHarnessOn(t, "origin")
	h.lane.config.MaxEpochFrames = 1
	h.setReplicas("abc", "def")
	h.changeMap(func(next *protocol.ClusterMap) {
		next.Nodes = append(next.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: "origin", Roles: protocol.RoleGateway}, Incarnation: 1})
	})
	h.lane.config.KeepaliveInterval = time.Minute
	// takePaths returns the router, if any, and the destination of each keepalive that is not answered.
	takePaths := func() (paths []string) {
		h.env.Sent = nil
		h.lane.prober.keepLinksOpen("a")
		for _, sent := range machinetest.TakeMessages[*protocol.HeadRequest](h.env) {
			require.Equal(t, protocol.ActorRouter, sent.To.Actor)
			paths = append(paths, string(sent.To.Via+sent.To.Node))
		}
		return paths
	}
	paths := takePaths()
	require.Len(t, h.takePrepares(), 6)
	require.Subset(t, paths, []string{"a", "b", "c"})
	require.Len(t, paths, 3+3*5, "three voters, and five destinations for each replica of the routing set")

	h.changeMap(func(*protocol.ClusterMap) {})
	require.Empty(t, takePaths())
	require.Empty(t, h.takePrepares())

	h.changeMap(func(next *protocol.ClusterMap) { next.FindNode("e").Incarnation++ })
	require.NotEmpty(t, takePaths())
	require.Len(t, h.takePrepares(), 1)
}
