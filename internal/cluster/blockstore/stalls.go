package blockstore

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/machine"
)

const (
	// stallWindow is the observed time per sample. The share of stalls decays by 1/stallDecayDivisor with each.
	stallWindow       = 500 * time.Millisecond
	stallDecayDivisor = 8
	// stallObservationTimeout is how long after a request the machine keeps ticking, and so can measure.
	stallObservationTimeout = 100 * time.Millisecond
	percentPerStallLevel    = 5
)

// stallMeter measures the share of time by which the flushes of a busy machine are late.
// Replies carry its level, so that all lanes compare the same values. See journal/group-reads.md.
type stallMeter struct {
	flushedAt, observedUntil time.Duration
	// isTicking is set if a flush was due within one tick of flushedAt.
	isTicking bool
	// observed and stalled are sums of the current window.
	observed, stalled time.Duration
	percent           int
}

func (m *stallMeter) recordRequest(now time.Duration) {
	m.observedUntil = now + stallObservationTimeout
}

func (m *stallMeter) recordFlush(now time.Duration) {
	if gap := now - m.flushedAt; m.isTicking {
		m.observed, m.stalled = m.observed+gap, m.stalled+max(gap-machine.TickInterval, 0)
	}
	if m.flushedAt, m.isTicking = now, now < m.observedUntil; m.observed >= stallWindow {
		m.percent = max(int(100*m.stalled/m.observed), m.percent*(stallDecayDivisor-1)/stallDecayDivisor)
		m.observed, m.stalled = 0, 0
	}
}

func (m *stallMeter) getLevel() uint8 { return uint8(m.percent / percentPerStallLevel) }
