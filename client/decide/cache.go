package decide

import (
	"slices"
)

const (
	defaultCacheItemCount = 1 << 17
	// minKeptEventCount is the size from which an entry is worth keeping after one use.
	minKeptEventCount = 2
	// An item inside its route is read again at each use, so keeping it saves only the events.
	minKeptNarrowEventCount = 8
)

// cache holds the entries of unfinished decisions, and a bounded number of
// others. A second entry for an item in use would be safe, but would conflict.
// Items that are used once and cheap to read again are dropped at once, so that
// a stream of them does not evict long histories.
type cache struct {
	// Items with several tags are mostly short-lived. Their own map stays small enough for the CPU's cache.
	entries, narrowEntries map[uint64]*entry
	// kept is a ring of at most capacity entries, evicted by the second-chance algorithm.
	kept                  []*entry
	capacity, oldestIndex int
}

func newCache(capacity int) cache {
	return cache{entries: map[uint64]*entry{}, narrowEntries: map[uint64]*entry{}, capacity: capacity}
}

func (c *cache) selectMap(item *Item) map[uint64]*entry {
	if len(item.tags) > 1 {
		return c.narrowEntries
	}
	return c.entries
}

func (item Item) getCacheKey() uint64 { return item.key + item.fold.id }

// findEntry returns nil, or an entry with the same key as item.
func (c *cache) findEntry(item *Item) *entry { return c.selectMap(item)[item.getCacheKey()] }

// pinEntry returns the entry of item, which stays cached until unpinEntry.
func (c *cache) pinEntry(item Item) *entry {
	cached := c.findEntry(&item)
	if cached != nil && cached.fold == item.fold && hasSameTags(cached.tags, item.tags) {
		cached.isRecentlyUsed = true
		cached.pinCount++
		return cached
	}
	added := &entry{Item: item, version: version{state: item.fold.initial}, pinCount: 1}
	// The tags may be a slice of the command, which the caller can reuse after the call.
	added.tags = append(added.inlineTags[:0], item.tags...) //nolint:gocritic // inlineTags is only the memory of tags.
	c.selectMap(&item)[item.getCacheKey()] = added
	return added
}

func (c *cache) unpinEntry(item *entry) {
	item.pinCount--
	if !item.isKept && item.isWorthKeeping() {
		c.keepEntry(item)
	}
	c.dropIfUnused(item)
}

func (item *entry) isWorthKeeping() bool {
	if item.isInsideRoute {
		return item.eventCount >= minKeptNarrowEventCount
	}
	return item.isRecentlyUsed || item.isReadOnly || item.trackingID != 0 || item.eventCount >= minKeptEventCount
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
	if entries, key := c.selectMap(&item.Item), item.getCacheKey(); entries[key] == item {
		delete(entries, key)
	}
}

func hasSameTags(tags, others []string) bool {
	return slices.Equal(tags, others) || containsAll(tags, others) && containsAll(others, tags)
}

func containsAll(tags, subset []string) bool {
	return !slices.ContainsFunc(subset, func(tag string) bool { return !slices.Contains(tags, tag) })
}
