package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
)

// newCuttingPurchase exceeds a limit in one of 12 cases. Others need a read or a lock before each run.
// With hasUniqueLimit, no earlier refusal predicts that, so it cuts its chain until unknown limits are probed.
func (s scenario) newCuttingPurchase(hasUniqueLimit bool) *command {
	show := drawElement(s.random, "show:hot", "show:hot", "show:hot", s.drawShowTag())
	cmd, tags := &command{key: s.clients.generator.GenerateKey(), items: []commandItem{{salesFold, []string{show}}}}, []string{show}
	if s.drawOneIn(4) {
		other := fmt.Sprint("promo:", s.random.IntN(20))
		cmd.items, tags = append(cmd.items, commandItem{salesFold, []string{other}}), []string{other, show}
	}
	if cmd.events = []dcb.Event{buildEvent(soldType, tags...)}; s.drawOneIn(12) {
		cmd.limits = []dcb.Limit{{Item: dcb.QueryItem{Tags: []string{show}}, MaxCount: new(uint64)}}
		if hasUniqueLimit {
			cmd.limits[0].Item.Types = []string{soldType, cmd.key}
		}
	}
	return cmd
}

func TestNoCommandStarvesBehindFrequentCuts(t *testing.T) { runCuttingCallers(t, true) }

// A limit that matches no event of its command is never probed, so exceeding it always cuts the chain.
func TestNoCommandStarvesBehindCutsWithoutProbes(t *testing.T) {
	requireNoStarvation(t, func(s scenario) *command {
		cmd := s.newCuttingPurchase(true)
		if cmd.limits != nil {
			cmd.limits[0] = dcb.Limit{Item: dcb.QueryItem{Types: []string{cmd.key}, Tags: cmd.limits[0].Item.Tags}, MinQuantity: new(int64(1))}
		}
		return cmd
	})
}

func runCuttingCallers(t *testing.T, hasUniqueLimits bool) {
	requireNoStarvation(t, func(s scenario) *command { return s.newCuttingPurchase(hasUniqueLimits) })
}

func requireNoStarvation(t *testing.T, buildCommand func(scenario) *command) {
	const callerCount, duration, maxLatency = 100, 5 * time.Second, time.Second
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		s.clients.isRunning = true
		s.startProcesses(applicationSettings{
			processCount: 3, deciderCount: 1, ownerCount: 16, showCount: 8, executor: decide.Config{CacheItemCount: 1000},
			retryTimeout: 10 * time.Second, isUniform: true, shapePercents: make([]int, len(commandShapes)),
		})
		var longest time.Duration
		for end := s.now + duration; s.now < end; s.advanceTime(5 * time.Millisecond) {
			idleCount := callerCount
			for _, call := range s.applications.calls {
				if call.answer == nil {
					idleCount, longest = idleCount-1, max(longest, s.now-call.startedAt)
				}
			}
			for range idleCount {
				a := drawElement(s.random, s.applications.running...)
				a.runStep(func() { a.submitCommand(buildCommand(s), false) })
			}
		}
		s.clients.isRunning = false
		t.Log("commands:", len(s.applications.calls), "longest wait:", longest, "repeated runs:", s.countRepeatedRuns())
		s.Less(longest, maxLatency)
		s.Less(s.countRepeatedRuns(), 4*len(s.applications.calls))
	})
}
