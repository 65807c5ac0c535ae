package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/placement"
)

// restartWithoutVoterChange restarts n after downtime, unless that is 0 for a node that is stopped.
func (s scenario) restartWithoutVoterChange(n *node, downtime time.Duration) {
	changeCount := s.counters["sequencer_voter_change"]
	if downtime > 0 {
		s.killProcess(n)
		s.advanceTime(downtime)
	}
	s.startProcess(n)
	s.waitUntilConverged()
	s.advanceTime(placement.DefaultDownTimeout)
	s.Equal(changeCount, s.counters["sequencer_voter_change"], "voter changes during the restart of %s", n.info.ID)
}

// One of three voters keeps its vote until it is marked down, and one of five until it is dead.
func TestRollingRestartMovesNoVote(t *testing.T) {
	for nodeCount, downtime := range map[int]time.Duration{4: placement.DefaultDownTimeout * 2 / 3, 6: 2 * placement.DefaultDownTimeout} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runScenario(t, repeatRoles(allRoles, nodeCount), func(s scenario) {
				for _, n := range s.nodes {
					s.restartWithoutVoterChange(n, downtime)
				}
			})
		})
	}
}

func TestVoteThatLeftADownNodeDoesNotMoveBack(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 4), func(s scenario) {
		down := s.findLeader()
		s.killProcess(down)
		s.advanceTime(2 * placement.DefaultDownTimeout)
		s.False(s.isVoter(down))
		s.Len(s.observer.latestMap.Voters, 3)
		s.restartWithoutVoterChange(down, 0)
	})
}
