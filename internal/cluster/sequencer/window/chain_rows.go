package window

import (
	"math/bits"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/prefetch"
)

// This file has the counterparts of Prefetch, Check and Commit for a protocol.ChainRow that is an append.

// PrefetchChainRow adds the slots and the boundary that row needs to PrefetchQueue.
func (w *Window) PrefetchChainRow(c *protocol.ChainRows, row *protocol.ChainRow, key protocol.Fingerprint, eventTags []protocol.EncodedName) {
	addresses := append(w.PrefetchQueue.Addresses, prefetch.GetAddress(findSlot(w.keys.slots, key)))
	for index := range eventTags {
		addresses = append(addresses, prefetch.GetAddress(findSlot(w.postings.slots, eventTags[index].Decode())))
	}
	shape := c.GetShape(row)
	if shape.GuardCount > 0 && row.Guards[0].MaxCount > maxWalkedCount {
		addresses = append(addresses, prefetch.GetAddress(w.histories.findHistory(c.GetFirstGuardTag(row))))
	}
	for guards := shape.OtherGuards; guards != 0; guards &= guards - 1 {
		addresses = append(addresses, w.boundaries.getAddress(row.Guards[bits.TrailingZeros8(guards)].Checked))
	}
	w.PrefetchQueue.Addresses = addresses
}

// PrefetchChainGuards is a hint that rows of c, whose slots are loaded, are decided after the next skippedCount.
func (w *Window) PrefetchChainGuards(skippedCount int, c *protocol.ChainRows, rows []protocol.ChainRow) {
	const postingsPerRow = 3
	w.prefetchTails(skippedCount, len(rows), len(rows)*postingsPerRow)
	addresses, t := w.PrefetchQueue.Addresses, &w.postings
	for index := range rows {
		// The first guard is usually the one with events in flight.
		row := &rows[index]
		if shape, maxCount := c.GetShape(row), row.Guards[0].MaxCount; shape.GuardCount > 0 && maxCount > 0 {
			if tag := c.GetFirstGuardTag(row); maxCount <= maxWalkedCount {
				addresses = append(addresses, t.links.getAddress(t.getSlotHead(*findSlot(t.slots, tag))))
			} else if indexes := w.histories.findHistory(tag).indexes; maxCount < uint64(len(indexes)) {
				addresses = append(addresses, prefetch.GetAddress(&indexes[uint64(len(indexes))-maxCount-1]), prefetch.GetAddress(&indexes[len(indexes)-1]))
			}
		}
	}
	w.PrefetchQueue.Addresses = addresses
}

// CheckChainRow reports whether Check is certain to pass the row at index of c, if its dependencies have committed.
func (w *Window) CheckChainRow(c *protocol.ChainRows, index int) bool {
	w.PrefetchQueue.StartBurst()
	row := &c.Rows[index]
	if row.MinChecked < w.Start() || row.MaxChecked > w.Head() || w.keys.findLatest(c.Identities[index].GetKey()) != nil {
		return false
	}
	shape, tags := c.GetShape(row), c.Tags[row.TagOffset:]
	guards := shape.OtherGuards
	if row.MinChecked < w.tombstonePosition {
		guards |= shape.ErasureGuards
	}
	for ; guards != 0; guards &= guards - 1 {
		guardIndex := bits.TrailingZeros8(guards)
		guard := &row.Guards[guardIndex]
		lowest, tagSet := w.findPostingAfter(guard.Checked), shape.GuardTags[guardIndex]
		for !w.hasAtMostPostings(tags[bits.TrailingZeros8(tagSet)].Decode(), lowest, guard.MaxCount) {
			if tagSet &= tagSet - 1; tagSet == 0 {
				return false
			}
		}
	}
	return true
}

// CommitChainRow is Commit for the row at index of c.
func (w *Window) CommitChainRow(c *protocol.ChainRows, index int) {
	row, identity, location := &c.Rows[index], &c.Identities[index], w.boundaries.end<<8
	w.keys.insertPosting(identity.GetKey(), location, int64(identity.GetDigest()))
	shape := c.GetShape(row)
	w.postings.insertPosting(shape.EventType, location, row.Quantity)
	tags := c.GetEventTags(row)
	for tagIndex := range tags {
		location++
		tag := tags[tagIndex].Decode()
		if w.insertTag(tag, location, row.Quantity); shape.GuardTags[0]>>(tagIndex%8)&1 != 0 && row.Guards[0].MaxCount > maxWalkedCount {
			w.extendHistory(tag)
		}
	}
	if w.pushBoundary(row.Quantity); w.isOverfull(0) {
		w.evictEvents()
	}
}
