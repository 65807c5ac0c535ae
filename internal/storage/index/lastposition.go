package index

import (
	"math/bits"
	"unsafe"

	"github.com/wildgate/tagstore/internal/protocol"
)

// lastPositionMemoryDivisor sizes a lastPositionCache relative to Config.MemtableBytes.
const lastPositionMemoryDivisor = 6

// lastPositionCache answers the usual condition, that a term has no event after
// the last one that the writer saw, without reading the run that holds that event.
//
// It is direct-mapped, and has no slots until a total has read a run. A term
// enters after such a total. Each of its postings that is linked later updates it.
type lastPositionCache []lastPositionSlot

type lastPositionSlot struct {
	// term is the exclusive or of the tag and the type, which are hashed under different keys.
	term protocol.Fingerprint
	// No linked posting of term is after position.
	position uint64
}

// findSlot returns the slot in which the term would be, and its value of lastPositionSlot.term.
func (c lastPositionCache) findSlot(tag, eventType protocol.Fingerprint) (*lastPositionSlot, protocol.Fingerprint) {
	term := protocol.Fingerprint{High: tag.High ^ eventType.High, Low: tag.Low ^ eventType.Low}
	index, _ := bits.Mul64(term.Low, uint64(len(c)))
	return &c[index], term
}

// excludesSelection reports whether selected is known to have no linked posting.
func (c lastPositionCache) excludesSelection(selected *selection) bool {
	if len(c) == 0 {
		return false
	}
	for _, eventType := range selected.types {
		if slot, term := c.findSlot(selected.tag, eventType); slot.term != term || slot.position > selected.after {
			return false
		}
	}
	return len(selected.types) > 0
}

// cacheLastPosition notes that the terms of selected have no posting after selected.after.
func (x *Index) cacheLastPosition(selected *selection) {
	cache := &x.active.lastPositions
	for _, eventType := range selected.types {
		if *cache == nil {
			*cache = make(lastPositionCache, x.config.MemtableBytes/lastPositionMemoryDivisor/int(unsafe.Sizeof(lastPositionSlot{}))+1)
		}
		slot, term := cache.findSlot(selected.tag, eventType)
		*slot = lastPositionSlot{term: term, position: selected.after}
	}
}

// updateLastPositions applies the unlinked postings to the cache.
func (m *memtable) updateLastPositions() {
	if len(m.lastPositions) == 0 {
		return
	}
	var loaded uint64
	for index := range m.unlinked {
		slot, _ := m.lastPositions.findSlot(m.unlinked[index].tag, m.unlinked[index].eventType)
		loaded += slot.term.High
	}
	keepLoaded(loaded)
	postings := m.postings[len(m.postings)-len(m.unlinked):]
	for index := range m.unlinked {
		if slot, term := m.lastPositions.findSlot(m.unlinked[index].tag, m.unlinked[index].eventType); slot.term == term {
			slot.position = m.records[postings[index].recordIndex].Position + uint64(postings[index].eventIndex)
		}
	}
}
