package decide

import (
	"maps"
	"time"
)

// A plain read-then-append client can commit on a tag only while no chain
// writes to it. When a gateway reports such clients' conflicts, the engine
// leaves a gap in the tag's chain.
const (
	// gapRoundCount commit latencies drain the chain and cover a failed attempt, a read and an append.
	gapRoundCount  = 4
	minGapDuration = 10 * time.Millisecond
	maxGapDuration = 250 * time.Millisecond
	// gapSpacing is the least time from the end of a gap to the next on the same key.
	gapSpacing = 250 * time.Millisecond
)

func (e *engine) startGap(key uint64) {
	if _, isRecent := e.gaps[key]; !isRecent {
		e.gaps[key] = e.now.Add(min(max(gapRoundCount*e.chain.commitLatency, minGapDuration), maxGapDuration))
	}
}

// waitForGap delays d and reports true if one of its items is in a gap.
func (e *engine) waitForGap(d *decision) bool {
	// A decision that has had a conflict is not the one that starves others.
	if len(e.gaps) == 0 || d.conflictCount > 0 {
		return false
	}
	for _, item := range d.entries {
		if end := e.gaps[item.key]; end.After(e.now) {
			item.staleAt = e.clock
			e.retryDecision(d, end.Sub(e.now))
			return true
		}
	}
	return false
}

func (e *engine) expireGaps() {
	maps.DeleteFunc(e.gaps, func(_ uint64, end time.Time) bool { return e.now.Sub(end) > gapSpacing })
}
