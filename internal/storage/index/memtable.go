package index

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file adds entries to a memtable. memtable_read.go finds them.

// maxUnlinkedPostings is the largest batch of memtable.linkEntries.
const maxUnlinkedPostings = 64

// reserveDivisor is the fraction of its final size at which a memtable reserves its arrays.
const reserveDivisor = 32

// minReservedPostings is the number of one record's postings from which a memtable grows for all of them at once.
const minReservedPostings = 1024

// memtable holds the entries of the latest records, in arrays without pointers.
// The memtables of a node exceed the processor's caches, so their size is their cost.
type memtable struct {
	positionRange
	// logEnd is the address behind the highest of records.
	logEnd uint64
	volume RecordVolume
	// records is the list of recordsTag, and homePostings that of homeTag.
	records      []RecordLocation
	homePostings []memtablePosting
	// postings belong to the other lists, and are in insertion order.
	postings []memtablePosting
	keys     []memtableKey
	// unlinked names the terms of the last postings, which are in no list yet.
	// It is empty once the memtable is frozen.
	unlinked []termName
	// unlinkedFilter has a bit set for each unlinked tag and key.
	unlinkedFilter [8]uint64
	// references maps posting numbers to indexes of postings. Each term owns
	// an extent whose capacity is its count rounded up to a power of two.
	references []uint32
	terms      []memtableTerm
	// termTable finds the first term of a tag by the tag, and each of the
	// tag's other terms by hashTerm.
	termTable hashTable
	keyTable  hashTable
	// isReserved is set once reserveCapacity has run.
	isReserved bool
}

// runningQuantity is a signed 96-bit sum, which holds 2^31 quantities.
type runningQuantity struct{ low, middle, high uint32 }

func newRunningQuantity(quantity int64) runningQuantity {
	return runningQuantity{uint32(quantity), uint32(quantity >> 32), uint32(quantity >> 63)}
}

func (q runningQuantity) getLowBits() uint64 { return uint64(q.middle)<<32 | uint64(q.low) }

func (q runningQuantity) addQuantity(other runningQuantity) runningQuantity {
	sum, carry := bits.Add64(q.getLowBits(), other.getLowBits(), 0)
	return runningQuantity{uint32(sum), uint32(sum >> 32), q.high + other.high + uint32(carry)}
}

// memtablePosting locates an event within one of memtable.records.
type memtablePosting struct {
	recordIndex    uint32
	eventIndex     uint16
	isLast         bool
	offset, length uint32
	signature      uint32
	hash           ContentHash
	// quantity is the event's own until the posting is linked.
	quantity runningQuantity
}

type memtableKey struct {
	key              protocol.Fingerprint
	position, digest uint64
}

type termName struct{ tag, eventType protocol.Fingerprint }

type memtableTerm struct {
	termName
	start, count uint32
	// quantity repeats that of the latest posting, which is rarely cached.
	quantity runningQuantity
	// signature is the union of those of the postings.
	signature uint32
	// next is the index of another term of the same tag, or 0. Term 0 is the
	// first of its tag, so it is never a successor.
	next    uint32
	isFirst bool
}

// freeMemtables recycles arrays between partitions. Behaviour depends on their
// lengths only, so recycling keeps the index deterministic.
var freeMemtables = make(freeList[memtable], freeListCapacity)

func newMemtable(after uint64) *memtable {
	m := freeMemtables.takeObject()
	m.positionRange, m.logEnd, m.volume = positionRange{after: after, through: after}, 0, RecordVolume{}
	m.records, m.homePostings, m.postings = m.records[:0], m.homePostings[:0], m.postings[:0]
	m.references, m.terms, m.keys = m.references[:0], m.terms[:0], m.keys[:0]
	m.termTable.clearSlots()
	m.keyTable.clearSlots()
	return m
}

func getByteCount[Element any](elements []Element) int {
	return len(elements) * int(unsafe.Sizeof(elements[0]))
}

// getSize returns the bytes in use, assuming a new term for each unlinked posting.
func (m *memtable) getSize() int {
	const termBytes = int(unsafe.Sizeof(memtableTerm{})) + hashBytesPerEntry
	return getByteCount(m.records) + getByteCount(m.homePostings) + getByteCount(m.postings) + getByteCount(m.references) +
		(len(m.terms)+len(m.unlinked))*termBytes + getByteCount(m.keys) + len(m.keys)*hashBytesPerEntry
}

// reserveCapacity extrapolates the arrays to a memtable of finalBytes, once.
// Growing them by append would allocate five times their final size.
func (m *memtable) reserveCapacity(finalBytes int) {
	if m.isReserved || m.getSize() <= finalBytes/reserveDivisor {
		return
	}
	// The extra eighth covers sampling error and the records applied before the flush is planned.
	factor := (finalBytes + finalBytes/8) / m.getSize()
	m.records = slices.Grow(m.records, factor*len(m.records))
	m.homePostings = slices.Grow(m.homePostings, factor*len(m.homePostings))
	m.postings = slices.Grow(m.postings, factor*len(m.postings))
	m.references = slices.Grow(m.references, factor*len(m.references))
	m.terms = slices.Grow(m.terms, factor*len(m.terms))
	m.keys = slices.Grow(m.keys, factor*len(m.keys))
	m.isReserved = true
}

