package decide

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWindowFollowsTheRateOfANewSaleAfterOnePeriod(t *testing.T) {
	var w window
	for range 1000 {
		w.recordArrival()
	}
	require.Equal(t, minWindowSize, w.getSize())
	w.addBusyTime(targetLatency / windowPeriodCount)
	require.Equal(t, 2500, w.getSize())
	w.addBusyTime(targetLatency / windowPeriodCount)
	require.Equal(t, minWindowSize, w.getSize(), "a single burst is no rate")
}
