package recordlog

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// An operator may put an intact file back at any time, so a name says nothing about a file's
// content. A segment's file is never replaced, and is removed only under a private name, after its content has been compared.

// detachedInfix joins the name of a segment's file and a number, once detachFile has renamed it.
const detachedInfix = ".detached-"

func isAbsent(fs vfs.FS, path string) (bool, error) {
	_, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return true, nil
	}
	return false, err
}

// detachFile renames the file at path to an unused name, which no operator writes to.
func detachFile(fs vfs.FS, path string) (detachedPath string, err error) {
	for number, isUnused := 0, false; !isUnused; number++ {
		detachedPath = fmt.Sprint(path, detachedInfix, number)
		if isUnused, err = isAbsent(fs, detachedPath); err != nil {
			return "", err
		}
	}
	return detachedPath, fs.Rename(path, detachedPath)
}

// reattachFiles gives each detached file among names its previous name, if that is free, and updates names.
func (s *segmentSet) reattachFiles(names []string) error {
	for index, name := range names {
		if previous, _, isDetached := strings.Cut(name, detachedInfix); isDetached && !slices.Contains(names, previous) {
			if err := s.fs.Rename(s.fs.PathJoin(s.directory, name), s.fs.PathJoin(s.directory, previous)); err != nil {
				return err
			}
			names[index] = previous
		}
	}
	return nil
}

// removeRedundantCompactedFiles removes each compacted file among names whose original holds all its entries, or that an earlier
// generation repairs, and returns the other names. It never removes an original, since nothing shows that a compaction has read that very file.
func (s *segmentSet) removeRedundantCompactedFiles(names []string) (remaining []string, err error) {
	for nameIndex, name := range names {
		base, suffix, parseError := parseFileName(name)
		if parseError != nil || !isCompactedSuffix(suffix) {
			remaining = append(remaining, name)
			continue
		}
		following := names[nameIndex+1:]
		index := slices.IndexFunc(following, func(other string) bool {
			otherBase, otherSuffix, otherError := parseFileName(other)
			return otherError == nil && otherBase == base && isSegmentSuffix(otherSuffix) && parseGeneration(otherSuffix) < parseGeneration(suffix) &&
				(isOriginalSuffix(otherSuffix) && s.holdsCompactedEntries(base, otherSuffix, suffix) || s.repairsCompactedEntries(base, otherSuffix, suffix))
		})
		if index < 0 {
			remaining = append(remaining, name)
		} else if err = makeDurable(s.fs, s.fs.PathJoin(s.directory, following[index])); err == nil {
			err = s.fs.Remove(s.getPath(base, suffix))
		}
		if err != nil {
			return nil, err
		}
	}
	return remaining, nil
}

// holdsCompactedEntries reports whether the file with originalSuffix is known to hold every byte of the compacted one, at the same address.
func (s *segmentSet) holdsCompactedEntries(base uint64, originalSuffix, compactedSuffix string) bool {
	file, err := s.openFile(base, compactedSuffix)
	if err != nil {
		return false
	}
	defer file.releaseFile()
	compacted, compactedError := file.readSegment(nil)
	original, originalError := s.readSegment(base, originalSuffix)
	if originalError != nil || compactedError != nil || len(original) < len(compacted) {
		return false
	}
	for _, omitted := range file.omissions {
		copy(compacted[omitted.Start:omitted.End], original[omitted.Start:])
	}
	return bytes.HasPrefix(original, compacted)
}

