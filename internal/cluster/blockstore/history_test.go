package blockstore

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

var voterAddress = protocol.Address{Node: "voter", Actor: protocol.ActorSequencer}

// answerPoll returns the poll of n, after it has answered it as the sequencer would.
func (c *testCluster) answerPoll(n *testNode) *protocol.FeedRequest {
	n.env.Time, n.env.Sent = n.env.Time+time.Second, nil
	n.store.Flush()
	poll := machinetest.TakeMessages[*protocol.FeedRequest](n.env)[0].Message
	n.store.Step(voterAddress, c.buildFrame(poll))
	return poll
}

// loseCommitsOfNodeA returns the disk of node a, the only one that has applied them. The head is below them.
func loseCommitsOfNodeA(t *testing.T) (*testCluster, *disk.Disk) {
	c := newTestCluster(t, 1)
	c.runLoad(50, func() {})
	c.waitUntilCurrent()
	head, count, trimmed := c.head, len(c.committed), c.trimmed
	disks := []*disk.Disk{c.nodes[0].disk.Clone(), c.nodes[1].disk.Clone(), c.nodes[2].disk.Clone()}
	c.runLoad(20, func() {})
	c.waitUntilCurrent()
	divergent := c.nodes[0].disk
	c.head, c.committed, c.trimmed, c.network, c.expectations = head, c.committed[:count], trimmed, nil, map[uint64]func(protocol.Message){}
	c.leaders = append(c.leaders, protocol.LeaderSpan{Start: head, Nonce: 2})
	for index, n := range c.nodes {
		n.disk = disks[index]
		c.restartAfterPowerLoss(index)
	}
	return c, divergent
}

func TestDivergentNodeStaysStoppedUntilItsMarkerIsRemoved(t *testing.T) {
	c := newTestCluster(t, 1)
	c.runLoad(50, func() {})
	c.waitUntilCurrent()
	n := c.nodes[0]
	for _, head := range []uint64{c.head - 1, c.head} {
		c.head = head
		c.restartAfterPowerLoss(0)
		require.ErrorContains(t, n.env.Failure, "history diverges")
	}
	require.ErrorContains(t, n.env.Failure, "stays stopped while /replica/DIVERGED exists")
	require.NoError(t, n.mount.Remove("/replica/DIVERGED"))
	c.startNode(0)
	c.requireWholeHistory()
}

func TestNodeThatReturnsAfterTheHeadPassedItsLostCommitsServesNothing(t *testing.T) {
	c, divergent := loseCommitsOfNodeA(t)
	c.runLoad(200, func() {})
	c.requireWholeHistory()
	n := c.nodes[0]
	n.disk = divergent
	c.restartAfterPowerLoss(0)
	n.store.Step(laneAddress, &protocol.EventRequest{Through: 1, Homes: hostedPartitions})
	n.store.Step(laneAddress, &protocol.SpanRequest{Through: c.head, Partitions: hostedPartitions})
	require.Equal(t, protocol.LookupUnavailable, machinetest.TakeMessages[*protocol.EventReply](n.env)[0].Message.Status)
	require.Zero(t, machinetest.TakeMessages[*protocol.SpanReply](n.env)[0].Message.Covered)
	c.answerPoll(n)
	require.ErrorContains(t, n.env.Failure, "that the sequencer no longer has")
}

func TestRunningNodeStopsWhenTheHeadIsBelowItsCommits(t *testing.T) {
	c := newTestCluster(t, 1)
	c.runLoad(50, func() {})
	c.waitUntilCurrent()
	n := c.nodes[0]
	n.store.Step(voterAddress, &protocol.HeadReply{ID: 1, Head: 1})
	require.NoError(t, n.env.Failure, "a delayed reply to an earlier poll")
	n.store.Step(voterAddress, &protocol.HeadReply{ID: c.head, Head: c.head})
	require.NoError(t, n.env.Failure)
	n.store.Step(voterAddress, &protocol.HeadReply{ID: c.head, Head: c.head - 1})
	require.ErrorContains(t, n.env.Failure, "history diverges")
}

