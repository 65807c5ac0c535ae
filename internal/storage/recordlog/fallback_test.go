package recordlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// failedCacheFS fails the first block of path only for the next descriptor, which stands for the page cache.
type failedCacheFS struct {
	vfs.FS
	path string
}

func (f *failedCacheFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if path != f.path {
		return f.FS.Open(path, options...)
	}
	f.path = ""
	return (&disk.UnreadableBlockFS{FS: f.FS, Path: path}).Open(path, options...)
}

func TestFailedCachedReadOfACompactedSegmentIsRepeatedOnTheDevice(t *testing.T) {
	fs := &failedCacheFS{FS: vfs.NewMem()}
	log := openLog(t, fs, "/", 0)
	kept := appendRandomEntry(log, 100)
	appendGarbage(log, 2*blockBytes)
	appendEntry(log, 3*blockBytes)
	require.NoError(t, writeLog(log))
	compactLog(t, log, log.GetEnd())

	fs.path = log.segments.getPath(kept.Address, log.segments.list[0].suffix)
	requireReadable(t, log, []Entry{kept})
	require.Empty(t, fs.path, "the compacted file was not opened")
}
