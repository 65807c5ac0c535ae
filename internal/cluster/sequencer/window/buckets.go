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
//
// While a slot has a signature, it gets every new posting with that signature. So once its head is evicted, none
// of them is live. If the slot then stays unused for 2^32 postings, it points into another chain, which matches nothing.

const slotsPerBucket = 8

// bucket fills one cache line.
type bucket struct {
	// signatures has one byte per slot, and heads the low bits of the index of its latest posting.
	signatures uint64
	heads      [slotsPerBucket]uint32
	// overflowHead is the latest posting that found no free slot. A chain that
	// starts in a free slot continues there, so it includes those postings.
	overflowHead uint64
	// nextOffset is where the search for a free slot starts. That slot was taken longest ago.
	nextOffset uint64
	_          uint64
}

// findSlot returns the offset of the first slot with the signature of fingerprint, or slotsPerBucket.
// It tests all bytes at once, since a branch per slot would be unpredictable.
func (b *bucket) findSlot(fingerprint protocol.Fingerprint) uint64 {
	const lowBits = 0x0101010101010101
	differences := b.signatures ^ uint64(uint8(fingerprint.Low))*lowBits
	return uint64(bits.TrailingZeros64((differences-lowBits)&^differences&(lowBits<<7))) / 8
}

// getBucket uses the high bits of Low, and the signature its low bits.
func (t *postingTable) getBucket(fingerprint protocol.Fingerprint) *bucket {
	bucketIndex, _ := bits.Mul64(fingerprint.Low, uint64(len(t.buckets)))
	return &t.buckets[bucketIndex]
}

// widenHead returns the index of the latest posting with the given low bits.
func (t *postingTable) widenHead(low uint32) uint64 { return t.widenIndex(low+1) - 1 }

// findChain returns the head of a chain with all live postings of fingerprint. The head may be evicted.
func (t *postingTable) findChain(fingerprint protocol.Fingerprint) uint64 {
	home := t.getBucket(fingerprint)
	if offset := home.findSlot(fingerprint); offset < slotsPerBucket {
		return t.widenHead(home.heads[offset])
	}
	return home.overflowHead
}

// extendChain makes posting index the head of the chain of fingerprint, and returns its link to the former head.
func (t *postingTable) extendChain(fingerprint protocol.Fingerprint, index uint64) link {
	home, liveCount := t.getBucket(fingerprint), uint32(index-t.start)
	if offset := home.findSlot(fingerprint); offset < slotsPerBucket {
		age := uint32(index) - 1 - home.heads[offset]
		home.heads[offset] = uint32(index)
		return link(min(age, liveCount) + 1)
	}
	previous := link(index - max(home.overflowHead, t.start-1))
	for range slotsPerBucket {
		offset := home.nextOffset % slotsPerBucket
		if home.nextOffset++; uint32(index)-1-home.heads[offset] >= liveCount {
			home.heads[offset], home.signatures = uint32(index), home.signatures&^(0xff<<(8*offset))|uint64(uint8(fingerprint.Low))<<(8*offset)
			return previous
		}
	}
	home.overflowHead = index
	return previous
}
