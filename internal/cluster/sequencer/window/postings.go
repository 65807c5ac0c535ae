package window

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// link points from a posting to an older one, as the difference of their
// indexes. A chain ends with a link to an evicted index.
type link uint32

// posting records one type, tag or idempotency key of an event.
type posting struct {
	fingerprint protocol.Fingerprint
	position    uint64
	// value is the quantity of the event, or the digest for a key.
	value    int64
	previous link
	// eventType points to the posting of the event's type, which those of its tags follow.
	eventType link
}

// postingTable maps each fingerprint to a chain of postings, latest first.
//
// Every link points to an older posting. Eviction is therefore one assignment
// to the ring's start, which is at least 1: walks stop at the first index below
// it, a slot that points below it is free, and nothing is ever deleted.
type postingTable struct {
	ring[posting]
	buckets []bucket
}

func (t *postingTable) insertPosting(fingerprint protocol.Fingerprint, position uint64, value int64, eventType link) {
	previous := t.extendChain(fingerprint, t.end)
	entry := t.pushElement()
	entry.fingerprint, entry.position, entry.value, entry.previous, entry.eventType = fingerprint, position, value, previous, eventType
}

func (t *postingTable) insertEvent(event *protocol.EventSummary, position uint64) {
	t.insertPosting(event.Type, position, event.Quantity, 0)
	for offset, tag := range event.Tags {
		t.insertPosting(tag, position, event.Quantity, link(offset+1))
	}
}

func (t *postingTable) getEventType(index uint64) protocol.Fingerprint {
	return t.getElement(index - uint64(t.getElement(index).eventType)).fingerprint
}

// findLatest returns the latest posting of fingerprint, or nil.
func (t *postingTable) findLatest(fingerprint protocol.Fingerprint) *posting {
	for index := t.findChain(fingerprint); index >= t.start; {
		entry := t.getElement(index)
		if entry.fingerprint == fingerprint {
			return entry
		}
		index -= uint64(entry.previous)
	}
	return nil
}
