// This scenario runs on one goroutine, so the race detector would only slow it.

//go:build !race

package simulation

import (
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// The bursts take 2.8 s to decide, and the steady load 30% of the time. See journal/bug-worker-batch-outlasts-lock.md.
func TestBurstToSlowWorkersHasBoundedLatency(t *testing.T) {
	const workerCount, burstSize, arrivalInterval, maxLatency = 4, 700, time.Second / 300, 10 * time.Second
	const recoveryTimeout = 3 * time.Second
	runScenarioSeeds(t, func(t *testing.T, s scenario) {
		s.clients.isRunning = true
		defer func() { s.clients.isRunning = false }()
		s.startProcesses(applicationSettings{
			processCount: workerCount, deciderCount: 1, ownerCount: 16, showCount: 1,
			executor:     decide.Config{CacheItemCount: 1000, MaxRunCount: 1024, HasRemoteHost: true},
			retryTimeout: 10 * time.Second, runCost: time.Millisecond, eventCost: time.Millisecond / 16,
			isUniform: true, isIsolated: true, shapePercents: make([]int, len(commandShapes)),
		})
		for _, a := range s.applications.running {
			fold := &a.decider.folds[salesFold]
			fold.IsMutable, fold.HasExactEquality = isMutableState, false
		}
		submitPurchase := func(a *application) {
			cmd := &command{key: s.clients.generator.GenerateKey(), items: []commandItem{{salesFold, []string{"show:hot"}}}, events: []dcb.Event{buildEvent(soldType, "show:hot")}}
			a.runStep(func() { a.submitCommand(cmd, false) })
		}
		offerSteadyLoad := func(duration time.Duration) {
			for end := s.now + duration; s.now < end; s.advanceTime(arrivalInterval) {
				submitPurchase(drawElement(s.random, s.applications.running...))
			}
		}
		offerSteadyLoad(time.Second)
		for _, a := range s.applications.running {
			for range burstSize {
				submitPurchase(a)
			}
		}
		offerSteadyLoad(maxLatency + time.Second)
		commitCount, longest := 0, time.Duration(0)
		for _, call := range s.applications.calls {
			longest = max(longest, min(call.endedAt, s.now)-call.startedAt)
			if call.answer != nil && call.answer.Verdict == decide.Committed {
				commitCount++
			}
		}
		// The final checks of the scenario need the answers to the backlog.
		for _, a := range s.applications.running {
			a.runCost, a.eventCost = 0, 0
		}
		t.Log("longest wait:", longest)
		s.LessOrEqual(longest, maxLatency)
		s.Greater(commitCount, int(maxLatency/arrivalInterval)/2, "refusals alone must not bound the latency")
		knownbug.Expect(t, "have failed", s.checkRecoveryFromBurst(maxLatency+time.Second-recoveryTimeout))
	}, 0, 1)
}
