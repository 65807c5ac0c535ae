package window

import (
	"math/bits"

	"github.com/wildgate/tagstore/internal/protocol"
)

// This file is the hash table from a fingerprint to its latest posting.

const (
	slotsPerBucket = 7
	// signatureBits leaves 54 bits for a posting index: 57 years at 10 million postings a second.
	signatureBits = 10
	signatureMask = 1<<signatureBits - 1
)

// slot holds the index of a list's latest posting above a signature of its
// fingerprint, so a search rarely loads a posting of another list.
type slot uint64

func newSlot(fingerprint protocol.Fingerprint, index uint64) slot {
	return slot(index<<signatureBits | fingerprint.Low&signatureMask)
}

func (s slot) getIndex() uint64 { return uint64(s) >> signatureBits }

// mayMatch reports whether s has fingerprint's signature and an index of at least lowest.
func (s slot) mayMatch(fingerprint protocol.Fingerprint, lowest uint64) bool {
	return (uint64(s)^fingerprint.Low)&signatureMask == 0 && s.getIndex() >= lowest
}

// bucket fills one cache line. A list whose own bucket is full uses the next one with a free slot.
type bucket struct {
	slots [slotsPerBucket]slot
	// overflowIndex is the latest posting of all lists that passed this bucket.
	overflowIndex uint64
}

func (b *bucket) findOldestSlot() *slot {
	// Replacing each signature with the slot's offset makes the search branch-free.
	oldest := ^slot(0)
	for offset := range slot(slotsPerBucket) {
		oldest = min(oldest, b.slots[offset]&^signatureMask|offset)
	}
	return &b.slots[oldest&signatureMask]
}

// getBucketIndex uses the high bits of Low, and the signature its low bits.
func (t *postingTable) getBucketIndex(fingerprint protocol.Fingerprint) uint64 {
	bucketIndex, _ := bits.Mul64(fingerprint.Low, uint64(len(t.buckets)))
	return bucketIndex
}

func (t *postingTable) getNextBucketIndex(bucketIndex uint64) uint64 {
	return (bucketIndex + 1) % uint64(len(t.buckets))
}

// findSlot returns the slot of fingerprint, or nil if its latest posting is below lowest.
func (t *postingTable) findSlot(fingerprint protocol.Fingerprint, lowest uint64) (found *slot, bucketIndex uint64) {
	for bucketIndex = t.getBucketIndex(fingerprint); ; bucketIndex = t.getNextBucketIndex(bucketIndex) {
		current := &t.buckets[bucketIndex]
		for offset, candidate := range &current.slots {
			if candidate.mayMatch(fingerprint, lowest) && t.getElement(candidate.getIndex()).fingerprint == fingerprint {
				return &current.slots[offset], bucketIndex
			}
		}
		if current.overflowIndex < lowest || t.getNextBucketIndex(bucketIndex) == t.getBucketIndex(fingerprint) {
			return nil, 0
		}
	}
}

func (t *postingTable) findFreeSlot(fingerprint protocol.Fingerprint) (free *slot, bucketIndex uint64) {
	for bucketIndex = t.getBucketIndex(fingerprint); ; bucketIndex = t.getNextBucketIndex(bucketIndex) {
		if free = t.buckets[bucketIndex].findOldestSlot(); free.getIndex() < t.start {
			return free, bucketIndex
		}
	}
}

// findLatest returns the latest posting of fingerprint, or noPosting if it is below lowest.
func (t *postingTable) findLatest(fingerprint protocol.Fingerprint, lowest uint64) uint64 {
	if found, _ := t.findSlot(fingerprint, lowest); found != nil {
		return found.getIndex()
	}
	return noPosting
}

// replaceLatest makes index the latest posting of fingerprint, and returns the previous one or noPosting.
func (t *postingTable) replaceLatest(fingerprint protocol.Fingerprint, index uint64) (previous uint64) {
	target, bucketIndex := t.findSlot(fingerprint, t.start)
	if target != nil {
		previous = target.getIndex()
	} else {
		target, bucketIndex = t.findFreeSlot(fingerprint)
	}
	*target = newSlot(fingerprint, index)
	for passed := t.getBucketIndex(fingerprint); passed != bucketIndex; passed = t.getNextBucketIndex(passed) {
		t.buckets[passed].overflowIndex = max(t.buckets[passed].overflowIndex, index)
	}
	return previous
}
