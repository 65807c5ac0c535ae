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
