package replica

import (
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

func requireNoDamage(t *testing.T, nodes ...*testNode) {
	for _, node := range nodes {
		for name := range node.env.Probes {
			require.NotContains(t, name, "damaged")
			require.NotContains(t, name, "rebuilt")
		}
	}
}

func TestFailedReadsOnAllReplicasAreNotDamage(t *testing.T) {
	for _, injected := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EINTR, syscall.EAGAIN, syscall.EACCES, syscall.EIO} {
		t.Run(injected.Error(), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, Config{})
			c.commitRecords(60, c.a, c.b, c.c)
			c.skipTime(maxUnflushedAge)
			for _, node := range c.nodes {
				node.injectFault = failOperations(injected, errorfs.OpOpen, errorfs.OpFileReadAt)
			}
			c.trimFeed(c.head)
			c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Learner = "d" })
			require.Equal(t, protocol.LookupUnavailable, c.readPartition(c.a, 0))
			c.d.injectFault = nil
			c.runFor(settleDuration)
			require.Positive(t, c.a.env.Probes["replica.disk_operation_repeated"])
			require.Contains(t, c.a.replica.Status().Problems[0].Description, injected.Error())

			for _, node := range c.nodes {
				node.injectFault = nil
			}
			c.requireCaughtUp(c.nodes...)
			require.Empty(t, c.a.replica.Status().Problems)
			requireNoDamage(t, c.nodes...)
		})
	}
}

func TestWritesAndIndexJobsResumeWhenFileDescriptorsReturn(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(5, c.a, c.b, c.c)
	c.a.injectFault = failOperations(syscall.EMFILE, errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpCreate)
	c.commitRecords(100, c.b, c.c)
	c.a.injectFault = nil
	c.requireCaughtUp(c.a)
	requireNoDamage(t, c.a)
	c.crashNodes(c.nodes...)
	c.startNodes(c.a)
	c.requireCaughtUp(c.a)
}

func TestOnlyCopyOfAnUnappliedRecordSurvivesAFailedRead(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: time.Hour})
	attempt := c.newAttempt(0)
	c.prepareAttempt(attempt, c.a)
	// These push the record out of the log's tail.
	for range 40 {
		c.commitAttempt(c.newAttempt(1), c.a, c.b)
	}
	c.runFor(2 * checkpointInterval)
	c.crashNodes(c.a, c.b, c.c)
	c.startNodes(c.a)
	c.runFor(2 * checkpointInterval)
	c.a.injectFault = failOperations(syscall.ENOMEM, errorfs.OpFileReadAt)
	c.commitAttempt(attempt)
	c.fenceAttempts()
	c.runFor(settleDuration)
	require.Less(t, c.a.replica.findPartition(0).applied, c.head)
	c.a.injectFault = nil
	c.requireCaughtUp(c.a)
}

func TestFailedReadAtStartStopsNodeAndRemovesNothing(t *testing.T) {
	for _, suffix := range []string{".run", ".frames", ".patch", checkpointFileName} {
		c := startCluster(t, Config{})
		c.commitRecords(60, c.a, c.b, c.c)
		c.crashNodes(c.nodes...)
		runs := c.readFiles(c.a, getIndexName(0))
		c.a.injectFault = func(operation errorfs.Op) error {
			isRead := operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpOpen && suffix != checkpointFileName
			if isRead && strings.HasSuffix(operation.Path, suffix) {
				return syscall.ENOMEM
			}
			return nil
		}
		c.startNodes(c.a)
		require.ErrorIs(t, c.a.env.Failure, syscall.ENOMEM, suffix)
		require.Equal(t, runs, c.readFiles(c.a, getIndexName(0)))
		requireNoDamage(t, c.a)

		c.a.injectFault = nil
		c.startNodes(c.a)
		c.requireCaughtUp(c.a)
	}
}

