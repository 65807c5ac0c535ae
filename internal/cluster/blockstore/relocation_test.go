package blockstore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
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

// commitAllButFirstRow stores a block with one row for each of payloads.
func (c *testCluster) commitAllButFirstRow(payloads ...[]byte) {
	epoch := &modelEpoch{lease: 1}
	for _, payload := range payloads {
		c.sequences[0]++
		key := format.Fingerprint{High: c.sequences[0] * partitionCount, Low: c.random.Uint64()}
		header := format.RowHeader{Sequence: c.sequences[0], HasKey: true, Key: key, EventCount: 1}
		epoch.appends = append(epoch.appends, &modelAppend{RowHeader: header, events: []modelEvent{{eventType: format.Fingerprint{Low: 1}, payload: payload}}})
	}
	for _, n := range c.nodes {
		n.store.Step(laneAddress, &protocol.EpochRequest{ID: c.newID(), Block: c.buildBlock(epoch, hostedPartitions)})
	}
	for _, next := range epoch.appends[1:] {
		c.head++
		next.commit = protocol.Commit{Attempt: protocol.AttemptID{Lease: 1, Sequence: next.Sequence}, Position: c.head}
		c.committed = append(c.committed, next)
	}
	c.waitUntilCurrent()
}

func TestPurgeTakesTheSpaceForItsRelocationFromLaterSegments(t *testing.T) {
	t.Parallel()
	c := newErasureCluster(t, 1)
	segmentBytes := uint64(c.config.SegmentBytes)
	fs := &fixedSpaceFS{freeBytes: 4 * segmentBytes}
	c.a.wrapFS = func(mount vfs.FS) vfs.FS {
		fs.FS = mount
		return fs
	}
	c.restartAfterPowerLoss(0)
	store, refused := c.a.store, make([]byte, 400)
	// The reclaimer pauses until the purge, so that no sweep removes the originals of the relocation.
	store.reclaimer.retryAt = 1 << 62
	// Each committed row is a copy from the refused one, so the chunk grows without that.
	_, _ = rand.NewChaCha8([32]byte{}).Read(refused)
	c.commitAllButFirstRow(refused, refused[:200], refused[150:350], slices.Concat(refused[300:], refused[:50], refused[200:250]))
	c.runUntil("the segment is not sealed", func() bool { return store.reclaimer.sealSegment(store.log.GetStartAddress()) })
	after, isRelocated := c.head, false
	c.appendEpochs(40)
	c.requireComplete()
	store.fetcher.relocateRanges([]positionRange{{hostedPartitions, after, c.head}}, func(err error) {
		require.NoError(t, err)
		isRelocated = true
	})
	c.runUntil("the relocation does not end", func() bool { return isRelocated })
	c.changeMap(func(next *protocol.ClusterMap) { next.PurgeVersion = next.Version })
	c.runUntil("no purge is requested", store.reclaimer.hasRequests)
	countLogBytes := func() (byteCount uint64) {
		for _, size := range store.log.ListSegmentSizes() {
			byteCount += uint64(size.FileBytes)
		}
		return byteCount
	}
	// The first segment has less garbage than the relocation lacks.
	capacityBytes := countLogBytes() + segmentBytes*3/4
	store.reclaimer.retryAt = 0
	c.runUntil("the purge does not end", func() bool {
		fs.freeBytes = capacityBytes - countLogBytes()
		return store.erasures.purgedVersion == c.clusterMap.PurgeVersion
	})
	require.Positive(t, c.probes["blockstore.block_relocated"])
	fs.freeBytes = 4 * segmentBytes
	c.requireErased()
}
