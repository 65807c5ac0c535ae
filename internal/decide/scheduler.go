package decide

import (
	"slices"
	"time"
)

// scheduler holds the unfinished decisions, and chooses the next one to advance.
type scheduler struct {
	maxRunCount int
	decisions   []*decision
	sweepIndex  int
	// queued decisions are new. They follow the resumed ones, whose wait has ended and which may hold locks.
	queued, resumed decisionQueue
	// retryAt is the earliest retry time among delayed.
	delayed []*decision
	retryAt time.Duration
	// requestCount counts the appends, lookups and item reads in flight.
	requestCount int
}

// decisionQueue is first in, first out.
type decisionQueue struct {
	elements []*decision
	start    int
}

func (q *decisionQueue) isEmpty() bool { return q.start == len(q.elements) }

func (q *decisionQueue) pushBack(decisions ...*decision) {
	q.elements = append(q.elements, decisions...)
}

func (q *decisionQueue) popFront() *decision {
	d := q.elements[q.start]
	if q.start++; 2*q.start >= len(q.elements) {
		q.elements, q.start = slices.Delete(q.elements, 0, q.start), 0
	}
	return d
}

func (s *scheduler) isOverloaded(now time.Duration) bool {
	return len(s.decisions) >= MaxCommandCount || !s.queued.isEmpty() && now-s.queued.elements[s.queued.start].queuedAt > maxQueueDelay
}

func (s *scheduler) addDecision(d *decision) {
	d.index = len(s.decisions)
	s.decisions = append(s.decisions, d)
	s.queued.pushBack(d)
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
	s.delayed, s.retryAt = append(s.delayed, d), min(s.retryAt, retryAt)
}

func (s *scheduler) resumeDelayedDecisions(now time.Duration) {
	if now < s.retryAt {
		return
	}
	s.retryAt = Never
	s.delayed = slices.DeleteFunc(s.delayed, func(d *decision) bool {
		if d.retryAt <= now {
			s.resumed.pushBack(d)
			return true
		}
		s.retryAt = min(s.retryAt, d.retryAt)
		return false
	})
}

// canAdvance reports whether a decision is ready, and the store may get its request beside those of runCount runs.
func (s *scheduler) canAdvance(runCount int) bool {
	return s.requestCount+runCount < maxRequestCount && runCount < s.maxRunCount && (!s.resumed.isEmpty() || !s.queued.isEmpty())
}

func (s *scheduler) takeDecision() *decision {
	if !s.resumed.isEmpty() {
		return s.resumed.popFront()
	}
	return s.queued.popFront()
}

// takeSweep returns the next part of the decisions. Removing them from the last to the first is safe.
func (s *scheduler) takeSweep() []*decision {
	if s.sweepIndex += maxSweepCount; s.sweepIndex >= len(s.decisions) {
		s.sweepIndex = 0
	}
	return s.decisions[s.sweepIndex:min(s.sweepIndex+maxSweepCount, len(s.decisions))]
}
