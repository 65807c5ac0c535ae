package sequencer

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// registerClient registers the node of clientAddress in the current history.
func (c *testCluster) registerClient() {
	leader, _ := c.waitForLeader()
	leader.Step(protocol.Address{Node: clientAddress.Node, Actor: protocol.ActorMembership}, &protocol.Register{
		Info: protocol.NodeInfo{ID: clientAddress.Node, Roles: protocol.RoleGateway, Versions: protocol.SupportedVersions}, Nonce: c.random.Uint64(), MapVersion: leader.state.clusterMap.Version,
	})
	c.runFor(time.Second)
}

// loseCommits leaves nodes[2] with 3 of 5 commits, and restarts the other voters on empty disks.
func loseCommits(t *testing.T) *testCluster {
	c := startCluster(t, 3, Config{SnapshotInterval: 4})
	c.registerClient()
	c.commitEvents(3)
	c.waitUntilConverged()
	c.nodes[2].cutPower()
	c.commitEvents(2)
	c.startNode(c.nodes[0], vfs.NewCrashableMem())
	c.startNode(c.nodes[1], vfs.NewCrashableMem())
	c.startNode(c.nodes[2], c.nodes[2].fs)
	c.requireNoLeaderFor(2 * time.Second)
	return c
}

func (c *testCluster) restartAfterPowerLoss() {
	for _, node := range c.nodes {
		node.cutPower()
		c.startNode(node, node.fs)
	}
}

func (c *testCluster) getLeaderMap() *protocol.ClusterMap {
	leader, _ := c.waitForLeader()
	return leader.state.clusterMap
}

func TestForcedRecoveryStartsOneHistoryAcrossPowerLosses(t *testing.T) {
	for _, delay := range []time.Duration{roundDuration, 10 * roundDuration, time.Second} {
		c := loseCommits(t)
		require.True(t, c.nodes[0].ForceRecovery())
		c.runFor(delay)
		c.restartAfterPowerLoss()
		if !c.nodes[0].isLogIntact() {
			c.runFor(time.Second)
			require.True(t, c.nodes[0].ForceRecovery())
		}
		started := c.getLeaderMap()
		require.NotEqualValues(t, testClusterID, started.GetHistoryID())
		require.EqualValues(t, 3, started.Restore.Histories[0].ForkPosition)

		c.registerClient()
		c.commitEvents(10)
		c.restartAfterPowerLoss()
		require.Equal(t, started.History, c.getLeaderMap().History)
		c.requireConvergedHead(13)
	}
}

func TestLeaderWithoutTheForcedVoteStartsAHistory(t *testing.T) {
	c := loseCommits(t)
	c.isDeliverable = func(from, to *testNode, message protocol.Message) bool {
		_, isReport := message.(*protocol.RecoveryReply)
		return from != c.nodes[0] || isReport && to == c.nodes[1]
	}
	require.True(t, c.nodes[0].ForceRecovery())
	require.NotEqualValues(t, testClusterID, c.getLeaderMap().GetHistoryID())
}

func TestGatewayOfAnEarlierHistoryGetsNoAnswer(t *testing.T) {
	c := loseCommits(t)
	require.True(t, c.nodes[0].ForceRecovery())
	leader, _ := c.waitForLeader()
	require.Empty(t, leader.state.leases)
	c.replies = nil
	leader.Step(clientAddress, &protocol.HeadRequest{})
	leader.Step(clientAddress, &protocol.LeaseRequest{Nonce: 1})
	c.runFor(time.Second)
	require.Empty(t, c.replies)
	c.registerClient()
	c.requireConvergedHead(3)
}

// A voter that has read a snapshot of data format 5 lacks histories that another has found in its log.
func TestVotersAdoptTheHistoriesOfTheirLeader(t *testing.T) {
	c := loseCommits(t)
	require.True(t, c.nodes[0].ForceRecovery())
	c.registerClient()
	c.waitUntilConverged()
	leader, _ := c.waitForLeader()
	expected := leader.state.clusterMap.Restore
	for _, node := range c.nodes {
		if node.state != leader.state {
			node.state.clusterMap = new(*node.state.clusterMap)
			node.state.clusterMap.Restore.Histories = expected.Histories.Merge(dcb.History{ClusterID: "replayed", ForkPosition: 3})
		}
	}
	c.registerClient()
	c.waitUntilConverged()
	for _, node := range c.nodes {
		require.Equal(t, expected, node.state.clusterMap.Restore)
		require.Equal(t, leader.state.clusterMap.Version, node.state.clusterMap.Version)
	}
}

// The first release of cluster version 6 passes the change to ApplyRestoreChange.
func TestRepairOfHistoriesIsVoidAsARestoreChange(t *testing.T) {
	recovered := &protocol.ClusterMap{History: protocol.History{Recoveries: protocol.Recoveries{1}}}
	require.Same(t, recovered, recovered.ApplyRestoreChange(newHistoriesRepair(recovered), 9, 9))
}
