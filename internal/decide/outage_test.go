package decide

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogOfAnOutageRefusesNoCommandUntilItCouldHaveDrained(t *testing.T) {
	const outageDuration = 3 * time.Second
	h := newHarness(t)
	h.assumeOverload()
	h.loadShow()
	for range 4 * minWindowSize {
		h.Submit(h.newSale(unlimited, "show"))
	}
	h.flushAll()
	for h.time < outageDuration {
		h.time += maintenanceInterval
		require.NoError(t, h.submitSale(unlimited, "show").Answer.Err, "at %v", h.time)
	}
	// The store answers again, but more slowly than commands arrive.
	for index, member := range takeRequests[*Append](h)[:40] {
		h.time += maintenanceInterval
		h.commitAppend(member, uint64(11+index))
		if err := h.submitSale(unlimited, "show").Answer.Err; h.time < 2*outageDuration {
			require.NoError(t, err, "at %v", h.time)
		} else {
			require.Equal(t, ErrOverloaded, err, "at %v", h.time)
		}
	}
}
