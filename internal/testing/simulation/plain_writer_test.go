// These scenarios run on one goroutine, and take many gigabytes under the race detector.

//go:build !race

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// runPlainLoop reads the latest event of the hot show and appends after it, until the load ends. recordLatency gets the time that each commit took, and that of the last attempts.
func (s *sale) runPlainLoop(a *application, startedAt time.Duration, recordLatency func(time.Duration)) {
	if !s.clients.isRunning {
		recordLatency(s.now - startedAt)
		return
	}
	query := dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"show:hot"}}}}
	a.startRead(&dcb.ReadRequest{Query: query, Backwards: true, Limit: 1}, func(page dcb.ReadPage, err error) {
		s.NoError(err)
		request := a.buildAppend()
		event := buildEvent(soldType, "show:hot")
		event.Data = request.Events[0].Data
		request.Events, request.Condition = []dcb.Event{event}, &dcb.AppendCondition{FailIfEventsMatch: query, After: page.Head}
		finish := a.clients.history.BeginAppend(a.now, request)
		a.startAppend(request, func(result dcb.AppendResult, err error) {
			if finish(a.now, result, err); err == nil {
				recordLatency(s.now - startedAt)
				startedAt = s.now
			}
			s.runPlainLoop(a, startedAt, recordLatency)
		})
	})
}

func TestNoPlainWriterStarvesBesideASale(t *testing.T) {
	const writerCount, duration, maxLatency = 8, 5 * time.Second, time.Second
	for _, processCount := range []int{1, 4} {
		t.Run(fmt.Sprint("In", processCount, "Processes"), func(t *testing.T) {
			runScenario(t, repeatRoles(allRoles, 3), func(cluster scenario) {
				s := &sale{scenario: cluster, isIsolated: true}
				s.startSale()
				s.advanceTime(time.Second)
				var longest time.Duration
				for index := range writerCount {
					a := s.applications.running[index%processCount]
					a.runStep(func() { s.runPlainLoop(a, s.now, func(latency time.Duration) { longest = max(longest, latency) }) })
				}
				for range duration / time.Second {
					s.GreaterOrEqual(s.measureGoodput(), 90, "goodput of the sale in percent")
				}
				s.clients.isRunning = false
				s.advanceTime(time.Second)
				t.Log("longest wait:", longest)
				s.LessOrEqual(longest, maxLatency)
			})
		})
	}
}
