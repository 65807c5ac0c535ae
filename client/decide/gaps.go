package decide

import (
	"maps"
	"time"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A plain read-then-append client can commit on a tag only while no chain writes
// to it, and a chain can start only while no such client does. So the two alternate.
// When a gateway reports plain clients' conflicts, the engine leaves a gap in
// the tag's chain. To start the chain, it reserves the tag at the gateways.
const (
	// gapRoundCount commit latencies drain the chain and cover a failed attempt, a read and an append.
	gapRoundCount  = 4
	minGapDuration = 20 * time.Millisecond
	// The next gap on a key follows after gapSpacingRatio durations, and at least minGapSpacing.
	gapSpacingRatio = 5
	minGapSpacing   = 250 * time.Millisecond
	// maxUnprovenCount bounds the chain from then until its first commit.
	// A longer one would lose the race more often, and at more cost.
	maxUnprovenCount = 32
	// Items are reserved after reservationConflictCount conflicts in a row.
	reservationConflictCount = 2
	// A reservation lasts as long as a gap, and as long again for every conflictsPerExtension conflicts.
	conflictsPerExtension = 8
)

// gap is the state of the alternation on one key.
type gap struct {
	// isRequested: the gap starts when a decision would extend a chain on the key.
	isRequested    bool
	end, expiresAt time.Time
	// reservableAt is when gateways accept the next reservation of the key.
	reservableAt time.Time
}

func (e *engine) getGapDuration() time.Duration {
	return min(max(gapRoundCount*e.chain.commitLatency, minGapDuration), tagstorev1.MaxReservationDuration)
}

func (e *engine) requestGap(key uint64) {
	if _, isRecent := e.gaps[key]; !isRecent {
		e.gaps[key] = gap{isRequested: true, expiresAt: e.now.Add(minGapSpacing)}
	}
}

// reserveLostItems runs after each conflict of d.
func (e *engine) reserveLostItems(d *decision) {
	// Of a chain's members only the first has the conflict, and another may be first next time.
	conflictCount := max(d.conflictCount, int(d.route.conflictCount))
	for _, item := range d.entries {
		if conflictCount >= reservationConflictCount && item.hasOtherWriters && e.now.After(e.gaps[item.key].reservableAt) {
			duration := min(time.Duration(1+conflictCount/conflictsPerExtension)*e.getGapDuration(), tagstorev1.MaxReservationDuration)
			e.reserveKey(item.key, 0, duration)
		}
	}
}

// reserveKey leaves a gap of length delay, and reserves key for duration after it.
func (e *engine) reserveKey(key uint64, delay, duration time.Duration) {
	reservation := &tagstorev1.Reservation{Key: key, DelayMicroseconds: uint32(delay.Microseconds()), DurationMicroseconds: uint32(duration.Microseconds())}
	for _, s := range e.group.sessions {
		if len(s.peers) > 0 {
			request := s.editRequest()
			request.Reservations = append(request.Reservations, reservation)
		}
	}
	e.gaps[key] = gap{
		// The extra round lets the last plain append finish before the chain's read.
		end: e.now.Add(delay + delay/gapRoundCount),
		// A gateway requires two durations, and the rest is a margin for transit times.
		reservableAt: e.now.Add(delay + 2*duration + duration/gapRoundCount),
		expiresAt:    e.now.Add(delay + max(gapSpacingRatio*duration, minGapSpacing)),
	}
}

// waitForGap delays d and reports true if one of its items is in a gap.
func (e *engine) waitForGap(d *decision) bool {
	// A decision that has had a conflict is not the one that starves others.
	if len(e.gaps) == 0 || d.conflictCount > 0 {
		return false
	}
	for _, item := range d.entries {
		if e.gaps[item.key].isRequested && len(item.tentative) > 0 {
			e.reserveKey(item.key, e.getGapDuration(), e.getGapDuration())
		}
		if end := e.gaps[item.key].end; end.After(e.now) {
			item.staleAt = e.clock
			e.retryDecision(d, end.Sub(e.now))
			return true
		}
	}
	return false
}

func (e *engine) expireGaps() {
	maps.DeleteFunc(e.gaps, func(_ uint64, g gap) bool { return e.now.After(g.expiresAt) })
}
