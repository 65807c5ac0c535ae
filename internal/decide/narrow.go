package decide

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// A narrow item lies inside the route, as (customer AND show) does inside (show). It has
// only events that the executor has folded into the route. So the tag filter and the
// stored versions usually give its state at the route's position, without a read.

// maxGapCount bounds the concurrent reads of one route's history.
const maxGapCount = 6

// A backfill only saves the reads of narrow items, and all routes of a new owner need one at the same time. So each request for a
// narrow item allows backfillEventsPerRequest events, and a page is read once those add up to the history or to maxBackfillPageCost.
const backfillEventsPerRequest, maxBackfillPageCost = 2, 2048

// tracking is the state of a route in the tag filter.
type tracking struct {
	id uint64
	// gaps has the events that the filter lacks, because a note or snapshot has skipped them. It is sorted.
	gaps []*gap
	// allowedEventCount is the number of events that backfills may still read. It is negative after a larger page.
	allowedEventCount int
}

// gap is the nonempty range (after, through].
type gap struct {
	tracking       *tracking
	after, through uint64
	isReading      bool
	// cost is what the read in flight has taken from allowedEventCount.
	cost int
}

func (t *tracking) hasGap() bool { return len(t.gaps) > 0 }

// skipEvents does nothing if t is nil.
func (t *tracking) skipEvents(after, through uint64) {
	switch {
	case t == nil || after >= through:
	case t.hasGap():
		last := t.gaps[len(t.gaps)-1]
		last.through = max(last.through, through)
	default:
		t.gaps = append(t.gaps, &gap{tracking: t, after: after, through: through})
	}
}

// deriveFromRoute reports whether item, which has no tentative writes, is as current as route.
func (s *itemStore) deriveFromRoute(route, item *entry) bool {
	if s.filter.isTracking(route) {
		s.requestBackfills(route)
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

func (s *itemStore) requestBackfills(route *entry) {
	t, cost := route.tracking, int(min(route.committed.eventCount, maxBackfillPageCost))
	if !t.hasGap() {
		return
	}
	t.allowedEventCount = min(t.allowedEventCount+backfillEventsPerRequest, maxGapCount*maxBackfillPageCost)
	for _, g := range t.gaps {
		if !g.isReading && t.allowedEventCount >= cost {
			g.isReading, g.cost, t.allowedEventCount = true, cost, t.allowedEventCount-cost
			s.sendRequest(&Read{entries: []*entry{route}, backfill: g, IsBulk: s.now < s.reader.bulkUntil, Request: dcb.ReadRequest{
				Query: dcb.Query{Items: []dcb.QueryItem{route.toQueryItem()}, IncludesErasures: true}, After: g.after, Head: g.through,
			}})
		}
	}
}

// applyBackfill narrows a gap, and divides a long one. The next decision that needs the filter requests the next page.
func (s *itemStore) applyBackfill(r *Read) {
	route, g, t := r.entries[0], r.backfill, r.backfill.tracking
	if g.isReading = false; r.Err != nil || route.tracking != t {
		return
	}
	t.allowedEventCount -= max(len(r.Page.Events)-g.cost, 0)
	stamp := s.takeStamp()
	for i := range r.Page.Events {
		s.filter.addEvent(route, &r.Page.Events[i].Event, stamp)
	}
	index := slices.Index(t.gaps, g)
	if g.after = r.Page.Position; g.after >= g.through {
		t.gaps = slices.Delete(t.gaps, index, index+1)
	} else if r.Page.HasMore {
		s.reader.bulkUntil = s.now + time.Second
		if middle := (g.after + g.through) / 2; middle > g.after && len(t.gaps) < maxGapCount {
			t.gaps, g.through = slices.Insert(t.gaps, index+1, &gap{tracking: t, after: middle, through: g.through}), middle
		}
	}
}
