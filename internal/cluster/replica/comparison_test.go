package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

// startClusterWithoutNonces returns a cluster whose commits are those of data format 4. A comparison takes several ranges.
func startClusterWithoutNonces(t *testing.T) *testCluster {
	c := startCluster(t, Config{MaxTransferBytes: 256})
	c.span = protocol.LeaderSpan{}
	return c
}

// upgradeNodes starts nodes under a leader with a nonce, and marks the others as down.
func (c *testCluster) upgradeNodes(nodes ...*testNode) {
	if c.span.Nonce == 0 {
		c.span = protocol.LeaderSpan{Start: c.head, Nonce: 1}
	}
	c.startNodes(nodes...)
	c.changeMap(func(next *protocol.ClusterMap) {
		for _, node := range c.nodes {
			next.FindNode(node.id).Down = node.replica == nil
		}
	})
}

// reuseLostPosition stops all nodes. Only holders have applied a commit that the voters then lost. The
// commit that replaces it has the same position, timestamp, length and attempt ID, and is stored by others.
func (c *testCluster) reuseLostPosition(holders, others []*testNode) {
	c.commitRecords(8, c.a, c.b, c.c)
	c.runFor(settleDuration)
	c.crashNodes(append(others, c.d)...)
	replacement := c.loseCommit(c.newAttempt(0), holders...)
	c.startWithoutComparison(others...)
	c.commitAttempt(replacement, others...)
	c.runFor(settleDuration)
	c.crashNodes(others...)
}

// loseCommit lets holders apply lost, stops them, and removes lost from the feed. It returns another attempt with the same ID.
func (c *testCluster) loseCommit(lost *testAttempt, holders ...*testNode) (replacement *testAttempt) {
	c.commitAttempt(lost, holders...)
	c.runFor(settleDuration)
	c.crashNodes(holders...)
	c.head, c.maxHead, c.commits = c.head-2, c.head-2, c.commits[:len(c.commits)-1]
	replacement = c.newAttempt(0)
	replacement.commit.Attempt = lost.commit.Attempt
	return replacement
}

// startWithoutComparison starts nodes as an earlier release does.
func (c *testCluster) startWithoutComparison(nodes ...*testNode) {
	c.startNodes(nodes...)
	for _, node := range nodes {
		for _, p := range node.replica.hosted {
			p.comparison = nil
		}
	}
}

// runUntilStopped returns the error that stops node. Until then, the node must not serve partition 0 or report progress in it.
func (c *testCluster) runUntilStopped(node *testNode) (failure error) {
	for deadline := c.now + settleDuration; failure == nil && c.now < deadline; {
		c.runFor(machine.TickInterval)
		require.False(c.t, node.replica.partitions[0].canServe())
		for _, report := range machinetest.TakeMessages[*protocol.ProgressReport](node.env) {
			require.Zero(c.t, report.Message.Partitions[0].Durable)
		}
		failure = node.env.Failure
	}
	return failure
}

func TestReplicaWithReusedPositionsStopsIfItReturnsAfterTheUpgrade(t *testing.T) {
	for _, isTrimmed := range []bool{true, false} {
		t.Run(fmt.Sprint("isTrimmed=", isTrimmed), func(t *testing.T) {
			c := startClusterWithoutNonces(t)
			c.reuseLostPosition([]*testNode{c.a}, []*testNode{c.b, c.c})
			if isTrimmed {
				c.trimFeed(c.head)
			}
			c.a.mayFail = true
			c.upgradeNodes(c.a, c.b, c.c)
			require.ErrorContains(t, c.runUntilStopped(c.a), "in partition 0, this node has other records than [b c]")
			c.crashNodes(c.a)
			c.requireCaughtUp(c.b, c.c)
		})
	}
}

func TestDisputeOfTwoReplicasAwaitsTheThirdAcrossRestarts(t *testing.T) {
	c := startClusterWithoutNonces(t)
	c.reuseLostPosition([]*testNode{c.a}, []*testNode{c.b, c.c})
	c.trimFeed(c.head)
	c.upgradeNodes(c.a, c.b)
	// Node a now stores a nonce that the voters accept.
	c.commitAttempt(c.newAttempt(1), c.a, c.b)
	require.NoError(t, c.runUntilStopped(c.a))
	c.crashNodes(c.a)
	c.upgradeNodes(c.a)
	require.NoError(t, c.runUntilStopped(c.a))
	require.Equal(t, protocol.LookupUnavailable, c.readPartition(c.a, 0))
	require.Equal(t, protocol.LookupComplete, c.readPartition(c.a, 1))
	require.Contains(t, c.b.replica.Status().Problems, dcb.Problem{
		Description: "partitions [0] have other records than another replica, because the voters lost commits under an earlier release",
		Action:      "start their third replica, so that the replica in the minority stops",
	})

	c.a.mayFail = true
	c.upgradeNodes(c.c)
	require.ErrorContains(t, c.runUntilStopped(c.a), "other records than [b c]")
	c.crashNodes(c.a)
	c.requireCaughtUp(c.b, c.c)
}

