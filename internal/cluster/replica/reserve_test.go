package replica

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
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
