package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func newRegistration(m *protocol.ClusterMap, info protocol.NodeInfo, nonce uint64) protocol.MapChange {
	return protocol.MapChange{Registrations: []protocol.Register{{Info: info, Nonce: nonce, MapVersion: m.Version}}}
}

func TestRegistrationVoidsOnlyTheQuorumsOfItsPartitions(t *testing.T) {
	initial := newTestMap(t, 2, 6, 6, 1)
	info := initial.Nodes[0].NodeInfo
	m := Apply(initial, newRegistration(initial, info, 11), 5, 40)
	require.Equal(t, protocol.Node{NodeInfo: info, Nonce: 11, Incarnation: 5, StartPosition: 40}, m.Nodes[0])
	require.EqualValues(t, 5, m.Partitions[0].ChangedVersion)
	require.Zero(t, m.Partitions[1].ChangedVersion)
}

func TestDelayedRegistrationCannotReplaceALaterStart(t *testing.T) {
	initial := newTestMap(t, 1, 3, 3, 1)
	info := initial.Nodes[0].NodeInfo
	earlier, later := newRegistration(initial, info, 11), newRegistration(initial, info, 22)

	m := Apply(initial, later, 2, 0)
	require.Same(t, m, Apply(m, earlier, 3, 0))
	require.Same(t, m, Apply(m, later, 3, 0))

	// In the other order, the live process succeeds once it has seen the new map.
	m = Apply(initial, earlier, 2, 0)
	m = Apply(m, newRegistration(m, info, 22), 3, 0)
	require.EqualValues(t, 22, m.Nodes[0].Nonce)
	require.Same(t, m, Apply(m, earlier, 4, 0))
}

func TestConcurrentDrainsKeepEnoughNodes(t *testing.T) {
	m := Apply(newTestMap(t, 4, 4, 4, 1), protocol.MapChange{Nodes: []protocol.NodeChange{
		{Kind: protocol.NodeDraining, Node: getNodeID(0)},
		{Kind: protocol.NodeDraining, Node: getNodeID(1)},
		{Kind: protocol.NodeRemoved, Node: getNodeID(0)},
	}}, 2, 0)
	require.Len(t, m.Nodes, 4)
	require.True(t, m.Nodes[0].Draining)
	require.False(t, m.Nodes[1].Draining)
	require.ErrorContains(t, CheckDrain(m, getNodeID(1)), "would leave 2 storage nodes")
}
