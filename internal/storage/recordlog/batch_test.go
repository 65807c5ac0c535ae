package recordlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// prefetchRecorder holds the offset and length of each Prefetch and ReadAt.
type prefetchRecorder struct {
	vfs.FS
	prefetches, reads [][2]int64
}

type recordedFile struct {
	vfs.File
	recorder *prefetchRecorder
}

func (r *prefetchRecorder) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.Open(name, options...)
	return recordedFile{file, r}, err
}

func (f recordedFile) Prefetch(offset, length int64) error {
	f.recorder.prefetches = append(f.recorder.prefetches, [2]int64{offset, length})
	// Only the reads after the last prefetch remain.
	f.recorder.reads = nil
	return nil
}

func (f recordedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.recorder.reads = append(f.recorder.reads, [2]int64{offset, int64(len(buffer))})
	return f.File.ReadAt(buffer, offset)
}

func TestOnlyScatteredReadsArePrefetched(t *testing.T) {
	recorder := &prefetchRecorder{FS: vfs.NewMem()}
	log := openLog(t, recorder, "/", 0)
	var entries []Entry
	for range 30 {
		entries = append(entries, appendRandomEntry(log, 3000))
		require.NoError(t, writeLog(log))
	}
	requireReadable(t, log, entries)
	require.Empty(t, recorder.prefetches)
	requireReadable(t, log, []Entry{entries[20], entries[1], entries[11]})
	require.Len(t, recorder.prefetches, 3)
	require.Equal(t, recorder.prefetches, recorder.reads)
}
