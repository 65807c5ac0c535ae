package recordlog

import (
	"fmt"
	"slices"
	"sort"
)

// Gap is a range [Start, End) of addresses that holds neither intact entries nor padding.
type Gap struct{ Start, End uint64 }

// Replay calls visit for each intact entry at or after the address from, in
// order. ListReplayGaps accounts for all other bytes. visit may read the log.
// Replay must precede the first Append.
func (l *Log) Replay(from uint64, visit func(Entry)) error {
	for _, target := range l.segments.list[max(0, l.segments.findIndex(from)):] {
		if target.isCompacted() {
			continue
		}
		start := max(from, target.base)
		if err := l.replaySegment(target, start, visit); err != nil {
			return fmt.Errorf("replay record log from address %d: %w", start, err)
		}
	}
	return nil
}

func (l *Log) replaySegment(target *segment, start uint64, visit func(Entry)) error {
	file, err := l.segments.openFile(target.base, target.suffix)
	if err != nil {
		return err
	}
	defer file.releaseFile()
	target.end = max(start, target.base+uint64(file.contentBytes))
	// A window has no spare capacity, which Append would use.
	scanner := fileScanner{codec: l.codec, file: file, base: target.base, windowBytes: l.getChunkBytes(), onLoad: func(window chunk) {
		l.addChunk(window)
		l.evictChunks()
	}}
	previousEnd := start
	// A gap is not garbage, since it may hold a damaged entry that Repair restores.
	skipTo := func(next uint64) (isPadded bool) {
		isPadded = next == previousEnd ||
			next == alignToBlock(previousEnd) && isPadding(previousEnd, scanner.peekBytes(previousEnd, int(next-previousEnd)))
		if !isPadded {
			l.replayGaps = append(l.replayGaps, Gap{Start: previousEnd, End: next})
		}
		return isPadded
	}
	for entry := range scanner.scanRange(start, target.end) {
		if skipTo(entry.Address) {
			l.discardRange(previousEnd, entry.Address)
		}
		previousEnd = entry.Address + uint64(HeaderBytes+len(entry.Payload))
		visit(entry)
	}
	skipTo(target.end)
	return scanner.err
}

// ListReplayGaps returns the torn and damaged ranges that Replay has found.
func (l *Log) ListReplayGaps() []Gap { return l.replayGaps }

// FindEarlierSegment returns the base of the first segment at or above from that an earlier process wrote.
func (l *Log) FindEarlierSegment(from uint64) (base uint64, found bool) {
	list := l.segments.list
	index := sort.Search(len(list), func(index int) bool { return list[index].base >= from })
	if index == len(list) || list[index].base >= l.startAddress {
		return 0, false
	}
	return list[index].base, true
}

// ScanSegment calls visit for each intact entry of the segment base, which may be compacted.
// visit may read with r. The errors are those of Read.
func (r *Reader) ScanSegment(base uint64, visit func(Entry)) error {
	acquired, err := r.acquireSegment(base)
	if err != nil {
		return classifyReadError(err)
	}
	defer acquired.releaseFile()
	scanner := fileScanner{codec: r.codec, file: acquired.segmentFile, base: base, windowBytes: maxExtentBytes}
	size, start := uint32(acquired.getSegmentBytes()), uint32(0)
	for _, omitted := range append(slices.Clip(acquired.omissions), omission{Start: size, End: size}) {
		for entry := range scanner.scanRange(base+uint64(start), base+uint64(omitted.Start)) {
			visit(entry)
		}
		start = omitted.End
	}
	if scanner.err != nil {
		return classifyReadError(scanner.err)
	}
	return nil
}
