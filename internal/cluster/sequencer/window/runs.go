package window

import (
	"encoding/binary"
	"math/bits"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file commits a run of requests in short loops, which take far fewer instructions than Check and Commit.
//
// The first ones insert all requests, as if each had passed. That links every key and tag to its previous posting,
// which is all that the last needs to check the requests in order. The first one that is not certain to pass is removed again, with all later ones.

// CommitRun commits the first count requests of run, of at most maxCount, for which Check is certain to pass.
// The result is the same as that of Commit for each of them.
func (w *Window) CommitRun(run *protocol.RequestRun, maxCount int) (count int) {
	if run.MinChecked < w.Start() || run.MinChecked > run.MaxChecked || run.MaxChecked > w.Head() {
		return 0
	}
	head, firstKey, firstPosting := w.Head(), w.keys.end, w.postings.end
	// Only the last request may cause an eviction.
	maxCount = min(maxCount, int(w.capacity+1-(head-w.Start())), w.keys.countFreeElements(), w.boundaries.countFreeElements())
	maxPostingCount := min(w.postings.countFreeElements(), int(w.capacity*postingsPerEvent-(w.postings.end-w.postings.start)))
	writtenCount, postingCount := w.writeRun(run, maxCount, maxPostingCount)
	if writtenCount == 0 {
		return 0
	}
	lowest := w.findPostingAfter(run.MinChecked)
	w.linkPostings(&w.keys, &w.runKeys, writtenCount, w.keys.start)
	w.linkPostings(&w.postings, &w.runNames, postingCount, lowest)
	magnitude := w.boundaries.getElement(head+uint64(writtenCount)).magnitude - w.boundaries.getElement(run.MinChecked).magnitude
	weightCode := uint32(bits.Len64(head + uint64(writtenCount) - run.MinChecked + magnitude))
	if run.MinChecked < w.unsummedPosition {
		weightCode = 64
	}
	count = w.checkRun(run, writtenCount, runRange{firstKey, firstPosting, rangeStart{run.MinChecked, lowest}, weightCode})
	w.boundaries.end += uint64(count)
	w.last = w.boundaries.getElement(w.Head())
	w.keys.unlinkPostings(&w.runKeys, firstKey, firstKey+uint64(count))
	w.postings.unlinkPostings(&w.runNames, firstPosting, w.postings.widenIndex(w.last.postingIndex))
	if w.updateExtendedCaches(firstPosting); w.isOverfull(0) {
		w.evictEvents()
	}
	return count
}

// writeRun writes the postings and boundaries of the first count requests of run after the ends of their rings.
func (w *Window) writeRun(run *protocol.RequestRun, maxCount, maxPostingCount int) (count, postingCount int) {
	location := w.boundaries.end << 8
	keys, identities := w.keys.getTail(maxCount), run.Identities[:maxCount]
	for index := range keys {
		key, identity := &keys[index], &identities[index]
		key.fingerprint, key.location, key.value = identity.GetKey(), location+uint64(index)<<8, int64(identity.GetDigest())
	}
	postings, tagOffset := w.postings.getTail(maxPostingCount), 0
	for ; count < maxCount; count++ {
		if count%4 == 0 {
			w.PrefetchQueue.StartBurst()
		}
		summary := &run.Summaries[count]
		shape, quantity := run.GetShape(summary), summary.GetQuantity()
		end := postingCount + 1 + int(shape.EventTagCount)
		if !shape.IsValid || end > len(postings) || tagOffset+int(shape.TagCount) > len(run.Tags) {
			break
		}
		entry := &postings[postingCount]
		entry.fingerprint, entry.location, entry.value = shape.EventType, location, quantity
		for index := range int(shape.EventTagCount) {
			entry = &postings[postingCount+1+index]
			entry.fingerprint, entry.location, entry.value = run.Tags[tagOffset+index].Decode(), location+1+uint64(index), quantity
		}
		postingCount, tagOffset, location = end, tagOffset+int(shape.TagCount), location+1<<8
	}
	boundaries, previous := w.boundaries.getTail(count), *w.last
	for index, summaries := 0, run.Summaries[:len(boundaries)]; index < len(boundaries); index++ {
		var carry uint64
		quantity := summaries[index].GetQuantity()
		previous.quantityLow, carry = bits.Add64(previous.quantityLow, uint64(quantity), 0)
		previous.quantityHigh += quantity>>63 + int64(carry)
		previous.magnitude += uint64(quantity ^ quantity>>63 - quantity>>63)
		previous.postingIndex += 1 + uint32(run.GetShape(&summaries[index]).EventTagCount)
		previous.keyIndex++
		next := &boundaries[index]
		next.quantityLow, next.quantityHigh, next.magnitude, next.postingIndex, next.keyIndex = previous.quantityLow, previous.quantityHigh, previous.magnitude, previous.postingIndex, previous.keyIndex
	}
	return count, postingCount
}

// linkPostings is that of t, interleaved with prefetches.
func (w *Window) linkPostings(t *postingTable, result *runLinks, count int, lowest uint64) {
	for offset := 0; offset < count; offset += maxLinkedCount {
		w.PrefetchQueue.StartBurst()
		t.linkPostings(result, offset, min(count-offset, maxLinkedCount), lowest)
	}
}

// runRange locates an inserted run. The weight of the events from its checked position to its end has at most weightCode bits.
type runRange struct {
	firstKey, firstPosting uint64
	checked                rangeStart
	weightCode             uint32
}

// checkRun returns the index of the first of count inserted requests that is not certain to pass. It tests the guards of a request at once, a byte each.
func (w *Window) checkRun(run *protocol.RequestRun, count int, inserted runRange) int {
	const lowBits, highBits, gatherFactor = 0x01010101, 0x80808080, 0x0102040810204080
	postingOffset, tagOffset, minMargins := 0, 0, (inserted.weightCode+1)*lowBits
	for index := range run.Summaries[:count] {
		if index%4 == 0 {
			w.PrefetchQueue.StartBurst()
		}
		summary := &run.Summaries[index]
		shape := run.GetShape(summary)
		recentTags := uint32(binary.LittleEndian.Uint64(w.runNames.isRecent[postingOffset+1:][:8]) * gatherFactor >> 56)
		idleTags := shape.GuardTags & ((1<<(shape.EventTagCount%32) - 1) &^ recentTags * lowBits)
		// A guard holds if one of its tags is idle, or if its margin covers all recent events.
		if uncertainGuards := highBits &^ (idleTags | (idleTags&^highBits + ^uint32(highBits)) | (summary.GetMargins() | highBits - minMargins)); uncertainGuards != 0 &&
			!w.coverChains(run.Tags[tagOffset:], shape, summary.GetMargins(), uncertainGuards, inserted.firstPosting+uint64(postingOffset), inserted.checked) {
			return index
		}
		if w.runKeys.isRecent[index%protocol.MaxRunLength] != 0 && w.keys.hasEarlierPosting(inserted.firstKey+uint64(index)) {
			return index
		}
		postingOffset, tagOffset = postingOffset+1+int(shape.EventTagCount), tagOffset+int(shape.TagCount)
	}
	return count
}

// coverChains reports whether the margin of each of guards covers the postings of one of its tags, from checked up to the request's first, typeIndex.
func (w *Window) coverChains(tags []protocol.EncodedName, shape *protocol.RunShape, margins, guards uint32, typeIndex uint64, checked rangeStart) bool {
	for t := &w.postings; guards != 0; guards &= guards - 1 {
		shift, isCovered := bits.TrailingZeros32(guards)-7, false
		margin := uint64(1) << uint8(margins>>shift) >> 1
		if uint8(margins>>shift) >= 64 {
			margin = 1 << 63
		}
		for tagSet := uint8(shape.GuardTags >> shift); tagSet != 0 && !isCovered; tagSet &= tagSet - 1 {
			tagIndex := bits.TrailingZeros8(tagSet)
			tag, index := tags[tagIndex].Decode(), typeIndex+1+uint64(tagIndex)
			if tagIndex >= int(shape.EventTagCount) {
				index = t.findChain(tag)
			}
			for index >= typeIndex {
				index = t.getPrevious(index)
			}
			isCovered = w.coversList(margin, tag, index, checked)
		}
		if !isCovered {
			return false
		}
	}
	return true
}

// coversList reports whether margin covers the weight of the events with tag, from checked up to head, which is in its chain.
func (w *Window) coversList(margin uint64, tag protocol.Fingerprint, head uint64, checked rangeStart) bool {
	if cache := w.caches.findCache(tag); cache != nil && head >= checked.postingIndex {
		w.scanCost = 0
		w.extendCache(cache, tag, head, checked.postingIndex)
		// The count of the whole cache needs no search.
		maxCount := margin / max(cache.maxMagnitude, 1)
		if w.scanCost <= w.ScanLimit && (uint64(len(cache.all.older)+len(cache.all.newer)) <= maxCount || cache.all.sumEvents(checked.after).total.Count <= maxCount) {
			return true
		}
	}
	return w.postings.coversChain(margin, tag, head, checked.postingIndex)
}

// coversChain reports whether margin covers the weight of the postings of tag, from index down to lowest. It gives up after maxLinkCount.
func (t *postingTable) coversChain(margin uint64, tag protocol.Fingerprint, index, lowest uint64) bool {
	for count := 0; index >= lowest; count, index = count+1, t.getPrevious(index) {
		entry, weight := t.getElement(index), uint64(0)
		if entry.fingerprint == tag {
			weight = max(entry.getMagnitude(), 1)
		}
		if count == maxLinkCount || weight > margin {
			return false
		}
		margin -= weight
	}
	return true
}
