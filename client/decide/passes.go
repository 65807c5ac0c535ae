package decide

import (
	"slices"
	"time"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A frame costs far more than a request in it, so a busy engine batches. The
// home gateway's frames, which are a frame interval apart, then start its
// passes: forwarded commands, replies and grants wait only at the gateway.
const (
	// batchingDecisionCount is the number of unanswered commands from which the engine batches.
	batchingDecisionCount = 16
	// The frame interval grows with the group, or for an owner with the number
	// of owners. That bounds the gateway's frames per second.
	frameIntervalPerMember = 150 * time.Microsecond
	minFrameInterval       = time.Millisecond
	maxFrameInterval       = 8 * time.Millisecond
	// Passes are not delayed for racingDuration after a repeated conflict: a
	// delay between read and append would lose every race against plain clients.
	racingDuration = 50 * time.Millisecond
	// maxStepsPerFlush keeps requests flowing while the engine works off a backlog.
	maxStepsPerFlush = 512
)

func (e *engine) runPasses() {
	defer close(e.stopped)
	defer close(e.outbox.handoffs)
	go e.sendHandoffs()
	heartbeats, batchTimer := time.NewTicker(tagstorev1.SessionHeartbeatInterval), time.NewTimer(0)
	defer heartbeats.Stop()
	e.maintainSessions()
	var steps []step
	for !e.inbox.isClosed {
		select {
		case <-e.inbox.wake:
		case <-batchTimer.C:
		case <-e.lifetime.Done():
		case <-heartbeats.C:
			e.postFunc(e.handleHeartbeat)
		}
		e.now = time.Now()
		isBusy := e.decisionCount.Load() >= batchingDecisionCount && e.now.Sub(e.conflictedAt) > racingDuration
		steps = e.inbox.takeSteps(steps[:0], isBusy, e.lifetime.Err() != nil)
		if isBusy && len(steps) > 0 {
			// The timer starts the next pass only if no frame does.
			batchTimer.Reset(2 * e.group.getFrameInterval())
		}
		e.runPass(steps)
	}
	e.dropAbandonedDecisions(e.decisions)
}

func (e *engine) runPass(steps []step) {
	for chunk := range slices.Chunk(steps, maxStepsPerFlush) {
		for batch := range slices.Chunk(chunk, maxPrefetchCount) {
			e.prefetchSteps(batch)
			for _, next := range batch {
				next.runStep(e)
			}
		}
		e.advanceWaiters()
		e.enqueueReads(&e.unreadAtHead, 0)
		e.enqueueReads(&e.unreadAtSeen, e.seenPosition)
		e.flushRequests()
		e.progressCount.Add(1)
		e.flushSessions()
	}
	clear(steps)
}

func (g *group) getFrameInterval() time.Duration {
	if g.home == nil {
		return minFrameInterval
	}
	return g.home.frameInterval
}

func (s *session) updateFrameInterval(processID uint64) {
	memberCount := len(s.peers)
	if s.hasOwner(processID) {
		memberCount = len(s.owners)
	}
	interval := min(max(time.Duration(memberCount)*frameIntervalPerMember, minFrameInterval), maxFrameInterval)
	if interval != s.frameInterval {
		s.frameInterval, s.editRequest().FrameIntervalMicroseconds = interval, uint32(interval.Microseconds())
	}
}