// One frame lists the commits of three leaders, and the node lacks the blocks of the last one.
func TestRestartedNodeNamesTheLeaderOfItsAppliedPosition(t *testing.T) {
	c := newTestCluster(t, 1)
	c.runLoad(20, func() {})
	c.waitUntilCurrent()
	n, expected := c.nodes[0], protocol.LeaderSpan{Start: c.head, Nonce: 2}
	n.isIsolated, c.network, c.head = true, nil, c.head+3
	c.leaders = append(c.leaders, expected, protocol.LeaderSpan{Start: c.head, Nonce: 3})
	missing := &modelAppend{events: []modelEvent{{tags: []format.Fingerprint{{High: 1}, {High: 2}}}}}
	missing.commit = protocol.Commit{Position: c.head + 1, Attempt: protocol.AttemptID{Lease: 9}}
	c.committed, c.head = append(c.committed, missing), c.head+1
	c.answerPoll(n)
	require.Equal(t, c.leaders[2], c.answerPoll(n).ReachedSpan)
	c.now = n.env.Time
	c.runFor(time.Second)

	c.restartAfterPowerLoss(0)
	poll := c.answerPoll(n)
	require.Equal(t, c.head-1, poll.Reached.Position)
	require.Equal(t, expected, poll.ReachedSpan)
}

func TestNodeForgetsTheLeadersWhoseCommitsItHasApplied(t *testing.T) {
	c := newTestCluster(t, 1)
	for nonce := range uint64(10) {
		c.runLoad(20, func() {})
		c.waitUntilCurrent()
		require.Empty(t, c.nodes[0].store.history.leaders)
		c.restartAfterPowerLoss(int(nonce % 3))
		c.leaders = append(c.leaders, protocol.LeaderSpan{Start: c.head, Nonce: nonce + 2})
	}
}

func TestMessagesFromAnEarlierHistoryAreIgnored(t *testing.T) {
	c := newTestCluster(t, 1)
	c.runLoad(50, func() {})
	c.waitUntilCurrent()
	c.changeMap(func(next *protocol.ClusterMap) {
		next.History.Version, next.Nodes[1].Incarnation, next.Nodes[2].Incarnation = next.Version, 0, 0
	})
	n, oldSender := c.nodes[0], protocol.Address{Node: "b"}
	n.disk = disk.New(c.random)
	c.restartAfterPowerLoss(0)
	n.store.Flush()
	poll := machinetest.TakeMessages[*protocol.FeedRequest](n.env)[0].Message
	n.env.Sent = nil
	for _, message := range []protocol.Message{
		&protocol.FeedFrame{ID: poll.ID, IsDivergent: true}, &protocol.EventRequest{Homes: hostedPartitions},
		&protocol.EpochRequest{MinApplied: 1}, &protocol.SpanRequest{Partitions: hostedPartitions},
	} {
		n.store.Step(oldSender, message)
	}
	require.NoError(t, n.env.Failure)
	require.Empty(t, n.env.Sent)

	c.changeMap(func(next *protocol.ClusterMap) {
		next.Nodes = slices.Concat(next.Nodes, []protocol.Node{{NodeInfo: protocol.NodeInfo{ID: "voter"}, Incarnation: next.Version}})
	})
	c.runFor(2 * time.Second)
	require.Equal(t, c.head, n.store.feed.head)
	require.Zero(t, n.store.Status().TransferredBytes)
	c.restartAfterPowerLoss(1)
	c.runUntil("the node has not caught up", func() bool { return n.store.GetHealth().Ready })
}

// The node's partitions have left, and it has copied only the start of another one.
func TestRestartBelowTheStoredLeaderStillNamesIt(t *testing.T) {
	for _, isHistoryLost := range []bool{false, true} {
		c := newFaultCluster(t, 1, 3)
		c.config.MaxTransferBytes = 1000
		c.dropPartitions(2)
		c.restartAfterPowerLoss(0)
		c.appendEpochs(30)
		expected := protocol.LeaderSpan{Start: c.head, Nonce: 2}
		c.leaders = append(c.leaders, expected)
		c.appendEpochs(5)
		c.trimFeed()
		c.dropPartitions(0, 1)
		require.True(t, c.runPurge())
		c.startMove(2, "c", "a")
		c.runUntil("the copy does not start", func() bool { return c.a.store.hosted != nil && c.a.store.getApplied(c.a.store.hosted) > 0 })
		c.isolatePeers(true)
		c.runRounds(100)
		c.waitForCheckpoint(c.a)

		if isHistoryLost {
			c.leaders[1].Nonce++
		}
		c.restartAfterPowerLoss(0)
		require.Less(t, c.a.getDurablePosition(), expected.Start)
		poll := c.answerPoll(c.a)
		require.Equal(t, expected, poll.ReachedSpan)
		require.Greater(t, poll.Reached.Position, expected.Start)
		if isHistoryLost {
			require.ErrorContains(t, c.a.env.Failure, "history diverges")
		} else {
			require.NoError(t, c.a.env.Failure)
		}
	}
}
