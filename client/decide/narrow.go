package decide

import "slices"

// An item that lies inside the route, as (customer AND show) does inside (show),
// has only events that the engine has folded into the route. So the tag filter and
// the stored versions usually give its state at the route's position, without a read.

// findExtraTag returns the only tag that item has beyond those of route.
func (item Item) findExtraTag(route *entry) (extraTag string, exists bool) {
	for _, tag := range item.tags {
		if slices.Contains(route.tags, tag) {
			continue
		}
		if exists {
			return "", false
		}
		extraTag, exists = tag, true
	}
	return extraTag, exists
}

func (f *tagFilter) findNarrowKey(route *entry, item Item) (key narrowKey, exists bool) {
	if !item.fold.isInternable || !f.isTracking(route) || !item.isSubsetOf(route.Item) {
		return narrowKey{}, false
	}
	tag, exists := item.findExtraTag(route)
	return f.states.hashTag(route, tag), exists
}

// findVersion returns the version of item at the position of route, if it is known.
func (f *tagFilter) findVersion(route *entry, item Item) (known version, isKnown bool) {
	if f.provesEmpty(route, item) {
		return version{state: item.fold.initial}, true
	}
	if key, exists := f.findNarrowKey(route, item); exists {
		return f.states.findVersion(key, item.fold)
	}
	return version{}, false
}

// deriveFromRoute reports whether item is as current as the route of d, and so needs no read.
func (e *engine) deriveFromRoute(d *decision, item *entry) bool {
	route := d.route
	if item == route || d.original != nil || item.staleAt > 0 || len(item.tentative) > 0 {
		return false
	}
	known, isKnown := e.filter.findVersion(route, item.Item)
	// d waits for a stale route anyway, and asks again.
	if !isKnown || route.isStale() {
		return isKnown
	}
	if route.position > item.position {
		if known.eventCount != item.eventCount {
			item.setVersion(known, route.position)
			// The item may itself be a route, and the filter lacks the events that it skips.
			item.trackingID = 0
		}
		item.position = route.position
	}
	item.loadedAt, item.refreshedAt = max(item.loadedAt, route.loadedAt), max(item.refreshedAt, route.refreshedAt)
	return true
}

// storeNarrowVersion runs when the commit of m has advanced its entry i.
func (e *engine) storeNarrowVersion(m *member, i int) {
	item, route, committed := m.decision.entries[i], m.decision.route, &m.effects[i]
	if !item.isInsideRoute || committed.writeCount == 0 {
		return
	}
	if key, exists := e.filter.findNarrowKey(route, item.Item); exists {
		// Only the new items of a dominant key justify more memory.
		mayGrow := committed.eventCount == uint64(committed.writeCount) && route.key == e.balancer.dominantKey
		e.filter.states.storeVersion(key, foldVersion{item.fold, committed.version}, m.stamp, mayGrow)
	}
}
