package cursor

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/wildgate/tagstore/dcb"
)

// maxGenerationSize bounds each of the two generations of Received. The older one is dropped as a whole.
const maxGenerationSize = 1 << 17

// Received remembers the positions that a restored or recovered cluster has returned to one client,
// to tell them from those that the application has kept from a lost history. A busy client receives
// most numbers at some time, so a position counts only for the tags for which it was returned.
//
// It is safe for concurrent use.
type Received struct {
	seed maphash.Seed

	mutex          sync.Mutex
	sharedPosition uint64
	newer, older   map[scopedPosition]bool
}

type scopedPosition struct{ position, scope uint64 }

// NewReceived returns an empty set.
func NewReceived() *Received {
	return &Received{seed: maphash.MakeSeed(), newer: map[scopedPosition]bool{}}
}

// SetSharedPosition records that all histories of the cluster are equal through position.
func (r *Received) SetSharedPosition(position uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sharedPosition = position
}

// RecordPositions records the positions of an answer about items.
func (r *Received) RecordPositions(items []dcb.QueryItem, positions ...uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, item := range expandMatchAll(items) {
		scope := r.hashScope(item)
		for _, position := range positions {
			r.addEntry(scopedPosition{position, scope})
		}
	}
}

// RecordPage records the positions from which a reader can continue after page, in either direction.
func (r *Received) RecordPage(items []dcb.QueryItem, page *dcb.ReadPage) {
	r.RecordPositions(items, page.Position, page.Head)
	if count := len(page.Events); count > 0 {
		r.RecordPositions(items, page.Events[0].Position, page.Events[count-1].Position)
	}
}

// ContainsAll reports whether each position of request is shared by all histories or was recorded.
func (r *Received) ContainsAll(request any) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for used := range iterateUsages(request, r.sharedPosition) {
		for _, item := range expandMatchAll(used.items) {
			if !r.containsPosition(used.position, item) && (used.field != beforeField || !r.containsPosition(used.position+1, item)) {
				return false
			}
		}
	}
	return true
}

// containsPosition also accepts an answer about one of the item's tags, which covers the item.
func (r *Received) containsPosition(position uint64, item dcb.QueryItem) bool {
	hasEntry := func(scope uint64) bool {
		entry := scopedPosition{position, scope}
		if r.older[entry] {
			r.addEntry(entry) // A position that is in use does not expire.
		}
		return r.newer[entry]
	}
	return hasEntry(r.hashScope(item)) || slices.ContainsFunc(item.Tags, func(tag string) bool { return hasEntry(maphash.String(r.seed, tag)) })
}

func (r *Received) addEntry(entry scopedPosition) {
	if len(r.newer) >= maxGenerationSize {
		r.newer, r.older = map[scopedPosition]bool{}, r.newer
	}
	r.newer[entry] = true
}

// hashScope identifies the tags of item in any order, or its types if it has no tags.
func (r *Received) hashScope(item dcb.QueryItem) (scope uint64) {
	names := item.Tags
	if len(names) == 0 {
		names, scope = item.Types, 1
	}
	for _, name := range names {
		scope += maphash.String(r.seed, name)
	}
	return scope
}

func expandMatchAll(items []dcb.QueryItem) []dcb.QueryItem {
	if len(items) == 0 {
		return []dcb.QueryItem{{}}
	}
	return items
}
