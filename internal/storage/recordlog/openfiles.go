package recordlog

import (
	"fmt"
	"math"
	"slices"
)

// Reads share one open file per segment. They hold a reference to it, and no
// lock, during I/O, so that a slow disk read never blocks the log's owner.

// maxOpenReaders is the number of open files above which CloseIdleFiles acts.
const maxOpenReaders = 1024

// acquiredSegment is an open segment, whose addresses are below end. Its user must call releaseFile.
type acquiredSegment struct {
	*segmentFile
	base, end uint64
	// isRecent is set for an uncompacted segment among the last recentSegmentCount.
	isRecent bool
}

// acquireSegment returns the segment that holds address.
func (s *segmentSet) acquireSegment(address uint64) (acquiredSegment, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findIndex(address)
	if index < 0 {
		return acquiredSegment{}, fmt.Errorf("%w: no segment holds the address", ErrDamaged)
	}
	target := s.list[index]
	if stale := target.reader; stale != nil && stale.unlocated != nil && stale.unlocated.isStale.Load() {
		s.removeReader(target).releaseFile()
	}
	for target.reader == nil {
		if err := s.openReader(target); err != nil {
			return acquiredSegment{}, err
		}
		// A merge may have removed target meanwhile.
		index = s.findIndex(address)
		target = s.list[index]
	}
	target.reader.referenceCount.Add(1)
	acquired := acquiredSegment{target.reader, target.base, math.MaxUint64, !target.isCompacted() && index >= len(s.list)-s.recentSegmentCount}
	if index+1 < len(s.list) {
		acquired.end = s.list[index+1].base
	}
	return acquired, nil
}

// openReader unlocks mutex while it opens the file of target. It does nothing if
// target changed meanwhile.
func (s *segmentSet) openReader(target *segment) error {
	s.mutex.Unlock()
	target.openMutex.Lock()
	defer target.openMutex.Unlock()
	if s.mutex.Lock(); target.reader != nil || s.list[s.findIndex(target.base)] != target {
		return nil
	}
	suffix, generation := target.suffix, target.generation
	s.mutex.Unlock()
	opened, err := s.openFile(target.base, suffix)
	s.mutex.Lock()
	if target.generation != generation {
		opened.releaseFile()
		return nil
	}
	if err == nil {
		target.reader, s.opened = opened, append(s.opened, target)
	}
	return err
}

// detachReader makes the next read of target open its files again. It returns
// the previous reader, or nil, for the caller to release.
func (s *segmentSet) detachReader(target *segment, suffix string) *segmentFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target.suffix = suffix
	return s.removeReader(target)
}

// removeReader is detachReader with the same suffix. It requires mutex.
func (s *segmentSet) removeReader(target *segment) *segmentFile {
	reader := target.reader
	target.reader, target.generation = nil, target.generation+1
	s.opened = slices.DeleteFunc(s.opened, func(opened *segment) bool { return opened == target })
	return reader
}

func (s *segmentSet) closeReader(target *segment) {
	s.detachReader(target, target.suffix).releaseFile()
}

// listOpened returns, oldest first, all but the keepCount most recently opened segments.
func (s *segmentSet) listOpened(keepCount int) []*segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.opened[:max(0, len(s.opened)-keepCount)])
}

func (s *segmentSet) closeReaders(keepCount int) {
	for _, target := range s.listOpened(keepCount) {
		s.closeReader(target)
	}
}

// releaseFile drops one reference to f, which may be nil.
func (f *segmentFile) releaseFile() {
	if f != nil && f.referenceCount.Add(-1) == 0 {
		_ = f.file.Close() // Nothing was written.
	}
}
