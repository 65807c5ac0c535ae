package replica

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

// loseCommitThatOnlyNodeAApplied leaves all nodes stopped.
func loseCommitThatOnlyNodeAApplied(t *testing.T, partitions ...protocol.PartitionID) *testCluster {
	c := startCluster(t, Config{})
	c.commitRecords(3, c.a, c.b, c.c)
	head, commitCount := c.head, len(c.commits)
	c.commitAttempt(c.newAttempt(partitions...), c.a, c.b)
	c.crashNodes(c.b, c.c, c.d)
	c.runFor(settleDuration)
	c.crashNodes(c.a)
	c.head, c.commits = head, c.commits[:commitCount]
	return c
}

func TestDivergentNodeStaysStoppedUntilItsMarkerIsRemoved(t *testing.T) {
	c := loseCommitThatOnlyNodeAApplied(t, 0, 1)
	c.startNodes(c.a)
	require.ErrorContains(t, c.a.env.Failure, "this node has applied position 8, but the sequencer's head is 6")

	c.crashNodes(c.a)
	c.head, c.termStart = c.maxHead, protocol.HistoryPoint{}
	c.startNodes(c.a)
	require.ErrorContains(t, c.a.env.Failure, "this node has applied position 8, but the sequencer's head is 6")
	require.ErrorContains(t, c.a.env.Failure, "stays stopped while /data/replica/DIVERGED exists")

	// The operator has put back the sequencer's current state.
	require.NoError(t, c.a.disk.Remove("/data/replica/DIVERGED"))
	c.startNodes(c.a)
	c.runFor(settleDuration)
	require.True(t, c.a.replica.Status().Ready)
}

func TestNodeThatReturnsAfterTheHeadPassedItsLostCommitsServesNothing(t *testing.T) {
	for _, newCommitCount := range []int{1, 5} {
		c := loseCommitThatOnlyNodeAApplied(t, 0)
		c.startNodes(c.b, c.c)
		c.commitRecords(newCommitCount, c.b, c.c)
		c.trimFeed(c.head)
		c.startNodes(c.a)

		c.a.sendRead(0, c.head)
		require.Equal(t, protocol.LookupUnavailable, machinetest.TakeMessages[*protocol.LookupReply](c.a.env)[0].Message.Results[0].Status)
		c.a.replica.Step(gatewayAddress, &protocol.FetchRequest{Commits: []protocol.Commit{{Position: 7}}})
		c.a.replica.Step(gatewayAddress, &protocol.CopyRequest{Partitions: []protocol.PartitionID{0}, Through: c.head})
		c.a.env.CompleteTasks()
		replies := machinetest.TakeMessages[*protocol.TransferReply](c.a.env)
		require.Len(t, replies, 2)
		for _, reply := range replies {
			require.Empty(t, reply.Message.Records)
		}

		c.runNode(c.a)
		require.ErrorContains(t, c.a.env.Failure, "followed commits up to position 8 that the sequencer no longer has")
	}
}

func TestNodeThatAppliedNoLostCommitRejoins(t *testing.T) {
	c := loseCommitThatOnlyNodeAApplied(t, 0, 1)
	c.startNodes(c.b, c.c)
	c.commitRecords(2, c.b, c.c)
	c.crashNodes(c.b)
	c.startNodes(c.b)
	c.requireCaughtUp(c.b, c.c)
}

func TestRestartedNodeNamesTheLeaderOfItsLatestCommit(t *testing.T) {
	c := startCluster(t, Config{})
	for nonce, idleDuration := range []time.Duration{settleDuration, 2 * checkpointInterval} {
		expected := protocol.LeaderSpan{Start: c.head, Nonce: uint64(7 + nonce)}
		c.span = expected
		c.commitAttempt(c.newAttempt(0, 1), c.a, c.b)
		c.runFor(idleDuration)
		c.crashNodes(c.a, c.b, c.c, c.d)
		c.polledSpan = protocol.LeaderSpan{}
		c.span.Nonce = 99
		c.startNodes(c.a)
		c.runFor(settleDuration)
		require.Equal(t, expected, c.polledSpan)
		c.startNodes(c.b, c.c)
	}
}