// If isStuck is set, node b lacks an earlier record that only a and c store, so it cannot apply the replacement.
func TestPeerThatOnlyPreparedTheReplacementContradictsTheLostCommit(t *testing.T) {
	for _, isStuck := range []bool{false, true} {
		t.Run(fmt.Sprint("isStuck=", isStuck), func(t *testing.T) {
			c := startClusterWithoutNonces(t)
			c.commitRecords(8, c.a, c.b, c.c)
			c.runFor(settleDuration)
			c.crashNodes(c.b, c.d)
			if isStuck {
				c.commitRecords(1, c.a, c.c)
				c.runFor(settleDuration)
			}
			c.crashNodes(c.c)
			replacement := c.loseCommit(c.newAttempt(0), c.a)
			for _, node := range []*testNode{c.b, c.c} {
				c.startWithoutComparison(node)
				c.prepareOnNodes(replacement, node)
				c.crashNodes(node)
			}
			c.commitAttempt(replacement)
			c.upgradeNodes(c.a, c.b)
			require.NoError(t, c.runUntilStopped(c.a))

			c.a.mayFail = true
			c.upgradeNodes(c.c)
			require.ErrorContains(t, c.runUntilStopped(c.a), "other records than [b c]")
			c.crashNodes(c.a)
			c.requireCaughtUp(c.b, c.c)
		})
	}
}

// Node b acknowledges the replacement as a resend of the lost record, so only c stores it. See journal/impossibility-proofs.md.
func TestMinorityStopsIfTwoReplicasStoreTheLostRecordOfAReusedAttemptID(t *testing.T) {
	c := startClusterWithoutNonces(t)
	c.commitRecords(8, c.a, c.b, c.c)
	c.runFor(settleDuration)
	c.crashNodes(c.c, c.d)
	lost := c.newAttempt(0)
	c.prepareOnNodes(lost, c.b)
	c.crashNodes(c.b)
	replacement := c.loseCommit(lost, c.a)
	c.startWithoutComparison(c.b, c.c)
	c.commitAttempt(replacement, c.b, c.c)
	c.runFor(settleDuration)
	c.crashNodes(c.b, c.c)
	c.upgradeNodes(c.a, c.b)
	c.runFor(settleDuration)
	require.True(t, c.a.replica.partitions[0].canServe())
	c.c.mayFail = true
	c.upgradeNodes(c.c)
	require.ErrorContains(t, c.runUntilStopped(c.c), "other records than [a b]")
}

func TestFeedContradictsTwoReplicasWithTheSameLostCommit(t *testing.T) {
	c := startClusterWithoutNonces(t)
	c.reuseLostPosition([]*testNode{c.a, c.b}, []*testNode{c.c})
	c.commits[len(c.commits)-1].partitions = []protocol.PartitionID{1}
	c.a.mayFail, c.b.mayFail = true, true
	c.upgradeNodes(c.a, c.b)
	require.ErrorContains(t, c.runUntilStopped(c.a), "this node has other commits than the sequencer")
}

// In each case node c stays absent, and the feed is trimmed beyond the first commits.
func TestUpgradeWithoutLostCommitsNeedsNoThirdReplica(t *testing.T) {
	for _, peerState := range []string{"current", "lagging", "stuck", "empty", "damaged", "drained"} {
		t.Run(peerState, func(t *testing.T) {
			c := startClusterWithoutNonces(t)
			c.commitRecords(8, c.a, c.b, c.c)
			last := c.newAttempt(0)
			if peerState == "stuck" {
				// Node b stores the last record, behind a gap that only node a can fill.
				c.prepareOnNodes(last, c.b)
			}
			if peerState == "lagging" || peerState == "stuck" {
				c.crashNodes(c.b)
			}
			c.commitRecords(8, c.a, c.c)
			c.trimFeed(c.head - 4)
			if peerState == "stuck" {
				c.commitAttempt(last, c.a, c.c)
			}
			c.runFor(settleDuration)
			c.crashNodes(c.nodes...)
			running := []*testNode{c.a, c.b}
			switch peerState {
			case "empty":
				c.b.disk = c.d.disk
			case "damaged":
				c.damageRecord(c.b, c.commits[3])
			case "drained":
				running = running[:1]
				c.changeMap(func(next *protocol.ClusterMap) { next.FindNode("b").Draining, next.FindNode("c").Draining = true, true })
			}
			c.upgradeNodes(running...)
			c.runFor(settleDuration)
			c.requireCaughtUp(running...)

			// After one more commit, a restart needs no peer.
			c.commitRecords(1, running...)
			c.runFor(settleDuration)
			c.crashNodes(running...)
			c.startNodes(c.a)
			require.False(t, c.a.replica.comparisons.isActive)
			c.requireCaughtUp(c.a)
		})
	}
}
