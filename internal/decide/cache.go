package decide

import (
	"slices"
	"unsafe"
)

const (
	// minKeptEventCount is the size from which an entry is worth keeping after one use.
	minKeptEventCount = 2
	// A narrow item usually follows from its route, so keeping it saves little.
	minKeptNarrowEventCount = 8
)

// cache holds the entries that are in use, and a bounded number of others. A second
// entry for an item in use would be safe, but would conflict. Items that are used once and
// cheap to read again are dropped at once, so that a stream of them does not evict long histories.
type cache struct {
	// Items with several tags are mostly short-lived. Their own table stays small enough for the CPU's cache.
	entries, multiTagEntries hashTable[entry]
	// kept is a ring of at most capacity entries, evicted by the second-chance algorithm.
	kept                  []*entry
	capacity, oldestIndex int
	freeEntries           freeList[entry]
}

func hashItem(item *Item) uint64 { return item.Key + uint64(uintptr(unsafe.Pointer(item.Fold))) }

func newCache(capacity int, seed uint64) cache {
	return cache{entries: newHashTable[entry](seed), multiTagEntries: newHashTable[entry](seed), capacity: capacity}
}

func (c *cache) selectTable(item *Item) *hashTable[entry] {
	if len(item.Tags) > 1 {
		return &c.multiTagEntries
	}
	return &c.entries
}

func (c *cache) findEntry(item Item) *entry {
	cached := c.selectTable(&item).getValue(hashItem(&item))
	if cached != nil && cached.Fold == item.Fold && (slices.Equal(cached.Tags, item.Tags) || containsAll(cached.Tags, item.Tags) && containsAll(item.Tags, cached.Tags)) {
		return cached
	}
	return nil
}

// pinEntry returns the entry of item, which stays cached until unpinEntry.
func (c *cache) pinEntry(item Item) *entry {
	if cached := c.findEntry(item); cached != nil {
		cached.isRecentlyUsed, cached.isReused = true, true
		cached.pinCount++
		return cached
	}
	added := c.freeEntries.take()
	added.Item, added.committed.state, added.pinCount = item, item.Fold.Initial, 1
	// The tags may be a slice of the command, which must not stay in memory.
	added.Tags = append(added.inlineTags[:0], item.Tags...) //nolint:gocritic // inlineTags is only the memory of Tags.
	c.selectTable(&item).swapValue(hashItem(&item), added)
	return added
}

func (c *cache) unpinEntry(item *entry) {
	item.pinCount--
	assert(item.pinCount >= 0, "an entry was unpinned more often than pinned")
	if !item.isKept && item.isCacheable() {
		c.keepEntry(item)
	}
	c.dropIfUnused(item)
}

// recycleEntries takes a member that has committed on its decision's first run, and to which nothing refers any more.
// An implied item that no other decision has used then has no other reference either. Most commands have one.
func (c *cache) recycleEntries(m *Append) {
	for i := range m.effects {
		item := m.effects[i].entry
		isReferenced := item.pinCount > 0 || item.isKept || item.isReused || item.isReading || item.slotNumber != 0 || item.copies != nil
		if m.effects[i].isImplied && !isReferenced {
			c.freeEntries.put(item)
		}
	}
}

func (item *entry) isCacheable() bool {
	switch {
	case item.before != 0:
		return false
	case item.isNarrow:
		return item.committed.eventCount >= minKeptNarrowEventCount
	}
	return item.isRecentlyUsed || item.isReadOnly || item.tracking != nil || item.committed.eventCount >= minKeptEventCount
}

func (c *cache) keepEntry(item *entry) {
	item.isKept = true
	if len(c.kept) < c.capacity {
		c.kept = append(c.kept, item)
		return
	}
	for {
		slot := &c.kept[c.oldestIndex]
		c.oldestIndex = (c.oldestIndex + 1) % c.capacity
		oldest := *slot
		if !oldest.isRecentlyUsed {
			*slot, oldest.isKept = item, false
			c.dropIfUnused(oldest)
			return
		}
		oldest.isRecentlyUsed = false
	}
}

func (c *cache) dropIfUnused(item *entry) {
	if item.isKept || item.pinCount > 0 {
		return
	}
	if entries, hash := c.selectTable(&item.Item), hashItem(&item.Item); entries.getValue(hash) == item {
		entries.deleteValue(hash)
	}
}
