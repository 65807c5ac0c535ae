package window

import (
	"slices"

	"github.com/wildgate/tagstore/internal/protocol"
)

// A tag has one list of all its events, and one list per event type. While all
// of its events have one type, the two lists are equal, so they share their
// postings and only the tag has a slot. The first event of another type splits them.

// pairMultiplier is odd, so multiplying by it loses no bits.
const pairMultiplier = 0x9e3779b97f4a7c15

// combineFingerprints names the list of the events with both tag and eventType.
// The inputs are independent keyed hashes, so the result collides no more
// often than they do.
func combineFingerprints(tag, eventType protocol.Fingerprint) protocol.Fingerprint {
	return protocol.Fingerprint{High: tag.High + eventType.High*pairMultiplier, Low: tag.Low + eventType.Low*pairMultiplier}
}

// getSharedType returns the type of all events in the list of the live posting
// at index, or nil if that posting is not shared.
func (t *postingTable) getSharedType(index uint64) *protocol.Fingerprint {
	if distance := t.getElement(index).sharedType; distance != 0 {
		return &t.getElement(index - uint64(distance)).fingerprint
	}
	return nil
}

// insertEvent adds the postings of event, the first of which is that of its type.
func (t *postingTable) insertEvent(event *protocol.EventSummary, position uint64) {
	typeIndex := t.end
	t.insertPosting(event.Type, position, event.Quantity)
	for _, tag := range event.Tags {
		entry, previous := t.insertPosting(tag, position, event.Quantity)
		sharedType := &event.Type
		if previous != noPosting {
			sharedType = t.getSharedType(previous)
		}
		if sharedType != nil && *sharedType == event.Type {
			entry.sharedType = newLink(t.end-1, typeIndex)
			continue
		}
		if sharedType != nil {
			// previous no longer ends the tag's list, so it can end that of its type.
			pair := combineFingerprints(tag, *sharedType)
			t.replaceLatest(pair, previous)
			t.getElement(previous).fingerprint = pair
		}
		t.insertPosting(combineFingerprints(tag, event.Type), position, event.Quantity)
	}
}

// findTagLists appends to lists the latest posting of each of the disjoint lists
// that together hold the events from posting lowest on with tag and one of
// types, or with any type if types is empty.
func (t *postingTable) findTagLists(lists []uint64, tag protocol.Fingerprint, types []protocol.Fingerprint, lowest uint64) []uint64 {
	latest := t.findLatest(tag, lowest)
	if latest == noPosting {
		return lists
	}
	switch sharedType := t.getSharedType(latest); {
	case len(types) == 0 || sharedType != nil && slices.Contains(types, *sharedType):
		lists = append(lists, latest)
	case sharedType == nil:
		for _, eventType := range types {
			if latest = t.findLatest(combineFingerprints(tag, eventType), lowest); latest != noPosting {
				lists = append(lists, latest)
			}
		}
	}
	return lists
}

// findTagPosting returns the posting of tag among an event's postings [start, end), or end.
func (t *postingTable) findTagPosting(start, end uint64, tag protocol.Fingerprint) uint64 {
	// A split renames the last shared posting.
	pair := combineFingerprints(tag, t.getElement(start).fingerprint)
	for index := start + 1; index < end; index++ {
		if fingerprint := t.getElement(index).fingerprint; fingerprint == tag || fingerprint == pair {
			return index
		}
	}
	return end
}
