package decide

import "time"

// An admitted decision may still wait for many turns of a lock, or behind many cuts. So the age of a backlog reveals an overload
// too late, and says nothing about the time that it takes to serve. routeLoad bounds the decisions of a route by the rate of its answers.

const (
	// minRouteLimit decisions are always accepted.
	minRouteLimit = minLongChainLength
	// A limit ends routeLimitDuration after it was set or has refused a decision.
	routeLimitDuration = 2 * maxQueueDelay
)

// routeLoad measures periods of maxQueueDelay, each of which starts with an answer, except the first. So an outage lowers no rate.
type routeLoad struct {
	startedAt time.Duration
	// pendingCount is the number of decisions at the period's last answer.
	answerCount, pendingCount int
	maxLatency                time.Duration
	// hasMissedTurn is set if a hold of a lock has ended with unserved decisions. A higher limit would then not raise the rate.
	hasMissedTurn bool
	// limit applies until limitedUntil.
	limit        int
	limitedUntil time.Duration
	// enforcedUntil follows a full window or a refusal. Fewer callers than a window bound their own queue, and are never refused.
	enforcedUntil time.Duration
	// excessUntil follows a refusal because of late decisions (wait_bound.go).
	excessUntil time.Duration
}

func isLate(latency time.Duration) bool { return latency > maxQueueDelay/2 }

func (load *routeLoad) setLimit(limit int, now time.Duration) {
	load.limit, load.limitedUntil = max(limit, minRouteLimit), now+routeLimitDuration
}

func (load *routeLoad) startPeriod(now time.Duration) {
	switch {
	case load.maxLatency > 4*maxQueueDelay && now < load.limitedUntil:
		// The period may have been one turn of a lock, whose queue takes much longer.
		load.setLimit(min(load.answerCount, load.limit/2), now)
	case isLate(load.maxLatency) && load.pendingCount > load.answerCount:
		load.setLimit(load.answerCount, now)
	case load.maxLatency < 2*maxQueueDelay && load.hasMissedTurn:
		load.limit = max(load.answerCount, minRouteLimit)
	case load.maxLatency < 2*maxQueueDelay:
		// Each turn of a lock has a fixed cost, so a limit that could not grow would keep the rate low.
		load.limit = min(max(load.limit+load.limit/4, load.answerCount), MaxCommandCount)
	}
	load.startedAt, load.answerCount, load.maxLatency, load.hasMissedTurn = now, 0, 0, false
}

func (item *entry) getPendingCount() int {
	if item.backlog == nil {
		return int(item.admittedCount)
	}
	return int(item.admittedCount) + item.backlog.restarted.getLength() + item.backlog.queued.getLength()
}

// openRouteLoad returns nil for a route that has always had few decisions, and for an owned one that takes no turns.
// The slowest commands of that wait for the locks of other items, and a limit would not shorten their waits.
func (d *decision) openRouteLoad(now time.Duration) *routeLoad {
	if d.command.IsOwned && d.route.lockCount == 0 {
		return nil
	}
	if d.route.load == nil && d.hasLongChain() {
		d.route.load = &routeLoad{startedAt: now}
	}
	return d.route.load
}

// recordAnswer takes a verdict on the admitted decision d.
func (d *decision) recordAnswer(now time.Duration) {
	if load := d.openRouteLoad(now); load != nil {
		if now-load.startedAt >= maxQueueDelay {
			load.startPeriod(now)
		}
		load.answerCount, load.pendingCount, load.maxLatency = load.answerCount+1, d.route.getPendingCount(), max(load.maxLatency, now-d.queuedAt)
	}
}

// recordMissedTurn follows the end of a hold that has not served d. If d is late, that shows an overload before any period does.
func (d *decision) recordMissedTurn(now time.Duration) {
	load := d.openRouteLoad(now)
	if load == nil {
		return
	}
	if load.hasMissedTurn = true; now >= load.limitedUntil && isLate(now-d.queuedAt) {
		load.setLimit(load.answerCount+len(d.route.tentative), now)
	}
}

// exceedsRouteLimit reports whether d is new and must be refused.
func (d *decision) exceedsRouteLimit(now time.Duration) bool {
	load, pendingCount := d.openRouteLoad(now), d.route.getPendingCount()
	if load == nil || !d.isNew() || pendingCount < minWindowSize && now >= load.enforcedUntil {
		return false
	}
	isExceeded := now < load.limitedUntil && pendingCount >= load.limit
	if isExceeded {
		load.setLimit(load.limit, now)
	}
	if isExceeded || pendingCount >= minWindowSize {
		load.enforcedUntil = now + routeLimitDuration
	}
	return isExceeded
}
