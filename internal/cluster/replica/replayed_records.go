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

// removeApplied drops the records that all of hosted have passed. It waits for minCount records, and for twice those that it last kept.
func (r *replayedRecords) removeApplied(hosted []*partition, minCount int) {
	if len(r.records) < max(minCount, 2*r.keptCount) {
		return
	}
	passed := uint64(math.MaxUint64)
	for _, p := range hosted {
		passed = min(passed, max(p.applied, p.index.GetLastPosition()))
	}
	r.records = slices.DeleteFunc(r.records, func(record replayedRecord) bool { return record.position != 0 && record.position <= passed })
	r.keptCount = len(r.records)
}
