package window

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// link points from a posting to an older one, as the difference of their
// indexes. A chain ends with a link to an evicted index.
type link uint32

// posting records one type, tag or idempotency key of an event.
type posting struct {
	fingerprint protocol.Fingerprint
	// location holds the position above a byte with the distance to the posting of the event's type, which those of its tags follow.
	location uint64
	// value is the quantity of the event, or the digest for a key.
	value int64
}

func (p *posting) getPosition() uint64 { return p.location >> 8 }

func (p *posting) getTypeDistance() uint64 { return uint64(uint8(p.location)) }

func (p *posting) getMagnitude() uint64 { return uint64(max(p.value, -p.value)) }

// postingTable maps each fingerprint to a chain of postings, latest first.
//
// Every link points to an older posting. Eviction is therefore one assignment
// to the ring's start, which is at least 1: walks stop at the first index below
// it, a slot that points below it is free, and nothing is ever deleted.
type postingTable struct {
	ring[posting]
	// links has the same indexes. Its bounds advance only with a page. Most walks need nothing else, and 16 links share a cache line.
	links ring[link]
	slots []slot
}

func newPostingTable(maxLength int) postingTable {
	return postingTable{ring: newRing[posting](1, maxLength), links: newRing[link](1, maxLength)}
}

// widenIndex returns the latest index up to end with the given low bits.
func (t *postingTable) widenIndex(low uint32) uint64 { return t.end - uint64(uint32(t.end)-low) }

// getPrevious returns the index that follows index in its chain.
func (t *postingTable) getPrevious(index uint64) uint64 {
	return index - uint64(*t.links.getElement(index))
}

// isChainShort reports whether the chain from index down to lowest has at most maxLength postings.
func (t *postingTable) isChainShort(index, lowest, maxLength uint64) bool {
	for ; maxLength > 0 && index >= lowest; maxLength-- {
		index = t.getPrevious(index)
	}
	return index < lowest
}

func (t *postingTable) getEventType(index uint64) protocol.Fingerprint {
	return t.getElement(index - t.getElement(index).getTypeDistance()).fingerprint
}

// findLatest returns the latest posting of fingerprint, or nil.
func (t *postingTable) findLatest(fingerprint protocol.Fingerprint) *posting {
	return t.searchChain(fingerprint, t.findChain(fingerprint))
}

// hasEarlierPosting reports whether a live posting before index has the same fingerprint.
func (t *postingTable) hasEarlierPosting(index uint64) bool {
	return t.searchChain(t.getElement(index).fingerprint, t.getPrevious(index)) != nil
}

func (t *postingTable) searchChain(fingerprint protocol.Fingerprint, index uint64) *posting {
	for ; index >= t.start; index = t.getPrevious(index) {
		if entry := t.getElement(index); entry.fingerprint == fingerprint {
			return entry
		}
	}
	return nil
}
