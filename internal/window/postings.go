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

// followLink returns the target of the link of posting from, or noPosting if there
// is none at or above lowest.
func (l link) followLink(from, lowest uint64) uint64 {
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
	level    uint8
	// sharedType, if not 0, points to the posting of the event's type, which all
	// earlier events of the list have too.
	sharedType link
}

func (p *posting) getTotalBefore() protocol.Total {
	return protocol.Total{Count: uint64(p.count), QuantityLow: p.sumLow, QuantityHigh: int64(p.sumHigh)}
}

func (p *posting) getTotalThrough() protocol.Total {
	return p.getTotalBefore().Add(protocol.NewTotal(p.value))
}

// postingTable maps each fingerprint to its list of postings.
//
// Every link points to an older posting. Eviction is therefore one assignment
// to the ring's start: traversals stop at the first index below it, a slot that
// points below it is free, and nothing is ever deleted from the table.
type postingTable struct {
	ring[posting]
	// buckets has more slots than the ring has postings.
	buckets []bucket
}

// insertPosting returns the new posting, and the list's former latest posting or noPosting.
func (t *postingTable) insertPosting(fingerprint protocol.Fingerprint, position uint64, value int64) (entry *posting, latest uint64) {
	index := t.end
	latest = t.replaceLatest(fingerprint, index)
	entry = t.pushElement()
	*entry = posting{}
	entry.fingerprint, entry.position, entry.value = fingerprint, position, value
	if latest != noPosting {
		t.extendList(entry, index, latest)
	}
	return entry, latest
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
	if middle := parent.jump.followLink(latest, t.start); middle != noPosting {
		if ancestor := t.getElement(middle); ancestor.level == parent.level {
			entry.jump, entry.level = newLink(index, ancestor.jump.followLink(middle, t.start)), parent.level+1
		}
	}
}

// sumList totals the posting at index and those before it in its list, down to lowest.
func (t *postingTable) sumList(index, lowest uint64) matches {
	latest := t.getElement(index)
	earliest := latest
	for {
		next := earliest.jump.followLink(index, lowest)
		if next == noPosting {
			if next = earliest.previous.followLink(index, lowest); next == noPosting {
				break
			}
		}
		index, earliest = next, t.getElement(next)
	}
	total := latest.getTotalThrough().Subtract(earliest.getTotalBefore())
	total.Count, total.QuantityHigh = uint64(uint32(total.Count)), int64(int32(total.QuantityHigh))
	return matches{total: total, latestPosition: latest.position}
}
