package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func (c *testCluster) registerNodes() {
	for _, node := range c.nodes {
		leader, _ := c.waitForLeader()
		leader.Step(protocol.Address{Node: node.id}, &protocol.Register{Info: buildNodeInfo(node.id), Nonce: 1, MapVersion: leader.roster.Version})
	}
	c.runFor(100 * time.Millisecond)
}

func (c *testCluster) waitForVoters(expected []*testNode) {
	c.t.Helper()
	c.waitUntil("the voters have changed", func() bool {
		leader, _ := c.waitForLeader()
		voters := leader.state.clusterMap.Voters
		return len(voters) == len(expected) &&
			!slices.ContainsFunc(voters, func(voter protocol.Voter) bool { return voter.Learner }) &&
			!slices.ContainsFunc(expected, func(node *testNode) bool { return findMemberID(voters, node.id) == 0 })
	})
	c.waitUntilConverged()
}

func TestSingleVoterGrowsToThree(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.commitEvents(5)
	c.addNode()
	c.addNode()
	c.registerNodes()
	c.waitForVoters(c.nodes)

	c.nodes[0].cutPower()
	c.commitEvents(1)
	c.requireConvergedHead(6)
}

func TestDrainingLeaderIsReplaced(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitEvents(5)
	c.addNode()
	c.registerNodes()
	draining, others := c.waitForLeader()
	draining.Step(clientAddress, &protocol.Drain{Node: draining.id})
	c.waitForVoters(others)
	draining.Step(clientAddress, &protocol.View{Map: others[0].state.clusterMap})
	require.Equal(t, PhaseDormant, draining.Status().Phase)

	draining.cutPower()
	others[0].cutPower()
	c.commitEvents(1)
	c.requireConvergedHead(6)
}

func TestVoterOfTheAppliedMapIsAddressableAfterItsRemovalFromTheRoster(t *testing.T) {
	voters := []protocol.Voter{{Node: "remaining", MemberID: 1}, {Node: "removed", MemberID: 2}}
	restarted := member{roster: &protocol.Roster{Voters: voters[:1]}, state: &state{clusterMap: &protocol.ClusterMap{Voters: voters}}}
	require.Equal(t, voters[1].Node, restarted.findNode(voters[1].MemberID))
}
