package recordlog

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// A descriptor keeps accepting writes and syncs after its file was deleted, moved
// or replaced, but a restart would find none of them. The writer therefore checks
// the segment's name after each sync, and copies its open file there if necessary.

// RequestRestore takes a result of ListIncompleteSegments. If that includes the active
// segment, StartWrite returns a job even without new entries, which restores a deleted or replaced file.
func (l *Log) RequestRestore(incomplete []SegmentSize) {
	l.isRestoreRequested = len(incomplete) > 0 && incomplete[len(incomplete)-1].Base == l.activeSegment
}

// ensureFileLinked follows a sync of the written segment.
func (w *segmentWriter) ensureFileLinked() error {
	fs, path := w.segments.fs, w.segments.getPath(w.base, framedSuffix)
	if w.needsRestore = w.needsRestore || isUnlinked(fs, path, w.file); !w.needsRestore {
		return nil
	}
	if err := w.segments.ensureDirectory(); err != nil {
		return err
	}
	// The open file may have been truncated, and the named one be an intact copy.
	if _, err := detachFile(fs, path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return classifyWriteError(err)
	}
	if err := replaceWithCopy(fs, path, durablefs.NewAlignedReader(w.file)); err != nil {
		return err
	}
	restored, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	unlinked := w.file
	w.file, w.needsRestore, w.restoredBases = restored, false, append(w.restoredBases, w.base)
	return unlinked.Close()
}

// isUnlinked reports whether path is known not to name file. Each write extends file, so an
// earlier copy has another size. Other errors say nothing about the name, and the scrub reports them.
func isUnlinked(fs vfs.FS, path string, file vfs.File) bool {
	named, err := fs.Stat(path)
	if err != nil {
		return errors.Is(err, os.ErrNotExist)
	}
	written, err := file.Stat()
	return err == nil && named.Size() != written.Size()
}

// ensureDirectory creates the log's directory again if it was deleted. It fails if the parent was deleted too.
func (s *segmentSet) ensureDirectory() error {
	if _, err := s.fs.Stat(s.directory); !errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if _, err := s.fs.Stat(s.fs.PathDir(s.directory)); err != nil {
		return err
	}
	return classifyWriteError(durablefs.CreateDirectory(s.fs, s.directory))
}

// reopenRestoredSegments closes the readers of the files that the last write has replaced.
func (l *Log) reopenRestoredSegments() {
	for _, base := range l.writer.restoredBases {
		l.segments.closeReader(l.segments.list[l.segments.findIndex(base)])
		l.restoredFileCount++
	}
	l.writer.restoredBases = nil
}

// GetRestoredFileCount returns how often a write has restored a segment whose file was deleted or replaced.
func (l *Log) GetRestoredFileCount() int { return l.restoredFileCount }
