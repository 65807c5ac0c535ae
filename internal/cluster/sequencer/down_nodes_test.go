package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestDeadTimeoutContinuesAcrossAChangeOfLeader(t *testing.T) {
	// The test's nodes send no heartbeats.
	c := startCluster(t, 3, Config{DownTimeout: time.Second, DeadTimeout: 10 * time.Second})
	previous, followers := c.waitForLeader()
	lost, returned := previous.id, followers[0].id
	c.runFor(9 * time.Second)
	previous.cutPower()
	leader, _ := c.waitForLeader()
	require.True(t, leader.state.clusterMap.FindNode(lost).Down)
	require.False(t, leader.state.clusterMap.FindNode(lost).Dead)
	leader.Step(protocol.Address{Node: returned}, &protocol.Heartbeat{MapVersion: leader.state.clusterMap.Version})
	c.runFor(3 * time.Second)
	require.True(t, leader.state.clusterMap.FindNode(lost).Dead)
	require.False(t, leader.state.clusterMap.FindNode(returned).Dead)
}

func TestUnresponsiveSurplusVoterIsRemovedFirst(t *testing.T) {
	c := startCluster(t, 5, Config{})
	leader, followers := c.waitForLeader()
	lost := followers[3]
	lost.cutPower()
	c.runFor(time.Second)
	leader.leader.voters.desired = []protocol.NodeID{leader.id, followers[0].id, followers[1].id}
	require.True(t, leader.leader.removeSurplusVoter())
	require.Zero(t, findMemberID(leader.leader.clusterMap.Voters, lost.id))
}
