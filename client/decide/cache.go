package decide

import (
	"slices"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	defaultCacheItemCount = 1 << 17
	// probationShare is the inverse of the part of the cache that holds new entries.
	probationShare = 16
	// minProtectedEventCount is the size from which an entry is worth keeping after one use.
	minProtectedEventCount = 2
)

// cache holds entries in two rings. A new entry passes through probation, so
// that a stream of items that are used once and cheap to read again does not
// evict the long histories in protected. The entries of unfinished decisions
// are pinned: a second entry for one item would be safe, but would conflict.
type cache struct {
	entries              map[uint64]*entry
	probation, protected ring
}

func newCache(capacity int) cache {
	probationCapacity := max(1, capacity/probationShare)
	return cache{
		entries:   map[uint64]*entry{},
		probation: ring{capacity: probationCapacity},
		protected: ring{capacity: max(1, capacity-probationCapacity)},
	}
}

func (c *cache) getEntry(item Item) *entry {
	key := tagstorev1.HashTags(item.tags)
	cached := c.entries[key+item.fold.id]
	if cached != nil && cached.fold == item.fold && containsAll(cached.tags, item.tags) && containsAll(item.tags, cached.tags) {
		cached.isRecentlyUsed = true
		return cached
	}
	// The tags may be a slice of the command, which the caller can reuse after the call.
	item.tags = slices.Clone(item.tags)
	added := &entry{Item: item, key: key, version: version{state: item.fold.initial}}
	c.entries[key+item.fold.id] = added
	c.retireEntry(c.probation.replaceOldest(added))
	return added
}

// retireEntry protects or forgets an entry that is in neither ring.
func (c *cache) retireEntry(item *entry) {
	if item != nil && (item.isRecentlyUsed || item.eventCount >= minProtectedEventCount) {
		item = c.protectEntry(item)
	}
	switch {
	case item == nil:
	case item.pinCount > 0:
		item.isEvicted = true
	case c.entries[item.key+item.fold.id] == item:
		delete(c.entries, item.key+item.fold.id)
	}
}

// pinEntries returns the entries of items, which stay cached until unpinEntries.
func (c *cache) pinEntries(items []Item) []*entry {
	entries := make([]*entry, len(items))
	for i, item := range items {
		entries[i] = c.getEntry(item)
		entries[i].pinCount++
	}
	return entries
}

func (c *cache) unpinEntries(entries []*entry) {
	for _, item := range entries {
		if item.pinCount--; item.pinCount == 0 && item.isEvicted {
			item.isEvicted = false
			c.retireEntry(item)
		}
	}
}

// protectEntry adds item to the protected ring and returns the entry that the
// second-chance algorithm evicts, if any.
func (c *cache) protectEntry(item *entry) *entry {
	for {
		item.isRecentlyUsed = false
		if item = c.protected.replaceOldest(item); item == nil || !item.isRecentlyUsed {
			return item
		}
	}
}

// ring is a FIFO queue of fixed capacity.
type ring struct {
	entries     []*entry
	capacity    int
	oldestIndex int
}

// replaceOldest adds item and returns the entry that it displaced, if any.
func (r *ring) replaceOldest(item *entry) *entry {
	if len(r.entries) < r.capacity {
		r.entries = append(r.entries, item)
		return nil
	}
	oldest := r.entries[r.oldestIndex]
	r.entries[r.oldestIndex] = item
	r.oldestIndex = (r.oldestIndex + 1) % r.capacity
	return oldest
}

func containsAll(tags, subset []string) bool {
	return !slices.ContainsFunc(subset, func(tag string) bool { return !slices.Contains(tags, tag) })
}
