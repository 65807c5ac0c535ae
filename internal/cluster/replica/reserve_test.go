package replica

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

// measuredFS reports a fixed amount of free space.
type measuredFS struct {
	vfs.FS
	freeBytes uint64
}

func (fs measuredFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.freeBytes}, nil
}

func (n *testNode) hasReserveFile() bool {
	_, err := n.disk.Stat("/data/replica/reserve")
	return err == nil
}

func TestFullReplicasFetchTheRecordsThatEachMissed(t *testing.T) {
	c := startCluster(t, Config{MinFreeBytes: 1 << 20})
	replicas := c.nodes[:3]
	setFreeBytes := func(freeBytes uint64) {
		for _, node := range replicas {
			node.replica.config.FS = measuredFS{node.replica.config.FS, freeBytes}
		}
	}
	setFreeBytes(1 << 30)
	for range 2 {
		c.runFor(time.Second)
		c.commitAttempt(c.newAttempt(0), replicas...)
		c.frameLimit = c.head
		c.commitAttempt(c.newAttempt(0), c.a, c.b)
		c.commitAttempt(c.newAttempt(0), c.b, c.c)
		c.commitAttempt(c.newAttempt(0), c.c, c.a)
		setFreeBytes(0)
		failWrite := failOperations(syscall.ENOSPC, errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt)
		for _, node := range replicas {
			require.True(t, node.hasReserveFile())
			node.injectFault = func(operation errorfs.Op) error {
				if node.hasReserveFile() {
					return failWrite(operation)
				}
				return nil
			}
			require.Equal(t, protocol.PrepareDiskFull, c.prepareAttempt(c.newAttempt(0), node).Status)
		}
		c.runFor(time.Second)
		c.frameLimit = 0
		c.requireCaughtUp(replicas...)
		require.Equal(t, protocol.PrepareDiskFull, c.prepareAttempt(c.newAttempt(0), c.a).Status)

		setFreeBytes(1 << 30)
		for _, node := range replicas {
			node.injectFault = nil
		}
	}
}

func TestLearnerLeavesSpaceForAppendsAndReportsIt(t *testing.T) {
	const minFreeBytes = 1 << 20
	c := startCluster(t, Config{MinFreeBytes: minFreeBytes})
	setFreeBytes := func(freeBytes uint64) {
		c.d.replica.config.FS = measuredFS{c.d.replica.config.FS, freeBytes}
		c.runFor(2 * spaceReportInterval)
	}
	takeLatestReport := func() *protocol.ProgressReport {
		reports := machinetest.TakeMessages[*protocol.ProgressReport](c.d.env)
		require.NotEmpty(t, reports)
		return reports[len(reports)-1].Message
	}
	c.commitRecords(10, c.a, c.b, c.c)
	for range 20 {
		c.commitAttempt(c.newAttempt(0), c.a, c.b, c.c)
	}
	c.runFor(settleDuration)
	c.trimFeed(c.head)
	setFreeBytes(minFreeBytes + 1)
	require.EqualValues(t, 1-minFreeBytes/2, takeLatestReport().SpareBytes, "a node without partitions")

	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Learner, next.Partitions[1].Learner = "d", "d" })
	c.runFor(settleDuration)
	require.Zero(t, c.d.replica.partitions[0].lastPosition)
	require.False(t, c.d.replica.GetHealth().DiskFull)

	setFreeBytes(2 * minFreeBytes)
	require.Equal(t, c.head, c.d.replica.partitions[0].lastPosition)
	sizes := takeLatestReport().Partitions
	require.Greater(t, sizes[0].Bytes, sizes[1].Bytes)
	require.Greater(t, sizes[0].Bytes+sizes[1].Bytes, int64(30*len(c.commits[0].record)))
}
