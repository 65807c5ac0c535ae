package index

import (
	"slices"
	"sort"
	"sync"
	"unsafe"

	"github.com/wildgate/tagstore/internal/protocol"
)

// maxUnlinkedPostings is the largest batch of memtable.linkEntries.
const maxUnlinkedPostings = 128

// reserveDivisor is the fraction of its final size at which a memtable reserves its arrays.
const reserveDivisor = 32

// memtable holds the entries of the latest records, in arrays without pointers.
type memtable struct {
	positionRange
	// postings is in insertion order.
	postings []row
	// unlinked names the terms of the last postings, which are in no list yet.
	// It is empty once the memtable is frozen.
	unlinked []termName
	// references maps posting numbers to indexes of postings. Each term owns
	// an extent whose capacity is its count rounded up to a power of two.
	references []uint32
	terms      []memtableTerm
	keys       []row
	// termTable finds the first term of a tag by the tag, and each of the
	// tag's other terms by hashTerm.
	termTable hashTable
	keyTable  hashTable
	// isReserved is set once reserveCapacity has run.
	isReserved bool
}

type termName struct{ tag, eventType protocol.Fingerprint }

type memtableTerm struct {
	row
	// The quantity repeats that of the latest posting, which is rarely cached.
	quantityLow  uint64
	quantityHigh int64
	// next is the index of another term of the same tag, or 0. Term 0 is the
	// first of its tag, so it is never a successor.
	next    uint32
	isFirst bool
}

// memtablePool recycles arrays between partitions. Behaviour depends on their
// lengths only, so recycling keeps the index deterministic.
var memtablePool = sync.Pool{New: func() any { return new(memtable) }}

func newMemtable(after uint64) *memtable {
	m := memtablePool.Get().(*memtable)
	m.positionRange = positionRange{after: after, through: after}
	m.postings, m.references, m.terms, m.keys = m.postings[:0], m.references[:0], m.terms[:0], m.keys[:0]
	m.termTable.clearSlots()
	m.keyTable.clearSlots()
	return m
}

// getSize returns the bytes in use, assuming a new term for each unlinked posting.
func (m *memtable) getSize() int {
	const rowBytes, termBytes, referenceBytes = int(unsafe.Sizeof(row{})), int(unsafe.Sizeof(memtableTerm{})), 4
	return len(m.postings)*rowBytes + len(m.references)*referenceBytes +
		(len(m.terms)+len(m.unlinked))*(termBytes+hashBytesPerEntry) + len(m.keys)*(rowBytes+hashBytesPerEntry)
}

// reserveCapacity extrapolates the arrays to a memtable of finalBytes, once.
// Growing them by append would allocate five times their final size.
func (m *memtable) reserveCapacity(finalBytes int) {
	if m.isReserved || m.getSize() <= finalBytes/reserveDivisor {
		return
	}
	// The extra quarter covers sampling error and the records applied before the flush is planned.
	factor := (finalBytes + finalBytes/4) / m.getSize()
	m.postings = slices.Grow(m.postings, factor*len(m.postings))
	m.references = slices.Grow(m.references, factor*len(m.references))
	m.terms = slices.Grow(m.terms, factor*len(m.terms))
	m.keys = slices.Grow(m.keys, factor*len(m.keys))
	m.isReserved = true
}

// getHashTable returns the hash table that corresponds to keyTable or termTable of a run.
func (m *memtable) getHashTable(table int) *hashTable {
	if table == keyTable {
		return &m.keyTable
	}
	return &m.termTable
}

func (m *memtable) addKey(key protocol.Fingerprint, position, digest uint64) {
	m.keys = append(m.keys, row{keyHigh: key.High, keyLow: key.Low, keyPosition: position, keyDigest: digest})
}

// addPosting appends posting, which holds its own quantity, to a term's list.
func (m *memtable) addPosting(tag, eventType protocol.Fingerprint, posting *row) {
	m.postings = append(m.postings, *posting)
	m.unlinked = append(m.unlinked, termName{tag: tag, eventType: eventType})
	if len(m.unlinked) == maxUnlinkedPostings {
		m.linkEntries()
	}
}

