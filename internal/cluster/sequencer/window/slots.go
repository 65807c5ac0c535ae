package window

import (
	"math"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file is the hash table from a fingerprint to the head of its chain.
//
// An insertion or a lookup loads one slot and no posting, and has no unpredictable branch.
// Fingerprints with the same slot share a chain, and whoever walks a chain compares the full fingerprints.
//
// Once the head of a slot is evicted, none of its postings is live. If the slot then stays
// unused for 2^32 postings, it points into another chain, which matches nothing.

// slot has the low bits of the index of its latest posting. Its high half is a Bloom filter of the live postings of the chain.
type slot uint64

// signatures has two bits of the filter for each value of a fingerprint's lowest byte.
var signatures = func() (signatures [256]slot) {
	for index := range signatures {
		signatures[index] = 1<<(32+index%32) | 1<<(32+(index+1+index/32)%32)
	}
	return signatures
}()

// getSlotIndex uses the high half of the Low of a fingerprint. slotCount must be below 2^32.
func getSlotIndex(low uint64, slotCount int) uint64 { return low >> 32 * uint64(slotCount) >> 32 }

func findSlot(slots []slot, fingerprint protocol.Fingerprint) *slot {
	return &slots[getSlotIndex(fingerprint.Low, len(slots))]
}

// findChain returns the head of a chain with all live postings of fingerprint. The head may be evicted.
func (t *postingTable) findChain(fingerprint protocol.Fingerprint) uint64 {
	if home := t.slots[getSlotIndex(fingerprint.Low, len(t.slots))]; signatures[uint8(fingerprint.Low)]&^home == 0 {
		return t.getSlotHead(home)
	}
	return 0
}

func (t *postingTable) getSlotHead(home slot) uint64 {
	return t.end - 1 - uint64(uint32(t.end)-1-uint32(home))
}

// pushHead makes the posting with index, which follows the live ones from start on, the head of s. It returns its link.
func (s *slot) pushHead(signature slot, index, start uint32) link {
	age, liveCount := index-1-uint32(*s), index-start
	// The high half of the difference is set if the former head is live.
	*s = *s&slot(uint64(age)-uint64(liveCount))&^math.MaxUint32 | signature | slot(index)
	return link(min(age, liveCount) + 1)
}

// insertPosting adds a posting with the given fields as the head of its chain.
func (t *postingTable) insertPosting(fingerprint protocol.Fingerprint, location uint64, value int64) {
	if t.end%pageLength == 0 {
		t.startPages()
	}
	entry := &t.tail[t.end%pageLength]
	entry.fingerprint, entry.location, entry.value = fingerprint, location, value
	t.links.tail[t.end%pageLength] = findSlot(t.slots, fingerprint).pushHead(signatures[uint8(fingerprint.Low)], uint32(t.end), uint32(t.start))
	t.end++
}

const (
	maxRunPostings = protocol.MaxRunLength * (1 + protocol.MaxRunTags)
	// maxLinkedCount postings take about as long as a burst of prefetches.
	maxLinkedCount = 24
)

// runLinks has an element for each posting of a run.
type runLinks struct {
	// isRecent is 0 if the fingerprint certainly has no earlier posting after the position of the check, and otherwise 1.
	isRecent [maxRunPostings + 8]byte
	// addedBits are those that the posting has added to its filter.
	addedBits [maxRunPostings]slot
}

// linkPostings inserts the count postings that have been written after the end, within its page. It sets the elements of result from offset on.
// Postings from lowest on are recent.
//
// Each loop has few enough variables for the registers, and the stores to slots have their addresses early, so no load waits for them.
func (t *postingTable) linkPostings(result *runLinks, offset, count int, lowest uint64) {
	var buffer [maxLinkedCount]uint32
	slotIndexes, bits := buffer[:count], result.addedBits[offset:][:count]
	postings, slots := t.tail[t.end%pageLength:][:count], t.slots
	for index := range postings {
		low := postings[index].fingerprint.Low
		slotIndexes[index], bits[index] = uint32(getSlotIndex(low, len(slots))), signatures[uint8(low)]
	}
	links, end, start := t.links.tail[t.end%pageLength:][:count], uint32(t.end), uint32(t.start)
	for index := range links {
		home, signature := &slots[slotIndexes[index]], bits[index]
		bits[index] = signature &^ *home
		links[index] = home.pushHead(signature, end+uint32(index), start)
	}
	isRecent, recentCount := result.isRecent[offset:][:count], t.end-lowest
	for index := range isRecent {
		// A bit that the filter lacked exceeds every link.
		isRecent[index] = countIf(uint64(bits[index])|uint64(links[index]) <= recentCount+uint64(index))
	}
	t.end += uint64(count)
}

func countIf(condition bool) byte {
	if condition {
		return 1
	}
	return 0
}

// unlinkPostings removes the postings from end on. They belong to the run that starts at first, and has linked.
func (t *postingTable) unlinkPostings(linked *runLinks, first, end uint64) {
	for ; t.end > end; t.end-- {
		home := findSlot(t.slots, t.getElement(t.end-1).fingerprint)
		*home = *home&^(linked.addedBits[t.end-1-first]|math.MaxUint32) | slot(uint32(t.getPrevious(t.end-1)))
	}
}

// startPages makes the tails of both rings the pages of end.
func (t *postingTable) startPages() {
	t.links.start, t.links.end = t.start, t.end
	t.startPage()
	t.links.startPage()
}
