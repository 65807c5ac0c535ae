package window

import (
	"slices"
	"sort"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/search"
)

// runningTotals is a sequence of events that grows at both ends, and sums any suffix in logarithmic time.
type runningTotals struct {
	// older holds the prepended events, latest first, and newer the appended ones, earliest first.
	older, newer []runningTotal
	// start and end are the totals before the earliest event and after the
	// latest. All totals are relative to the point between older and newer.
	start, end     protocol.Total
	latestPosition uint64
	// found is the earliest event after foundAfter. The members of a chain repeat one search.
	foundAfter uint64
	found      runningTotal
}

// runningTotal is the total before the event at position.
type runningTotal struct {
	position uint64
	before   protocol.Total
}

// addEvent adds the event of entry, which must be later or earlier than all others.
func (r *runningTotals) addEvent(entry *posting) {
	if entry.getPosition() > r.latestPosition {
		if len(r.newer) == cap(r.newer) {
			r.newer = slices.Grow(r.newer, len(r.newer)) // append alone would copy each event five times.
		}
		r.newer = append(r.newer, runningTotal{entry.getPosition(), r.end})
		r.end, r.latestPosition = r.end.Add(protocol.NewTotal(entry.value)), entry.getPosition()
	} else {
		r.start, r.found = r.start.Subtract(protocol.NewTotal(entry.value)), runningTotal{}
		r.older = append(r.older, runningTotal{entry.getPosition(), r.start})
	}
}

// sumEvents returns the events after position after.
func (r *runningTotals) sumEvents(after uint64) matches {
	if r.latestPosition <= after {
		return matches{}
	}
	if after < r.foundAfter || after >= r.found.position {
		r.foundAfter, r.found = after, r.findEventAfter(after)
	}
	return matches{r.end.Subtract(r.found.before), r.latestPosition}
}

// findEventAfter returns the earliest event after position, which must exist.
func (r *runningTotals) findEventAfter(position uint64) runningTotal {
	index := r.countNewerThrough(position)
	if index == 0 {
		if count := sort.Search(len(r.older), func(index int) bool { return r.older[index].position <= position }); count > 0 {
			return r.older[count-1]
		}
	}
	return r.newer[index]
}

// countNewerThrough returns the number of events of newer at or before position.
// Most positions are recent, so searching from the end avoids cold memory.
func (r *runningTotals) countNewerThrough(position uint64) int {
	return search.FindNear(0, len(r.newer), len(r.newer)-1, func(index int) bool { return r.newer[index].position > position })
}

// trimThrough removes events at or before position. It moves those of newer only if that frees half of it.
func (r *runningTotals) trimThrough(position uint64) {
	if len(r.older) > 0 && r.older[0].position <= position {
		r.older = nil
	}
	if count := r.countNewerThrough(position); count > len(r.newer)/2 {
		r.newer = r.newer[:copy(r.newer, r.newer[count:])]
	}
	if len(r.newer) < cap(r.newer)/8 {
		r.newer = append([]runningTotal(nil), r.newer...)
	}
}

func (r *runningTotals) cloneTotals() *runningTotals {
	clone := *r
	clone.older, clone.newer = slices.Clone(r.older), slices.Clone(r.newer)
	return &clone
}
