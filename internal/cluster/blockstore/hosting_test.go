package blockstore

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.runRound()
	}
}

// runLoadUntil appends and reads until condition holds.
func (c *testCluster) runLoadUntil(description string, condition func() bool) {
	for round := 0; !condition(); round++ {
		require.Less(c.t, round, 3000, description)
		c.runLoad(1, func() {})
	}
}

func (c *testCluster) startMove(partition int, source, learner protocol.NodeID) {
	c.changeMap(func(next *protocol.ClusterMap) {
		next.Partitions[partition].Source, next.Partitions[partition].Learner = source, learner
	})
}

// advanceMove takes the next step that the sequencer would, and reports whether the move has ended.
func (c *testCluster) advanceMove(partition int) bool {
	switch placement := c.clusterMap.Partitions[partition]; {
	case placement.Learner != "":
		if c.getReportedPosition(placement.Learner, partition) >= max(c.trimmed[partition], 1) {
			remaining := slices.DeleteFunc(slices.Clone(placement.Replicas), func(id protocol.NodeID) bool { return id == placement.Source })
			c.setReplicas(partition, placement.Source, append(remaining, placement.Learner)...)
		}
	case placement.Outgoing == "":
		return true
	case !slices.ContainsFunc(placement.Replicas, func(id protocol.NodeID) bool { return c.getReportedPosition(id, partition) < placement.SwapPosition }):
		c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[partition].Outgoing = "" })
	}
	return false
}

func (c *testCluster) movePartition(partition int, source, learner protocol.NodeID) {
	c.startMove(partition, source, learner)
	c.runLoadUntil("the move has not ended", func() bool { return c.advanceMove(partition) })
}

// requirePartitionsAnswer makes a node return each event of partitions, by home and by tag.
func (c *testCluster) requirePartitionsAnswer(index int, partitions protocol.PartitionSet) {
	c.runUntil("the network is not idle", func() bool {
		return !slices.ContainsFunc(c.network, func(next testMessage) bool { return next.to == laneAddress || next.from == laneAddress })
	})
	c.expectOnlyAnswers()
	for _, isBackward := range []bool{false, true} {
		c.startRead(index, protocol.EventRequest{Through: c.head, Homes: partitions, IsBackward: isBackward})
	}
	for range 20 {
		if tag := c.drawTag(3); partitions.Contains(protocol.PartitionID(tag.High)) {
			c.startRead(index, protocol.EventRequest{Through: c.head, Tags: []format.Fingerprint{tag}})
		}
	}
	c.runUntil("a request has no answer", func() bool { return len(c.expectations) == 0 })
	c.hasOnlyAnswers = false
}

func (c *testCluster) requireReplicasAnswer() {
	c.waitUntilCurrent()
	c.runUntil("a node has several groups", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return len(n.store.groups) > 1 })
	})
	c.runFor(2 * lookupTimeout)
	for index, n := range c.nodes {
		if n.store.hosted != nil {
			c.requirePartitionsAnswer(index, n.store.hosted)
		}
	}
}

func TestMoveCopiesToTheLearnerAndReleasesTheOutgoingReplica(t *testing.T) {
	c := newTestCluster(t, 1)
	c.runLoad(300, func() {})
	source, learner := c.nodes[0], c.addNode("e")
	c.startMove(1, source.id, learner.id)
	c.runLoadUntil("the learner has not caught up", func() bool { return c.getReportedPosition(learner.id, 1) > 0 })
	require.True(t, learner.store.GetHealth().Ready)
	require.Empty(t, learner.store.GetHealth().Partitions)
	require.Less(t, int(learner.store.Status().TransferredBytes), int(source.store.log.GetEnd()), "peers send only the rows of the partition")

	c.runLoadUntil("the move has not ended", func() bool { return c.advanceMove(1) })
	c.requireReplicasAnswer()
	require.Equal(t, protocol.PartitionSet{0b101}, source.store.hosted)
	require.Zero(t, source.store.indexer.index.GetPartitionBytes(1))
	require.False(t, source.store.indexer.index.IsDropPending(1))
}

