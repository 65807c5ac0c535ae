package index

import "github.com/wildgate/tagstore/dcb"

// Pages and subscription updates end between appends, so each returned event tells where it lies in
// its append. Since format version 4, the highest byte of postingSignature holds that:
//
//	bit 0       the event is the last of its append
//	bits 1 to 7 its index in the append plus 1, or 0 if that does not fit
//
// The byte is 0 in older postings. An index that the byte lacks comes from the list of records.

const (
	appendBoundsShift = maxPackedWidth
	// maxStoredEventIndex is the highest index that fits.
	maxStoredEventIndex = 126
)

// encodeAppendBounds returns the bits that it adds to postingSignature.
func encodeAppendBounds(eventIndex uint16, isLast bool) uint64 {
	var bounds uint64
	if eventIndex <= maxStoredEventIndex {
		bounds = uint64(eventIndex+1) << 1
	}
	if isLast {
		bounds |= 1
	}
	return bounds << appendBoundsShift
}

// mayContinueAppend is false only for the last event of an append.
func (r *row) mayContinueAppend() bool { return r[postingSignature]>>appendBoundsShift&1 == 0 }

// findIndexInAppend takes the posting of an event in source. It must run under catchDamage.
func findIndexInAppend(source segment, posting *row) uint16 {
	if stored := posting[postingSignature] >> (appendBoundsShift + 1); stored != 0 {
		return uint16(stored - 1)
	}
	position := posting[postingPosition]
	index := position - source.findRecordPosition(position)
	if index >= dcb.MaxAppendEvents {
		panic(newIndexDamage("posting at position %d has the index %d in its record", position, index))
	}
	return uint16(index)
}

func (m *memtable) findRecordPosition(position uint64) uint64 {
	list, _ := m.findUntypedList(recordsTag)
	return m.records[m.searchAfter(list, position)-1-list.start].Position
}

func (r *run) findRecordPosition(position uint64) uint64 {
	if r.recordList.end == 0 {
		lists := r.appendLists(nil, recordsTag)
		if len(lists) != 1 {
			panic(newIndexDamage("%s: run has %d lists of records, expected 1", r.path, len(lists)))
		}
		r.recordList, r.records = lists[0], r.newReader(postingTable)
	}
	r.records.directory.mapped = r.postings.directory.mapped
	start, end := r.recordList.start, r.recordList.end
	// Consecutive events mostly have their records in the cached block, and then need no search of the directory.
	if low, high := max(start, r.records.blockStart), min(end, r.records.blockEnd); low < high &&
		r.getRecordPosition(low) <= position && (high == end || position <= r.getRecordPosition(high-1)) {
		start, end = low, high
	}
	number := r.records.searchValue(start, end, position+1, float64(position-r.after)/float64(r.through-r.after))
	if number == r.recordList.start {
		panic(newIndexDamage("%s: no record starts at or before position %d", r.path, position))
	}
	return r.getRecordPosition(number - 1)
}

func (r *run) getRecordPosition(number int) uint64 {
	index := r.records.seekRow(number)
	return r.records.block.getValue(index, postingPosition)
}
