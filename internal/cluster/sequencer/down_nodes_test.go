package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// runWithHeartbeats delivers a heartbeat of each running node to each leader, four times a second.
func (c *testCluster) runWithHeartbeats(duration time.Duration) {
	const interval = 250 * time.Millisecond
	for range duration / interval {
		for _, receiver := range c.listRunningNodes() {
			for _, sender := range c.listRunningNodes() {
				if receiver.leader != nil {
					receiver.Step(protocol.Address{Node: sender.id}, &protocol.Heartbeat{MapVersion: receiver.state.clusterMap.Version})
				}
			}
		}
		c.runFor(interval)
	}
}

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

func TestDrainsBeforeTheDownMarkReplaceTheLostVoter(t *testing.T) {
	c := startCluster(t, 5, Config{DownTimeout: 3 * time.Second})
	leader, followers := c.waitForLeader()
	c.runWithHeartbeats(time.Second)
	nonVoter, lost := c.addNode(), followers[0]
	leader.Step(protocol.Address{Node: nonVoter.id}, &protocol.Register{Info: buildNodeInfo(nonVoter.id), Nonce: 1, MapVersion: leader.roster.Version})
	c.runWithHeartbeats(time.Second)
	lost.cutPower()
	c.runWithHeartbeats(500 * time.Millisecond)
	c.drainVoter(followers[1])
	c.drainVoter(followers[2])
	c.runWithHeartbeats(10 * time.Second)
	require.True(t, leader.state.clusterMap.FindNode(lost.id).Down)
	require.False(t, leader.state.clusterMap.FindNode(nonVoter.id).Down)
	require.Equal(t, 3, leader.state.countVoters())
	require.Zero(t, findMemberID(leader.state.clusterMap.Voters, lost.id), "the lost node is still a voter")
}

func TestVoterThatSendsOnlyHeartbeatsBlocksNoDrain(t *testing.T) {
	c := startCluster(t, 5, Config{})
	leader, followers := c.waitForLeader()
	stalled := followers[0]
	stalled.cutPower()
	c.drainVoter(followers[3])
	c.runFor(2 * time.Second)
	require.Contains(t, leader.leader.voters.desired, stalled.id)
	require.Equal(t, 5, leader.state.countVoters())
	c.waitUntil("three voters remain", func() bool {
		for _, node := range c.listRunningNodes() {
			node.Step(protocol.Address{Node: stalled.id}, &protocol.Heartbeat{MapVersion: node.state.clusterMap.Version})
		}
		return followers[1].state.countVoters() == 3
	})
}