func TestNewReplicaAcknowledgesOnlyFromItsSwapPosition(t *testing.T) {
	c := newTestCluster(t, 1)
	c.runLoad(100, func() {})
	source, learner := c.nodes[0], c.addNode("e")
	c.startMove(1, source.id, learner.id)
	c.runLoadUntil("the learner has not caught up", func() bool { return c.getReportedPosition(learner.id, 1) > 0 })
	learner.isIsolated = true
	c.runLoad(100, func() {})
	replicas := slices.Clone(c.clusterMap.Partitions[1].Replicas)
	replicas[slices.Index(replicas, source.id)] = learner.id
	c.setReplicas(1, source.id, replicas...)
	c.sendView(c.findNodeIndex(learner.id))
	c.runFor(time.Second)
	require.Contains(t, learner.store.GetHealth().Partitions, protocol.PartitionID(1))
	require.False(t, learner.store.GetHealth().Partitions[1].IsAcknowledging)
	learner.isIsolated = false
	c.runUntil("the new replica does not acknowledge", func() bool { return learner.store.GetHealth().Partitions[1].IsAcknowledging })
}

func TestRandomMovesAndPowerLossesLoseNothing(t *testing.T) {
	runSeeds(t, func(c *testCluster) {
		c.addNode("e")
		c.addNode("f")
		c.lossPercent = 1
		c.runLoad(1500, func() {
			partition, n := c.random.IntN(3), c.nodes[c.random.IntN(len(c.nodes))]
			switch placement, draw := c.clusterMap.Partitions[partition], c.random.IntN(400); {
			case draw < 2:
				n.changesUntilCrash = 1 + c.random.IntN(30)
			case draw == 2 && placement.Learner != "":
				c.startMove(partition, "", "")
			case draw < 100 && c.advanceMove(partition) && !slices.Contains(placement.Replicas, n.id):
				c.startMove(partition, placement.Replicas[c.random.IntN(3)], n.id)
			}
		})
		for partition := range 3 {
			c.runLoadUntil("a move has not ended", func() bool { return c.advanceMove(partition) })
		}
		c.requireReplicasAnswer()
		for index := range c.nodes {
			c.restartAfterPowerLoss(index)
		}
		c.requireReplicasAnswer()
		require.Positive(c.t, c.probes["blockstore.partition_retired"])
	})
}

func TestPartitionThatReturnsIsCopiedAgainAndSurvivesARestart(t *testing.T) {
	for _, removed := range []string{"nothing", checkpointName} {
		c := newTestCluster(t, 2)
		c.runLoad(200, func() {})
		n := c.nodes[0]
		c.movePartition(1, n.id, c.addNode("e").id)
		c.movePartition(1, "e", n.id)
		c.requireReplicasAnswer()
		require.Positive(t, c.probes["blockstore.groups_merged"])
		require.NoError(t, n.mount.RemoveAll(n.store.getPath(removed)))
		n.mount.Detach()
		c.startNode(0)
		c.runLoad(100, func() {})
		c.requireReplicasAnswer()
	}
}

// startClusterWithTwoSets has node a in both. Only b and c share partition 0 with it.
func startClusterWithTwoSets(t *testing.T) *testCluster {
	c := newTestCluster(t, 1)
	c.addNode("e")
	c.addNode("f")
	c.setReplicas(1, "", "a", "e", "f")
	c.setReplicas(2, "", "a", "e", "f")
	c.runLoad(50, func() {})
	c.requireReplicasAnswer()
	return c
}

// commitWithoutNode runs a load that the node with index misses.
func (c *testCluster) commitWithoutNode(index, roundCount int) {
	c.nodes[index].isIsolated = true
	c.runLoad(roundCount, func() {})
	c.runUntil("an epoch has not committed", func() bool { return len(c.epochs) == 0 })
	c.network, c.nodes[index].isIsolated = nil, false
}

func TestPartitionThatNoPeerSuppliesStopsNoOther(t *testing.T) {
	for name, roundCount := range map[string]int{"missing blocks": 10, "trimmed feed": 300} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithTwoSets(t)
			n, others := c.nodes[0], protocol.PartitionSet{0b110}
			n.store.config.MaxPendingCommits = 500
			c.commitWithoutNode(0, roundCount)
			c.nodes[1].isIsolated, c.nodes[2].isIsolated, c.writable = true, true, others
			c.runLoad(400, func() {})

			// Partitions 1 and 2 now need the acknowledgments of the node.
			c.nodes[3].isIsolated = true
			head := c.head
			c.runLoad(600, func() {})
			c.runUntil("an epoch has not committed", func() bool { return len(c.epochs) == 0 })
			require.Greater(t, c.head, head)
			c.requirePartitionsAnswer(0, others)
			require.Contains(t, n.store.GetHealth().Problems[0].Description, "partitions [0] need records that no reachable replica has")
			require.False(t, n.store.GetHealth().Partitions[0].IsAcknowledging)
			blockCount := len(n.store.prepared.leases[1].blocks)
			c.runLoad(300, func() {})
			// New blocks stay until the next fences arrive.
			c.runUntil("a stalled partition retains new blocks", func() bool { return len(n.store.prepared.leases[1].blocks) <= blockCount })

			for _, peer := range c.nodes {
				peer.isIsolated = false
			}
			c.requireReplicasAnswer()
		})
	}
}

