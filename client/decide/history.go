package decide

import (
	"slices"
	"sort"
)

const (
	// maxHistoryRecords bounds the replaced states that are kept, over all entries.
	maxHistoryRecords = 1 << 16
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
	previousID    uint64
}

// replaceVersion makes next the version of item at position. The replaced one
// is known to have been exact through position through.
func (h *history) replaceVersion(item *entry, through uint64, next version, position uint64) {
	record := historyRecord{state: item.state, from: item.changedAt, through: through, previousID: item.lastRecord}
	if len(h.records) < maxHistoryRecords {
		h.records = append(h.records, record)
	} else {
		h.records[h.lastID%maxHistoryRecords] = record
	}
	h.lastID++
	if next.eventCount/checkpointEventCount > item.eventCount/checkpointEventCount {
		item.addCheckpoint(checkpoint{next.state, position})
	}
	item.lastRecord, item.version, item.changedAt, item.position = h.lastID, next, position, position
}

// findState returns the state of item at position, if it is known.
func (h *history) findState(item *entry, position uint64) (state any, isKnown bool) {
	if position >= item.changedAt {
		return item.state, position <= item.position
	}
	for id := item.lastRecord; id != 0 && h.lastID-id < maxHistoryRecords; {
		record := &h.records[(id-1)%maxHistoryRecords]
		if position >= record.from {
			return record.state, position <= record.through
		}
		id = record.previousID
	}
	return nil, false
}
