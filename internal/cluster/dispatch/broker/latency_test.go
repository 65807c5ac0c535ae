package broker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreachableRelayReturnsSoonerThanASlowOne(t *testing.T) {
	for roundTrip, expectedTicks := range map[int64]int{unreachable: 20, int64(2 * slowMargin): 300} {
		var monitor latencyMonitor
		for range slowRelayTicks {
			monitor.recordRoundTrip(roundTrip, 0, slowRelayTicks)
		}
		tickCount := 0
		for ; monitor.isSlow(); tickCount++ {
			monitor.recordRoundTrip(0, 0, slowRelayTicks)
		}
		require.Equal(t, expectedTicks, tickCount)
	}
}
