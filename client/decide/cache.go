package decide

import (
	"slices"
)

const (
	defaultCacheItemCount = 1 << 17
	// minKeptEventCount is the size from which an entry is worth keeping after one use.
	minKeptEventCount = 2
)

// cache holds the entries of unfinished decisions, and a bounded number of
// others. A second entry for an item in use would be safe, but would conflict.
// Items that are used once and cheap to read again are dropped at once, so that
// a stream of them does not evict long histories.
type cache struct {
	entries map[uint64]*entry
	// kept is a ring of at most capacity entries, evicted by the second-chance algorithm.
	kept                  []*entry
	capacity, oldestIndex int
}

func newCache(capacity int) cache { return cache{entries: map[uint64]*entry{}, capacity: capacity} }

func (item Item) getCacheKey() uint64 { return item.key + item.fold.id }

// pinEntry returns the entry of item, which stays cached until unpinEntry.
func (c *cache) pinEntry(item Item) *entry {
	cached := c.entries[item.getCacheKey()]
	if cached != nil && cached.fold == item.fold && containsAll(cached.tags, item.tags) && containsAll(item.tags, cached.tags) {
		cached.isRecentlyUsed = true
		cached.pinCount++
		return cached
	}
	added := &entry{Item: item, version: version{state: item.fold.initial}, pinCount: 1}
	// The tags may be a slice of the command, which the caller can reuse after the call.
	added.tags = append(added.inlineTags[:0], item.tags...) //nolint:gocritic // inlineTags is only the memory of tags.
	c.entries[item.getCacheKey()] = added
	return added
}

func (c *cache) unpinEntry(item *entry) {
	item.pinCount--
	if !item.isKept && (item.isRecentlyUsed || item.isReadOnly || item.eventCount >= minKeptEventCount) {
		c.keepEntry(item)
	}
	c.dropIfUnused(item)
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
	if key := item.getCacheKey(); !item.isKept && item.pinCount == 0 && c.entries[key] == item {
		delete(c.entries, key)
	}
}

func containsAll(tags, subset []string) bool {
	return !slices.ContainsFunc(subset, func(tag string) bool { return !slices.Contains(tags, tag) })
}
