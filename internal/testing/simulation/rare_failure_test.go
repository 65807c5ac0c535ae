// These scenarios run many seeds, which takes too long under the race detector.

//go:build !race

package simulation

import (
	"fmt"
	"testing"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// findFailingSeed returns the first error of check. It misses a bug of one seed in 20 with a probability below 0.01%.
func findFailingSeed(t *testing.T, nodeRoles []protocol.Roles, check func(s scenario) error) (err error) {
	const seedCount = 200
	t.Parallel()
	for seed := range uint64(seedCount) {
		s := newScenario(t, seed, nodeRoles)
		if s.NoError(s.runScript(func() { err = check(s) }).Err); err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	return nil
}

// See journal/bug-leader-exceeds-peer-bound.md.
func TestRelaysBoundTheLeadersPeersInEverySeed(t *testing.T) {
	knownbug.Expect(t, "exceed maxLeaderPeerCount", findFailingSeed(t, listSeparateRoles(3, 3, *gatewayCountFlag), func(s scenario) error {
		if _, traffic := s.runRelayedRounds(t); len(traffic.voterPeers) > maxLeaderPeerCount {
			return fmt.Errorf("%d peers exceed maxLeaderPeerCount %d", len(traffic.voterPeers), maxLeaderPeerCount)
		}
		return nil
	}))
}

// runScenarioSeeds is runScenario for seeds that have failed before.
func runScenarioSeeds(t *testing.T, script func(*testing.T, scenario), seeds ...uint64) {
	t.Parallel()
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScenario(t, seed, repeatRoles(allRoles, 3))
			s.NoError(s.runScript(func() {
				s.waitUntilConverged()
				script(t, s)
			}).Err)
		})
	}
}

func TestSaleAboveItsCapacityBoundsItsLatencyInEverySeed(t *testing.T) {
	runScenarioSeeds(t, requireBoundedOverload, 12, 21, 29, 39, 46, 53, 67)
}

func TestDeployAfterAHistoryFailsNoCommandInEverySeed(t *testing.T) {
	runScenarioSeeds(t, requireRecoveryFromDeploy, 2, 3, 4, 6, 13, 17, 21, 23, 45)
}
