package replica

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// boundedFS reports the free space of a disk that holds only the replica's files.
type boundedFS struct {
	vfs.FS
	getFreeBytes func() int64
}

func (fs boundedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(fs.getFreeBytes(), 0))}, nil
}

func (c *testCluster) sumFileBytes(node *testNode, directory string) (byteCount int64) {
	names, err := node.disk.List(directory)
	require.NoError(c.t, err)
	for _, name := range names {
		path := node.disk.PathJoin(directory, name)
		info, err := node.disk.Stat(path)
		require.NoError(c.t, err)
		if info.IsDir() {
			byteCount += c.sumFileBytes(node, path)
		} else {
			byteCount += info.Size()
		}
	}
	return byteCount
}

func (c *testCluster) commitSharedRecords(count int) {
	for range count {
		c.commitAttempt(c.newAttempt(0, 1), c.a, c.b, c.c)
	}
	c.runFor(settleDuration)
}

func TestLearnerStopsBeforeTheSpaceForAppends(t *testing.T) {
	for name, isTrimmed := range map[string]bool{"copies": true, "fetches": false} {
		t.Run(name, func(t *testing.T) {
			const keptBytes, spareBytes = 96 << 10, 64 << 10
			c := startCluster(t, Config{MinFreeBytes: 64 << 10, MaxTransferBytes: 4000})
			if c.commitSharedRecords(1000); isTrimmed {
				c.trimFeed(c.head)
			}
			diskBytes := c.sumFileBytes(c.d, "/data") + keptBytes + spareBytes
			getFreeBytes := func() int64 { return diskBytes - c.sumFileBytes(c.d, "/data") }
			c.d.replica.config.FS = boundedFS{c.d.replica.config.FS, getFreeBytes}
			c.runFor(2 * diskUsageInterval)
			c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Learner = "d" })
			for range settleDuration / machine.TickInterval {
				c.runFor(machine.TickInterval)
				require.GreaterOrEqual(t, getFreeBytes(), int64(keptBytes))
			}
			require.Positive(t, c.d.replica.partitions[0].lastPosition)

			diskBytes = 1 << 30
			c.runFor(settleDuration)
			require.Equal(t, c.head, c.d.replica.partitions[0].lastPosition)
		})
	}
}

func TestReportedCopySizeBoundsTheCopyAlsoAfterARestart(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitSharedRecords(300)
	for range 3000 {
		c.commitAttempt(c.newAttempt(1), c.a, c.b, c.c)
	}
	c.runFor(settleDuration)
	c.trimFeed(c.head)
	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Learner = "d" })
	c.crashNodes(c.a)
	c.startNodes(c.a)
	c.runFor(2 * settleDuration)
	require.Equal(t, c.head, c.d.replica.partitions[0].durable)
	copiedBytes := c.sumFileBytes(c.d, "/data")
	for _, node := range []*testNode{c.a, c.b} {
		reports := machinetest.TakeMessages[*protocol.ProgressReport](node.env)
		copyBytes := reports[len(reports)-1].Message.Partitions[0].CopyBytes
		require.GreaterOrEqual(t, copyBytes, copiedBytes)
		require.Less(t, copyBytes, 3*copiedBytes)
	}
}

func TestCanceledCopyOfRecordsThatAnotherPartitionStoresIsReclaimed(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: machine.TickInterval})
	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Replicas = []protocol.NodeID{"a", "b", "d"} })
	for range 200 {
		c.commitAttempt(c.newAttempt(0, 1), c.nodes...)
	}
	c.fenceAttempts()
	c.runFor(settleDuration)
	c.trimFeed(c.head)
	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[1].Learner = "d" })
	c.runFor(settleDuration)
	require.Equal(t, 2, c.countCopies(c.d, c.commits[50])/c.countCopies(c.a, c.commits[50]))

	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[1].Learner = "" })
	c.commitRecords(200, c.nodes...)
	c.runFor(maxUnflushedAge + settleDuration)
	require.Positive(t, c.d.env.Probes["replica.sweep_finished"])
	var checkError error
	if c.countCopies(c.d, c.commits[50]) > c.countCopies(c.a, c.commits[50]) {
		checkError = errors.New("the canceled copy remains in the log")
	}
	knownbug.Expect(t, "the canceled copy remains in the log", checkError)
}
