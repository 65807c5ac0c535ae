package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestDrainOfTheLastGatewayIsRefused(t *testing.T) {
	m := &protocol.ClusterMap{Nodes: []protocol.Node{
		{NodeInfo: protocol.NodeInfo{ID: "a", Roles: protocol.RoleSequencer | protocol.RoleStorage}},
		{NodeInfo: protocol.NodeInfo{ID: "b", Roles: protocol.RoleGateway}},
		{NodeInfo: protocol.NodeInfo{ID: "c", Roles: protocol.RoleGateway}, Down: true},
	}}
	require.ErrorContains(t, CheckDrain(m, "b"), "would leave 0 gateway nodes")
	require.NoError(t, CheckDrain(m, "c"))
	m.Nodes[1].Down = true
	changes := []protocol.NodeChange{{Node: "b", Kind: protocol.NodeDraining}, {Node: "c", Kind: protocol.NodeDraining}}
	require.Equal(t, changes[:1], DropRefusedDrains(m, changes))
}
