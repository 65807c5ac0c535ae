package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

// startHistory publishes the map after a forced recovery, in which only the voters and registered have registered.
func (c *testCluster) startHistory(registered ...protocol.NodeID) {
	c.changeMap(func(next *protocol.ClusterMap) {
		next.History.Version = next.Version
		next.Nodes = nil
		for _, id := range []protocol.NodeID{"a", "b", "c", "d", "follower", gatewayAddress.Node, "leader"} {
			next.Nodes = append(next.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: id}})
		}
		for _, id := range append(registered, "follower", "leader") {
			next.FindNode(id).Incarnation = next.Version
		}
	})
}

func TestReplicaTakesNoRecordFromAPeerInAnEarlierHistory(t *testing.T) {
	for _, transfer := range []string{"fetch", "copy"} {
		t.Run(transfer, func(t *testing.T) {
			c := startCluster(t, Config{})
			c.crashNodes(c.c)
			c.commitRecords(3, c.a, c.b)
			if transfer == "copy" {
				c.trimFeed(c.head)
			}
			c.crashNodes(c.b)
			c.startHistory(gatewayAddress.Node)
			c.startNodes(c.c)
			c.runFor(2 * maxTransferTimeout)
			require.Zero(t, c.c.replica.partitions[0].lastPosition)
			require.False(t, c.c.replica.Status().Ready)

			c.startNodes(c.b)
			c.runFor(2 * maxTransferTimeout)
			c.requireCaughtUp(c.c)
		})
	}
}

func TestReplicaAnswersNoLookupOfAGatewayInAnEarlierHistory(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(3, c.a, c.b, c.c)
	c.startHistory(c.a.id)
	c.a.sendRead(0, c.head)
	c.runNode(c.a)
	require.Empty(t, machinetest.TakeMessages[*protocol.LookupReply](c.a.env))

	c.startHistory(c.a.id, gatewayAddress.Node)
	c.requireCaughtUp(c.a)
}

func TestReplicaIgnoresTheFeedOfAVoterInAnEarlierHistory(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(3, c.a, c.b, c.c)
	c.startHistory(c.a.id, gatewayAddress.Node)
	feed, oldVoter := &c.a.replica.feed, protocol.Address{Node: c.d.id, Actor: protocol.ActorSequencer}
	feed.pollMainFeed()
	c.a.replica.Step(oldVoter, &protocol.FeedFrame{ID: feed.main.request.ID, IsDivergent: true})
	c.a.replica.Step(oldVoter, &protocol.HeadReply{ID: c.head})
	require.NoError(t, c.a.env.Failure)
	c.requireCaughtUp(c.a)
}
