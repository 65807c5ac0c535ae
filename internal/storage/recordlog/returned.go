package recordlog

import "slices"

// An operator may put the file of a lost segment back. The segment then becomes
// suspect, so that the owner reads its entries again.

// ListFileNames returns the argument of AdoptSegments. It is safe on any goroutine.
func (r *Reader) ListFileNames() ([]string, error) { return r.segments.fs.List(r.segments.directory) }

// AdoptSegments adds the segments among names whose files were absent at Open, and returns their bases.
// One above the end of the log needs all entries to be durable. Appends then continue above it, as they would after a restart.
func (l *Log) AdoptSegments(names []string) (bases []uint64) {
	s := l.segments
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range slices.SortedFunc(slices.Values(names), compareFileNames) {
		base, suffix, err := parseFileName(name)
		var previous *segment
		index := s.findIndex(base)
		if index >= 0 {
			previous = s.list[index]
		}
		// Only Open lets a merged file replace the segments that it holds.
		if err != nil || !isSegmentSuffix(suffix) || previous != nil && previous.end > base || !l.config.admitsSegment(base, previous) || s.findIndex(parseLastAddress(base, suffix)) > index {
			continue
		}
		if base >= l.startAddress {
			if base < l.end || l.writing || l.durable < l.end {
				continue
			}
			l.continueAbove(base)
		}
		bases = append(bases, base)
		s.list = slices.Insert(s.list, index+1, &segment{base: base, suffix: suffix, isAdopted: true})
	}
	return bases
}

// ForgetSegment makes the next read of the segment with address open its file again. That may have been replaced.
func (l *Log) ForgetSegment(address uint64) {
	if index := l.segments.findIndex(address); index >= 0 {
		l.evictSegment(l.segments.list[index].base)
		l.segments.closeReader(l.segments.list[index])
	}
}

// recordMeasurement takes a result of measureFile, and returns the segment's SegmentSize.LossCount.
func (s *segmentSet) recordMeasurement(base uint64, fileBytes int64, isComplete bool) (lossCount int64) {
	var stale *segmentFile
	s.updateSegment(base, func(target *segment) {
		// No checkpoint reveals the truncation of later writes.
		hasGrown := (target.isAdopted || target.predatesOpen) && fileBytes > target.fileBytes
		if hasGrown {
			target.fileBytes = fileBytes
		}
		if hasGrown || target.wasIncomplete && isComplete {
			target.lossCount++
			stale = s.removeReader(target)
		}
		target.wasIncomplete, lossCount = !isComplete, target.getUncheckedLossCount()
	})
	stale.releaseFile()
	return lossCount
}
