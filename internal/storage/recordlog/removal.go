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

// removeRedundantCompactedFiles removes each compacted file among names whose original holds all its entries, and
// returns the other names. It never removes an original, since nothing shows that a compaction has read that very file.
func (s *segmentSet) removeRedundantCompactedFiles(names []string) (remaining []string, err error) {
	for _, name := range names {
		base, suffix, parseError := parseFileName(name)
		if parseError != nil || !isCompactedSuffix(suffix) {
			remaining = append(remaining, name)
			continue
		}
		originalSuffixes := []string{framedSuffix, plainSuffix}
		index := slices.IndexFunc(originalSuffixes, func(originalSuffix string) bool {
			_, exists := slices.BinarySearchFunc(names, s.fs.PathBase(s.getPath(base, originalSuffix)), compareFileNames)
			return exists && s.holdsCompactedEntries(base, originalSuffix, suffix)
		})
		if index < 0 {
			remaining = append(remaining, name)
		} else if err = makeDurable(s.fs, s.getPath(base, originalSuffixes[index])); err == nil {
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

// removeSupersededFiles removes the files of the segment base but that with usedSuffix. Unless isComplete is set,
// it keeps and reports a file that may have an intact entry which the used one has neither intact nor omitted.
func (s *segmentSet) removeSupersededFiles(base uint64, usedSuffix string, isComplete bool) error {
	names, err := s.fs.List(s.directory)
	slices.Sort(names)
	for _, name := range names {
		otherBase, suffix, _ := parseFileName(name)
		if attachedSuffix, _, _ := strings.Cut(suffix, detachedInfix); otherBase == base && suffix != usedSuffix && isSegmentSuffix(attachedSuffix) {
			err = errors.Join(err, s.removeSupersededFile(base, suffix, usedSuffix, isComplete))
		}
	}
	return errors.Join(err, durablefs.SyncDirectory(s.fs, s.directory))
}

func (s *segmentSet) removeSupersededFile(base uint64, suffix, usedSuffix string, isComplete bool) (err error) {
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
	used, err := s.openFile(base, usedSuffix)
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
		if offset, omittedError := used.translateOffset(entry.Address-base, len(data)); omittedError == nil {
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
