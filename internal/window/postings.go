package window

import "github.com/wildgate/tagstore/internal/protocol"

// noPosting is below every live posting index.
const noPosting = 0

// link points from a posting to an older one, as the difference of their
// indexes. The target may have been evicted, which its index reveals.
type link uint32

func newLink(from, to uint64) link {
	if to == noPosting {
		return 0
	}
	return link(from - to)
}

// follow returns the target of the link of posting from, or noPosting if there
// is none at or above lowest.
func (l link) follow(from, lowest uint64) uint64 {
	if l == 0 || from-uint64(l) < lowest {
		return noPosting
	}
	return from - uint64(l)
}

// posting is one entry of a fingerprint's list. It fills one cache line.
type posting struct {
	fingerprint protocol.Fingerprint
	position    uint64
	// value is the quantity of the event, or the digest for an idempotency key.
	value int64
	// sumLow, sumHigh and count total the list's earlier postings, modulo 2^96
	// and 2^32. Differences between live postings are smaller, hence exact.
	sumLow  uint64
	sumHigh int32
	count   uint32
	// previous and jump point into the same list; jump skips 2^(level+1)-1 postings.
	previous link
	jump     link
	// collision is the latest posting of the next list in the same bucket. It
	// is meaningful only in the latest posting of a list.
	collision link
	level     uint8
}

func (p *posting) getTotalBefore() protocol.Total {
	return protocol.Total{Count: uint64(p.count), QuantityLow: p.sumLow, QuantityHigh: int64(p.sumHigh)}
}

func (p *posting) getTotalThrough() protocol.Total {
	return p.getTotalBefore().Add(protocol.NewTotal(p.value))
}

// postingTable maps each fingerprint to its list of postings.
//
// Every link points to an older posting, the collision chains included, since
// an insertion moves its list to the front of the bucket. Eviction is therefore
// one assignment to the ring's start: traversals stop at the first index below
// it, and nothing is ever deleted from the table.
type postingTable struct {
	ring[posting]
	// buckets hold the index of their latest posting. The length is a power of two.
	buckets []uint64
}

func (t *postingTable) getBucket(fingerprint protocol.Fingerprint) *uint64 {
	return &t.buckets[fingerprint.Low&uint64(len(t.buckets)-1)]
}

// findLatest returns the latest posting of fingerprint if its index is at least
// lowest, and the posting before it in the bucket. Either may be noPosting.
func (t *postingTable) findLatest(fingerprint protocol.Fingerprint, lowest uint64) (latest, predecessor uint64) {
	for index := *t.getBucket(fingerprint); index >= lowest; {
		entry := t.getElement(index)
		if entry.fingerprint == fingerprint {
			return index, predecessor
		}
		predecessor, index = index, entry.collision.follow(index, lowest)
	}
	return noPosting, noPosting
}

func (t *postingTable) insertPosting(fingerprint protocol.Fingerprint, position uint64, value int64) {
	latest, predecessor := t.findLatest(fingerprint, t.start)
	bucket, index := t.getBucket(fingerprint), t.end
	entry := t.pushElement()
	*entry = posting{fingerprint: fingerprint, position: position, value: value}
	if latest != noPosting {
		t.extendList(entry, index, latest)
		successor := t.getElement(latest).collision.follow(latest, t.start)
		if predecessor == noPosting {
			*bucket = successor
		} else {
			t.getElement(predecessor).collision = newLink(predecessor, successor)
		}
	}
	if *bucket >= t.start {
		entry.collision = newLink(index, *bucket)
	}
	*bucket = index
}

// extendList links entry, at index, behind the posting latest. The jump links
// form a skew-binary random-access list, which takes constant time to extend
// and logarithmic time to search.
func (t *postingTable) extendList(entry *posting, index, latest uint64) {
	parent := t.getElement(latest)
	total := parent.getTotalThrough()
	entry.sumLow, entry.sumHigh, entry.count = total.QuantityLow, int32(total.QuantityHigh), uint32(total.Count)
	entry.previous = newLink(index, latest)
	entry.jump = entry.previous
	if middle := parent.jump.follow(latest, t.start); middle != noPosting {
		if ancestor := t.getElement(middle); ancestor.level == parent.level {
			entry.jump, entry.level = newLink(index, ancestor.jump.follow(middle, t.start)), parent.level+1
		}
	}
}

// sumList totals the postings of fingerprint with an index of at least lowest.
func (t *postingTable) sumList(fingerprint protocol.Fingerprint, lowest uint64) matches {
	index, _ := t.findLatest(fingerprint, lowest)
	if index == noPosting {
		return matches{}
	}
	latest := t.getElement(index)
	earliest := latest
	for {
		next := earliest.jump.follow(index, lowest)
		if next == noPosting {
			if next = earliest.previous.follow(index, lowest); next == noPosting {
				break
			}
		}
		index, earliest = next, t.getElement(next)
	}
	total := latest.getTotalThrough().Subtract(earliest.getTotalBefore())
	total.Count, total.QuantityHigh = uint64(uint32(total.Count)), int64(int32(total.QuantityHigh))
	return matches{total: total, latestPosition: latest.position}
}
