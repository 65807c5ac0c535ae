package replica

import (
	"cmp"
	"math"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// replayedRecords collects the records of a replay that may still have to be applied. The
// others are dropped as the replay advances, so that its memory does not grow with its length.
type replayedRecords struct {
	// records is sorted by address.
	records []replayedRecord
	// keptCount is the length of records after the latest removal.
	keptCount int
}

type replayedRecord struct {
	attempt  protocol.AttemptID
	location location
	// position is 0 until an applied batch names the record.
	position uint64
}

func (r *replayedRecords) addRecord(attempt protocol.AttemptID, stored location) {
	r.records = append(r.records, replayedRecord{attempt: attempt, location: stored})
}

func (r *replayedRecords) assignPositions(batch appliedBatch) {
	for _, applied := range batch {
		for _, record := range applied.records {
			index, found := slices.BinarySearchFunc(r.records, record.Address, func(replayed replayedRecord, address uint64) int {
				return cmp.Compare(replayed.location.address, address)
			})
			if found {
				r.records[index].position = record.Position
			}
		}
	}
}

// removeApplied drops the records that all of hosted have passed. It waits for maxPendingCommits records, and for twice those that it last kept.
//
// A partition behind a gap passes none, so of the records that only some have passed, it keeps the newest 2*maxPendingCommits.
// The others stay in the log, where logSearcher finds them if no peer has them.
func (r *replayedRecords) removeApplied(hosted []*partition, maxPendingCommits int) {
	if len(r.records) < max(maxPendingCommits, 2*r.keptCount) {
		return
	}
	passed := uint64(math.MaxUint64)
	for _, p := range hosted {
		passed = min(passed, max(p.applied, p.index.GetLastPosition()))
	}
	start, awaitedCount := len(r.records), 0
	for _, record := range slices.Backward(r.records) {
		if record.position > passed {
			awaitedCount++
		}
		if record.position == 0 || record.position > passed && awaitedCount <= 2*maxPendingCommits {
			start--
			r.records[start] = record
		}
	}
	r.records = slices.Delete(r.records, 0, start)
	r.keptCount = len(r.records)
}
