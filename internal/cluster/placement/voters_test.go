package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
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

func TestShrinkingGroupDropsTheVoterThatIsDown(t *testing.T) {
	for _, zoneOfDownVoter := range []string{"shared", "own"} {
		m := &protocol.ClusterMap{}
		for _, id := range []protocol.NodeID{"a", "b", "c", "d", "e"} {
			m.Nodes = append(m.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: id, Zone: "shared", Machine: string(id), Roles: protocol.RoleSequencer}})
			m.Voters = append(m.Voters, protocol.Voter{Node: id})
		}
		m.Nodes[0].Zone, m.Nodes[0].Down = zoneOfDownVoter, true
		require.Len(t, ChooseVoters(m), 5)
		m.Nodes[4].Draining = true
		require.Equal(t, []protocol.NodeID{"b", "c", "d"}, ChooseVoters(m))
	}
}

func TestOnlyCandidateReplacesADeadVoterDespiteAFullDisk(t *testing.T) {
	f := newFixture(t, newTestMap(t, 4, 4, 4, 1))
	dead := f.clusterMap.FindNode(f.clusterMap.Voters[0].Node)
	dead.Down, dead.Dead = true, true
	expected := ChooseVoters(f.clusterMap)
	require.NotContains(t, expected, dead.ID)
	for _, id := range expected {
		f.fullNode = id
		f.reportProgress(*f.clusterMap.FindNode(id), 0)
		require.Equal(t, expected, ChooseVoters(f.controller.MarkUnreachableNodes(f.clusterMap)))
	}
}

func TestNodeWithAFullDiskKeepsItsVoteButGainsNone(t *testing.T) {
	f := newFixture(t, newTestMap(t, 7, 7, 7, 1))
	f.clusterMap.FindNode(f.clusterMap.Voters[0].Node).Draining = true
	for _, id := range ChooseVoters(f.clusterMap) {
		f.fullNode = id
		f.reportProgress(*f.clusterMap.FindNode(id), 0)
		desired := ChooseVoters(f.controller.MarkUnreachableNodes(f.clusterMap))
		require.Len(t, desired, largeVoterCount)
		require.Equal(t, getMembership(f.clusterMap, id) == membershipVoter, slices.Contains(desired, id))
	}
}

func TestConcurrentDrainsReplaceTheDownVoterByANonVoter(t *testing.T) {
	m := &protocol.ClusterMap{}
	for _, id := range []protocol.NodeID{"a", "b", "c", "d", "e", "f"} {
		m.Nodes = append(m.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: id, Machine: string(id), Roles: protocol.RoleSequencer}})
		m.Voters = append(m.Voters, protocol.Voter{Node: id})
	}
	m.Voters, m.Nodes[0].Down, m.Nodes[3].Draining, m.Nodes[4].Draining = m.Voters[:5], true, true, true
	require.Equal(t, []protocol.NodeID{"b", "c", "f"}, ChooseVoters(m))
}

func TestVoteMovesToAMachineWithoutReplicas(t *testing.T) {
	m := newTestMap(t, 64, 24, 24, 1)
	m.FindNode(m.Voters[0].Node).Draining = true
	hosts := machineSet{}
	hosts.addHosts(m)
	for _, id := range ChooseVoters(m) {
		require.False(t, hosts[getFailureDomain(m.FindNode(id))], id)
	}
}

func TestVoterThatReportsOnlyThroughARelayIsReplacedAfterTheDownTimeout(t *testing.T) {
	m := newTestMap(t, 1, 4, 4, 1)
	env := machinetest.NewEnvironment(protocol.Address{Node: m.Voters[0].Node}, 1)
	controller, relayed := NewController(env, ControllerConfig{}, m), m.Voters[1].Node
	controller.Step(protocol.Address{Node: m.Voters[2].Node}, &protocol.Heartbeat{MapVersion: m.Version, Relayed: []protocol.NodeID{relayed}})
	require.Contains(t, ChooseVoters(controller.MarkUnreachableNodes(m)), relayed)
	env.Time += DefaultDownTimeout
	require.NotContains(t, ChooseVoters(controller.MarkUnreachableNodes(m)), relayed)
}
