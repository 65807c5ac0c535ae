package decide

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlowRouteWithLessThanAWindowOfCallersRefusesNone(t *testing.T) {
	const callerCount = 4 * minRouteLimit
	h := newHarness(t)
	h.loadShow()
	for range callerCount {
		h.submitSale(unlimited, "show")
	}
	for index, m := range takeRequests[*Append](h) {
		h.time += maxQueueDelay / 10
		h.commitAppend(m, 11+uint64(index))
		require.NoError(t, h.submitSale(unlimited, "show").Answer.Err)
	}
}

func TestRouteLimitGrowsOnlyIfEachHoldServesAllDecisions(t *testing.T) {
	for missesTurn, expectedLimit := range map[bool]int{false: 500, true: 400} {
		load := &routeLoad{answerCount: 400, maxLatency: maxQueueDelay}
		if load.setLimit(400, 0); missesTurn {
			(&decision{command: &Command{}, route: &entry{load: load}}).recordMissedTurn(maxQueueDelay)
		}
		load.startPeriod(maxQueueDelay)
		require.Equal(t, expectedLimit, load.limit)
	}
}

func TestMissedTurnOfAnotherLockLimitsNoOwnedRoute(t *testing.T) {
	for _, lockCount := range []int32{0, 1} {
		d := &decision{command: &Command{IsOwned: true}, route: &entry{admittedCount: minWindowSize, lockCount: lockCount}}
		d.recordMissedTurn(maxQueueDelay)
		next := &decision{command: d.command, route: d.route}
		require.Equal(t, lockCount > 0, next.exceedsRouteLimit(maxQueueDelay), "lockCount %d", lockCount)
	}
}
