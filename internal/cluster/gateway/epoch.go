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
//   - at once, if it is large and another gateway can send its frames (forward.go);
//   - otherwise when this one is complete, but not before Config.FrameInterval
//     has passed for each of its frames;
//   - and at the latest Config.MaxEpochWait after that, so a partition without a quorum delays no others.
//
// Waiting for completion makes frames fewer and larger as peers slow down.
// No safety property depends on any of this. See journal/epochs.md.

// epoch is the latest group of frames that the lane sent to storage nodes.
type epoch struct {
	number      uint64
	isForwarded bool
	// nextAt is the earliest start of the next epoch of a busy lane.
	nextAt time.Duration
	// duration is the time from the start of this epoch to nextAt.
	duration time.Duration
	// incompleteCounts holds, for the next epoch and the latest ones by number, how many of their appends are not ready to commit.
	incompleteCounts [16]int
	// hasCompleted is set if an epoch has become complete since the last flush.
	hasCompleted bool
	// firstWaitingLookup is the ID of the first lookup that waits for the next epoch.
	firstWaitingLookup uint64
}

// joinEpoch records that the next epoch carries the first prepares of a.
func (e *epoch) joinEpoch(a *appendOperation) {
	if a.epochNumber == 0 {
		a.epochNumber = e.number + 1
		*e.getIncompleteCount(a.epochNumber)++
	}
}

// leaveEpoch records that a is ready to commit, or finished.
func (e *epoch) leaveEpoch(a *appendOperation) {
	if a.epochNumber != 0 && e.number+1-a.epochNumber < uint64(len(e.incompleteCounts)) {
		count := e.getIncompleteCount(a.epochNumber)
		*count--
		e.hasCompleted = e.hasCompleted || *count == 0 && a.epochNumber <= e.number
	}
	a.epochNumber = 0
}

func (e *epoch) getIncompleteCount(number uint64) *int {
	return &e.incompleteCounts[number%uint64(len(e.incompleteCounts))]
}

// isAwaitingPeers reports whether an operation waits for the answer to a frame.
func (g *Gateway) isAwaitingPeers() bool {
	return len(g.prepares.batches) > 0 || g.session.batches.length > 0 || g.lookups.scans.start < g.epoch.firstWaitingLookup
}

// flushEpoch sends the commit batch of a complete epoch, and starts the next epoch if it is due.
func (g *Gateway) flushEpoch() {
	e := &g.epoch
	isComplete, startAt := *e.getIncompleteCount(e.number) == 0, e.nextAt
	if !isComplete {
		startAt += g.config.MaxEpochWait
	}
	isLarge := g.prepares.maxByteCount >= g.config.MinForwardedBytes && g.forwards.isBusy()
	isDue := g.now >= startAt || !g.isAwaitingPeers() || isLarge && g.forwards.hasForwarder()
	// Forwarded epochs overlap, so the latest is rarely complete.
	mayCommit := isComplete || isDue || e.hasCompleted && e.isForwarded
	e.hasCompleted = false
	g.flushSession(mayCommit)
	g.flushHeads(mayCommit)
	if isDue && len(g.topology.pending) > 0 {
		g.startEpoch()
	} else if !isDue {
		g.env.ScheduleFlush(startAt)
	}
}

func (g *Gateway) startEpoch() {
	e := &g.epoch
	g.forwards.peakRate.byteCount += g.prepares.maxByteCount
	targetCount := len(g.topology.pending)
	e.isForwarded, g.lookups.forwardLatency = g.forwardEpoch(), 0
	clear(g.lookups.sharedTotals)
	e.number++
	e.duration = time.Duration(g.flushPeers()) * g.config.FrameInterval
	e.nextAt, e.firstWaitingLookup = g.now+e.duration, g.lookups.scans.getEnd()
	if e.isForwarded {
		// The forwarder's own epoch shares these frames, so they count half. The next epoch need not wait for this one.
		e.duration = time.Duration(targetCount) * g.config.FrameInterval / 2
		e.nextAt = g.now + max(e.duration-g.config.MaxEpochWait, 0)
		g.lookups.forwardLatency = g.forwards.all.GetLatency()
	}
	*e.getIncompleteCount(e.number + 1) = 0
	g.stages.recordEpoch(e.number, g.now)
}
