package window

import (
	"math/bits"
	"slices"

	"github.com/wildgate/tagstore/internal/protocol"
)

// runningTotals is a sequence of events that grows at both ends, and sums any suffix in logarithmic time.
type runningTotals struct {
	// older holds the prepended events, latest first, and newer the appended ones, earliest first.
	older, newer []runningTotal
	// start and end are the totals before the earliest event and after the
	// latest. All totals are relative to the point between older and newer.
	start, end     protocol.Total
	latestPosition uint64
}

// runningTotal is the total before the event at position.
type runningTotal struct {
	position uint64
	before   protocol.Total
}

// addEvent adds the event of entry, which must be later or earlier than all others.
func (r *runningTotals) addEvent(entry *posting) {
	if entry.position > r.latestPosition {
		if len(r.newer) == cap(r.newer) {
			r.newer = slices.Grow(r.newer, len(r.newer)) // append alone would copy each event five times.
		}
		r.newer = append(r.newer, runningTotal{entry.position, r.end})
		r.end, r.latestPosition = r.end.Add(protocol.NewTotal(entry.value)), entry.position
	} else {
		r.start = r.start.Subtract(protocol.NewTotal(entry.value))
		r.older = append(r.older, runningTotal{entry.position, r.start})
	}
}

// sumEvents returns the events after position after.
func (r *runningTotals) sumEvents(after uint64) matches {
	if r.latestPosition <= after {
		return matches{}
	}
	if len(r.older) > 0 && r.older[0].position > after {
		return matches{r.end.Subtract(r.older[countPrefix(r.older, after, true)-1].before), r.latestPosition}
	}
	return matches{r.end.Subtract(r.newer[countPrefix(r.newer, after, false)].before), r.latestPosition}
}

// trimThrough removes events at or before position. It moves those of newer only if that frees half of it.
func (r *runningTotals) trimThrough(position uint64) {
	if len(r.older) > 0 && r.older[0].position <= position {
		r.older = nil
	}
	if count := countPrefix(r.newer, position, false); count > len(r.newer)/2 {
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

// countPrefix returns the number of leading events that are after position, or
// with isAfter false, that are not. Unlike sort.Search, it probes indexes that
// do not depend on the length, so they stay in the processor's cache.
func countPrefix(events []runningTotal, position uint64, isAfter bool) (count int) {
	for step := 1 << bits.Len(uint(len(events))) / 2; step > 0; step >>= 1 {
		if count+step <= len(events) && events[count+step-1].position > position == isAfter {
			count += step
		}
	}
	return count
}
