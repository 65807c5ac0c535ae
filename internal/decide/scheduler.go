package decide

import (
	"container/heap"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/runtime/credit"
)

const (
	// New commands are refused as overloaded while the oldest, of all or of their route, has been queued for maxQueueDelay.
	maxQueueDelay = time.Second
)

// scheduler holds the unfinished decisions, and chooses the next one to advance.
type scheduler struct {
	*environment
	maxRunCount int
	decisions   []*decision
	sweepIndex  int
	// The wait of resumed decisions has ended. They precede the restarted ones, and those the new ones.
	// urgent has the resumed ones that use a lock which other writers will need. The window
	// does not apply to them: in a backlog their locks would be revoked, and each would then cut the chain.
	urgent, resumed, restarted, queued decisionQueue
	delayed                            retryHeap
	// backlogs are those of the routes, each of which has a full window of decisions.
	backlogs []*routeBacklog
	window   window
	// outage suspends the refusals for the age of a backlog, and monitor those of owned commands.
	outage  credit.StallDetector
	monitor BacklogMonitor
	// isSuspended stops new attempts.
	isSuspended bool
}

// decisionQueue is first in, first out.
type decisionQueue struct {
	elements []*decision
	start    int
}

func (q *decisionQueue) getLength() int { return len(q.elements) - q.start }

func (q *decisionQueue) isEmpty() bool { return q.getLength() == 0 }

func (q *decisionQueue) getDelay(now time.Duration) time.Duration {
	if q.isEmpty() {
		return 0
	}
	return max(now-q.elements[q.start].queuedAt, 0)
}

func (q *decisionQueue) pushBack(decisions ...*decision) {
	q.elements = append(q.elements, decisions...)
}

func (q *decisionQueue) pushFront(d *decision) {
	if q.start == 0 {
		q.start = len(q.elements)/4 + 1
		q.elements = slices.Insert(q.elements, 0, make([]*decision, q.start)...)
	}
	q.start--
	q.elements[q.start] = d
}

func (q *decisionQueue) popFront() *decision {
	d := q.elements[q.start]
	if q.start++; 2*q.start >= len(q.elements) {
		q.elements, q.start = slices.Delete(q.elements, 0, q.start), 0
	}
	return d
}

// retryHeap implements heap.Interface, by retry time.
type retryHeap []*decision

func (h *retryHeap) Len() int           { return len(*h) }
func (h *retryHeap) Less(i, j int) bool { return (*h)[i].retryAt < (*h)[j].retryAt }
func (h *retryHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *retryHeap) Push(d any)         { *h = append(*h, d.(*decision)) }

func (h *retryHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

// mayRefuse reports whether the age of a backlog may refuse command. That would leave the outcome of a resent one unknown.
func (s *scheduler) mayRefuse(command *Command) bool {
	return !command.MayHaveCommitted && !s.outage.ExcusesBacklog(s.now) && (!command.IsOwned || s.monitor.IsOverloaded(s.now))
}

func (s *scheduler) refusesCommand(command *Command) bool {
	return len(s.decisions) >= MaxCommandCount || s.queued.getDelay(s.now) > maxQueueDelay && s.mayRefuse(command)
}

func (s *scheduler) addDecision(d *decision) {
	d.index = len(s.decisions)
	s.decisions = append(s.decisions, d)
}

// resumeDecision ends the wait of d.
func (s *scheduler) resumeDecision(d *decision) { s.getResumeQueue(d).pushBack(d) }

// resumeSkippedDecisions returns skipped to the front of their queues. At the back, they would miss each hold of a lock that cannot serve its whole backlog.
func (s *scheduler) resumeSkippedDecisions(skipped []*decision) {
	for _, d := range slices.Backward(skipped) {
		s.getResumeQueue(d).pushFront(d)
	}
}

func (s *scheduler) getResumeQueue(d *decision) *decisionQueue {
	if slices.ContainsFunc(d.locks[:d.usedLockCount], func(l *lock) bool { return !l.isKept }) {
		return &s.urgent
	}
	return &s.resumed
}

// setQueueTimes dates the decisions that have arrived since the last Flush.
func (s *scheduler) setQueueTimes(now time.Duration) {
	for _, d := range slices.Backward(s.queued.elements[s.queued.start:]) {
		if d.queuedAt != Never {
			return
		}
		d.queuedAt = now
	}
}

func (s *scheduler) removeDecision(d *decision) {
	lastIndex := len(s.decisions) - 1
	last := s.decisions[lastIndex]
	s.decisions[d.index], last.index = last, d.index
	s.decisions[lastIndex] = nil
	s.decisions = s.decisions[:lastIndex]
}

func (s *scheduler) delayDecision(d *decision, retryAt time.Duration) {
	d.state, d.retryAt = stateDelayed, retryAt
	heap.Push(&s.delayed, d)
}

func (s *scheduler) getRetryTime() time.Duration {
	if len(s.delayed) == 0 {
		return Never
	}
	return s.delayed[0].retryAt
}

func (s *scheduler) resumeDelayedDecisions(now time.Duration) {
	for s.getRetryTime() <= now {
		s.restarted.pushBack(heap.Pop(&s.delayed).(*decision))
	}
}

// chooseQueue returns the queue of the next decision, or nil if none is ready or if the
// store may get no further request beside those of runCount runs.
func (s *scheduler) chooseQueue(runCount int) *decisionQueue {
	capacity := s.window.getSize() - s.requestCount - runCount
	switch {
	case runCount >= s.maxRunCount:
		return nil
	case !s.urgent.isEmpty():
		return &s.urgent
	case capacity <= 0:
		return nil
	case !s.resumed.isEmpty():
		return &s.resumed
	case capacity <= s.acquisitionCount || s.isSuspended:
		// Acquisitions do not stop resumed decisions, since other writers may wait for their locks.
		return nil
	case !s.restarted.isEmpty():
		return &s.restarted
	case !s.queued.isEmpty():
		return &s.queued
	}
	return nil
}

// takeSweep returns the next part of the decisions. Removing them from the last to the first is safe.
func (s *scheduler) takeSweep() []*decision {
	if s.sweepIndex += maxSweepCount; s.sweepIndex >= len(s.decisions) {
		s.sweepIndex = 0
	}
	return s.decisions[s.sweepIndex:min(s.sweepIndex+maxSweepCount, len(s.decisions))]
}
