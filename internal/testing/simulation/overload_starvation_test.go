// These scenarios run on one goroutine, and take many gigabytes under the race detector.

//go:build !race

package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// newCuttingBasket is newCuttingPurchase, with a second show in one of four cases.
func (s scenario) newCuttingBasket(hasUniqueLimit bool) *command {
	cmd := s.newCuttingPurchase(hasUniqueLimit)
	if show := drawElement(s.random, "show:second", "show:second", "show:hot"); s.drawOneIn(4) && show != cmd.items[0].tags[0] {
		cmd.items, cmd.events = append(cmd.items, commandItem{salesFold, []string{show}}), append(cmd.events, buildEvent(soldType, show))
	}
	return cmd
}

// runBurstBesideCallers returns the calls of the process that gets the burst, in order, once all are answered.
func (s scenario) runBurstBesideCallers(hasUniqueLimits bool) (calls []*decisionCall) {
	const callerCount, burstSize, duration = 150, 1500, 6 * time.Second
	s.clients.isRunning = true
	s.startProcesses(applicationSettings{
		processCount: 3, deciderCount: 2, ownerCount: 16, showCount: 8, executor: decide.Config{CacheItemCount: 1000},
		retryTimeout: 10 * time.Second, isUniform: true, isIsolated: true, shapePercents: make([]int, len(commandShapes)),
	})
	var pending []*decisionCall
	submitCommand := func(a *application) {
		a.runStep(func() {
			if pending = append(pending, a.submitCommand(s.newCuttingBasket(hasUniqueLimits), false)); a == s.applications.running[0] {
				calls = append(calls, pending[len(pending)-1])
			}
		})
	}
	for range burstSize {
		submitCommand(s.applications.running[0])
	}
	pending = nil
	for end := s.now + duration; s.now < end; s.advanceTime(5 * time.Millisecond) {
		pending = slices.DeleteFunc(pending, func(call *decisionCall) bool { return call.answer != nil })
		for range callerCount - len(pending) {
			submitCommand(drawElement(s.random, s.applications.running...))
		}
	}
	s.clients.isRunning = false
	s.waitForCondition("all commands are answered", func() bool { return len(s.applications.running[0].calls) == 0 })
	return calls
}

// checkOvertaking fails if a command has committed before one of its first item that had arrived over a second earlier.
func checkOvertaking(calls []*decisionCall) error {
	for index, older := range calls {
		for _, newer := range calls[index:] {
			if newer.startedAt > older.startedAt+time.Second && newer.endedAt < older.endedAt && newer.answer.Verdict == decide.Committed &&
				slices.Equal(newer.items[0].tags, older.items[0].tags) {
				return fmt.Errorf("%v was overtaken by %v", older, newer)
			}
		}
	}
	return nil
}

func TestNoCommandStarvesBehindRepeatedLimits(t *testing.T) { runCuttingCallers(t, false) }

func TestNoCommandIsOvertakenBehindFrequentCutsInABurst(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		s.NoError(checkOvertaking(s.runBurstBesideCallers(false)))
	})
}

func TestNoCommandIsOvertakenBehindUnpredictableCutsInABurst(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		s.NoError(checkOvertaking(s.runBurstBesideCallers(true)))
	})
}

// The history fits into one page, which takes the new owner of the hot show over 5 s to fold.
func TestSaleWithBasketsAndAHistoryRecoversFromADeploy(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) { requireRecoveryFromDeploy(t, s) })
}

// The new owner's first run discards the only copy of the state, so it folds the history twice.
func TestSaleRecoversFromADeployWhoseFirstRunDiscardsTheState(t *testing.T) {
	t.Parallel()
	cluster := newScenario(t, 0, repeatRoles(allRoles, 3))
	cluster.NoError(cluster.runScript(func() {
		cluster.waitUntilConverged()
		s := deployAfterHistory(cluster)
		rules := s.applications.running[len(s.applications.running)-1].decider
		fold := &rules.folds[salesFold]
		fold.IsMutable, fold.HasExactEquality, rules.discardedTag = isMutableState, false, "show:hot"
		_, err := s.measureRecovery()
		s.Empty(rules.discardedTag)
		knownbug.Expect(t, "no recovery", err)
		s.requireRecovery(t)
		s.clients.isRunning = false
	}).Err)
}

func requireRecoveryFromDeploy(t *testing.T, cluster scenario) {
	s := deployAfterHistory(cluster)
	s.requireRecovery(t)
	for _, call := range s.applications.calls {
		s.True(call.answer == nil || dcb.GetCode(call.answer.Err) != dcb.CodeOutcomeUnknown, "%v", call)
	}
	s.clients.isRunning = false
}

// deployAfterHistory starts a sale with baskets, gives the hot show a long history, and replaces the processes.
func deployAfterHistory(cluster scenario) *sale {
	const historyAppendCount, historyEventCount = 5, 2000
	s := &sale{scenario: cluster, hasBaskets: true}
	s.startSale()
	for _, a := range s.applications.running {
		// They stand for processes that have followed the sale from its start.
		a.eventCost = 0
	}
	for range historyAppendCount {
		request := &dcb.AppendRequest{Events: slices.Repeat([]dcb.Event{buildEvent(soldType, "show:hot")}, historyEventCount)}
		for index := range request.Events {
			request.Events[index].Data = []byte(s.clients.generator.GenerateKey())
		}
		s.useLane(func(lane *gatewayLane) { s.submitAppend(lane, request) })
	}
	s.advanceTime(2 * time.Second)
	s.GreaterOrEqual(s.measureGoodput(), 90, "goodput in percent before the deploy")
	s.replaceProcesses(s.newDecider("sales", "2"))
	return s
}
