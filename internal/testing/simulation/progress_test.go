package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wildgate/tagstore/internal/decide"
)

// The random simulations demand that work ends once the load does. Here the load continues: an open loop of
// buyers, on processes with a processor budget, so that wasted work competes with useful work.

const (
	saleArrivalInterval = 2 * time.Millisecond
	// The hot show has half of the arrivals, which take 50% of one process.
	saleRunCost = 2 * time.Millisecond
	// Within maxRecoverySeconds, a period of steadySeconds must start in which each second meets the limits.
	maxRecoverySeconds, steadySeconds = 10, 2
	maxSteadyLatency                  = 250 * time.Millisecond
	// maxRepeatedRunCount bounds the cuts of chains by their cost: the arrivals of one second.
	maxRepeatedRunCount = int(time.Second / saleArrivalInterval)
)

// sale is the load.
type sale struct {
	scenario
	// hasBaskets gives one purchase in four a second show, and hasPromos one in ten a promo code.
	hasBaskets, hasPromos bool
	// isIsolated makes every process fold all events of the hot show and take its lock in turn, on processors four times as fast
	// unless hasSlowProcessors is set.
	isIsolated, hasSlowProcessors bool
	// burst has the calls that arrived together, none of which may be refused.
	burst []*decisionCall
}

func (s *sale) startSale() {
	s.clients.isRunning = true
	runCost := saleRunCost
	if s.isIsolated && !s.hasSlowProcessors {
		runCost /= 4
	}
	s.startProcesses(applicationSettings{
		processCount: 4, deciderCount: 1, ownerCount: 16, showCount: 8, executor: decide.Config{CacheItemCount: 1000, MaxRunCount: 16},
		retryTimeout: 10 * time.Second, runCost: runCost, eventCost: runCost / 4, isUniform: true, isIsolated: s.isIsolated, shapePercents: make([]int, len(commandShapes)),
	})
	s.submitArrivals()
}

func (s *sale) submitArrivals() {
	if !s.clients.isRunning {
		return
	}
	s.scheduleAction(s.addJitter(saleArrivalInterval), s.submitArrivals)
	open := slices.DeleteFunc(slices.Clone(s.applications.running), func(a *application) bool { return a.machine.IsDraining() })
	s.submitPurchase(drawElement(s.random, open...))
}

func (s *sale) submitPurchase(a *application) {
	cmd := &command{key: s.clients.generator.GenerateKey()}
	shows := []string{drawElement(s.random, "show:hot", s.drawShowTag())}
	if s.hasBaskets && s.drawOneIn(4) {
		shows = append(shows, s.drawShowTag())
	}
	if s.hasPromos && s.drawOneIn(10) {
		shows = append(shows, fmt.Sprint("promo:", s.random.IntN(5)))
	}
	for _, show := range shows {
		cmd.items, cmd.events = append(cmd.items, commandItem{salesFold, []string{show}}), append(cmd.events, buildEvent(soldType, show))
	}
	a.runStep(func() {
		if !a.machine.IsDraining() {
			a.submitCommand(cmd, false)
		}
	})
}

// measureGoodput runs for a second. It returns the purchases that met maxSteadyLatency, in percent of the arrival rate.
func (s *sale) measureGoodput() int {
	start, count := s.now, 0
	s.advanceTime(time.Second)
	s.NoError(s.err)
	for _, call := range s.applications.calls {
		if call.answer != nil && call.answer.EventCount > 0 && call.endedAt > start && call.endedAt-call.startedAt <= maxSteadyLatency {
			count++
		}
	}
	return 100 * count / int(time.Second/saleArrivalInterval)
}

// measureRecovery returns the goodput of each second, and an error if that does not become steady in time.
func (s *sale) measureRecovery() (percents []int, _ error) {
	for len(percents) < steadySeconds || slices.Min(percents[len(percents)-steadySeconds:]) < 90 {
		if len(percents) >= maxRecoverySeconds+steadySeconds {
			return percents, fmt.Errorf("no recovery; goodput in percent, by second: %v", percents)
		}
		percents = append(percents, s.measureGoodput())
	}
	return percents, nil
}

func (s *sale) requireRecovery(t *testing.T) {
	percents, err := s.measureRecovery()
	s.NoError(err)
	t.Log("goodput in percent, by second:", percents, "repeated runs:", s.countRepeatedRuns())
}

