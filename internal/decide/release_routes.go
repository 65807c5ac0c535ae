package decide

import (
	"cmp"
	"slices"
)

// ReleaseRoutes stops at either bound, since the executor serves no command meanwhile.
const maxReleasedRouteCount, maxReleasedBytes = 4096, 4 << 20

// RouteSnapshot is the Snapshot of the item with Key.
type RouteSnapshot struct {
	Key uint64
	Snapshot
}

// ReleaseRoutes takes the routes whose Item.Key isSelected accepts, and which other processes write from now on. It returns
// their states, the longest history first. A later decision on such a route reads the events after its cached state.
func (e *Executor) ReleaseRoutes(isSelected func(key uint64) bool) (snapshots []RouteSnapshot) {
	var routes []*entry
	for _, table := range []*hashTable[entry]{&e.items.cache.entries, &e.items.cache.multiTagEntries} {
		for _, slot := range table.slots {
			item := slot.value
			if item == nil || !item.isRoute || !isSelected(item.Key) {
				continue
			}
			if len(item.tentative) == 0 {
				item.staleAt = e.clock
			}
			if item.position > 0 && item.incompleteReadCount == 0 && !item.isInsidePage {
				routes = append(routes, item)
			}
		}
	}
	slices.SortFunc(routes, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(b.committed.eventCount, a.committed.eventCount), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Fold.CodeHash, b.Fold.CodeHash))
	})
	byteCount := 0
	for _, item := range routes[:min(len(routes), maxReleasedRouteCount)] {
		if snapshot, exists := e.items.encodeSnapshot(item); exists {
			snapshots = append(snapshots, RouteSnapshot{item.Key, snapshot})
			if byteCount += len(snapshot.Data); byteCount >= maxReleasedBytes {
				break
			}
		}
	}
	return snapshots
}
