package entryindex

import (
	"encoding/binary"
	"slices"
)

// positionRange is the positions (after, through].
type positionRange struct{ after, through uint64 }

func (r positionRange) overlapsRange(other positionRange) bool {
	return max(r.after, other.after) < min(r.through, other.through)
}

// memtable holds the entries of a range of positions in memory. Its hash table has one slot for each 32-bit
// hash of a name. An insertion compares no names, and so takes one cache miss; readers skip other names.
type memtable struct {
	positionRange
	arena
	// A slot is hash << 32 | address of the newest entry, or 0. Collisions probe linearly.
	slots                 []uint64
	slotCount, entryCount int
	// types and base are set by postings, in the order of their arrival.
	types    []Fingerprint
	kinds    map[Fingerprint]kind
	lastKind kind
	base     Match
	// lastTagList is the position of the shared shard that the wide events need.
	lastTagList uint64
	// startBytes is Index.appliedBytes at the first Apply.
	startBytes uint64
	// lists belongs to the index's owner, also while a flush reads the other fields.
	lists matchLists
}

const minSlotCount = 16

func newMemtable(after uint64, slotCount int) *memtable {
	return &memtable{positionRange: positionRange{after, after}, slots: make([]uint64, max(slotCount, minSlotCount))}
}

func (m *memtable) getByteCount() int { return int(m.end) + 8*len(m.slots) + m.lists.byteCount }

func getHash(name Fingerprint) uint32 { return uint32(name.Low >> 32) }

// getHomeSlot grows with hash, so that doubling the table moves the slots sequentially.
func (m *memtable) getHomeSlot(hash uint32) int {
	return int(uint64(hash) * uint64(len(m.slots)) >> 32)
}

// findSlot returns the slot of hash, or the empty one that it would take.
func (m *memtable) findSlot(hash uint32) *uint64 {
	for index := m.getHomeSlot(hash); ; index++ {
		if index == len(m.slots) {
			index = 0
		}
		if slot := &m.slots[index]; *slot == 0 || uint32(*slot>>32) == hash {
			return slot
		}
	}
}

// findNewest returns the newest entry with the hash of name, or 0.
func (m *memtable) findNewest(name Fingerprint) address { return address(*m.findSlot(getHash(name))) }

// linkEntry makes the entry at start, whose previous field is given, the newest of hash.
func (m *memtable) linkEntry(hash uint32, start address, previous *[4]byte) {
	slot := m.findSlot(hash)
	old := uint32(*slot)
	binary.LittleEndian.PutUint32(previous[:], old)
	*slot = uint64(hash)<<32 | uint64(start)
	m.entryCount++
	// This adds 1 if old is 0, without an unpredictable branch.
	if m.slotCount += int((uint64(old) - 1) >> 63); 8*m.slotCount > 5*len(m.slots) {
		m.growSlots()
	}
}

func (m *memtable) growSlots() {
	old := m.slots
	m.slots = make([]uint64, 2*len(old))
	for _, slot := range old {
		if slot != 0 {
			*m.findSlot(uint32(slot >> 32)) = slot
		}
	}
}

// getKind returns the kind of the postings of event.
func (m *memtable) getKind(event *Event) kind {
	if m.lastKind == 0 || m.types[m.lastKind-firstTypeKind] != event.Type {
		m.selectType(event)
	}
	return m.lastKind
}

func (m *memtable) selectType(event *Event) {
	if m.kinds == nil {
		m.kinds, m.base = map[Fingerprint]kind{}, event.Match
	}
	if m.lastKind = m.kinds[event.Type]; m.lastKind == 0 {
		m.lastKind = firstTypeKind + kind(len(m.types))
		m.kinds[event.Type], m.types = m.lastKind, append(m.types, event.Type)
	}
}

// findEntry returns the newest entry of name and entryKind, or nil.
func (m *memtable) findEntry(name Fingerprint, entryKind kind) entry {
	for next := m.findNewest(name); next != 0; {
		e := m.getEntry(next)
		if e.getName() == name && e.getKind() == entryKind {
			return e
		}
		next = e.getPrevious()
	}
	return nil
}

// collectPostings appends the postings above after that have the first tag and one of the types of query, newest
// first. It returns false if that takes more than maxSteps.
func (m *memtable) collectPostings(buffer []address, query *Query, after uint64, maxSteps int) ([]address, bool) {
	if after >= m.through {
		return buffer, true
	}
	tag := query.Tags[0]
	for next := m.findNewest(tag); next != 0; maxSteps-- {
		e := m.getEntry(next)
		if postingKind := e.getKind(); e.getName() == tag && postingKind >= firstTypeKind {
			if e.getPosition() <= after {
				break
			}
			if len(query.Types) == 0 || slices.Contains(query.Types, m.types[postingKind-firstTypeKind]) {
				buffer = append(buffer, next)
			}
		}
		if maxSteps == 0 {
			return buffer, false
		}
		next = e.getPrevious()
	}
	return buffer, true
}
