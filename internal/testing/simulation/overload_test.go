// These scenarios run on one goroutine, and take many gigabytes under the race detector.

//go:build !race

package simulation

import (
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
)

func TestIsolatedSaleAboveItsCapacityRefusesTheExcessAtOnce(t *testing.T) {
	// The holder of the lock decides at most 1,000 commands/s, and 2,000 arrive.
	const runCost, arrivalInterval, duration = time.Millisecond, 500 * time.Microsecond, 10 * time.Second
	const maxLatency, maxRefusalLatency, minCommitRate = 5 * time.Second, maxSteadyLatency, 700
	// A process accepts a window of commands before it refuses any. Those of the last finalDuration must wait less.
	const finalDuration, maxFinalLatency = 2 * time.Second, 2 * time.Second
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		s.clients.isRunning = true
		s.startProcesses(applicationSettings{
			processCount: 3, deciderCount: 1, ownerCount: 16, showCount: 1, executor: decide.Config{CacheItemCount: 1000, MaxRunCount: 16},
			retryTimeout: 10 * time.Second, runCost: runCost, eventCost: runCost / 16, isUniform: true, isIsolated: true, shapePercents: make([]int, len(commandShapes)),
		})
		end := s.now + duration
		for ; s.now < end; s.advanceTime(arrivalInterval) {
			a := drawElement(s.random, s.applications.running...)
			cmd := &command{key: s.clients.generator.GenerateKey(), items: []commandItem{{salesFold, []string{"show:hot"}}}, events: []dcb.Event{buildEvent(soldType, "show:hot")}}
			a.runStep(func() { a.submitCommand(cmd, false) })
		}
		s.clients.isRunning = false
		s.advanceTime(maxLatency)
		commitCount, longest := 0, time.Duration(0)
		for _, call := range s.applications.calls {
			s.NotNil(call.answer, "%v", call)
			s.True(call.startedAt < end-finalDuration || call.endedAt-call.startedAt <= maxFinalLatency, "%v", call)
			if call.answer.EventCount == 0 {
				s.Equal(dcb.CodeOverloaded, dcb.GetCode(call.answer.Err), "%v", call)
				s.LessOrEqual(call.endedAt-call.startedAt, maxRefusalLatency, "%v", call)
			} else if longest = max(longest, call.endedAt-call.startedAt); call.endedAt < end {
				commitCount++
			}
		}
		t.Log("commits:", commitCount, "longest wait:", longest)
		s.LessOrEqual(longest, maxLatency)
		s.GreaterOrEqual(commitCount, minCommitRate*int(duration/time.Second))
	})
}
