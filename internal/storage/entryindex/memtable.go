package entryindex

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
	// The value of a hash is the address of its newest entry.
	slotTable
	// types and base are set by postings, in the order of their arrival.
	types    []Fingerprint
	kinds    map[Fingerprint]kind
	lastKind kind
	base     Match
	// lastTagList is the position of the shared shard that the wide events need.
	lastTagList uint64
	// lastReplayedList is the position of the last tag list in this memtable that a run may already have, or 0.
	lastReplayedList uint64
	// startBytes is Index.appliedBytes at the first Apply.
	startBytes uint64
	lists      listCache
}

func newMemtable(after uint64, slotCount int) *memtable {
	return &memtable{positionRange: positionRange{after, after}, slotTable: newSlotTable(slotCount)}
}

func (m *memtable) getByteCount() int { return int(m.end) + 8*len(m.slots) }

// findNewest returns the newest entry with the hash of name, or 0.
func (m *memtable) findNewest(name Fingerprint) address { return address(m.getValue(getHash(name))) }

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
