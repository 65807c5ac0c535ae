package window

import (
	"math/bits"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file is the hash table from a fingerprint to the head of its chain.
//
// It compares signatures only, so an insertion or a lookup loads one cache line
// and no posting. Fingerprints with the same bucket and signature share a
// chain, and whoever walks a chain compares the full fingerprints.

const (
	slotsPerBucket = 7
	offsetBits     = 3
	// indexBits lasts one leader 14 years at 10 million postings a second.
	indexBits     = 52
	signatureBits = 64 - indexBits - offsetBits
)

// slot holds a chain's signature above the index of its latest posting. Its lowest offsetBits are 0. A search
// puts the slot's offset there and takes the minimum, since a branch per slot would be unpredictable.
type slot uint64

func newSlot(fingerprint protocol.Fingerprint, index uint64) slot {
	return slot(fingerprint.Low<<indexBits|index) << offsetBits
}

// bucket fills one cache line.
type bucket struct {
	slots [slotsPerBucket]slot
	// overflowHead is the latest posting that found no free slot. A chain that
	// starts in a free slot continues there, so it includes those postings.
	overflowHead uint64
}

// findSlot searches for the slot with the signature of fingerprint and an index of at least start.
func (b *bucket) findSlot(fingerprint protocol.Fingerprint, start uint64) (offset, index uint64, isFound bool) {
	s, low := &b.slots, newSlot(fingerprint, start)
	nearest := uint64(min(s[0]-low, s[1]-low|1, s[2]-low|2, s[3]-low|3, s[4]-low|4, s[5]-low|5, s[6]-low|6))
	index = start + nearest>>offsetBits
	return nearest % (1 << offsetBits), index, index < 1<<indexBits
}

// findOldestSlot returns the offset of the slot with the lowest posting index, and that index.
func (b *bucket) findOldestSlot() (offset, index uint64) {
	const shift = signatureBits
	s := &b.slots
	oldest := uint64(min(s[0]<<shift, s[1]<<shift|1, s[2]<<shift|2, s[3]<<shift|3, s[4]<<shift|4, s[5]<<shift|5, s[6]<<shift|6))
	return oldest % (1 << offsetBits), oldest >> (shift + offsetBits)
}

// getBucket uses the high bits of Low, and the signature its low bits.
func (t *postingTable) getBucket(fingerprint protocol.Fingerprint) *bucket {
	bucketIndex, _ := bits.Mul64(fingerprint.Low, uint64(len(t.buckets)))
	return &t.buckets[bucketIndex]
}

// findChain returns the head of a chain with all live postings of fingerprint. The head may be evicted.
func (t *postingTable) findChain(fingerprint protocol.Fingerprint) uint64 {
	home := t.getBucket(fingerprint)
	if _, index, isFound := home.findSlot(fingerprint, t.start); isFound {
		return index
	}
	return home.overflowHead
}

// extendChain makes posting index the head of the chain of fingerprint, and returns its link to the former head.
func (t *postingTable) extendChain(fingerprint protocol.Fingerprint, index uint64) link {
	home, head := t.getBucket(fingerprint), newSlot(fingerprint, index)
	previous := home.overflowHead
	if offset, latest, isFound := home.findSlot(fingerprint, t.start); isFound {
		previous, home.slots[offset] = latest, head
	} else if offset, oldest := home.findOldestSlot(); oldest < t.start {
		home.slots[offset] = head
	} else {
		home.overflowHead = index
	}
	return link(index - max(previous, t.start-1))
}
