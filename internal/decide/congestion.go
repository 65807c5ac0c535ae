package decide

import "time"

// Without notes, each turn of a lock takes a grant, a read and a commit in sequence. So a pass through its queue multiplies
// the store's latency by three times the number of writers. Full windows make a pass take many seconds, and the resulting
// conflicts and backlogs keep the windows full. An executor whose lock request has waited for maxQueueDelay is therefore
// congested: it keeps its backlog out of the store's queues. The bound on waits alone does not (journal/bounded-waits.md).

const (
	// A congestion ends congestionDuration after the last late lock request.
	congestionDuration = 5 * time.Second
	// Meanwhile the window is the members that succeed in congestedSuccessPeriod, plus a base: the arrivals of congestedArrivalPeriod.
	congestedSuccessPeriod, congestedArrivalPeriod = targetLatency / 10, targetLatency / 8
	minCongestedBaseSize, maxCongestedBaseSize     = 64, 256
)

type congestion struct {
	*environment
	endsAt time.Duration
}

// isActive is false if c is nil.
func (c *congestion) isActive() bool { return c != nil && c.now < c.endsAt }

// getWindowSize takes the counts of the last targetLatency. It adds the lock requests, which wait without loading the store.
func (c *congestion) getWindowSize(counts windowCounts) int {
	baseSize := min(max(counts.arrivalCount/int(targetLatency/congestedArrivalPeriod), minCongestedBaseSize), maxCongestedBaseSize)
	return baseSize + counts.successCount/int(targetLatency/congestedSuccessPeriod) + c.acquisitionCount
}

func (e *Executor) isCongested() bool { return e.scheduler.window.congestion.isActive() }

// recordLockWait takes a reply to a.
func (e *Executor) recordLockWait(a *Acquisition) {
	if wait := e.now - a.sentAt; e.config.StateCodec == nil && e.hasPeers && (wait > maxQueueDelay || isLate(wait) && e.isCongested()) {
		e.scheduler.window.congestion = &congestion{&e.environment, e.now + congestionDuration}
	}
}
