package lane

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestManyRowsLengthenTheIntervalUpToTheLatencyOfEarlierEpochs(t *testing.T) {
	for name, epoch := range map[string]struct {
		rowCount                     int
		earlierAge, expectedInterval time.Duration
	}{
		"OneRow":    {1, 5 * time.Millisecond, 2 * maxRowInterval},
		"ByRows":    {100, 5 * time.Millisecond, 100 * maxRowInterval},
		"ByLatency": {400, 2 * time.Millisecond, 3 * time.Millisecond},
		"Maximum":   {400, 5 * time.Millisecond, maxBusyInterval},
	} {
		t.Run(name, func(t *testing.T) {
			h := newEpochHarness(t)
			h.lane.config.FrameInterval = maxRowInterval
			submitAppends := func(count int) {
				for range count {
					h.submitAppend(newRequest("", "x"))
				}
			}
			submitAppends(1)
			h.acknowledgePrepares("a", "b")
			submitAppends(epoch.rowCount)
			h.env.Time += epoch.earlierAge
			h.flushLane()
			require.Equal(t, 3*epoch.rowCount, h.acknowledgePrepares("a", "b"))
			startedAt := h.env.Time
			submitAppends(1)
			require.Empty(t, h.takePrepares())
			h.runScheduledFlush()
			require.Len(t, h.takePrepares(), 3)
			require.Equal(t, epoch.expectedInterval, h.env.Time-startedAt)
		})
	}
}
