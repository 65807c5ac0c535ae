package client

import (
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	"github.com/wildgate/tagstore/internal/runtime/credit"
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
		for tick := range int(2 * credit.OverloadDuration / tickInterval) {
			if c.backlog.callCount, c.backlog.hasOverflowed = 2000, test.overflows; test.hasResults {
				c.backlog.resultCount = 1000
			}
			c.backlog.recordTick(10_000+tick*test.growthPerTick, tickInterval)
		}
		require.Equal(t, test.expected, mustShed(time.Second), name)
		followUp := &call{ctx: context.WithValue(ctx, resend.FollowUpKey{}, true), deadline: now.Add(-time.Second), sends: resend.Call{IsCheck: true}}
		require.False(t, c.mustShed(followUp, now), "%s: the call is a follow-up", name)
		require.False(t, mustShed(0), "%s: the call has not waited", name)
		c.backlog.recordTick(0, tickInterval)
		require.False(t, mustShed(time.Second), "%s: the backlog has ended", name)
	}
}

func TestLongTicksDoNotDelaySheddingAndAPauseDoesNotStartIt(t *testing.T) {
	c, now, length := &Client{current: new(session)}, time.Now(), 0
	growBacklog := func(elapsed time.Duration) (mustShed bool) {
		c.backlog.callCount, c.backlog.resultCount, length = 20_000, 10_000, length+10_000
		c.backlog.recordTick(length, elapsed)
		return c.mustShed(&call{ctx: t.Context(), deadline: now.Add(-time.Second), sends: resend.Call{IsAppend: true}}, now)
	}
	for tick := 1; tick <= 8; tick++ {
		require.Equal(t, tick == 8, growBacklog(250*time.Millisecond), "tick %d", tick)
	}
	c.backlog.recordTick(0, tickInterval)
	require.False(t, growBacklog(time.Minute))
}

func TestSlowMachineShedsCallsLaterThanARiseOfTheDemand(t *testing.T) {
	// The counts are those of one tick, and capacity bounds its results.
	type phase struct {
		tickCount, callCount, capacity int
		tickDuration                   time.Duration
	}
	steady, overload := phase{300, 2000, 3000, tickInterval}, phase{80, 6000, 3000, tickInterval}
	for name, test := range map[string]struct {
		phases []phase
		// Shedding starts in the last phase, between these ticks. Both are 0 if it must not start.
		minTick, maxTick int
	}{
		"slow for 6 s":          {[]phase{steady, {60, 2000, 600, tickInterval}, steady}, 0, 0},
		"slow after the start":  {[]phase{{40, 2000, 3000, tickInterval}, {60, 2000, 600, tickInterval}, steady}, 0, 0},
		"slow start":            {[]phase{{1, 20, 3000, tickInterval}, {15, 2000, 100, tickInterval}, steady}, 0, 0},
		"late calls of a pause": {[]phase{steady, {1, 0, 0, 3 * time.Second}, {30, 4000, 3000, tickInterval}, steady}, 0, 0},
		"slow for ever":         {[]phase{steady, {300, 2000, 1500, tickInterval}}, 100, 150},
		"overload":              {[]phase{steady, overload}, 20, 20},
		"fivefold overload":     {[]phase{steady, {80, 15_000, 3000, tickInterval}}, 5, 7},
		"second overload":       {[]phase{steady, overload, {100, 2000, 3000, tickInterval}, overload}, 20, 30},
	} {
		var b backlog
		length, sheddingTick := 0, 0
		for index, p := range test.phases {
			for tick := 1; tick <= p.tickCount; tick++ {
				b.callCount, b.resultCount = p.callCount, min(length+p.callCount, p.capacity)
				length += b.callCount - b.resultCount
				if b.recordTick(length, p.tickDuration); !b.overload.IsOverloaded {
					continue
				}
				require.NotZero(t, test.maxTick, name)
				if length = min(length, 3*p.callCount); index == len(test.phases)-1 {
					sheddingTick = cmp.Or(sheddingTick, tick)
				}
			}
		}
		require.GreaterOrEqual(t, sheddingTick, test.minTick, name)
		require.LessOrEqual(t, sheddingTick, test.maxTick, name)
	}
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

// A third of the calls need a lost partition. The lane holds them for 3 s, and later refuses them at once.
func TestWindowKeepsTheRateOfCallsWithAQuorum(t *testing.T) {
	const step, roundTrip, holdDuration, resendDelay = 10 * time.Millisecond, 40 * time.Millisecond, 3 * time.Second, 250 * time.Millisecond
	const callsPerStep, retryTimeout, duration = 30, 10 * time.Second, 12 * time.Second
	w, start := &appendWindow{size: 30_000}, time.Now()
	var queue []*call
	var lastID uint64
	results, resends, successCounts := map[time.Duration][]*call{}, map[time.Duration][]*call{}, make([]int, duration/time.Second)
	var inFlight []*call
	for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
		now := start.Add(elapsed)
		for _, answered := range results[elapsed] {
			var code dcb.Code
			if answered.isFinished = true; answered.id%3 != 0 {
				successCounts[elapsed/time.Second]++
			} else if code = dcb.CodeUnavailable; now.Before(answered.deadline) {
				resent := &call{id: answered.id, deadline: answered.deadline, sends: answered.sends, isBlocked: true}
				if !answered.isBlocked {
					w.recordBlockedCall()
				}
				resends[elapsed+resendDelay] = append(resends[elapsed+resendDelay], resent)
			}
			w.removeCall(answered, code)
			w.recordResult(code, now.Sub(answered.sendTime))
		}
		if elapsed%tickInterval == 0 {
			w.recordTick()
			inFlight = slices.DeleteFunc(inFlight, func(sent *call) bool { return sent.isFinished })
			for _, unanswered := range inFlight {
				w.exemptOvertakenCall(unanswered)
			}
		}
		queue = append(queue, resends[elapsed]...)
		for range callsPerStep {
			lastID++
			queue = append(queue, &call{id: lastID, deadline: now.Add(retryTimeout), sends: resend.Call{IsAppend: true}})
		}
		for ; len(queue) > 0 && !w.isFull(); queue = queue[1:] {
			sent, answeredAt := queue[0], elapsed+roundTrip
			if sent.sendTime = now; sent.id%3 == 0 {
				answeredAt = max(answeredAt, holdDuration)
			}
			w.addCall(sent)
			inFlight, results[answeredAt] = append(inFlight, sent), append(results[answeredAt], sent)
		}
	}
	for second, count := range successCounts {
		require.InEpsilon(t, 2*callsPerStep/3*int(time.Second/step), count, 0.1, "second %d of %v", second, successCounts)
	}
}

func TestStallNoticeSuspendsOnlyTheRateLimitAndExpires(t *testing.T) {
	w := &appendWindow{size: 2 * initialRateLimit, inFlightCount: 2 * initialRateLimit, stallTicks: maxSilentTicks}
	require.True(t, w.isFull())
	w.inFlightCount = initialRateLimit
	for range maxSilentTicks {
		require.False(t, w.isFull())
		w.recordTick()
	}
	require.True(t, w.isFull())
}
