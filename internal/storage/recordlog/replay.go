package recordlog

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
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

// ReplayWithCompacted is Replay, except that it does not skip the compacted segments. One that cannot be read entirely is a gap.
func (l *Log) ReplayWithCompacted(from uint64, visit func(Entry)) (err error) {
	for _, target := range l.segments.list[max(0, l.segments.findIndex(from)):] {
		if !target.isCompacted() {
			err = l.replaySegment(target, max(from, target.base), visit)
		} else {
			err = l.ScanSegment(target.base, func(entry Entry) {
				if entry.Address >= from {
					visit(entry)
				}
			})
			if errors.Is(err, ErrDamaged) || durablefs.IsDeviceError(err) {
				err, l.replayGaps = nil, append(l.replayGaps, Gap(l.FindSegment(target.base)))
			}
		}
		if err != nil {
			return fmt.Errorf("replay record log segment %d: %w", target.base, err)
		}
	}
	return nil
}

// openForReplay returns a file whose content from the address start on has damagedByte for each permanently unreadable block.
func (l *Log) openForReplay(target *segment, start uint64) (*segmentFile, error) {
	confirmFailure := l.config.ConfirmDeviceFailure
	if confirmFailure == nil {
		confirmFailure = func(read func() error) (bool, error) { return false, read() }
	}
	file, err := l.segments.openForStart(target, confirmFailure)
	if err != nil {
		return nil, err
	}
	content := &skippingReader{source: file.content, confirmFailure: confirmFailure, skipped: map[int64]bool{}}
	if file.unlocated != nil {
		blocks := file.content.(*compressedContent)
		// This precedes any use of contentBytes, which unlocated frames at the end make too small.
		isPermanent, err := confirmFailure(func() error {
			return file.unlocated.checkLocated(blocks.stored, int64(start-target.base)/blockBytes, math.MaxInt64, (*unlocatedRange).selectAllBlocks)
		})
		if err != nil && !isPermanent {
			if file.releaseFile(); errors.Is(err, errStaleScan) {
				return l.openForReplay(target, start)
			}
			return nil, err
		}
		for _, unlocated := range file.unlocated.ranges {
			first := unlocated.first
			// The previous frame may end in the same block.
			if int64((*blocks.offsets.Load())[first]) > unlocated.blockOffsets[0] {
				first--
			}
			for index := first; index < min(unlocated.end, file.contentBytes/blockBytes); index++ {
				content.skipped[index*blockBytes] = true
			}
		}
	}
	file.content = content
	return file, nil
}

func (l *Log) replaySegment(target *segment, start uint64, visit func(Entry)) error {
	file, err := l.openForReplay(target, start)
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
	skipTo := func(next uint64) {
		isPadded := next == previousEnd ||
			next == alignToBlock(previousEnd) && isPadding(previousEnd, scanner.peekBytes(previousEnd, int(next-previousEnd)))
		if !isPadded {
			l.replayGaps = append(l.replayGaps, Gap{Start: previousEnd, End: next})
		}
	}
	for entry := range scanner.scanRange(start, target.end) {
		skipTo(entry.Address)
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
// visit may read with r. The errors are those of Read. That of an unreadable block follows the entries behind it.
func (r *Reader) ScanSegment(base uint64, visit func(Entry)) error {
	acquired, err := r.acquireSegment(base)
	if err != nil {
		return classifyReadError(err)
	}
	defer acquired.releaseFile()
	return r.codec.scanFile(acquired.segmentFile, acquired.base, visit)
}

func (c entryCodec) scanFile(source *segmentFile, base uint64, visit func(Entry)) error {
	file, content := source.skipUnreadableBlocks()
	scanner := fileScanner{codec: c, file: file, base: base, windowBytes: maxExtentBytes}
	size, start := uint32(file.getSegmentBytes()), uint32(0)
	for _, omitted := range append(slices.Clip(file.omissions), omission{Start: size, End: size}) {
		for entry := range scanner.scanRange(base+uint64(start), base+uint64(omitted.Start)) {
			visit(entry)
		}
		start = omitted.End
	}
	if err := cmp.Or(scanner.err, content.cause); err != nil {
		return classifyReadError(err)
	}
	return nil
}
