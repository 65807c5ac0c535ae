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

func TestRaiseNeedsTheLatestMapAndEveryRegistrationOfItsEntry(t *testing.T) {
	const next = protocol.FirstClusterVersion + 1
	m := newTestMap(t, 1, 3, 3, 1)
	rollback := newRegistration(m, m.Nodes[0].NodeInfo, 11)
	for index := range m.Nodes {
		m.Nodes[index].Versions.Max = next
	}
	require.Same(t, m, Apply(m, protocol.MapChange{Raise: &protocol.VersionRaise{Version: next, MapVersion: m.Version - 1}}, 5, 0))
	raise := &protocol.VersionRaise{Version: next, MapVersion: m.Version}
	raised := Apply(m, protocol.MapChange{Raise: raise}, 5, 0)
	require.Equal(t, next, raised.GetClusterVersion())
	require.Equal(t, raised, ApplyDelta(m, computeDelta(m, raised)))
	require.Same(t, raised, Apply(raised, rollback, 6, 0))
	rollback.Raise = raise
	require.Equal(t, protocol.FirstClusterVersion, Apply(m, rollback, 5, 0).GetClusterVersion())
}

func TestNewClusterStartsAtTheHighestCommonVersion(t *testing.T) {
	nodes := []protocol.NodeInfo{newNodeInfo(0, 2, 1), newNodeInfo(1, 2, 1)}
	nodes[0].Versions, nodes[1].Versions = protocol.VersionRange{Min: 7, Max: 8}, protocol.VersionRange{Min: 6, Max: 7}
	m, err := NewInitialMap(7, protocol.Hasher{PartitionCount: 1}, nodes)
	require.NoError(t, err)
	require.EqualValues(t, 7, m.GetClusterVersion())
	nodes[1].Versions.Max = 6
	_, err = NewInitialMap(7, protocol.Hasher{PartitionCount: 1}, nodes)
	require.ErrorContains(t, err, "supports cluster versions 7 to 8")
}
