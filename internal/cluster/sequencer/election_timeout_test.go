package sequencer

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestOnlyStartingNodesExtendTheElectionTimeout(t *testing.T) {
	leader, _ := startCluster(t, 3, Config{}).waitForLeader()
	baseTimeout, large := leader.config.ElectionTimeout, *leader.state.clusterMap
	for _, test := range []struct {
		node       protocol.Node
		isExtended bool
	}{{protocol.Node{}, true}, {protocol.Node{Incarnation: 2}, false}, {protocol.Node{Down: true}, false}} {
		large.Nodes = slices.Repeat([]protocol.Node{test.node}, 3000)
		leader.adoptMap(&large)
		require.Equal(t, test.isExtended, leader.config.ElectionTimeout > baseTimeout, "%+v", test.node)
	}
}