func TestFileThatTheDeviceCannotReadIsReplacedFromAPeer(t *testing.T) {
	for _, directory := range []string{"log", getIndexName(0)} {
		c := startCluster(t, Config{})
		c.commitRecords(60, c.a, c.b, c.c)
		c.skipTime(maxUnflushedAge)
		c.trimFeed(c.head)
		unreadablePath := slices.Min(slices.Collect(maps.Keys(c.readFiles(c.a, directory))))
		c.a.injectFault = func(operation errorfs.Op) error {
			// A rebuilt index may reuse the name, but has other sectors.
			isReplaced := directory != "log" && c.a.env.Probes["replica.partition_rebuilt"] > 0
			if operation.Kind == errorfs.OpFileReadAt && operation.Path == unreadablePath && !isReplaced {
				return syscall.EIO
			}
			return nil
		}
		c.runFor(settleDuration)
		c.skipTime(deviceFailureTimeout - 3*settleDuration)
		requireNoDamage(t, c.a)
		for range 2 {
			c.skipTime(deviceFailureTimeout)
		}
		require.Positive(t, c.a.env.Probes["replica.partition_rebuilt"]+c.a.env.Probes["replica.record_repaired"])
		c.requireCaughtUp(c.a)
	}
}

func TestIndexThatIsDamagedAtStartIsKeptUntilPeerHoldsItsRecords(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(60, c.a, c.b, c.c)
	c.trimFeed(c.head)
	c.crashNodes(c.nodes...)
	c.flipBit(c.a, getIndexName(0), func(content []byte) int { return len(content) - 20 })
	damaged := c.readFiles(c.a, getIndexName(0))
	c.startNodes(c.a)
	c.runFor(settleDuration)
	c.a.replica.Step(protocol.Address{}, &protocol.TransferReply{ID: c.a.replica.partitions[0].transfer.id, Durable: 1})
	c.runFor(settleDuration)
	require.Equal(t, damaged, c.readFiles(c.a, getIndexName(0)))
	require.Equal(t, protocol.LookupUnavailable, c.readPartition(c.a, 0))
	require.Equal(t, protocol.LookupComplete, c.readPartition(c.a, 1))

	c.startNodes(c.b)
	c.requireCaughtUp(c.a)
}

func TestReclaimedDuplicateThatTheCheckpointListsIsNotDamage(t *testing.T) {
	c := startCluster(t, Config{})
	attempt := c.commitAttempt(c.newAttempt(0), c.b, c.c)
	c.runFor(settleDuration)
	// The prepare arrives after node a has fetched the record, and later ones fill the segment.
	c.prepareAttempt(attempt, c.a)
	for range 20 {
		c.prepareAttempt(c.newAttempt(0), c.a)
	}
	c.a.injectFault = func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, checkpointFileName+".tmp") && c.leases[0].Watermark > 0 {
			return syscall.ENOSPC
		}
		return nil
	}
	c.a.replica.compactor.isCompacting = true
	c.skipTime(maxUnflushedAge)
	c.fenceAttempts()
	c.runFor(settleDuration)
	c.a.replica.compactor.isCompacting = false
	c.runFor(settleDuration)
	require.Equal(t, 1, c.countCopies(c.a, attempt))

	c.crashNodes(c.a)
	c.leases[0].Watermark = 0
	c.startNodes(c.a)
	c.runFor(settleDuration)
	c.a.replica.Step(gatewayAddress, &protocol.FetchRequest{Commits: []protocol.Commit{attempt.commit}})
	c.runFor(settleDuration)
	require.Len(t, machinetest.TakeMessages[*protocol.TransferReply](c.a.env)[0].Message.Records, 1)
	requireNoDamage(t, c.a)
}

func TestRebuildDoesNotReuseTransferredRecordsOfALostSegment(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(20, c.b, c.c)
	c.requireCaughtUp(c.a)
	for path := range c.readFiles(c.a, "log") {
		require.NoError(t, c.a.disk.Remove(path))
	}
	// These start a new segment.
	c.commitRecords(20, c.b, c.c)
	c.requireCaughtUp(c.a)
	rebuildCount := c.a.env.Probes["replica.partition_rebuilt"]
	require.Positive(t, rebuildCount)
	c.requireCaughtUp(c.a)
	require.Equal(t, rebuildCount, c.a.env.Probes["replica.partition_rebuilt"])
	require.Positive(t, c.countCopies(c.a, c.commits[len(c.commits)/2-1]))
}

// skipTime advances the clock by duration without ticks, and then lets the nodes settle.
func (c *testCluster) skipTime(duration time.Duration) {
	c.now += duration
	c.runFor(settleDuration)
}
