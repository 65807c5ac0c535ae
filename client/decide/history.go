package decide

import (
	"slices"
	"sort"
)

const (
	// maxHistoryRecords bounds the replaced states that are kept, over all entries.
	maxHistoryRecords = 1 << 16
	// A search skips milestoneEventCount events at a time. Otherwise a refusal
	// would cost as much as the chain is deep, and a backlog would never drain.
	milestoneEventCount = 128
	// An entry takes a checkpoint every checkpointEventCount events. At
	// maxCheckpointCount it drops every second one of the older half.
	checkpointEventCount = 256
	maxCheckpointCount   = 512
)

// checkpoint is an old state from which a replay folds, instead of from the start of the log.
type checkpoint struct {
	state    any
	position uint64
}

func (item *entry) addCheckpoint(next checkpoint) {
	if len(item.checkpoints) == maxCheckpointCount {
		for i := range maxCheckpointCount / 4 {
			item.checkpoints[i] = item.checkpoints[2*i]
		}
		item.checkpoints = slices.Delete(item.checkpoints, maxCheckpointCount/4, maxCheckpointCount/2)
	}
	item.checkpoints = append(item.checkpoints, next)
}

// findCheckpoint returns the last checkpoint before position.
func (item *entry) findCheckpoint(position uint64) checkpoint {
	count := sort.Search(len(item.checkpoints), func(i int) bool { return item.checkpoints[i].position >= position })
	if count == 0 {
		return checkpoint{state: item.fold.initial}
	}
	return item.checkpoints[count-1]
}

// history is a ring of replaced states. It gives the states of several entries
// at one position, although a hot entry never stops changing.
type history struct {
	records []historyRecord
	// lastID is the ID of the newest record. IDs start at 1.
	lastID uint64
}

// historyRecord says that state was exact from position from through position through.
type historyRecord struct {
	state         any
	from, through uint64
	// previousID and milestoneID are earlier records of the same entry.
	previousID, milestoneID uint64
}

// replaceVersion makes next the version of item at position. The replaced one
// is known to have been exact through position through.
func (h *history) replaceVersion(item *entry, through uint64, next version, position uint64) {
	h.recordVersion(item, through, next.eventCount)
	item.setVersion(next, position)
}

// recordVersion saves the version of item before one with nextEventCount events replaces it.
func (h *history) recordVersion(item *entry, through, nextEventCount uint64) {
	record := historyRecord{state: item.state, from: item.changedAt, through: through, previousID: item.lastRecord, milestoneID: item.lastMilestone}
	if len(h.records) < maxHistoryRecords {
		h.records = append(h.records, record)
	} else {
		h.records[h.lastID%maxHistoryRecords] = record
	}
	h.lastID++
	if nextEventCount/milestoneEventCount > item.eventCount/milestoneEventCount {
		item.lastMilestone = h.lastID
	}
	item.lastRecord = h.lastID
}

func (item *entry) setVersion(next version, position uint64) {
	if next.eventCount/checkpointEventCount > item.eventCount/checkpointEventCount {
		item.addCheckpoint(checkpoint{next.state, position})
	}
	item.version, item.changedAt, item.position = next, position, position
}

// findState returns the state of item at position, if it is known.
func (h *history) findState(item *entry, position uint64) (state any, isKnown bool) {
	if position >= item.changedAt {
		return item.state, position <= item.position
	}
	for record := h.findRecord(item.lastRecord); record != nil; {
		if position >= record.from {
			return record.state, position <= record.through
		}
		if milestone := h.findRecord(record.milestoneID); milestone != nil && position < milestone.from {
			record = milestone
		} else {
			record = h.findRecord(record.previousID)
		}
	}
	return nil, false
}

// findRecord returns nil if id is 0 or its record was overwritten.
func (h *history) findRecord(id uint64) *historyRecord {
	if id == 0 || h.lastID-id >= maxHistoryRecords {
		return nil
	}
	return &h.records[(id-1)%maxHistoryRecords]
}
