package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/runtime/resend"
)

func TestOnlyASustainedOverloadOrADeadlineShedsCalls(t *testing.T) {
	for name, test := range map[string]struct {
		growthPerTick         int
		hasResults, overflows bool
		timeout               time.Duration
		expected              bool
	}{
		"overload":      {1000, true, false, time.Hour, true},
		"full client":   {0, true, true, time.Hour, true},
		"stall":         {1000, false, true, time.Hour, false},
		"burst":         {-100, true, false, time.Hour, false},
		"closed loop":   {1, true, false, time.Hour, false},
		"near deadline": {0, true, false, 300 * time.Millisecond, true},
	} {
		c, now := &Client{current: new(session)}, time.Now()
		ctx, cancel := context.WithDeadline(t.Context(), now.Add(test.timeout))
		defer cancel()
		mustShed := func(age time.Duration) bool {
			return c.mustShed(&call{ctx: ctx, deadline: now.Add(-age), sends: resend.Call{IsAppend: true}}, now)
		}
		for tick := range 2 * sheddingTickCount {
			c.backlog.hasResult, c.backlog.hasOverflowed = test.hasResults, test.overflows
			c.backlog.recordTick(10_000+tick*test.growthPerTick, tickInterval)
		}
		require.Equal(t, test.expected, mustShed(time.Second), name)
		require.False(t, mustShed(0), "%s: the call has not waited", name)
		c.backlog.recordTick(0, tickInterval)
		require.False(t, mustShed(time.Second), "%s: the backlog has ended", name)
	}
}

func TestLongTicksDoNotDelaySheddingAndAPauseDoesNotStartIt(t *testing.T) {
	c, now, length := &Client{current: new(session)}, time.Now(), 0
	growBacklog := func(elapsed time.Duration) (mustShed bool) {
		c.backlog.hasResult, length = true, length+10_000
		c.backlog.recordTick(length, elapsed)
		return c.mustShed(&call{ctx: t.Context(), deadline: now.Add(-time.Second), sends: resend.Call{IsAppend: true}}, now)
	}
	for tick := 1; tick <= 8; tick++ {
		require.Equal(t, tick == 8, growBacklog(250*time.Millisecond), "tick %d", tick)
	}
	c.backlog.recordTick(0, tickInterval)
	require.False(t, growBacklog(time.Minute))
}

func TestWindowBoundsTheQueueDelayOfASlowCluster(t *testing.T) {
	w := &appendWindow{size: 10_000, baseLatency: time.Millisecond}
	serveTicks := func(tickCount, countPerTick int) {
		for range tickCount {
			for !w.isFull() {
				w.inFlightCount++
			}
			latency := time.Duration(w.inFlightCount) * tickInterval / time.Duration(countPerTick)
			for range min(countPerTick, w.inFlightCount) {
				w.inFlightCount--
				w.recordResult("", latency)
			}
			w.recordTick()
		}
	}
	serveTicks(40, 500)
	require.InEpsilon(t, maxExpectedLatency, w.latency, 0.25)
	serveTicks(3, w.size)
	require.Greater(t, w.rateLimit, w.size)
}
