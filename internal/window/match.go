package window

import (
	"math"

	"github.com/wildgate/tagstore/internal/protocol"
)

// pairMultiplier is odd, so multiplying by it loses no bits.
const pairMultiplier = 0x9e3779b97f4a7c15

// maxScanCost bounds the postings that intersectTags compares for one request,
// to about 10 ms. Every other request of the cluster waits for that work.
const maxScanCost = 1 << 22

// matches summarizes a set of events.
type matches struct {
	total          protocol.Total
	latestPosition uint64
}

func (m matches) merge(other matches) matches {
	return matches{total: m.total.Add(other.total), latestPosition: max(m.latestPosition, other.latestPosition)}
}

// combineFingerprints names the list of the events with both tag and eventType.
// The inputs are independent keyed hashes, so the result collides no more
// often than they do.
func combineFingerprints(tag, eventType protocol.Fingerprint) protocol.Fingerprint {
	return protocol.Fingerprint{High: tag.High + eventType.High*pairMultiplier, Low: tag.Low + eventType.Low*pairMultiplier}
}

// countLists and getList enumerate the disjoint lists that together hold the
// events with tag and one of types, or with any type if types is empty.
func countLists(types []protocol.Fingerprint) int { return max(1, len(types)) }

func getList(tag protocol.Fingerprint, types []protocol.Fingerprint, index int) protocol.Fingerprint {
	if len(types) == 0 {
		return tag
	}
	return combineFingerprints(tag, types[index])
}

// matchItem returns the events in (after, head] that match item. after must be
// in [Start, Head].
func (w *Window) matchItem(item *protocol.Item, after uint64) matches {
	if after == w.Head() {
		return matches{}
	}
	from := w.boundaries.getElement(after)
	switch {
	case len(item.Tags) > 1:
		return w.intersectTags(item, from.postingIndex)
	case len(item.Tags) == 1:
		return w.sumTag(item.Tags[0], item.Types, from.postingIndex)
	case len(item.Types) == 0:
		return matches{total: w.boundaries.getElement(w.Head()).total.Subtract(from.total), latestPosition: w.Head()}
	}
	var result matches
	for _, eventType := range item.Types {
		result = result.merge(w.postings.sumList(eventType, from.postingIndex))
	}
	return result
}

func (w *Window) sumTag(tag protocol.Fingerprint, types []protocol.Fingerprint, lowest uint64) matches {
	var result matches
	for listIndex := range countLists(types) {
		result = result.merge(w.postings.sumList(getList(tag, types, listIndex), lowest))
	}
	return result
}

// intersectTags tests each event of the item's rarest tag for the other tags.
// The result is incomplete if scanCost then exceeds maxScanCost.
func (w *Window) intersectTags(item *protocol.Item, lowest uint64) matches {
	var result matches
	// Usually one tag is absent, which is cheaper to detect than to count a hot one.
	for _, tag := range item.Tags {
		if latest, _ := w.postings.findLatest(tag, lowest); latest == noPosting {
			return result
		}
	}
	rarest := w.findRarestTag(item, lowest)
	for listIndex := range countLists(item.Types) {
		index, _ := w.postings.findLatest(getList(rarest, item.Types, listIndex), lowest)
		for index != noPosting && w.scanCost <= maxScanCost {
			entry := w.postings.getElement(index)
			if w.hasAllTags(entry.position, item.Tags) {
				result = result.merge(matches{total: protocol.NewTotal(entry.value), latestPosition: entry.position})
			}
			index = entry.previous.follow(index, lowest)
		}
	}
	return result
}

func (w *Window) findRarestTag(item *protocol.Item, lowest uint64) (rarest protocol.Fingerprint) {
	lowestCount := uint64(math.MaxUint64)
	for _, tag := range item.Tags {
		if count := w.sumTag(tag, item.Types, lowest).total.Count; count < lowestCount {
			rarest, lowestCount = tag, count
		}
	}
	return rarest
}

// hasAllTags searches the postings of the event at position, which are contiguous.
func (w *Window) hasAllTags(position uint64, tags []protocol.Fingerprint) bool {
	start, end := w.boundaries.getElement(position-1).postingIndex, w.boundaries.getElement(position).postingIndex
	for _, tag := range tags {
		index := start
		for index < end && w.postings.getElement(index).fingerprint != tag {
			index++
		}
		if w.scanCost += index - start + 1; index == end {
			return false
		}
	}
	return true
}
