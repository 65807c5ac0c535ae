package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestDrainOfARunningNodeNeedsEnoughRunningOnes(t *testing.T) {
	m := newTestMap(t, 4, 4, 4, 1)
	m.Nodes[1].Down = true
	require.ErrorContains(t, CheckDrain(m, getNodeID(2)), "would leave 2 storage nodes")
	require.NoError(t, CheckDrain(m, getNodeID(1)))
	m.Nodes[0].Down = true
	require.NoError(t, CheckDrain(m, getNodeID(1)), "a lost node can be drained beside another")

	// Earlier releases have logged such entries.
	logged := protocol.MapChange{Nodes: []protocol.NodeChange{{Kind: protocol.NodeDraining, Node: getNodeID(2)}}}
	require.True(t, Apply(m, logged, 2, 0).Nodes[2].Draining)
}

func TestConcurrentDrainsLeaveEnoughRunningNodes(t *testing.T) {
	m := newTestMap(t, 5, 5, 5, 1)
	m.Nodes[0].Down = true
	changes := []protocol.NodeChange{{Kind: protocol.NodeDraining, Node: getNodeID(1)}, {Kind: protocol.NodeDraining, Node: getNodeID(2)}}
	require.Equal(t, changes[:1], DropRefusedDrains(m, changes))
	m.Nodes[0].Down = false
	require.Equal(t, changes, DropRefusedDrains(m, changes))
}

func TestDrainingNodeVotesInPlaceOfADeadOne(t *testing.T) {
	m := newTestMap(t, 4, 4, 4, 1)
	m.Nodes[1].Down, m.Nodes[1].Dead, m.Nodes[2].Draining = true, true, true
	expected := []protocol.NodeID{getNodeID(0), getNodeID(2), getNodeID(3)}
	require.Equal(t, expected, ChooseVoters(m))
	m.Voters = []protocol.Voter{{Node: getNodeID(0)}, {Node: getNodeID(1)}, {Node: getNodeID(3)}}
	require.Equal(t, expected, ChooseVoters(m), "it regains its vote")
	m.Nodes[1].Down, m.Nodes[1].Dead = false, false
	require.NotContains(t, ChooseVoters(m), getNodeID(2))
}

// The second node is about to get a replica of each partition, after which the first could hand over none.
func TestDrainCountsTheReplicasThatAreStillToBeAdded(t *testing.T) {
	m := newTestMap(t, 1, 1, 1, 1)
	added := m.Nodes[0]
	added.ID = getNodeID(1)
	putNode(m, added)
	require.ErrorContains(t, CheckDrain(m, getNodeID(0)), "would leave 1 storage nodes, and 2 are required")
	m.Nodes[1].Down, m.Nodes[1].Dead = true, true
	require.NoError(t, CheckDrain(m, getNodeID(1)))
}