func TestStalledPartitionKeepsTheBlocksThatItHasAcknowledged(t *testing.T) {
	for _, shouldRestart := range []bool{false, true} {
		c := startClusterWithTwoSets(t)
		c.commitWithoutNode(0, 10)
		c.waitUntilCurrent()
		// Nodes b and c store the first of these appends, and nodes a and b the later ones.
		c.filterMessage = func(next testMessage) bool {
			_, isTransfer := next.message.(*protocol.SpanRequest)
			_, isReport := next.message.(*protocol.ProgressReport)
			return !isReport && (!isTransfer || next.to.Node > "c")
		}
		c.commitWithoutNode(0, 10)
		c.nodes[2].isIsolated = true
		c.runLoad(50, func() {})
		c.runUntil("an epoch has not committed", func() bool { return len(c.epochs) == 0 })
		c.nodes[1].isIsolated, c.writable, c.nodes[0].store.config.MaxPendingCommits = true, protocol.PartitionSet{0b110}, 500
		n, stalledAddress := c.nodes[0], c.nodes[0].store.log.GetEnd()
		isPurged := false
		n.store.reclaimer.requestPurge(func() { isPurged = true })
		c.runLoadUntil("the stalled group holds back the replay", func() bool { return n.store.prepared.getFirstAddress() > stalledAddress })
		c.runLoad(300, func() {})
		require.False(t, isPurged, "the retained blocks may have rows that never commit")
		if shouldRestart {
			c.restartAfterPowerLoss(0)
			c.runLoad(300, func() {})
		}
		c.nodes[1].disk = disk.New(c.random)
		c.restartAfterPowerLoss(1)
		c.nodes[1].isIsolated, c.nodes[2].isIsolated, c.filterMessage = false, false, nil
		c.requireReplicasAnswer()
	}
}

func TestGapOfOnePartitionDoesNotHideTheLastCopyOfAnother(t *testing.T) {
	c := newTestCluster(t, 1)
	c.waitUntilCurrent()
	c.filterMessage = func(next testMessage) bool {
		_, isTransfer := next.message.(*protocol.SpanRequest)
		_, isPoll := next.message.(*protocol.FeedRequest)
		return !isTransfer && (!isPoll || next.from.Node != "a")
	}
	// Nodes a and b store appends of partitions 1 and 2. Nodes b and c then store some of partition 0, which the feed trims.
	c.writable = protocol.PartitionSet{0b110}
	c.commitWithoutNode(2, 10)
	head := c.head
	require.Positive(t, head)
	c.writable = protocol.PartitionSet{0b001}
	c.commitWithoutNode(0, 50)
	c.runUntil("the feed is not trimmed", func() bool { return c.trimmed[0] > head })
	c.nodes[1].disk, c.filterMessage, c.writable = disk.New(c.random), nil, nil
	c.restartAfterPowerLoss(1)
	c.requireReplicasAnswer()
}

func TestAcknowledgmentOmitsPartitionsThatAreNotCurrent(t *testing.T) {
	c := startClusterWithTwoSets(t)
	c.runLoad(50, func() {})
	c.waitUntilCurrent()
	// Node b is swapped in before it has copied anything.
	c.setReplicas(1, "a", "b", "e", "f")
	c.filterMessage = func(next testMessage) bool {
		if reply, isReply := next.message.(*protocol.EpochReply); isReply && next.from.Node == "b" {
			require.False(t, reply.Ready.Contains(1))
		}
		_, isTransfer := next.message.(*protocol.SpanReply)
		return !isTransfer
	}
	c.runLoad(200, func() {})
	require.True(t, c.nodes[1].store.GetHealth().Partitions[0].IsAcknowledging)
	require.NotContains(t, c.nodes[0].store.GetHealth().Partitions, protocol.PartitionID(1))
	c.filterMessage = nil
	c.runLoadUntil("the move has not ended", func() bool { return c.advanceMove(1) })
	c.requireReplicasAnswer()
}

