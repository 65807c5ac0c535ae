package recordlog

import (
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// Repair synchronously restores durable entries, and returns how many of the first ones it has restored.
// Each payload is the prefix and body of the original Append. Consecutive entries of one segment share
// one rewrite of its patch file. The error wraps ErrDamaged if the device lacks an entry's file or
// offset, and durablefs.ErrReadFailed if that is unknown.
func (l *Log) Repair(entries ...Entry) (repairedCount int, err error) {
	for repairedCount < len(entries) {
		count, err := l.repairSegment(entries[repairedCount:])
		if durablefs.IsDeviceError(err) && entries[repairedCount].Address >= l.activeSegment {
			// An unreadable patch file fails each read of its segment, so the copies of a rebuild need another segment.
			l.abandonedSegment = l.activeSegment
		}
		if err != nil {
			return repairedCount, fmt.Errorf("repair address %d: %w", entries[repairedCount].Address, err)
		}
		repairedCount += count
		l.patchWriteCount++
	}
	return repairedCount, nil
}

// GetPatchWriteCount returns how often Repair has written a patch file, which outdates a result of ListSegmentSizes.
func (l *Log) GetPatchWriteCount() int { return l.patchWriteCount }

// repairSegment restores the leading entries that lie in the segment of the first, and returns their count.
func (l *Log) repairSegment(entries []Entry) (int, error) {
	reader, err := l.segments.acquireSegment(entries[0].Address)
	if err != nil {
		return 0, classifyReadError(err)
	}
	defer reader.releaseFile()
	index := l.segments.findIndex(entries[0].Address)
	var added []patch
	for _, entry := range entries {
		if l.segments.findIndex(entry.Address) != index {
			break
		}
		if offset := entry.Address - reader.base; offset >= uint64(max(int64(l.config.SegmentBytes), reader.getSegmentBytes())) {
			return 0, fmt.Errorf("%w: the segment of address %d is missing", ErrDamaged, entry.Address)
		}
		added = append(added, patch{entry.Address - reader.base, l.codec.appendEntry(nil, entry.Address, entry.Kind, nil, entry.Payload)})
	}
	if err := l.segments.verifyOffsetsOnDevice(entries[0].Address, added); err != nil {
		return 0, classifyReadError(err)
	}
	// Replay may have loaded the damaged bytes into the tail.
	l.evictSegment(reader.base)
	return len(added), l.segments.addPatches(l.segments.list[index], reader.segmentFile, added)
}

// evictSegment removes the durable chunks of the segment base from the tail, unless it is active.
func (l *Log) evictSegment(base uint64) {
	l.chunks = slices.DeleteFunc(l.chunks, func(cached chunk) bool {
		isStale := cached.segment == base && cached.segment != l.activeSegment && cached.getEnd() <= l.durable
		if isStale {
			l.tailBytes -= cap(cached.data)
		}
		return isStale
	})
}
