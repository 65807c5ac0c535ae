// These scenarios run on one goroutine, so the race detector would only slow them.

//go:build !race

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
)

// See journal/bug-decide-repeated-refused-key-starves.md.

const maxBurstLatency = 5 * time.Second

// newCustomerPurchase is refused in one of four states.
func (s scenario) newCustomerPurchase() *command {
	tags := []string{fmt.Sprint("customer:", s.random.IntN(200)), "show:hot"}
	return &command{
		key: s.clients.generator.GenerateKey(), refusalRarity: 4,
		items: []commandItem{{salesFold, tags[1:]}, {customerFold, tags}}, events: []dcb.Event{buildEvent(soldType, tags...)},
	}
}

// checkBurstLatency gives five processes with default options 150 commands/s, and each of them one burst.
func (s scenario) checkBurstLatency(submit func(a *application, isBurst bool)) error {
	const processCount, burstSize, arrivalInterval = 5, 440, time.Second / 150
	s.clients.isRunning, s.settings.networkLatency = true, 4*time.Millisecond
	defer func() { s.clients.isRunning = false }()
	s.startProcesses(applicationSettings{
		processCount: processCount, deciderCount: 1, ownerCount: 16, showCount: 1, executor: decide.Config{CacheItemCount: 1000},
		retryTimeout: 10 * time.Second, isUniform: true, isIsolated: true, shapePercents: make([]int, len(commandShapes)),
	})
	for _, a := range s.applications.running {
		for kind := range a.decider.folds {
			a.decider.folds[kind].IsMutable = nil
		}
	}
	offerSteadyLoad := func(duration time.Duration) {
		for end := s.now + duration; s.now < end; s.advanceTime(arrivalInterval) {
			a := drawElement(s.random, s.applications.running...)
			a.runStep(func() { submit(a, false) })
		}
	}
	for _, a := range s.applications.running {
		offerSteadyLoad(time.Second)
		for range burstSize {
			a.runStep(func() { submit(a, true) })
		}
	}
	offerSteadyLoad(maxBurstLatency + time.Second)
	var longest time.Duration
	for _, call := range s.applications.calls {
		longest = max(longest, min(call.endedAt, s.now)-call.startedAt)
	}
	if longest > maxBurstLatency {
		return fmt.Errorf("a wait of %v exceeds maxBurstLatency %v", longest, maxBurstLatency)
	}
	return s.checkRecoveryFromBurst(time.Second)
}

// checkRecoveryFromBurst keeps refusals from passing as a bounded latency: no call of the last duration may have failed.
func (s scenario) checkRecoveryFromBurst(duration time.Duration) error {
	var callCount, failedCount int
	for _, call := range s.applications.calls {
		if call.startedAt < s.now-duration || call.answer == nil {
			continue
		}
		if callCount++; call.answer.Verdict == decide.Failed {
			failedCount++
		}
	}
	if failedCount > 0 || callCount == 0 {
		return fmt.Errorf("%d of the %d answered calls of the last %v have failed", failedCount, callCount, duration)
	}
	return nil
}

func TestBurstOfCallsWithOneRefusedKeyHasBoundedLatency(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		repeated := s.newCustomerPurchase()
		repeated.refusalRarity = 1
		s.NoError(s.checkBurstLatency(func(a *application, isBurst bool) {
			if isBurst && s.drawOneIn(4) {
				a.submitCommand(repeated, true)
			} else {
				a.submitCommand(s.newCustomerPurchase(), false)
			}
		}))
	})
}

// Each purchase writes the items of both folds, and selects one of them.
func TestBurstThatWritesUnselectedItemsHasBoundedLatency(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		s.NoError(s.checkBurstLatency(func(a *application, _ bool) {
			cmd := s.newCustomerPurchase()
			for index := range cmd.items {
				if s.drawOneIn(4) {
					cmd.items[index].kind = drawElement(s.random, salesFold, customerFold)
				}
			}
			a.submitCommand(cmd, false)
		}))
	})
}