func TestLearnerLeavesSpaceForAppendsAndReportsIt(t *testing.T) {
	c := newTestCluster(t, 1)
	c.runLoad(100, func() {})
	learner := c.addNode("e")
	learner.disk.Space = disk.SpaceLow
	c.runFor(spaceReportInterval + progressInterval)
	require.Negative(t, learner.report.SpareBytes, "a node without partitions reports its space")
	c.startMove(1, "a", learner.id)
	c.runLoad(300, func() {})
	require.Zero(t, learner.store.Status().TransferredBytes)

	learner.disk.Space = disk.SpaceSufficient
	c.runLoadUntil("the move has not ended", func() bool { return c.advanceMove(1) })
	require.Positive(t, learner.report.SpareBytes)
}

func TestReportedCopySizeBoundsTheCopyAlsoAfterARestart(t *testing.T) {
	c := newTestCluster(t, 1)
	// Partition 0 gets a small part of the log.
	c.runLoad(60, func() {})
	c.writable = protocol.PartitionSet{0b110}
	c.runLoad(1000, func() {})
	c.waitUntilCurrent()
	c.restartAfterPowerLoss(0)
	c.waitUntilCurrent()
	c.runFor(2 * progressInterval)
	reported, learner := c.nodes[0].report.Partitions[0].CopyBytes, c.addNode("e")
	c.startMove(0, "a", learner.id)
	c.runUntil("the learner has not caught up", func() bool { return c.getReportedPosition(learner.id, 0) == c.head })
	require.Greater(t, reported, int64(learner.disk.MeasureBytes("/replica")))
	require.Less(t, reported, int64(c.nodes[0].disk.MeasureBytes("/replica")/2))
}

// boundedFS reports the space that the files of a disk leave of capacityBytes.
type boundedFS struct {
	vfs.FS
	disk          *disk.Disk
	capacityBytes int
}

func (f boundedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(0, f.capacityBytes-f.disk.MeasureBytes("/")))}, nil
}

func TestLearnerStopsBeforeTheSpaceForAppends(t *testing.T) {
	c := newTestCluster(t, 1)
	c.runLoad(1000, func() {})
	c.config.MaxTransferBytes = testTransferBytes
	learner := c.addNode("e")
	capacityBytes := 6 * c.config.SegmentBytes
	learner.store.config.FS = boundedFS{learner.mount, learner.disk, capacityBytes}
	c.startMove(1, "a", learner.id)
	c.runLoad(1000, func() { require.False(t, learner.store.GetHealth().DiskFull) })
	require.Positive(t, c.getReportedPosition(learner.id, 1))
	require.Less(t, c.getReportedPosition(learner.id, 1), c.head/2)
	require.Less(t, learner.report.SpareBytes, learner.report.Partitions[0].CopyBytes)
}

func TestSpaceOfACanceledCopyAndOfMovedPartitionsIsFreed(t *testing.T) {
	c := startClusterWithTwoSets(t)
	c.runLoad(600, func() {})
	c.waitUntilCurrent()
	n := c.nodes[1]
	measureLog := func() int { return n.disk.MeasureBytes(n.store.getPath("log")) }
	c.runFor(10 * time.Second)
	ownBytes := measureLog()
	// The node already stores many of these appends, for partition 0.
	c.startMove(1, "e", n.id)
	c.runUntil("the learner has not caught up", func() bool { return c.getReportedPosition(n.id, 1) == c.head })
	copiedBytes := measureLog() - ownBytes
	require.Positive(t, copiedBytes)
	c.startMove(1, "", "")
	c.runUntil("the canceled copy remains", func() bool { return measureLog() < ownBytes+copiedBytes/4 })
	c.requireReplicasAnswer()

	c.startMove(0, n.id, "e")
	c.runUntil("the move has not ended", func() bool { return c.advanceMove(0) })
	c.runUntil("the moved partition remains", func() bool { return measureLog() < ownBytes/4 })
	c.requireReplicasAnswer()
}

func TestDirectoryOfAnotherClusterStopsTheNode(t *testing.T) {
	c := newTestCluster(t, 1)
	c.changeMap(func(next *protocol.ClusterMap) { next.ClusterID++ })
	c.restartAfterPowerLoss(0)
	require.ErrorContains(t, c.nodes[0].env.Failure, "belongs to another cluster")
}
