package balance

import "time"

// This file finds machines that lose time in pauses too short for most probes. See journal/stolen-time.md.

const (
	// stallSampleInterval divides RoundInterval into enough samples to see pauses of a few milliseconds, which most probes miss.
	stallSampleInterval  = 10 * time.Millisecond
	stallSamplesPerRound = RoundInterval / stallSampleInterval
	// timerResolution is the lateness of the runtime's timers on an idle machine.
	timerResolution = time.Millisecond
	// fullStealDelay times the share of the time that the host takes is a stall delay. A timer runs on
	// whichever core is available, so it misses most of the time for which threads wait for their own.
	fullStealDelay = 5 * time.Millisecond
	// minStallExcess is the stall delay of a machine that loses 15% of its time.
	minStallExcess = fullStealDelay * 15 / 100
	// A stallAverage covers about stallRoundCount rounds, since a host takes time for tens of seconds.
	// maxStallSample keeps fewer than four rounds from reaching minStallExcess.
	stallRoundCount = 16
	maxStallSample  = 4 * time.Millisecond
	// stallWeight converts a node's stall delay into a round trip that costs its clients as much. An append
	// waits for its gateway in each of its stages, and its tail latency follows the longest pauses.
	stallWeight = 16
)

// stallAverage is the moving average of the stall delays of one node.
type stallAverage struct{ delay time.Duration }

func (a *stallAverage) addSample(delay time.Duration) {
	a.delay += (min(delay, maxStallSample) - a.delay) / stallRoundCount
}

// exceeds allows for a reference without work, which loses about half as much again once it has some.
func (a stallAverage) exceeds(reference stallAverage) bool {
	return a.delay > reference.delay+reference.delay/2+minStallExcess
}

func (a stallAverage) getCost() time.Duration { return stallWeight * a.delay }

// takeStallDelay returns that of this node since the previous call. It must follow measureLoad.
func (b *Balancer) takeStallDelay() time.Duration {
	lateness := b.stalls.takeDelay(b.env.Now())
	if b.meter.process >= busyUtilization {
		// A busy process delays its own timers, and that would follow its work to any other node.
		lateness = 0
	}
	return max(lateness, time.Duration(b.meter.stolenShare*float64(fullStealDelay)))
}

// stallMeter measures how late the process runs a periodic timer. Each expiry
// stands for a request that arrives then, also those that a pause skips.
type stallMeter struct {
	// The timer expires at dueAt, if that is before stopsAt.
	dueAt, stopsAt time.Duration
	latenessSum    time.Duration
}

func (m *stallMeter) isRunning() bool { return m.dueAt < m.stopsAt }

// addSamples records the expiries up to now.
func (m *stallMeter) addSamples(now time.Duration) {
	for ; m.isRunning() && m.dueAt <= now; m.dueAt += stallSampleInterval {
		m.latenessSum += max(now-m.dueAt-timerResolution, 0)
	}
}

// takeDelay returns the lateness since the previous call as a mean over one round, and keeps the timer running for reportTimeout.
func (m *stallMeter) takeDelay(now time.Duration) time.Duration {
	m.addSamples(now)
	delay := m.latenessSum / stallSamplesPerRound
	if !m.isRunning() {
		m.dueAt = now + stallSampleInterval
	}
	m.stopsAt, m.latenessSum = now+reportTimeout, 0
	return delay
}
