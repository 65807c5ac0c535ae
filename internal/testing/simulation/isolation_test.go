// These scenarios run on one goroutine, and take many gigabytes under the race detector.

//go:build !race

package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// These tests run the default of applications, in which no process trusts its peers.

func TestIsolatedApplicationsAnswerExactlyUnderFaults(t *testing.T) {
	for seed := range getDefaultSeedCount() / 10 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(seed, openTrace(t))
			c.settings.simplifyCluster(&c.scheduler)
			require.NoError(t, c.runScript(func() {
				c.waitUntilReady()
				c.startClients()
				settings := drawApplicationSettings(&c.scheduler)
				settings.isIsolated = true
				c.startApplications(settings)
				c.injectApplicationFaults(c.now + faultPhaseDuration)
				c.injectFaults(faultPhaseDuration)
			}).Err)
			require.Zero(t, c.counters["decision.forwarded"])
			require.Zero(t, c.counters["decide.handoff"])
		})
	}
}

func TestIsolatedSaleRecoversWhileTheLoadContinues(t *testing.T) {
	for name, injectFault := range map[string]func(s *sale){
		"Outage": func(s *sale) { s.stopAllNodes(3 * time.Second) },
		"Crash":  func(s *sale) { s.findHotOwner().endApplication(false) },
		"Pause": func(s *sale) {
			defer s.findHotOwner().pauseProcess()()
			s.advanceTime(2 * time.Second)
		},
		"SlowProcess": func(s *sale) { s.findHotOwner().runCost *= 3 },
		"GatewayPause": func(s *sale) {
			defer s.findHotOwner().client.current.gateway.pauseProcess()()
			s.advanceTime(2 * time.Second)
		},
		"GatewayMoves": (*sale).moveAllProcesses,
		"Deploy":       func(s *sale) { s.replaceProcesses(s.newDecider("sales", "2")) },
		"Burst": func(s *sale) {
			firstIndex := len(s.applications.calls)
			for range time.Second / saleArrivalInterval * 2 {
				s.submitPurchase(drawElement(s.random, s.applications.running...))
			}
			s.burst = s.applications.calls[firstIndex:]
			s.NotEmpty(s.burst)
		},
		"Restart": func(s *sale) { s.replaceProcesses(s.applications.deciders[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, repeatRoles(allRoles, 3), func(cluster scenario) {
				s := &sale{scenario: cluster, isIsolated: true, hasPromos: true}
				s.startSale()
				s.advanceTime(time.Second)
				s.GreaterOrEqual(s.measureGoodput(), 90, "goodput in percent before the disturbance")
				injectFault(s)
				s.requireRecovery(t)
				maxRunCount := maxRepeatedRunCount
				if name == "Outage" {
					// All processes decide their backlogs of 3 s on the same state, and only one commits without another run.
					maxRunCount *= 3
				}
				s.LessOrEqual(s.countRepeatedRuns(), maxRunCount)
				for _, call := range s.burst {
					s.True(call.answer != nil && call.answer.EventCount > 0, "%v", call)
				}
				s.clients.isRunning = false
			})
		})
	}
}

// measureRecoveryOnSlowProcessors runs the outage that trusting processes pass in TestSaleRecoversWhileTheLoadContinues.
func measureRecoveryOnSlowProcessors(cluster scenario, isMutable func(state any) bool) error {
	s := &sale{scenario: cluster, isIsolated: true, hasSlowProcessors: true}
	s.startSale()
	fold := &s.applications.deciders[0].folds[salesFold]
	fold.IsMutable, fold.HasExactEquality = isMutable, isMutable == nil
	s.advanceTime(time.Second)
	s.stopAllNodes(3 * time.Second)
	_, err := s.measureRecovery()
	s.clients.isRunning = false
	return err
}

func TestIsolatedSaleRecoversFromAnOutageAtTheLoadOfTrustingPeers(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) { s.NoError(measureRecoveryOnSlowProcessors(s, nil)) })
}

// Each process folds every event into two copies of such a state. See journal/bug-decide-turns-wait-for-reads.md.
func TestIsolatedSaleWithMutableStatesRecoversAtTheLoadOfTrustingPeers(t *testing.T) {
	// Every seed must recover, and about one in five does.
	var checkError error
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		checkError = errors.Join(checkError, measureRecoveryOnSlowProcessors(s, isMutableState))
	})
	knownbug.Expect(t, "no recovery", checkError)
}

// Trusting processes pass this load in DeployWithBaskets. See journal/bug-decide-turns-wait-for-reads.md.
func TestIsolatedSaleWithBasketsKeepsTheGoodputOfTrustingPeers(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(cluster scenario) {
		s := &sale{scenario: cluster, isIsolated: true, hasSlowProcessors: true, hasBaskets: true}
		s.startSale()
		fold := &s.applications.deciders[0].folds[salesFold]
		fold.IsMutable, fold.HasExactEquality = nil, true
		s.advanceTime(time.Second)
		var err error
		if percent := s.measureGoodput(); percent < 90 {
			err = fmt.Errorf("the goodput without a disturbance is %d%%; expected at least 90%%", percent)
		}
		s.clients.isRunning = false
		knownbug.Expect(t, "the goodput without a disturbance", err)
	})
}

func TestSuspendedExecutorBecomesIdleBeforeItsMove(t *testing.T) {
	const maxMoveCount = 400
	runScenario(t, repeatRoles(allRoles, 3), func(cluster scenario) {
		s := &sale{scenario: cluster, isIsolated: true, hasPromos: true, hasBaskets: true}
		s.startSale()
		var err error
		for index := 0; index < maxMoveCount && err == nil; index++ {
			s.advanceTime(100 * time.Millisecond)
			err = s.moveToAnotherGateway(s.applications.running[index%len(s.applications.running)])
		}
		s.clients.isRunning = false
		s.NoError(err)
	})
}