// reservePostings grows the arrays once for count postings of one record, each of which may start a term.
func (m *memtable) reservePostings(count int) {
	m.postings, m.references, m.terms = slices.Grow(m.postings, count), slices.Grow(m.references, count), slices.Grow(m.terms, count)
}

// getUnlinkedBit returns the bit of fingerprint in m.unlinkedFilter.
func (m *memtable) getUnlinkedBit(fingerprint protocol.Fingerprint) (word *uint64, bit uint64) {
	return &m.unlinkedFilter[fingerprint.Low/64%uint64(len(m.unlinkedFilter))], 1 << (fingerprint.Low % 64)
}

// addKey must be followed by addPosting, which bounds the unlinked keys.
func (m *memtable) addKey(key protocol.Fingerprint, position, digest uint64) {
	m.keys = append(m.keys, memtableKey{key: key, position: position, digest: digest})
	word, bit := m.getUnlinkedBit(key)
	*word |= bit
}

func (m *memtable) addHomePosting(posting memtablePosting) {
	if count := len(m.homePostings); count > 0 {
		posting.quantity = posting.quantity.addQuantity(m.homePostings[count-1].quantity)
	}
	m.homePostings = append(m.homePostings, posting)
}

func (m *memtable) addPosting(tag, eventType protocol.Fingerprint, posting *memtablePosting) {
	m.postings = append(m.postings, *posting)
	m.unlinked = append(m.unlinked, termName{tag: tag, eventType: eventType})
	word, bit := m.getUnlinkedBit(tag)
	*word |= bit
	if len(m.unlinked) == maxUnlinkedPostings {
		m.linkEntries()
	}
}

// ensureLinked makes the entries of a tag or key visible to the find methods.
func (m *memtable) ensureLinked(fingerprint protocol.Fingerprint) {
	if word, bit := m.getUnlinkedBit(fingerprint); *word&bit != 0 {
		m.linkEntries()
	}
}

// linkEntries puts the added keys and postings into the hash tables and lists.
func (m *memtable) linkEntries() {
	m.prefetchUnlinked()
	for index := m.keyTable.count; index < len(m.keys); index++ {
		m.keyTable.insertIndex(m.keys[index].key.Low, index)
	}
	first := len(m.postings) - len(m.unlinked)
	for offset := range m.unlinked {
		m.linkPosting(m.getOrAddTerm(&m.unlinked[offset]), first+offset)
	}
	m.unlinked = m.unlinked[:0]
	clear(m.unlinkedFilter[:])
}

// prefetchUnlinked loads the hash slots of the unlinked entries, and then their
// terms. Nearly each is a cache miss. Overlapping them is why entries are linked in batches.
func (m *memtable) prefetchUnlinked() {
	var loaded uint64
	for index := m.keyTable.count; index < len(m.keys); index++ {
		loaded += m.keyTable.loadSlot(m.keys[index].key.Low)
	}
	var slots [maxUnlinkedPostings]uint64
	for index := range m.unlinked {
		slots[index] = m.termTable.loadSlot(m.unlinked[index].tag.Low)
	}
	for index := range m.unlinked {
		if termIndex, isCandidate := decodeSlot(slots[index], m.unlinked[index].tag.Low); isCandidate {
			loaded += m.terms[termIndex].tag.High + uint64(m.terms[termIndex].next)
		}
	}
	keepLoaded(loaded)
}

func (m *memtable) linkPosting(term *memtableTerm, index int) {
	posting := &m.postings[index]
	term.quantity = term.quantity.addQuantity(posting.quantity)
	posting.quantity, term.signature = term.quantity, term.signature|posting.signature
	if term.count > 0 && term.count&(term.count-1) == 0 {
		m.doubleExtent(term)
	}
	m.references[term.start+term.count] = uint32(index)
	term.count++
}

// doubleExtent moves the full extent of term to the end of references.
func (m *memtable) doubleExtent(term *memtableTerm) {
	start, capacity := len(m.references), 2*int(term.count)
	m.references = slices.Grow(m.references, capacity)[:start+capacity]
	copy(m.references[start:], m.references[term.start:term.start+term.count])
	term.start = uint32(start)
}

func hashTerm(tag, eventType protocol.Fingerprint) uint64 { return tag.Low ^ eventType.Low }

func (m *memtable) getOrAddTerm(name *termName) *memtableTerm {
	first, term := m.findTerm(name.tag, name.eventType)
	if term != nil {
		return term
	}
	index := len(m.terms)
	added := memtableTerm{termName: *name, start: uint32(len(m.references)), isFirst: first == nil}
	if first == nil {
		m.termTable.insertIndex(name.tag.Low, index)
	} else {
		m.termTable.insertIndex(hashTerm(name.tag, name.eventType), index)
		added.next, first.next = first.next, uint32(index)
	}
	m.references = append(m.references, 0)
	m.terms = append(m.terms, added)
	return &m.terms[index]
}