func (s scenario) countRepeatedRuns() (count int) {
	for _, call := range s.applications.calls {
		if call.answer != nil {
			count += max(call.answer.ExecutionCount-1, 0)
		}
	}
	return count
}

// findHotOwner returns the process that has used the most processor time.
func (s *sale) findHotOwner() *application {
	return slices.MaxFunc(s.applications.running, func(a, b *application) int { return int(a.processorTime - b.processorTime) })
}

func (s *sale) stopAllNodes(duration time.Duration) {
	for _, n := range s.nodes {
		s.killProcess(n)
	}
	s.advanceTime(duration)
	for _, n := range s.nodes {
		s.startProcess(n)
	}
}

func (s *sale) replaceProcesses(successor *decider) {
	for _, a := range slices.Clone(s.applications.running) {
		s.startApplication(successor)
		a.closeApplication()
		s.advanceTime(500 * time.Millisecond)
	}
}

// moveToAnotherGateway does what the client does on a gateway's advice. It returns an error if the executor was still busy.
func (s *sale) moveToAnotherGateway(a *application) (err error) {
	const maxMoveDelay = 300 * time.Millisecond
	a.runStep(a.executor.Suspend)
	for deadline := s.now + maxMoveDelay; err == nil; {
		if s.advanceTime(10 * time.Millisecond); a.executor.IsIdle() {
			break
		}
		if s.now >= deadline {
			err = fmt.Errorf("the suspended executor is still busy after %v", maxMoveDelay)
		}
	}
	a.runStep(func() {
		a.replaceSession()
		a.executor.Resume()
	})
	return err
}

func (s *sale) moveAllProcesses() {
	for _, a := range slices.Repeat(s.applications.running, 3) {
		s.NoError(s.moveToAnotherGateway(a))
		s.advanceTime(100 * time.Millisecond)
	}
}

func TestSaleRecoversWhileTheLoadContinues(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault           func(s *sale)
		hasBaskets, hasPromos bool
		// forbidsCuts is set if no process fails and no item gets a second writer.
		forbidsCuts bool
	}{
		"Outage":     {injectFault: func(s *sale) { s.stopAllNodes(3 * time.Second) }},
		"OwnerCrash": {injectFault: func(s *sale) { s.findHotOwner().endApplication(false) }},
		"SlowOwner":  {injectFault: func(s *sale) { s.findHotOwner().runCost *= 3 }},
		"OwnerPause": {injectFault: func(s *sale) {
			defer s.findHotOwner().pauseProcess()()
			s.advanceTime(2 * time.Second)
		}},
		"GatewayPause": {injectFault: func(s *sale) {
			defer s.findHotOwner().client.current.gateway.pauseProcess()()
			s.advanceTime(2 * time.Second)
		}},
		"GatewayMoves": {hasPromos: true, injectFault: func(s *sale) {
			runCount := s.countRepeatedRuns()
			s.moveAllProcesses()
			s.Equal(runCount, s.countRepeatedRuns())
		}},
		"Burst": {forbidsCuts: true, injectFault: func(s *sale) {
			firstIndex := len(s.applications.calls)
			for range time.Second / saleArrivalInterval * 2 {
				s.submitPurchase(drawElement(s.random, s.applications.running...))
			}
			s.burst = s.applications.calls[firstIndex:]
			s.NotEmpty(s.burst)
		}},
		"Restart":           {injectFault: func(s *sale) { s.replaceProcesses(s.applications.deciders[0]) }, forbidsCuts: true},
		"DeployWithBaskets": {injectFault: func(s *sale) { s.replaceProcesses(s.newDecider("sales", "2")) }, hasBaskets: true},
		"Deploy":            {injectFault: func(s *sale) { s.replaceProcesses(s.newDecider("sales", "2")) }},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, repeatRoles(allRoles, 3), func(cluster scenario) {
				s := &sale{scenario: cluster, hasBaskets: test.hasBaskets, hasPromos: test.hasPromos}
				s.startSale()
				s.advanceTime(time.Second)
				s.GreaterOrEqual(s.measureGoodput(), 90, "goodput in percent before the disturbance")
				test.injectFault(s)
				s.requireRecovery(t)
				s.LessOrEqual(s.countRepeatedRuns(), maxRepeatedRunCount)
				if test.forbidsCuts {
					s.Zero(s.countRepeatedRuns())
				}
				for _, call := range s.burst {
					s.True(call.answer != nil && call.answer.EventCount > 0, "%v", call)
				}
				s.clients.isRunning = false
			})
		})
	}
}
