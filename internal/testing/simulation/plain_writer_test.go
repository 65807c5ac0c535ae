// These scenarios run on one goroutine, and take many gigabytes under the race detector.

//go:build !race

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// preparePlainAppend reads the latest event of the hot show, and passes an append after it to send.
func (s *sale) preparePlainAppend(a *application, send func(*dcb.AppendRequest)) {
	query := dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"show:hot"}}}}
	a.startRead(&dcb.ReadRequest{Query: query, Backwards: true, Limit: 1}, func(page dcb.ReadPage, err error) {
		s.NoError(err)
		request := a.buildAppend()
		event := buildEvent(soldType, "show:hot")
		event.Data = request.Events[0].Data
		request.Events, request.Condition = []dcb.Event{event}, &dcb.AppendCondition{FailIfEventsMatch: query, After: page.Head}
		send(request)
	})
}

// runPlainLoop reads the latest event of the hot show and appends after it, until the load ends. recordLatency gets the time that each commit took, and that of the last attempts.
func (s *sale) runPlainLoop(a *application, startedAt time.Duration, recordLatency func(time.Duration)) {
	if !s.clients.isRunning {
		recordLatency(s.now - startedAt)
		return
	}
	s.preparePlainAppend(a, func(request *dcb.AppendRequest) {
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
	for processCount, failedSeeds := range map[int][]uint64{1: {8, 19}, 4: {3, 33, 39}} {
		script := func(t *testing.T, s scenario) { requireTurnsOfPlainWriters(t, s, processCount) }
		t.Run(fmt.Sprint("In", processCount, "Processes"), func(t *testing.T) {
			runScenario(t, repeatRoles(allRoles, 3), func(s scenario) { script(t, s) })
		})
		t.Run(fmt.Sprint("RegressionSeedsOf", processCount, "Processes"), func(t *testing.T) { runScenarioSeeds(t, script, failedSeeds...) })
	}
}

func requireTurnsOfPlainWriters(t *testing.T, cluster scenario, processCount int) {
	const writerCount, duration, maxLatency = 8, 5 * time.Second, time.Second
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
}

// startSaleWithPlainWriters returns once the plain writers of the first process have all queued for the lock.
func startSaleWithPlainWriters(cluster scenario, recordLatency func(time.Duration)) (*sale, *application) {
	const writerCount = 8
	s := &sale{scenario: cluster, isIsolated: true}
	s.startSale()
	s.advanceTime(time.Second)
	a := s.applications.running[0]
	for range writerCount {
		a.runStep(func() { s.runPlainLoop(a, s.now, recordLatency) })
	}
	s.advanceTime(time.Second)
	return s, a
}

// checkCountIsConstant runs step twice a second, until getCount changes or for duration, and then ends the load.
func (s *sale) checkCountIsConstant(name string, duration time.Duration, getCount func() int, step func()) error {
	defer func() { s.clients.isRunning = false }()
	for initialCount, end := getCount(), s.now+duration; s.now < end; {
		step()
		s.advanceTime(time.Second / 2)
		if s.NoError(s.err); getCount() != initialCount {
			return fmt.Errorf("%s rose from %d to %d by %v", name, initialCount, getCount(), s.now)
		}
	}
	return nil
}

// runShortTimeoutLoop is a plain writer whose timeout is too short for its conflict replies to wait for the lock.
func (s *sale) runShortTimeoutLoop(a *application) {
	if !s.clients.isRunning {
		return
	}
	s.preparePlainAppend(a, func(request *dcb.AppendRequest) {
		finish := a.clients.history.BeginAppend(a.now, request)
		lane := a.client.current.lane
		submitCall(a.cluster, lane, func(calls []backend.AppendCall) {
			calls[0].Caller, calls[0].Timeout = a.client.caller, 50*time.Millisecond
			lane.SubmitAppends(calls)
		}, request, func(result dcb.AppendResult, err error) {
			finish(a.now, result, err)
			a.scheduleStep(0, func() { s.runShortTimeoutLoop(a) })
		})
	})
}

// See journal/bug-decide-plain-writers-starve.md.
func TestNoPlainWriterLosesItsTurn(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(cluster scenario) {
		lateCommitCount := 0
		s, a := startSaleWithPlainWriters(cluster, func(latency time.Duration) {
			if latency > time.Second {
				lateCommitCount++
			}
		})
		for range 2 {
			a.runStep(func() { s.runShortTimeoutLoop(a) })
		}
		knownbug.Expect(t, "lateCommitCount rose", s.checkCountIsConstant("lateCommitCount", time.Minute, func() int { return lateCommitCount }, func() {}))
	})
}

func TestReplacedStreamKeepsNoLock(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(cluster scenario) {
		s, a := startSaleWithPlainWriters(cluster, func(time.Duration) {})
		err := s.checkCountIsConstant("lock_revoked", 5*time.Second, func() int { return s.counters["lock_revoked"] }, func() { a.runStep(a.replaceSession) })
		s.NoError(err)
	})
}
