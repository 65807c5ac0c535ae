// These scenarios run on one goroutine, and take many gigabytes under the race detector.

//go:build !race

package simulation

import (
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
)

const (
	// The holder of the lock decides at most 1,000 commands/s, and 2,000 arrive.
	overloadRunCost, overloadArrivalInterval, overloadDuration   = time.Millisecond, 500 * time.Microsecond, 10 * time.Second
	maxOverloadLatency, maxOverloadRefusalLatency, minCommitRate = 5 * time.Second, maxSteadyLatency, 700
	// A process accepts a window of commands before it refuses any. Those of the last finalOverloadDuration must wait less.
	finalOverloadDuration, maxFinalOverloadLatency = 2 * time.Second, 2 * time.Second
)

// runSaleAboveCapacity returns the time of the last arrival, maxOverloadLatency later.
func (s scenario) runSaleAboveCapacity(processCount int) time.Duration {
	s.clients.isRunning = true
	s.startProcesses(applicationSettings{
		processCount: processCount, deciderCount: 1, ownerCount: 16, showCount: 1, executor: decide.Config{CacheItemCount: 1000, MaxRunCount: 16},
		retryTimeout: 10 * time.Second, runCost: overloadRunCost, eventCost: overloadRunCost / 16, isUniform: true, isIsolated: true, shapePercents: make([]int, len(commandShapes)),
	})
	end := s.now + overloadDuration
	for ; s.now < end; s.advanceTime(overloadArrivalInterval) {
		a := drawElement(s.random, s.applications.running...)
		cmd := &command{key: s.clients.generator.GenerateKey(), items: []commandItem{{salesFold, []string{"show:hot"}}}, events: []dcb.Event{buildEvent(soldType, "show:hot")}}
		a.runStep(func() { a.submitCommand(cmd, false) })
	}
	s.clients.isRunning = false
	s.advanceTime(maxOverloadLatency)
	return end
}

func TestIsolatedSaleAboveItsCapacityRefusesTheExcessAtOnce(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) { requireBoundedOverload(t, s) })
}

// See journal/bug-decide-overload-by-default.md.
func TestSaleAboveItsCapacityBoundsItsLatencyWithEightProcesses(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		s.runSaleAboveCapacity(8)
		commitCount, longest := 0, time.Duration(0)
		for _, call := range s.applications.calls {
			endedAt := s.now
			if call.answer != nil {
				endedAt = call.endedAt
				commitCount += min(call.answer.EventCount, 1)
			}
			longest = max(longest, endedAt-call.startedAt)
		}
		t.Log("commits:", commitCount, "longest wait:", longest)
		s.LessOrEqual(longest, maxOverloadLatency)
		s.GreaterOrEqual(commitCount, minCommitRate*int(overloadDuration/time.Second))
	})
}

func requireBoundedOverload(t *testing.T, s scenario) {
	end := s.runSaleAboveCapacity(3)
	commitCount, longest := 0, time.Duration(0)
	for _, call := range s.applications.calls {
		s.NotNil(call.answer, "%v", call)
		s.True(call.startedAt < end-finalOverloadDuration || call.endedAt-call.startedAt <= maxFinalOverloadLatency, "%v", call)
		if call.answer.EventCount == 0 {
			s.Equal(dcb.CodeOverloaded, dcb.GetCode(call.answer.Err), "%v", call)
			s.LessOrEqual(call.endedAt-call.startedAt, maxOverloadRefusalLatency, "%v", call)
		} else if longest = max(longest, call.endedAt-call.startedAt); call.endedAt < end {
			commitCount++
		}
	}
	t.Log("commits:", commitCount, "longest wait:", longest)
	s.LessOrEqual(longest, maxOverloadLatency)
	s.GreaterOrEqual(commitCount, minCommitRate*int(overloadDuration/time.Second))
}