// repairsCompactedEntries reports whether the file with earlierSuffix has each intact entry of the compacted one, and also one that is damaged there.
// Its entries may precede an edit. The owner sees that from SegmentSize.Generation, and repeats the edit.
func (s *segmentSet) repairsCompactedEntries(base uint64, earlierSuffix, compactedSuffix string) bool {
	compacted, err := s.openFile(base, compactedSuffix)
	if err != nil {
		return false
	}
	defer compacted.releaseFile()
	earlier, err := s.openFile(base, earlierSuffix)
	if err != nil {
		return false
	}
	defer earlier.releaseFile()
	unmatchedLengths, hasRepair := map[uint64]int{}, false
	compactedError := s.codec.scanFile(compacted, base, func(entry Entry) { unmatchedLengths[entry.Address] = len(entry.Payload) })
	earlierError := s.codec.scanFile(earlier, base, func(entry Entry) {
		if length, isIntact := unmatchedLengths[entry.Address]; !isIntact {
			_, omittedError := compacted.translateOffset(entry.Address-base, HeaderBytes+len(entry.Payload))
			hasRepair = hasRepair || omittedError == nil
		} else if length == len(entry.Payload) {
			delete(unmatchedLengths, entry.Address)
		}
	})
	return compactedError == nil && earlierError == nil && hasRepair && len(unmatchedLengths) == 0 && earlier.getSegmentBytes() >= compacted.getSegmentBytes()
}

// removeSupersededFiles removes the files of the segment base but that with usedSuffix, and of the segments that were merged into it.
// Unless isComplete is set, it keeps and reports a file that may have an intact entry which the used one has neither intact nor omitted.
func (s *segmentSet) removeSupersededFiles(base uint64, usedSuffix string, isComplete bool) error {
	names, err := s.fs.List(s.directory)
	slices.Sort(names)
	used := &segment{base: base, suffix: usedSuffix}
	for _, name := range names {
		otherBase, suffix, _ := parseFileName(name)
		if attachedSuffix, _, _ := strings.Cut(suffix, detachedInfix); used.supersedes(otherBase) && (otherBase != base || suffix != usedSuffix) && isSegmentSuffix(attachedSuffix) {
			err = errors.Join(err, s.removeSupersededFile(otherBase, suffix, used, isComplete))
		}
	}
	return errors.Join(err, durablefs.SyncDirectory(s.fs, s.directory))
}

func (s *segmentSet) removeSupersededFile(base uint64, suffix string, successor *segment, isComplete bool) (err error) {
	path := s.getPath(base, suffix)
	if isComplete {
		return s.fs.Remove(path)
	}
	if !strings.Contains(suffix, detachedInfix) {
		if path, err = detachFile(s.fs, path); err != nil {
			return err
		}
		_, suffix, _ = parseFileName(s.fs.PathBase(path))
	}
	used, err := s.openFile(successor.base, successor.suffix)
	if err != nil {
		return err
	}
	defer used.releaseFile()
	other, err := s.openFile(base, suffix)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	defer other.releaseFile()
	isSuperseded := true
	err = s.codec.scanFile(other, base, func(entry Entry) {
		data := make([]byte, HeaderBytes+len(entry.Payload))
		if offset, omittedError := used.translateOffset(entry.Address-successor.base, len(data)); omittedError == nil {
			readError := readFull(used.content, data, offset)
			_, isValid := s.codec.decodeEntry(entry.Address, data)
			isSuperseded = isSuperseded && readError == nil && isValid
		}
	})
	if !isSuperseded || err != nil {
		return errors.Join(err, fmt.Errorf("%s may hold entries that the log lacks", path))
	}
	return s.fs.Remove(path)
}

// ListUnusedFiles returns the names of the files that Open has neither used nor removed, because they may hold entries that the log lacks.
func (l *Log) ListUnusedFiles() []string { return l.segments.unusedNames }

// ListSegmentsWithUnusedFiles returns the base of each used segment that has an element of ListUnusedFiles, which its next complete rewrite removes.
func (l *Log) ListSegmentsWithUnusedFiles() (bases []uint64) {
	for _, name := range l.segments.unusedNames {
		base, _, _ := parseFileName(name)
		if index := l.segments.findIndex(base); index >= 0 && l.segments.list[index].supersedes(base) {
			bases = append(bases, l.segments.list[index].base)
		}
	}
	return bases
}
