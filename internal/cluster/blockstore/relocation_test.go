package blockstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fixedSpaceFS reports freeBytes, although all writes succeed.
type fixedSpaceFS struct {
	vfs.FS
	freeBytes uint64
}

func (f *fixedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeBytes}, nil
}

func TestErasureRelocatesOnAFullDiskWhileASegmentStaysFree(t *testing.T) {
	t.Parallel()
	c := newErasureCluster(t, 1)
	segmentBytes := uint64(c.config.SegmentBytes)
	fs := &fixedSpaceFS{freeBytes: 4 * segmentBytes}
	c.a.wrapFS = func(mount vfs.FS) vfs.FS {
		fs.FS = mount
		return fs
	}
	c.restartAfterPowerLoss(0)
	c.appendEpochs(40)
	c.appendTombstones(20)
	fs.freeBytes = segmentBytes
	c.runFor(3 * eraseDelay)
	require.Positive(t, c.a.store.Status().PendingErasureCount)
	fs.freeBytes = segmentBytes * 3 / 2
	c.runUntil("the erasure does not end", c.a.store.eraser.isIdle)
	require.True(t, c.a.store.GetHealth().DiskFull)
	require.Equal(t, c.listLiveSecrets(), c.findSecrets(c.a))
}
