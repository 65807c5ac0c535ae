package simulation

import (
	"testing"
	"time"
)

// See journal/stalled-owners.md.
func TestOwnerWithShortStallsLosesItsItem(t *testing.T) {
	t.Parallel()
	s := &sale{scenario: newScenario(t, 0, repeatRoles(allRoles, 3))}
	s.NoError(s.runScript(func() {
		s.waitUntilConverged()
		s.startSale()
		s.advanceTime(time.Second)
		stalling := s.findHotOwner()
		for end := s.now + 5*time.Second; s.now < end; s.advanceTime(s.addJitter(15 * time.Millisecond)) {
			resume := stalling.pauseProcess()
			s.advanceTime(s.addJitter(15 * time.Millisecond))
			resume()
		}
		s.NotSame(stalling, s.findHotOwner(), "the stalling process still owns the hot item")
		s.False(stalling.router.HasItems())
		s.Zero(s.countRepeatedRuns())
		s.clients.isRunning = false
	}).Err)
}

// No successor is faster here, so the hot show's backlog gets old at two owners.
func TestSlowdownOfAllOwnersFailsNoCall(t *testing.T) {
	t.Parallel()
	s := &sale{scenario: newScenario(t, 0, repeatRoles(allRoles, 3))}
	s.NoError(s.runScript(func() {
		s.waitUntilConverged()
		s.startSale()
		s.advanceTime(3 * time.Second)
		for _, runCost := range []time.Duration{4 * saleRunCost, saleRunCost} {
			for _, a := range s.applications.running {
				a.runCost = runCost
			}
			s.advanceTime(4 * time.Second)
		}
		s.requireRecovery(t)
		s.clients.isRunning = false
		failedCount := 0
		for _, call := range s.applications.calls {
			if call.answer != nil && call.answer.Err != nil {
				failedCount++
			}
		}
		s.Zero(failedCount)
	}).Err)
}
