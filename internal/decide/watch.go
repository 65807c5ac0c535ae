package decide

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// Every writer of a route waits while the holder of its lock reads narrow items. So a decision loads those while it
// waits for the lock, and watches their tags: the route's later events with such a tag then advance the item without a read.

// maxWatchedEventCount bounds the events of a watch. An item that lacks earlier ones is read.
const maxWatchedEventCount = 16

// watchSet has the watches of one route, by tag.
type watchSet struct {
	watches map[string]*watch
	// The set has seen the route's events from the position after through its version with eventCount.
	after, eventCount uint64
}

// watch has the events with tag that its set has seen, and that follow the position after.
type watch struct {
	tag       string
	after     uint64
	events    []dcb.SequencedEvent
	userCount int
}

// syncWatches returns nil if item has no watches. They restart at its position if a note or a reordered reply has skipped events.
func (item *entry) syncWatches() *watchSet {
	set := item.watchSet
	if set != nil && set.eventCount != item.committed.eventCount {
		set.after, set.eventCount = item.position, item.committed.eventCount
	}
	return set
}

// addEvent takes the next committed event of the route.
func (set *watchSet) addEvent(event *dcb.Event, position uint64) {
	set.eventCount++
	for _, tag := range event.Tags {
		w := set.watches[tag]
		// An event may repeat a tag.
		if w == nil || len(w.events) > 0 && w.events[len(w.events)-1].Position == position {
			continue
		}
		if len(w.events) == maxWatchedEventCount {
			w.after = w.events[0].Position
			w.events = w.events[1:]
		}
		w.events = append(w.events, dcb.SequencedEvent{Event: *event, Position: position})
	}
}

// watchPage precedes the version of item that adds the matching ones among events.
func (item *entry) watchPage(events []dcb.SequencedEvent) {
	set := item.syncWatches()
	for i := 0; set != nil && i < len(events); i++ {
		if event := &events[i]; item.lacksEvent(event) {
			set.addEvent(&event.Event, event.Position)
		}
	}
}

// watchCommit precedes next, the version of item after the committed member m.
func (item *entry) watchCommit(m *Append, next version) {
	set, events := item.syncWatches(), m.request.Events
	if set == nil || set.eventCount+countMatches(&item.Item, events) != next.eventCount {
		return
	}
	for i := range events {
		if item.Matches(&events[i]) {
			set.addEvent(&events[i], m.Result.FirstPosition+uint64(i))
		}
	}
}

// watchNarrowInputs loads the narrow items of d that have one tag beyond those of its route, and watches that tag.
func (s *itemStore) watchNarrowInputs(d *decision) {
	route := d.route
	for i := range d.inputs {
		in := &d.inputs[i]
		if !in.isNarrow || in.watch != nil {
			continue
		}
		key := s.filter.getNarrowKey(route, in.entry)
		if key == nil || key.extraTagCount != 1 {
			continue
		}
		item := in.entry
		tagIndex := slices.IndexFunc(item.Tags, func(tag string) bool { return !slices.Contains(route.Tags, tag) })
		if in.watch = route.openWatch(item.Tags[tagIndex]); !s.filter.mayContainTag(key.tagHash) {
			in.watch.after = 0
		}
		if len(item.tentative) == 0 && !s.deriveFromRoute(route, item) && item.position < route.position {
			item.isReused = true
			s.requestRead(item, false)
		}
	}
}

func (item *entry) openWatch(tag string) *watch {
	if item.watchSet == nil {
		item.watchSet = &watchSet{watches: map[string]*watch{}, eventCount: item.committed.eventCount}
	}
	w := item.watchSet.watches[tag]
	if w == nil {
		w = &watch{tag: tag, after: item.position}
		item.watchSet.watches[tag] = w
	}
	w.userCount++
	return w
}

func (item *entry) closeWatch(w *watch) {
	if w.userCount--; w.userCount == 0 {
		delete(item.watchSet.watches, w.tag)
	}
	if len(item.watchSet.watches) == 0 {
		item.watchSet = nil
	}
}

// isWatched reports whether the watch of in has all events of route that its entry lacks.
func (in *input) isWatched(route *entry) bool {
	return in.watch != nil && in.entry.position >= max(in.watch.after, route.syncWatches().after)
}

// applyWatch requires isWatched, a route that is not stale, and an entry without tentative writes. That has isReading until the events are folded.
func (s *itemStore) applyWatch(route *entry, in *input) {
	if item := in.entry; item.position <= route.position && !item.isReading && !item.isReadingAhead {
		s.recordProbe("decide.watch_applied")
		s.applyPage(item, &dcb.ReadPage{Events: in.watch.events, Position: route.position}, route.loadedAt)
	}
}
