package decide

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// A narrow item lies inside the route, as (customer AND show) does inside (show). It has
// only events that the executor has folded into the route. So the tag filter and the
// stored versions usually give its state at the route's position, without a read.

// tracking is the state of a route in the tag filter.
type tracking struct {
	id uint64
	// The filter lacks the events in (gapAfter, gapThrough], which a note or snapshot has skipped.
	gapAfter, gapThrough uint64
	isReading            bool
}

func (t *tracking) hasGap() bool { return t.gapAfter < t.gapThrough }

// skipEvents does nothing if t is nil.
func (t *tracking) skipEvents(after, through uint64) {
	if t == nil {
		return
	}
	if !t.hasGap() {
		t.gapAfter = after
	}
	t.gapThrough = through
}

// deriveFromRoute reports whether item, which has no tentative writes, is as current as route.
func (s *itemStore) deriveFromRoute(route, item *entry) bool {
	if t := route.tracking; s.filter.isTracking(route) && t.hasGap() && !t.isReading {
		t.isReading = true
		s.sendRequest(&Read{entries: []*entry{route}, backfill: t, IsBulk: s.now < s.reader.bulkUntil, Request: dcb.ReadRequest{
			Query: dcb.Query{Items: []dcb.QueryItem{route.toQueryItem()}}, After: t.gapAfter, Head: t.gapThrough,
		}})
	}
	known, isKnown := s.filter.findVersion(route, item)
	// A decision waits for a stale route anyway, and asks again.
	if !isKnown || route.isStale() {
		return isKnown
	}
	if known.eventCount != item.committed.eventCount {
		known.id = s.takeStamp()
	}
	s.adoptVersion(item, known, route.position)
	item.loadedAt = max(item.loadedAt, route.loadedAt)
	return true
}

// applyBackfill narrows a gap. The next decision that needs the filter requests the next page.
func (s *itemStore) applyBackfill(r *Read) {
	route, t := r.entries[0], r.backfill
	if t.isReading = false; r.Err != nil || route.tracking != t {
		return
	}
	stamp := s.takeStamp()
	for i := range r.Page.Events {
		s.filter.addEvent(route, &r.Page.Events[i].Event, stamp)
	}
	if t.gapAfter = r.Page.Position; r.Page.HasMore {
		s.reader.bulkUntil = s.now + time.Second
	}
}
