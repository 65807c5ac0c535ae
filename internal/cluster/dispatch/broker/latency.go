package broker

import (
	"math"
	"slices"
	"time"
)

const (
	// unreachable is the round trip of a missing session.
	unreachable = math.MaxInt64
	// A member or relay is slow once its round trip has exceeded that of its peers by
	// slowMargin for several ticks in a row. It stays so for penaltyTicks after the last of them.
	slowMargin = 50 * time.Millisecond
	// Replacing a relay costs nothing, but a new owner starts with an empty cache.
	slowRelayTicks, slowMemberTicks = 8, 12
	// Members skip a relay that they cannot reach, so it can be tried again soon. After an outage, that is most of them.
	unreachablePenaltyTicks = 20
	penaltyTicks            = 300
)

// latencyMonitor evaluates one member or relay. Members take the time on their stream's
// goroutine, so an owner that is merely busy is not slow: its successor would be as busy.
type latencyMonitor struct{ exceededTicks, remainingPenaltyTicks int }

// recordRoundTrip runs once per tick.
func (m *latencyMonitor) recordRoundTrip(roundTrip, baseline int64, slowTicks int) {
	m.remainingPenaltyTicks = max(m.remainingPenaltyTicks-1, 0)
	if m.exceededTicks++; roundTrip != unreachable && roundTrip-baseline <= int64(slowMargin) {
		m.exceededTicks = 0
	}
	if m.exceededTicks >= slowTicks && roundTrip == unreachable {
		m.remainingPenaltyTicks = max(m.remainingPenaltyTicks, unreachablePenaltyTicks)
	} else if m.exceededTicks >= slowTicks {
		m.remainingPenaltyTicks = penaltyTicks
	}
}

func (m *latencyMonitor) isSlow() bool { return m != nil && m.remainingPenaltyTicks > 0 }

// getLowerMedian sorts roundTrips.
func getLowerMedian(roundTrips []int64) int64 {
	if len(roundTrips) == 0 {
		return unreachable
	}
	slices.Sort(roundTrips)
	return roundTrips[(len(roundTrips)-1)/2]
}
