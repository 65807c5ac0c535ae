package recordlog

import (
	"fmt"
	"slices"
)

// Repair synchronously restores the durable entry at address, given the
// arguments of the Append that created it. The error wraps ErrDamaged if the
// device lacks the entry's file or offset, and durablefs.ErrReadFailed if that is unknown.
func (l *Log) Repair(address uint64, kind Kind, prefix, body []byte) error {
	encoded := l.codec.appendEntry(nil, address, kind, prefix, body)
	reader, err := l.segments.acquireSegment(address)
	if err == nil {
		defer reader.releaseFile()
		err = l.segments.verifyOffsetOnDevice(address, len(encoded))
	}
	if err != nil {
		return fmt.Errorf("repair address %d: %w", address, classifyReadError(err))
	}
	target := l.segments.list[l.segments.findIndex(address)]
	// Replay may have loaded the damaged bytes into the tail.
	l.evictSegment(target.base)
	return l.segments.addPatch(target, reader.segmentFile, patch{address - target.base, encoded})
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
