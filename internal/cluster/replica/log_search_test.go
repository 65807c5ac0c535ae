package replica

import (
	"bytes"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// searchDuration exceeds the failed transfers that precede two searches.
const searchDuration = 40 * time.Second

// startWithUnflushedRecords leaves all records of nodes to the replay.
func startWithUnflushedRecords(t *testing.T, start func(*testing.T, Config) *testCluster, recordCount int) (c *testCluster, nodes []*testNode) {
	c = start(t, Config{MaxReplayBytes: 1 << 40, MaxPendingCommits: 8})
	nodes = c.nodes[:len(c.clusterMap.Partitions[0].Replicas)]
	c.config.Index.MemtableBytes = 1 << 20
	c.restartNodes(nodes...)
	for range recordCount {
		c.commitAttempt(c.newAttempt(0, 1), nodes...)
		c.fenceAttempts()
		c.runFor(2 * appliedInterval)
	}
	return c, nodes
}

func TestEntriesThatAnEarlierStartSkippedAreRecoveredFromTheLog(t *testing.T) {
	for name, trimmedDivisor := range map[string]uint64{"commits trimmed": 1, "half trimmed": 2, "none trimmed": 1000} {
		t.Run(name, func(t *testing.T) {
			c, _ := startWithUnflushedRecords(t, startSingleNode, 20)
			c.trimFeed(c.head / trimmedDivisor)
			c.crashNodes(c.a)
			// One start does not see this segment, and moves the checkpoint beyond it.
			path := c.listPaths(c.a, "log")[1]
			content := c.readStore(c.a)[path]
			c.removeFile(c.a, path)
			c.startNodes(c.a)
			c.skipTime(maxUnflushedAge)
			require.Greater(t, c.a.replica.checkpoints.replayFrom, c.a.replica.writes.startAddress-1)
			require.False(t, c.a.replica.Status().Ready)
			c.crashNodes(c.a)
			c.replaceFile(c.a, path, content)

			c.startNodes(c.a)
			c.runFor(searchDuration)
			c.requireSelfSufficient(c.a)
		})
	}
}

func TestReplicasWhoseReplaysEndAtDifferentDamageCompleteEachOther(t *testing.T) {
	c, nodes := startWithUnflushedRecords(t, startCluster, 20)
	c.trimFeed(c.head)
	c.crashNodes(nodes...)
	for index, node := range nodes {
		c.overwriteFile(node, c.listPaths(node, "log")[index], 0, bytes.Repeat([]byte{0xff}, 2*durablefs.BlockBytes))
	}
	c.startNodes(nodes...)
	c.runFor(searchDuration)
	c.requireCaughtUp(nodes...)
}

func TestReplayKeepsOnlyRecordsThatMayStillBeApplied(t *testing.T) {
	c, _ := startWithUnflushedRecords(t, startSingleNode, 0)
	inDoubt := c.newAttempt(0, 1)
	c.prepareAttempt(inDoubt, c.a)
	for range 100 {
		c.commitAttempt(c.newAttempt(0, 1), c.a)
		c.runFor(2 * machine.TickInterval)
	}
	c.restartNodes(c.a)
	require.Less(t, c.a.replica.records.prepared.recordCount, 50)
	c.commitAttempt(inDoubt)
	c.runFor(time.Second)
	require.Equal(t, protocol.LookupComplete, c.readPartition(c.a, 0))
}

func TestReplayKeepsFewRecordsForAPartitionWithAGap(t *testing.T) {
	const recordCount = 200
	for name, isTrimmed := range map[string]bool{"commits trimmed": true, "commits in the feed": false} {
		t.Run(name, func(t *testing.T) {
			// The only node has the only copy of each record that its replay drops.
			c, _ := startWithUnflushedRecords(t, startSingleNode, 0)
			c.config.SegmentBytes = 4 << 20
			c.restartNodes(c.a)
			c.commitRecords(2, c.a)
			c.skipTime(maxUnflushedAge)
			inDoubt := c.newAttempt(0, 1)
			c.prepareAttempt(inDoubt, c.a)
			for range recordCount {
				c.commitAttempt(c.newAttempt(0, 1), c.a)
				c.runFor(2 * machine.TickInterval)
			}
			c.runFor(2 * appliedInterval)
			if isTrimmed {
				c.trimFeed(c.head)
			}
			c.crashNodes(c.a)
			c.removeFile(c.a, testStorePath+getIndexName(0))
			c.startNodes(c.a)
			require.Positive(t, c.a.env.Probes["replica.replay_gap"])
			require.Less(t, c.a.replica.records.prepared.recordCount, recordCount/2)

			c.commitAttempt(inDoubt)
			c.fenceAttempts()
			for searchCount := 0; searchCount < recordCount && c.a.replica.partitions[0].applied < c.head; searchCount++ {
				c.runFor(searchDuration)
			}
			c.requireSelfSufficient(c.a)
		})
	}
}

// crashAndKeepOnlyTheLog returns a stopped node whose replay has to flush each index several times.
func crashAndKeepOnlyTheLog(t *testing.T) *testCluster {
	c := startSingleNode(t, Config{})
	// Compaction would remove the applied batches of a full segment.
	c.config.SegmentBytes, c.config.MemoryBytes = 4<<20, 16<<20
	c.restartNodes(c.a)
	for range 60 {
		c.commitRecords(10, c.a)
	}
	c.crashNodes(c.a)
	for _, name := range []string{checkpointFileName, getIndexName(0), getIndexName(1)} {
		c.removeFile(c.a, testStorePath+name)
	}
	return c
}

func TestFailingFlushDoesNotPauseTheOtherFlushesOfAReplay(t *testing.T) {
	c := crashAndKeepOnlyTheLog(t)
	c.a.injectFault = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, getIndexName(0)) {
			return syscall.ENOMEM
		}
		return nil
	}
	c.startNodes(c.a)
	require.True(t, c.a.replica.partitions[0].isFlushFailing)
	require.Less(t, int(c.a.replica.partitions[1].index.GetStatistics().MemtableBytes), 2*c.config.Index.MemtableBytes)
	c.a.injectFault = nil
	c.requireSelfSufficient(c.a)
}