// One frame lists the commits of three leaders. No node has the record of the last leader's commit.
func TestRestartedNodeNamesTheLeaderOfItsAppliedPosition(t *testing.T) {
	for _, idleDuration := range []time.Duration{settleDuration, 2 * checkpointInterval} {
		c := startCluster(t, Config{})
		c.span = protocol.LeaderSpan{Nonce: 7}
		c.commitRecords(1, c.a, c.b, c.c)
		c.crashNodes(c.b, c.c, c.d)
		c.runFor(settleDuration)
		c.crashNodes(c.a)
		expected := protocol.LeaderSpan{Start: c.head, Nonce: 8}
		c.earlierSpans, c.span = protocol.LeaderSpans{c.span, expected}, protocol.LeaderSpan{Start: c.head + 3, Nonce: 9}
		c.head += 3
		c.commitAttempt(c.newAttempt(0, 1))
		c.startNodes(c.a)
		c.runFor(idleDuration)
		require.Equal(t, c.span, c.polledSpan)

		c.crashNodes(c.a)
		c.startNodes(c.a)
		require.Equal(t, c.span.Start, c.a.replica.feed.reached.Position)
		require.Equal(t, expected, c.a.replica.feed.reachedSpan)
	}
}

func TestNodeForgetsTheLeadersWhoseCommitsItHasApplied(t *testing.T) {
	c := startCluster(t, Config{})
	for nonce := range uint64(10) {
		c.span = protocol.LeaderSpan{Start: c.head, Nonce: nonce + 1}
		c.commitRecords(2, c.a, c.b, c.c)
		c.runFor(settleDuration)
	}
	require.Equal(t, c.span, c.a.replica.feed.reachedSpan)
	require.Empty(t, c.a.replica.feed.earlierSpans)
}

// The node's partitions have moved away, and it has begun to copy another one, through position 5.
func TestRestartBelowTheStoredSpansNamesTheEarliestOne(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(10, c.a, c.b, c.c)
	c.crashNodes(c.a)
	c.startNodes(c.a)
	feed, earliest := c.a.replica.feed, protocol.LeaderSpan{Start: 8, Nonce: 7}
	feed.reached.Position, feed.reachedSpan, feed.earlierSpans = c.head, protocol.LeaderSpan{Start: 12, Nonce: 8}, protocol.LeaderSpans{earliest}
	for _, p := range feed.hosted {
		p.applied = 5
	}
	require.True(t, feed.resumeHistory())
	require.Equal(t, earliest, feed.reachedSpan)
	require.Equal(t, earliest.Start+1, feed.reached.Position)
}

// The first leader after the upgrade has committed a record that no node has.
func TestRestartBelowTheFirstNonceNamesItsAppliedPosition(t *testing.T) {
	c := startClusterWithoutNonces(t)
	c.commitRecords(1, c.a, c.b, c.c)
	c.runFor(settleDuration)
	c.crashNodes(c.a, c.b, c.c, c.d)
	c.head += 3
	c.span = protocol.LeaderSpan{Start: c.head, Nonce: 7}
	c.commitAttempt(c.newAttempt(0, 1))
	c.startNodes(c.a)
	c.runFor(settleDuration)
	require.Equal(t, c.span, c.polledSpan)

	c.crashNodes(c.a)
	c.startNodes(c.a)
	require.Equal(t, c.span.Start, c.a.replica.feed.reached.Position)
	require.Zero(t, c.a.replica.feed.reachedSpan)
}

// Data formats 1 and 2 stored only the batch.
func TestEntryWithoutAPointHasReachedItsAppliedPosition(t *testing.T) {
	var entry appliedEntry
	require.NoError(t, protocol.Decode(protocol.Encode(nil, &appliedBatch{{through: 7}, {partition: 1, through: 5}}), &entry))
	require.Equal(t, protocol.HistoryPoint{Position: 7, Timestamp: math.MaxInt64}, entry.reached)
}
