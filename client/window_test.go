package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// serveTicks models a full window on a cluster that answers at most countPerTick appends per tick.
func serveTicks(w *appendWindow, tickCount, countPerTick int) {
	for range tickCount {
		latency := time.Duration(w.size) * tickInterval / time.Duration(countPerTick)
		for range countPerTick {
			w.recordResult(latency)
		}
		w.inFlightCount = w.size
		w.adjustSize()
	}
}

func TestWindowBoundsTheQueueDelayAndRefusesLateCalls(t *testing.T) {
	w, now := &appendWindow{size: maxWindowSize, baseLatency: time.Millisecond}, time.Now()
	ctx, cancel := context.WithDeadline(t.Context(), now.Add(maxQueueDelay))
	defer cancel()
	require.False(t, w.isTooLate(&call{ctx: ctx}, now, time.Second), "the cluster is not overloaded")

	serveTicks(w, 20, 500)
	require.InDelta(t, maxQueueDelay, w.latency, float64(maxQueueDelay/4))
	require.True(t, w.isTooLate(&call{ctx: ctx}, now, time.Second))
	require.False(t, w.isTooLate(&call{ctx: ctx}, now, 0), "the call has not waited")
	require.False(t, w.isTooLate(&call{ctx: context.Background()}, now, time.Second), "the call has no deadline")

	serveTicks(w, 2, maxWindowSize)
	require.Equal(t, maxWindowSize, w.size)
}
