// These scenarios run on one goroutine, and take many gigabytes under the race detector.

//go:build !race

package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
)

// submitOnSalePurchase selects the hot show in one of 6 purchases, and a promo code in one of 10. Other shows and codes have skewed frequencies.
func (s scenario) submitOnSalePurchase() {
	tags := []string{"show:hot"}
	if !s.drawOneIn(6) {
		tags[0] = fmt.Sprint("show:", int(math.Pow(20_000, s.random.Float64())))
	}
	cmd := &command{key: s.clients.generator.GenerateKey(), items: []commandItem{{salesFold, tags}}}
	if s.drawOneIn(10) {
		promo := fmt.Sprint("promo:", int(5000*math.Pow(s.random.Float64(), 2.5)))
		cmd.items, tags = append(cmd.items, commandItem{allTypesFold, []string{promo}}), []string{promo, tags[0]}
	}
	cmd.events = []dcb.Event{buildEvent(soldType, tags...)}
	a := drawElement(s.random, s.applications.running...)
	a.runStep(func() { a.submitCommand(cmd, false) })
}

func (s scenario) submitOnSaleArrivals() {
	if s.clients.isRunning {
		s.submitOnSalePurchase()
		s.scheduleAction(s.applications.requestCost, s.submitOnSaleArrivals)
	}
}

// The store could take the appends of all arrivals, but not their reads and lock requests as well.
func (s scenario) requireRecoveryOnSaturatedStore(t *testing.T) {
	const requestCost, measuredDuration, minGoodputPercent = 250 * time.Microsecond, 4 * time.Second, 75
	s.clients.isRunning = true
	s.startProcesses(applicationSettings{
		processCount: 6, deciderCount: 1, ownerCount: 16, showCount: 1, executor: decide.Config{CacheItemCount: 10_000},
		retryTimeout: 10 * time.Second, requestCost: requestCost, isUniform: true, isIsolated: true, shapePercents: make([]int, len(commandShapes)),
	})
	s.submitOnSaleArrivals()
	s.advanceTime(time.Second)
	(&sale{scenario: s}).stopAllNodes(3 * time.Second)
	s.advanceTime(6 * time.Second)
	start := s.now
	s.advanceTime(measuredDuration)
	s.clients.isRunning = false
	s.advanceTime(10 * time.Second)

	commitCount, longest := 0, time.Duration(0)
	for _, call := range s.applications.calls {
		s.NotNil(call.answer, "%v", call)
		if call.answer.EventCount > 0 && start <= call.endedAt && call.endedAt < start+measuredDuration {
			commitCount++
		}
		if len(call.items) == 1 && call.startedAt >= start {
			longest = max(longest, call.endedAt-call.startedAt)
		}
	}
	goodputPercent := 100 * commitCount / int(measuredDuration/requestCost)
	t.Log("goodput in percent:", goodputPercent, "longest wait without a promo code:", longest)
	s.LessOrEqual(longest, maxOverloadLatency)
	s.GreaterOrEqual(goodputPercent, minGoodputPercent)
}

func TestIsolatedSaleOnASaturatedStoreRecoversFromAnOutage(t *testing.T) {
	t.Parallel()
	for seed := range *scenarioSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, seed, repeatRoles(allRoles, 3))
			// The usual sizes would make thousands of appends in flight take minutes to simulate.
			s.settings.sequencer.WindowCapacity, s.settings.sequencer.SnapshotInterval = 1<<16, 100_000
			s.settings.replica.MemoryBytes, s.settings.replica.SegmentBytes = 64<<20, 16<<10
			s.NoError(s.runScript(func() {
				s.waitUntilConverged()
				s.requireRecoveryOnSaturatedStore(t)
			}).Err)
		})
	}
}
