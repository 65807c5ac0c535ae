package recordlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Repair synchronously restores the durable entry at address, given the
// arguments of the Append that created it. This is the only write to a synced
// block. It changes no intact byte, so it does no harm if it is torn. The
// error wraps ErrDamaged if the entry's file or offset cannot be determined.
func (l *Log) Repair(address uint64, kind Kind, prefix, body []byte) error {
	encoded := l.codec.appendEntry(nil, address, kind, prefix, body)
	target, reader, offset, err := l.segments.locate(address, len(encoded))
	if err != nil {
		return fmt.Errorf("%w: repair address %d: %w", ErrDamaged, address, err)
	}
	// Replay may have loaded the damaged bytes into the tail.
	l.chunks = slices.DeleteFunc(l.chunks, func(cached chunk) bool {
		isStale := cached.segment == target.base && cached.segment != l.activeSegment && cached.getEnd() <= l.durable
		if isStale {
			l.tailBytes -= cap(cached.data)
		}
		return isStale
	})
	if target.compacted {
		return l.segments.addPatch(target, reader, patch{address - target.base, encoded})
	}
	file, err := l.config.FS.OpenReadWrite(l.segments.getSegmentPath(target), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err := file.WriteAt(encoded, offset); err != nil {
		return errors.Join(classifyWriteError(err), file.Close())
	}
	return errors.Join(file.Sync(), file.Close())
}
