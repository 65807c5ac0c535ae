package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// See journal/gateway-stalls.md.
func TestKnownBugOwnerWithShortStallsLosesItsItem(t *testing.T) {
	t.Parallel()
	var checkError error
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
		if s.findHotOwner() == stalling {
			checkError = errors.New("the stalling process still owns the item")
		}
		s.clients.isRunning = false
	}).Err)
	knownbug.Expect(t, "still owns", checkError)
}
