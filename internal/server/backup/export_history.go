package backup

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
)

// hashCommit identifies a committed event in every cluster that has it, since a restore and a recovery keep all three values.
func hashCommit(position uint64, timestampUnixMicros int64, idempotencyKey string) uint64 {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, 128), position)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(timestampUnixMicros))
	return xxhash.Sum64(append(encoded, idempotencyKey...))
}

// readCommitHash returns hashCommit of the event at position, or 0 if position is 0.
func (s *Store) readCommitHash(ctx context.Context, position uint64) (uint64, error) {
	stored, err := s.readAppendAt(ctx, position)
	if stored == nil {
		return 0, err
	}
	return hashCommit(position, stored.TimestampUnixMicros, stored.IdempotencyKey), nil
}

// readHashes sets FirstHash and AfterHash of exported to those of the store.
func (s *Store) readHashes(ctx context.Context, exported *exportRange) (err error) {
	if exported.FirstHash, err = s.readCommitHash(ctx, 1); err == nil {
		exported.AfterHash, err = s.readCommitHash(ctx, exported.After)
	}
	return err
}

// historyChecker verifies that the exports of related clusters, which have the same first event, continue each other.
type historyChecker struct {
	// startHashes maps each FirstHash to the AfterHash of the earliest export that has it.
	startHashes map[uint64]uint64
	// endHashes has hashCommit of the last event of each exported append so far.
	endHashes map[uint64]bool
}

// addExport reports whether an earlier export is related to exported. It ignores an export without FirstHash.
func (c *historyChecker) addExport(exported exportRange) (isRelated bool, err error) {
	if exported.FirstHash == 0 {
		return false, nil
	}
	startHash, isRelated := c.startHashes[exported.FirstHash]
	if !isRelated {
		c.startHashes[exported.FirstHash] = exported.AfterHash
	} else if exported.AfterHash != startHash && !c.endHashes[exported.AfterHash] {
		return true, fmt.Errorf("the export after position %d does not continue the earlier exports of its history: "+
			"they lack that position, or have another event there, such as one that a restore or recovery discarded; %s", exported.After, partialExportAdvice)
	}
	return isRelated, nil
}

// addLine takes the lines of every release's export, and ignores others.
func (c *historyChecker) addLine(line *eventLine) (err error) {
	if !line.hasExportFields() {
		return nil
	}
	// An invalid timestamp gives a hash that no export states.
	timestamp, _ := time.Parse(time.RFC3339Nano, line.Timestamp)
	hash := hashCommit(line.Position, timestamp.UnixMicro(), line.IdempotencyKey)
	if line.EventIndex+1 >= line.EventCount {
		c.endHashes[hash] = true
	}
	if line.Position == 1 && line.Export.FirstHash == 0 {
		_, err = c.addExport(exportRange{FirstHash: hash})
	}
	return err
}

// checkStoredHistory refuses first if its export is related to the store, and follows an event that the store lacks.
// The store must have reached the export's After.
func (s *Store) checkStoredHistory(ctx context.Context, first parsedAppend) error {
	stored := exportRange{After: first.export.After}
	if err := s.readHashes(ctx, &stored); err != nil || stored.FirstHash != first.export.FirstHash || stored.AfterHash == first.export.AfterHash {
		return err
	}
	return refuseLine(first, "the store has another event at position %d than the export's source, such as one that a restore or recovery discarded; "+
		"import one history into an empty cluster, or pass --allow-partial to join both on purpose", stored.After)
}
