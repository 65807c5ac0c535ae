package replica

import "time"

// A write with its fsync, and the handover of a task, cost far more than the
// records and lookups of one frame. A node that many lanes use therefore
// collects the frames of several lanes, and starts one write and one task for them.
// A lane has one epoch in flight, so with few lanes there is nothing to wait for.
// See journal/group-commit.md.

const (
	// groupProcessorTime, divided by the core count, is the least time between the starts of two incomplete groups.
	groupProcessorTime = 6 * time.Millisecond
	// A group is complete with the batches of one in groupLaneDivisor active lanes.
	groupLaneDivisor = 4
)

// prepareGroup is the prepare batches that no write covers yet.
type prepareGroup struct {
	interval time.Duration
	// laneCount is the number of recently active lanes.
	laneCount  int
	batchCount int
	dueAt      time.Duration
}

// isOpen reports whether the group has batches, and waits for more.
func (g *prepareGroup) isOpen(now time.Duration) bool {
	return g.batchCount > 0 && g.batchCount*groupLaneDivisor < g.laneCount && now < g.dueAt
}

// getStartTime returns the latest time at which the work that has arrived starts.
func (g *prepareGroup) getStartTime(now time.Duration) time.Duration {
	if g.isOpen(now) {
		return g.dueAt
	}
	return now
}

func (g *prepareGroup) recordWrite(now time.Duration) {
	if g.batchCount > 0 {
		g.batchCount, g.dueAt = 0, now+g.interval
	}
}
