// These scenarios run many seeds, which takes too long under the race detector.

//go:build !race

package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/decide/driver"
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

// See journal/bug-decide-overload-exceeds-latency-bound.md.
func TestSaleAboveItsCapacityBoundsItsLatencyInEverySeed(t *testing.T) {
	knownbug.Expect(t, "exceeds the latency limit", findFailingSeed(t, repeatRoles(allRoles, 3), func(s scenario) error {
		s.waitUntilConverged()
		end := s.runSaleAboveCapacity()
		for _, call := range s.applications.calls {
			s.NotNil(call.answer, "%v", call)
			limit := maxOverloadLatency
			if call.startedAt >= end-finalOverloadDuration {
				limit = maxFinalOverloadLatency
			}
			if latency := call.endedAt - call.startedAt; latency > limit {
				return fmt.Errorf("a wait of %v exceeds the latency limit %v", latency, limit)
			}
		}
		return nil
	}))
}

// See journal/bug-decide-long-fold-blocks-owner.md.
func TestDeployAfterAHistoryFailsNoCommandInEverySeed(t *testing.T) {
	knownbug.Expect(t, driver.ErrClosed.Error(), findFailingSeed(t, repeatRoles(allRoles, 3), func(cluster scenario) error {
		cluster.waitUntilConverged()
		s := deployAfterHistory(cluster)
		s.advanceTime(3 * time.Second)
		s.clients.isRunning = false
		for _, call := range s.applications.calls {
			if call.answer != nil && errors.Is(call.answer.Err, driver.ErrClosed) && dcb.GetCode(call.answer.Err) == dcb.CodeOutcomeUnknown {
				return call.answer.Err
			}
		}
		return nil
	}))
}
