package recordlog

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// An operator may put an intact file back at any time, so a name says nothing about a file's
// content. A segment's file is removed or replaced only after that content has been compared.

// detachedInfix joins the name of a segment's file and a number, once detachFile has renamed it.
const detachedInfix = ".detached-"

var errFileChanged = errors.New("the file was changed or put back during the compaction")

func hashFile(fs vfs.FS, path string) (uint64, error) {
	file, err := fs.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return 0, err
	}
	digest := xxhash.New()
	err = visitParts(file, func(part []byte, _ int64) error {
		_, err := digest.Write(part)
		return err
	})
	return digest.Sum64(), errors.Join(err, file.Close())
}

func verifyFileHash(fs vfs.FS, path string, expected uint64) error {
	hash, err := hashFile(fs, path)
	if err == nil && hash != expected {
		return fmt.Errorf("%s: %w", path, errFileChanged)
	}
	return err
}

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

// removeUnchangedFile removes the file at path if its hash is expected. Otherwise it stays detached until the next Open.
func removeUnchangedFile(fs vfs.FS, path string, expected uint64) error {
	detachedPath, err := detachFile(fs, path)
	if err == nil {
		err = verifyFileHash(fs, detachedPath, expected)
	}
	if err == nil {
		err = fs.Remove(detachedPath)
	}
	if err != nil {
		return err
	}
	// If the file returned after a power loss, Open would prefer it, with its garbage.
	return durablefs.SyncParentDirectory(fs, path)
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
	remaining = slices.Clone(names)
	for index := 1; index < len(names); index++ {
		base, suffix, parseError := parseFileName(names[index])
		compactedName := strings.TrimSuffix(names[index], suffix) + compactSuffix
		if _, isCompacted := slices.BinarySearch(names, compactedName); parseError != nil || !isOriginalSuffix(suffix) || !isCompacted || !s.holdsCompactedEntries(base, suffix) {
			continue
		}
		if err = makeDurable(s.fs, s.getPath(base, suffix)); err == nil {
			err = s.fs.Remove(s.getPath(base, compactSuffix))
		}
		if err != nil {
			return nil, err
		}
		remaining = slices.DeleteFunc(remaining, func(name string) bool { return name == compactedName })
	}
	return remaining, nil
}

// holdsCompactedEntries reports whether the file with originalSuffix is known to hold every byte of the compacted one, at the same address.
func (s *segmentSet) holdsCompactedEntries(base uint64, originalSuffix string) bool {
	file, err := s.openFile(base, compactSuffix)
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

// ListUnusedFiles returns the names of the files that Open has neither used nor removed, because they may hold entries that the log lacks.
func (l *Log) ListUnusedFiles() []string { return l.segments.unusedNames }
