package decide

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// The requests in flight are limited, and further decisions stay queued. A cut wastes the appends
	// in flight, and a longer chain is cut more often, so failed appends lower the limit.
	minRequestLimit, maxRequestLimit = 2048, 12288
	limitGrowthPerCommit             = 0.25
	// Slower appends lower the limit too. Their locks would otherwise time out in a saturated store, and cause conflicts.
	maxAppendLatency = dcb.LockYieldTimeout * 3 / 5
	// New commands are refused as overloaded while the oldest, of all or of their route, has been queued for maxQueueDelay.
	maxQueueDelay = time.Second
)

// scheduler holds the unfinished decisions, and chooses the next one to advance.
type scheduler struct {
	maxRunCount int
	decisions   []*decision
	sweepIndex  int
	// The wait of resumed decisions has ended. They precede the restarted ones, and those the new ones.
	// urgent has the resumed ones that use a lock which other writers will need. The request limit
	// does not apply to them: in a backlog their locks would be revoked, and each would then cut the chain.
	urgent, resumed, restarted, queued decisionQueue
	// retryAt is the earliest retry time among delayed.
	delayed []*decision
	retryAt time.Duration
	// requestCount counts the appends, lookups and item reads in flight.
	requestCount, acquisitionCount int
	requestLimit                   float64
}

// decisionQueue is first in, first out.
type decisionQueue struct {
	elements []*decision
	start    int
}

func (q *decisionQueue) isEmpty() bool { return q.start == len(q.elements) }

func (q *decisionQueue) isDelayed(now time.Duration) bool {
	return !q.isEmpty() && now-q.elements[q.start].queuedAt > maxQueueDelay
}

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
	return len(s.decisions) >= MaxCommandCount || s.queued.isDelayed(now)
}

func (s *scheduler) addDecision(d *decision) {
	d.index = len(s.decisions)
	s.decisions = append(s.decisions, d)
}

// resumeDecision ends the wait of d.
func (s *scheduler) resumeDecision(d *decision) {
	if slices.ContainsFunc(d.locks[:d.usedLockCount], func(l *lock) bool { return !l.isKept }) {
		s.urgent.pushBack(d)
	} else {
		s.resumed.pushBack(d)
	}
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
			s.restarted.pushBack(d)
			return true
		}
		s.retryAt = min(s.retryAt, d.retryAt)
		return false
	})
}

// chooseQueue returns the queue of the next decision, or nil if none is ready or if the
// store may get no further request beside those of runCount runs.
func (s *scheduler) chooseQueue(runCount int) *decisionQueue {
	room := int(s.requestLimit) - s.requestCount - runCount
	switch {
	case runCount >= s.maxRunCount:
		return nil
	case !s.urgent.isEmpty():
		return &s.urgent
	case room <= 0:
		return nil
	case !s.resumed.isEmpty():
		return &s.resumed
	case room <= s.acquisitionCount:
		// Acquisitions do not stop resumed decisions, since other writers may wait for their locks.
		return nil
	case !s.restarted.isEmpty():
		return &s.restarted
	case !s.queued.isEmpty():
		return &s.queued
	}
	return nil
}

// adjustLimit takes the outcome of an append. A cut of all appends in flight halves the limit.
func (s *scheduler) adjustLimit(code dcb.Code, latency time.Duration) {
	switch {
	case code == "" && latency > maxAppendLatency:
		s.requestLimit = max(s.requestLimit-limitGrowthPerCommit, minRequestLimit)
	case code == "":
		s.requestLimit = min(s.requestLimit+limitGrowthPerCommit, maxRequestLimit)
	case code == dcb.CodeDependencyFailed, code == dcb.CodeOverloaded:
		s.requestLimit = max(s.requestLimit-0.5, minRequestLimit)
	}
}

// takeSweep returns the next part of the decisions. Removing them from the last to the first is safe.
func (s *scheduler) takeSweep() []*decision {
	if s.sweepIndex += maxSweepCount; s.sweepIndex >= len(s.decisions) {
		s.sweepIndex = 0
	}
	return s.decisions[s.sweepIndex:min(s.sweepIndex+maxSweepCount, len(s.decisions))]
}
