package decide

import (
	"errors"
	"slices"
)

var errOriginLeft = errors.New("the process that forwarded the command left the group")

// checkAbandoned returns the reason why nobody waits for d any more, or nil.
func (e *engine) checkAbandoned(d *decision) error {
	switch {
	case e.inbox.isClosed:
		return ErrClosed
	case d.origin == nil:
		return d.ctx.Err()
	case d.origin.hasLeft:
		return errOriginLeft
	}
	return nil
}

// sweepDecisions looks for abandoned decisions in the next part of a backlog.
func (e *engine) sweepDecisions() {
	if e.sweepIndex += maxSweepCount; e.sweepIndex >= len(e.decisions) {
		e.sweepIndex = 0
	}
	e.dropAbandonedDecisions(e.decisions[e.sweepIndex:min(e.sweepIndex+maxSweepCount, len(e.decisions))])
}

// dropAbandonedDecisions takes a part of e.decisions, and iterates over a copy:
// dropping one decision releases its turns, which can finish any other.
func (e *engine) dropAbandonedDecisions(decisions []*decision) {
	for _, d := range slices.Backward(slices.Clone(decisions)) {
		if err := e.checkAbandoned(d); err != nil {
			e.failDecision(d, err)
		}
	}
}
