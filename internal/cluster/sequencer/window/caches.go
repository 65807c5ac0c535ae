package window

import (
	"maps"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A list is the events with one tag or one type. Guards sum a short list by
// walking its chain. This file caches the running totals of the long ones, so
// that each of their postings is visited once, and only if a guard needs it.

// maxCacheCount bounds the retained caches. A further one serves one guard.
const maxCacheCount = 1 << 14

type listCaches struct {
	byList map[protocol.Fingerprint]*listCache
	// mayHaveCache has a bit for each element of byList, which spares short lists the map.
	mayHaveCache [1 << 9]uint64
	// extended has caches of byList to which each new posting is added at once, while it is in the processor's cache.
	extended [1 << 7]struct {
		list  protocol.Fingerprint
		cache *listCache
	}
	// sweptStart is the start of the postings at the latest sweep.
	sweptStart uint64
	// recent is scratch space for extendCache.
	recent []uint64
}

// listCache holds the list's events whose postings are in (tail, head].
type listCache struct {
	// tail is where the walk of the list's chain continues.
	head, tail uint64
	isUsed     bool
	// maxMagnitude bounds the absolute quantities.
	maxMagnitude uint64
	all          runningTotals
	// byType is nil while every event has firstType.
	byType    map[protocol.Fingerprint]*runningTotals
	firstType protocol.Fingerprint
}

func (c *listCaches) markList(list protocol.Fingerprint) {
	c.mayHaveCache[list.Low/64%uint64(len(c.mayHaveCache))] |= 1 << (list.Low % 64)
}

// findCache returns the cache of list, or nil.
func (c *listCaches) findCache(list protocol.Fingerprint) *listCache {
	if c.mayHaveCache[list.Low/64%uint64(len(c.mayHaveCache))]&(1<<(list.Low%64)) == 0 {
		return nil
	}
	return c.byList[list]
}

func (c *listCaches) createCache(list protocol.Fingerprint, head uint64) *listCache {
	cache := &listCache{head: head, tail: head}
	if len(c.byList) < maxCacheCount {
		c.byList[list] = cache
		c.markList(list)
	}
	return cache
}

// minExtendedCount is the number of new postings in one extension from which a cache is extended by each insertion.
const minExtendedCount = 32

// updateExtendedCaches adds the tags from posting index to the end, which are in one page, to the caches that are extended by each insertion.
func (w *Window) updateExtendedCaches(index uint64) {
	t, extended := &w.postings, &w.caches.extended
	postings := t.tail[index%pageLength:][:t.end-index]
	for offset := range postings {
		entry := &postings[offset]
		if slot := &extended[entry.fingerprint.High%uint64(len(extended))]; slot.list == entry.fingerprint && slot.cache != nil && entry.getTypeDistance() > 0 && index+uint64(offset) > slot.cache.head {
			slot.cache.head = index + uint64(offset)
			slot.cache.addEvent(entry, t.getEventType(slot.cache.head))
		}
	}
}

// extendCache makes cache cover the postings from lowest to head. If the scan
// budget ends first, a later call continues from what this one has covered.
func (w *Window) extendCache(cache *listCache, list protocol.Fingerprint, head, lowest uint64) {
	t, recent := &w.postings, w.caches.recent[:0]
	if tail := w.walkChain(list, head, max(cache.head+1, t.start), func(index uint64, _ *posting) bool {
		recent = append(recent, index)
		return true
	}); tail > cache.head {
		// The postings in between are evicted, or too many.
		*cache = listCache{tail: tail}
	}
	for _, index := range slices.Backward(recent) {
		cache.addEvent(t.getElement(index), t.getEventType(index))
	}
	if slot := &w.caches.extended[list.High%uint64(len(w.caches.extended))]; len(recent) >= minExtendedCount {
		slot.list, slot.cache = list, cache
	}
	cache.head, cache.isUsed, w.caches.recent = head, true, recent
	cache.tail = w.walkChain(list, cache.tail, lowest, func(index uint64, entry *posting) bool {
		cache.addEvent(entry, t.getEventType(index))
		return true
	})
}

func (c *listCache) addEvent(entry *posting, eventType protocol.Fingerprint) {
	if c.all.latestPosition == 0 {
		c.firstType = eventType
	}
	if c.byType == nil && eventType != c.firstType {
		c.byType = map[protocol.Fingerprint]*runningTotals{c.firstType: c.all.cloneTotals()}
	}
	c.all.addEvent(entry)
	c.maxMagnitude = max(c.maxMagnitude, entry.getMagnitude())
	if c.byType != nil {
		totals := c.byType[eventType]
		if totals == nil {
			totals = &runningTotals{}
			c.byType[eventType] = totals
		}
		totals.addEvent(entry)
	}
}

func (c *listCache) sumEvents(types []protocol.Fingerprint, after uint64) (result matches) {
	if len(types) == 0 || c.byType == nil && slices.Contains(types, c.firstType) {
		return c.all.sumEvents(after)
	}
	for _, eventType := range types {
		if totals := c.byType[eventType]; totals != nil {
			result = result.mergeMatches(totals.sumEvents(after))
		}
	}
	return result
}

// sweepCaches drops the caches that no guard has used since the previous sweep,
// and the events at or before position from the others.
func (c *listCaches) sweepCaches(position uint64) {
	maps.DeleteFunc(c.byList, func(_ protocol.Fingerprint, cache *listCache) bool { return !cache.isUsed })
	clear(c.mayHaveCache[:])
	clear(c.extended[:])
	for list, cache := range c.byList {
		c.markList(list)
		cache.isUsed = false
		cache.all.trimThrough(position)
		maps.DeleteFunc(cache.byType, func(_ protocol.Fingerprint, totals *runningTotals) bool {
			totals.trimThrough(position)
			return totals.latestPosition <= position
		})
	}
}
