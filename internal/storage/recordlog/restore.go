package recordlog

import (
	"cmp"
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// A descriptor keeps accepting writes and syncs after its file was deleted, moved
// or replaced, but a restart would find none of them. The writer therefore checks
// the segment's name after each sync, and copies its open file there if necessary.

// RequestRestore takes a result of ListIncompleteSegments. If that includes the active
// segment, StartWrite returns a job even without new entries, which restores a deleted or replaced file.
func (l *Log) RequestRestore(incomplete []SegmentSize) (isRequested bool) {
	l.isRestoreRequested = len(incomplete) > 0 && incomplete[len(incomplete)-1].Base == l.activeSegment
	return l.isRestoreRequested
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
	if detachedPath, err := detachFile(fs, path); err == nil {
		w.detachedPath = detachedPath
	} else if !errors.Is(err, os.ErrNotExist) {
		return classifyWriteError(err)
	}
	source, err := fillHoles(fs, durablefs.NewAlignedReader(w.file), w.detachedPath)
	if err == nil {
		err = replaceWithCopy(fs, path, source)
	}
	if err != nil {
		return err
	}
	restored, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	unlinked := w.file
	w.detachedPath = ""
	w.file, w.needsRestore, w.restoredBases = restored, false, append(w.restoredBases, w.base)
	return unlinked.Close()
}

// filledFile reads a byte of earlierCopy wherever File has a zero.
type filledFile struct {
	vfs.File
	earlierCopy []byte
}

// ReadAt implements io.ReaderAt.
func (f filledFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	for index := range min(count, len(f.earlierCopy)-int(offset)) {
		buffer[index] = cmp.Or(buffer[index], f.earlierCopy[int(offset)+index])
	}
	return count, err
}

// fillHoles returns file with the zeros that a truncation has left replaced from copyPath.
// It returns file itself if copyPath is empty, or if the two have different non-zero bytes at an offset.
func fillHoles(fs vfs.FS, file vfs.File, copyPath string) (vfs.File, error) {
	if copyPath == "" {
		return file, nil
	}
	copied, err := fs.Open(copyPath)
	if errors.Is(err, os.ErrNotExist) {
		return file, nil
	} else if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(copied)
	// A write must not depend on a file that is only a candidate. It stays detached.
	if errors.Join(err, copied.Close()) != nil {
		return file, nil //nolint:nilerr // See above.
	}
	isCopy := true
	err = visitParts(file, func(part []byte, offset int64) error {
		for index := range min(len(part), len(content)-int(offset)) {
			own, other := part[index], content[int(offset)+index]
			isCopy = isCopy && (own == other || own == 0 || other == 0)
		}
		return nil
	})
	if !isCopy {
		return file, err
	}
	return filledFile{file, content}, err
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