// linkEntries makes the added keys and postings visible to the find methods.
// Nearly every hash slot is a cache miss. Loading all of them first overlaps
// those misses, which is why entries are linked in batches.
func (m *memtable) linkEntries() {
	// Each record adds a posting, so no key is unlinked either.
	if len(m.unlinked) == 0 {
		return
	}
	var loaded uint64
	for index := m.keyTable.count; index < len(m.keys); index++ {
		loaded += m.keyTable.loadSlot(m.keys[index][keyLow])
	}
	for index := range m.unlinked {
		loaded += m.termTable.loadSlot(m.unlinked[index].tag.Low)
	}
	keepLoaded(loaded)
	for index := m.keyTable.count; index < len(m.keys); index++ {
		m.keyTable.insertIndex(m.keys[index][keyLow], index)
	}
	first := len(m.postings) - len(m.unlinked)
	for offset, name := range m.unlinked {
		m.linkPosting(m.getOrAddTerm(name.tag, name.eventType), first+offset)
	}
	m.unlinked = m.unlinked[:0]
}

func (m *memtable) linkPosting(term *memtableTerm, index int) {
	count, posting := term.row[termCount], &m.postings[index]
	posting.addQuantity(protocol.Total{QuantityLow: term.quantityLow, QuantityHigh: term.quantityHigh})
	term.quantityLow, term.quantityHigh = posting[postingQuantityLow], int64(posting[postingQuantityHigh])
	if count > 0 && count&(count-1) == 0 {
		m.doubleExtent(term)
	}
	m.references[term.row[termStart]+count] = uint32(index)
	term.row[termCount]++
}

// doubleExtent moves the full extent of term to the end of references.
func (m *memtable) doubleExtent(term *memtableTerm) {
	list, start := term.getList(), len(m.references)
	capacity := 2 * (list.end - list.start)
	m.references = slices.Grow(m.references, capacity)[:start+capacity]
	copy(m.references[start:], m.references[list.start:list.end])
	term.row[termStart] = uint64(start)
}

func hashTerm(tag, eventType protocol.Fingerprint) uint64 { return tag.Low ^ eventType.Low }

func (m *memtable) getOrAddTerm(tag, eventType protocol.Fingerprint) *memtableTerm {
	first, term := m.findTerm(tag, eventType)
	if term != nil {
		return term
	}
	index := len(m.terms)
	added := memtableTerm{row: newTerm(tag, eventType), isFirst: first == nil}
	added.row[termStart] = uint64(len(m.references))
	if first == nil {
		m.termTable.insertIndex(tag.Low, index)
	} else {
		m.termTable.insertIndex(hashTerm(tag, eventType), index)
		added.next, first.next = first.next, uint32(index)
	}
	m.references = append(m.references, 0)
	m.terms = append(m.terms, added)
	return &m.terms[index]
}

func (m *memtable) findFirstTerm(tag protocol.Fingerprint) *memtableTerm {
	for index := range m.termTable.iterateCandidates(tag.Low) {
		if term := &m.terms[index]; term.getFingerprint() == tag && term.isFirst {
			return term
		}
	}
	return nil
}

// findTerm returns the first term of tag and its term for eventType. Either may be nil.
func (m *memtable) findTerm(tag, eventType protocol.Fingerprint) (first, match *memtableTerm) {
	first = m.findFirstTerm(tag)
	if first == nil || first.getType() == eventType {
		return first, first
	}
	for index := range m.termTable.iterateCandidates(hashTerm(tag, eventType)) {
		if term := &m.terms[index]; term.getFingerprint() == tag && term.getType() == eventType {
			return first, term
		}
	}
	return first, nil
}

func (m *memtable) findKey(key protocol.Fingerprint) (row, bool) {
	for index := range m.keyTable.iterateCandidates(key.Low) {
		if m.keys[index].getFingerprint() == key {
			return m.keys[index], true
		}
	}
	return row{}, false
}

func (m *memtable) findList(tag, eventType protocol.Fingerprint) (postingList, bool) {
	if _, term := m.findTerm(tag, eventType); term != nil {
		return term.getList(), true
	}
	return postingList{}, false
}

func (m *memtable) appendLists(lists []postingList, tag protocol.Fingerprint) []postingList {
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
	isAfter := func(number int) bool { return m.postings[m.references[number]][postingPosition] > position }
	// Most lookups ask for what is new, so gallop from the end of the list.
	for step := 1; list.end-step >= list.start; step *= 2 {
		if !isAfter(list.end - step) {
			list.start = list.end - step + 1
			break
		}
		list.end -= step
	}
	return list.start + sort.Search(list.end-list.start, func(offset int) bool { return isAfter(list.start + offset) })
}

func (m *memtable) getPosting(number int) row { return m.postings[m.references[number]] }
