package entryindex

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Small blocks and a small budget stand for an index of billions of entries.
func TestFileMetadataStaysWithinTheMemoryOfTheIndex(t *testing.T) {
	const memoryBytes = 16 << 10
	f := newFixture(t, Config{FS: vfs.NewMem(), Directory: "index", PartitionCount: 1, MemoryBytes: memoryBytes, BlockBytes: 1}, 1)
	for range 4 {
		f.applyWideEvents(16)
		f.flushAll()
	}
	require.LessOrEqual(t, f.index.metadataBytes, memoryBytes)
	f.index.Close()
	f.openIndex()
	require.LessOrEqual(t, f.index.metadataBytes, memoryBytes)
}

// newSparseFixture has runs and tables of several groups of pages.
func newSparseFixture(t *testing.T) *fixture {
	config := newSmallConfig(vfs.NewMem())
	config.BlockBytes, config.MemoryBytes, config.MaxRoutingTables = 1, 4<<10, 1
	f := newFixture(t, config, 1)
	f.tags = f.drawNames(600)
	for range 4 {
		f.appendEvents(1500)
		f.flushAll()
	}
	s := f.index.shards[0]
	require.True(t, slices.ContainsFunc(s.runs, func(r *run) bool { return r.isSparse() && len(r.groupEnds) > 2 }))
	require.True(t, s.tables[0].isSparse() && len(s.tables[0].groupFences) > 2)
	return f
}

func TestSparseFilesMatchTheModel(t *testing.T) {
	t.Parallel()
	f := newSparseFixture(t)
	require.NoError(t, f.checkAll())
	for job := f.index.StartScrubJob(); job != nil; job = f.index.StartScrubJob() {
		job.Run()
		require.NoError(t, f.index.FinishJob(job))
	}
}

func TestLookupDetectsDamageInTheMetadataOfASparseFile(t *testing.T) {
	t.Parallel()
	f := newSparseFixture(t)
	table := f.index.shards[0].tables[0]
	file, err := f.config.FS.OpenReadWrite(table.path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{0xff}, int64(table.size-footerBytes-checksumBytes-8*groupPageCount-1))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.ErrorContains(t, f.checkKeys(f.keys), "bytes of metadata")
}
