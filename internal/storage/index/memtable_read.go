package index

import (
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/search"
)

// A memtable's posting numbers are indexes of references, or of homePostings or
// records plus these bases.
const (
	homeNumberBase   = 1 << 29
	recordNumberBase = 1 << 30
)

func (t *memtableTerm) getList() postingList {
	return postingList{start: int(t.start), end: int(t.start + t.count)}
}

// getHashTable returns the hash table that corresponds to keyTable or termTable of a run.
func (m *memtable) getHashTable(table int) *hashTable {
	if table == keyTable {
		return &m.keyTable
	}
	return &m.termTable
}

func (m *memtable) findFirstTerm(tag protocol.Fingerprint) *memtableTerm {
	for index := range m.termTable.iterateCandidates(tag.Low) {
		if term := &m.terms[index]; term.tag == tag && term.isFirst {
			return term
		}
	}
	return nil
}

// findTerm returns the first term of tag and its term for eventType. Either may be nil.
func (m *memtable) findTerm(tag, eventType protocol.Fingerprint) (first, match *memtableTerm) {
	first = m.findFirstTerm(tag)
	if first == nil || first.eventType == eventType {
		return first, first
	}
	for index := range m.termTable.iterateCandidates(hashTerm(tag, eventType)) {
		if term := &m.terms[index]; term.tag == tag && term.eventType == eventType {
			return first, term
		}
	}
	return first, nil
}

func (k *memtableKey) getRow() row {
	return row{keyHigh: k.key.High, keyLow: k.key.Low, keyPosition: k.position, keyDigest: k.digest}
}

func (m *memtable) findKey(key protocol.Fingerprint) (row, bool) {
	for index := range m.keyTable.iterateCandidates(key.Low) {
		if m.keys[index].key == key {
			return m.keys[index].getRow(), true
		}
	}
	return row{}, false
}

// findUntypedList returns the only list of recordsTag or homeTag.
func (m *memtable) findUntypedList(tag protocol.Fingerprint) (list postingList, found bool) {
	switch tag {
	case recordsTag:
		return postingList{start: recordNumberBase, end: recordNumberBase + len(m.records)}, true
	case homeTag:
		return postingList{start: homeNumberBase, end: homeNumberBase + len(m.homePostings)}, true
	default:
		return postingList{}, false
	}
}

func (m *memtable) findList(tag, eventType protocol.Fingerprint) (postingList, bool) {
	if _, term := m.findTerm(tag, eventType); term != nil {
		return term.getList(), true
	}
	return postingList{}, false
}

func (m *memtable) appendLists(lists []postingList, tag protocol.Fingerprint) []postingList {
	if list, found := m.findUntypedList(tag); found {
		return append(lists, list)
	}
	first := m.findFirstTerm(tag)
	if first == nil {
		return lists
	}
	lists = append(lists, first.getList())
	for index := first.next; index != 0; index = m.terms[index].next {
		lists = append(lists, m.terms[index].getList())
	}
	return lists
}

func (m *memtable) searchAfter(list postingList, position uint64) int {
	// Most lookups ask for what is new.
	return search.FindNear(list.start, list.end, list.end-1, func(number int) bool {
		var posting row
		m.readPosting(number, &posting)
		return posting[postingPosition] > position
	})
}

func (m *memtable) getPosting(number int) (posting row) {
	m.readPosting(number, &posting)
	return posting
}

// readPosting sets each column of target separately, which is faster than copying a row.
func (m *memtable) readPosting(number int, target *row) {
	var posting *memtablePosting
	switch {
	case number >= recordNumberBase:
		index := number - recordNumberBase
		posting = &memtablePosting{recordIndex: uint32(index), isLast: true, length: m.records[index].Length, hash: m.records[index].Hash}
	case number >= homeNumberBase:
		posting = &m.homePostings[number-homeNumberBase]
	default:
		posting = &m.postings[m.references[number]]
	}
	record := &m.records[posting.recordIndex]
	target[postingPosition], target[postingTimestamp] = record.Position+uint64(posting.eventIndex), uint64(record.Timestamp)
	target[postingAddress], target[postingLength] = record.Address+uint64(posting.offset), uint64(posting.length)
	target[postingQuantityLow], target[postingQuantityHigh] = posting.quantity.getLowBits(), uint64(int32(posting.quantity.high))
	target[postingSignature] = encodeAppendBounds(posting.eventIndex, posting.isLast) | uint64(posting.hash)<<contentHashShift | uint64(posting.signature)
}
