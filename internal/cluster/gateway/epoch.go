package gateway

import "time"

// This file decides when a lane sends. A frame costs far more than a request in
// it, so work is batched once, here, and nothing downstream adds a pause.
//
// An epoch starts with one frame to each storage node that the waiting work
// needs: prepares and lookups together. It is complete when all its appends are
// ready to commit, and the lane then sends one commit batch. The next epoch starts
//
//   - at once, if nothing that was sent is still unanswered, so a lone caller never waits;
//   - otherwise when this one is complete, but not before Config.FrameInterval
//     has passed for each of its frames;
//   - and at the latest Config.MaxEpochWait after that, so a partition without a quorum delays no others.
//
// Waiting for completion makes frames fewer and larger as peers slow down.
// No safety property depends on any of this. See journal/epochs.md.

// epoch is the latest group of frames that the lane sent to storage nodes.
type epoch struct {
	number uint64
	// nextAt is the earliest start of the next epoch of a busy lane.
	nextAt time.Duration
	// duration is the time from the start of this epoch to nextAt.
	duration time.Duration
	// incompleteCount counts the epoch's appends that are not ready to commit, and
	// waitingCount the appends whose prepares wait for the next epoch.
	incompleteCount, waitingCount int
	// firstWaitingLookup is the ID of the first lookup that waits for the next epoch.
	firstWaitingLookup uint64
}

// joinEpoch records that the next epoch carries the first prepares of a.
func (g *Gateway) joinEpoch(a *appendOperation) {
	if a.epochNumber == 0 {
		a.epochNumber = g.epoch.number + 1
		g.epoch.waitingCount++
	}
}

// leaveEpoch records that a is ready to commit, or finished.
func (g *Gateway) leaveEpoch(a *appendOperation) {
	switch e := &g.epoch; a.epochNumber {
	case 0:
	case e.number:
		e.incompleteCount--
	case e.number + 1:
		e.waitingCount--
	}
	a.epochNumber = 0
}

// isAwaitingPeers reports whether an operation waits for the answer to a frame.
func (g *Gateway) isAwaitingPeers() bool {
	return len(g.prepares.batches) > 0 || g.session.batches.length > 0 || g.lookups.scans.start < g.epoch.firstWaitingLookup
}

// flushEpoch sends the commit batch of a complete epoch, and starts the next epoch if it is due.
func (g *Gateway) flushEpoch() {
	e := &g.epoch
	isComplete, startAt := e.incompleteCount == 0, e.nextAt
	if !isComplete {
		startAt += g.config.MaxEpochWait
	}
	isDue := g.now >= startAt || !g.isAwaitingPeers()
	g.flushSession(isComplete || isDue)
	g.flushHeads(isComplete || isDue)
	if isDue && len(g.topology.pending) > 0 {
		g.startEpoch()
	} else if !isDue {
		g.env.ScheduleFlush(startAt)
	}
}

func (g *Gateway) startEpoch() {
	g.forwardEpoch()
	clear(g.lookups.sharedTotals)
	duration := time.Duration(g.flushPeers()) * g.config.FrameInterval
	g.epoch = epoch{
		number: g.epoch.number + 1, nextAt: g.now + duration, duration: duration,
		incompleteCount: g.epoch.waitingCount, firstWaitingLookup: g.lookups.scans.getEnd(),
	}
	g.stages.recordEpoch(g.epoch.number, g.now)
}
