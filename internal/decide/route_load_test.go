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
