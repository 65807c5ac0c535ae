package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestDeadLearnerDoesNotBlockDrainOfVoter(t *testing.T) {
	m := &protocol.ClusterMap{}
	for _, id := range []protocol.NodeID{"a", "b", "c", "d", "e", "f"} {
		m.Nodes = append(m.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: id, Machine: string(id), Roles: protocol.RoleSequencer}})
		m.Voters = append(m.Voters, protocol.Voter{Node: id, Learner: id == "f"})
	}
	m.Nodes[4].Draining, m.Nodes[5].Down, m.Nodes[5].Dead = true, true, true
	require.Equal(t, []protocol.NodeID{"a", "b", "c"}, ChooseVoters(m))
}
