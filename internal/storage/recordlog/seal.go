package recordlog

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// Replay treats all that it reads as durable. A segment is synced before the
// next one is created, so only the last can hold bytes that are not. Syncing it
// again proves nothing: after a failed writeback Linux keeps the pages readable
// and clean, and may already have reported the error to an earlier process.

// sealSegment makes the readable content of last durable, and returns the segment's end.
func (s *segmentSet) sealSegment(last *segment) (end uint64, err error) {
	// An empty file still takes an address, so that bases stay distinct. A compacted
	// one is last only if later files were lost, and the checkpoint lies beyond it.
	if last.isCompacted() {
		return last.base + 1, nil
	}
	path := s.getPath(last.base, last.suffix)
	if err = replaceWithCopy(s.fs, path); errors.Is(err, ErrDiskFull) {
		// Eviction needs no space, but it is only advice to the kernel, and specific to Linux.
		err = discardUnwrittenPages(s.fs, path)
	}
	if err != nil {
		return 0, err
	}
	opened, err := s.openFile(last.base, last.suffix)
	if err != nil {
		return 0, err
	}
	defer opened.releaseFile()
	return last.base + uint64(max(opened.contentBytes, 1)), nil
}

func replaceWithCopy(fs vfs.FS, path string) error {
	content, err := durablefs.ReadFile(fs, path, math.MaxInt)
	if err != nil {
		return err
	}
	return replaceFile(fs, path, nil, content)
}

func discardUnwrittenPages(fs vfs.FS, path string) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(durablefs.SyncAndEvict(file), file.Close())
}
