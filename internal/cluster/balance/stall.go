package balance

import "time"

const (
	// stallSampleInterval divides RoundInterval into enough samples to see pauses of a few milliseconds, which most probes miss.
	stallSampleInterval  = 10 * time.Millisecond
	stallSamplesPerRound = RoundInterval / stallSampleInterval
)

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
		m.latenessSum += now - m.dueAt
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
