// These scenarios run many seeds, which takes too long under the race detector.

//go:build !race

package simulation

import (
	"fmt"
	"testing"
)

// Seed 26 has failed before.
func TestRelaysBoundTheLeadersPeersInEverySeed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(27) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, seed, listSeparateRoles(3, 3, *gatewayCountFlag))
			s.NoError(s.runScript(func() {
				_, traffic := s.runRelayedRounds(t)
				s.LessOrEqual(len(traffic.voterPeers), maxLeaderPeerCount)
			}).Err)
		})
	}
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