func TestReplayOfTheWholeLogFlushesAndMergesItsIndexes(t *testing.T) {
	c := crashAndKeepOnlyTheLog(t)
	c.startNodes(c.a)
	for _, p := range c.a.replica.hosted {
		statistics := p.index.GetStatistics()
		require.Equal(t, c.head, p.applied)
		require.Less(t, int(statistics.MemtableBytes), 2*c.config.Index.MemtableBytes)
		require.Less(t, statistics.RunCount, 6)
	}
	c.requireSelfSufficient(c.a)
}

func TestReplayOfReclaimedRecordIsAGapAndNotDamage(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: 25 * time.Millisecond})
	setThirdReplica := func(id protocol.NodeID) {
		c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Replicas = []protocol.NodeID{"a", "b", id} })
	}
	// The record's segment is swept, while the later one with its applied batch is still replayed.
	moved := c.newAttempt(0)
	c.prepareAttempt(moved, c.c)
	for range 20 {
		c.prepareAttempt(c.newAttempt(0), c.c)
	}
	c.runFor(2 * checkpointInterval)
	c.commitAttempt(c.newAttempt(1), c.a, c.b, c.c)
	c.commitAttempt(moved, c.a, c.b)
	c.fenceAttempts()
	c.runFor(2 * checkpointInterval)
	setThirdReplica("d")
	c.runFor(settleDuration)
	require.Zero(t, c.countCopies(c.c, moved))

	c.crashNodes(c.c)
	setThirdReplica("c")
	c.startNodes(c.c)
	c.requireCaughtUp(c.c)
	requireNoDamage(t, c.c)
	require.Positive(t, c.c.env.Probes["replica.replay_gap"])
}
