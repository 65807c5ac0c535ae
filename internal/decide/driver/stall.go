package driver

import (
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/internal/contract/pacing"
)

const (
	stallSampleInterval = 5 * time.Millisecond
	// Timers of an idle process are up to 1 ms late. A lateness below minStallDuration is no stall.
	minStallDuration = 2 * time.Millisecond
	// The stolen time of a longer period is ignored, since the meter was probably disabled.
	maxStolenTimePeriod = time.Second
	// Stolen time stops single cores, and so costs less than a pause of the process. See journal/stalled-owners.md.
	stolenTimePercent = 75
)

// stallMeter sums the time for which the process is descheduled, such as by the host of a virtual machine.
// No queue of the process shows that time, since its inputs wait in sockets meanwhile.
// A timer runs on whichever core the host grants, so the kernel's count of stolen time applies where that is greater.
type stallMeter struct {
	ticker    *time.Ticker
	stallTime atomic.Int64
	// getMachineTimes is cputime.GetMachineTimes.
	getMachineTimes func() (busy, stolen time.Duration)
}

// newStallMeter returns a disabled meter.
func newStallMeter(getMachineTimes func() (busy, stolen time.Duration)) *stallMeter {
	m := &stallMeter{ticker: time.NewTicker(stallSampleInterval), getMachineTimes: getMachineTimes}
	m.setEnabled(false)
	return m
}

func (m *stallMeter) setEnabled(isEnabled bool) {
	if isEnabled {
		m.ticker.Reset(stallSampleInterval)
	} else {
		m.ticker.Stop()
	}
}

func (m *stallMeter) runUntil(done <-chan struct{}) {
	// latenessSum is that since sampledAt, when the machine had lost stolenTime.
	var sampledAt time.Time
	var latenessSum, stolenTime time.Duration
	for {
		select {
		case <-done:
			return
		case dueAt := <-m.ticker.C:
			if lateness := time.Since(dueAt); lateness >= minStallDuration {
				m.stallTime.Add(int64(lateness))
				latenessSum += lateness
			}
			if elapsed := dueAt.Sub(sampledAt); elapsed >= pacing.HeartbeatInterval {
				_, stolen := m.getMachineTimes()
				if elapsed <= maxStolenTimePeriod && stolenTime > 0 {
					m.stallTime.Add(int64(max((stolen-stolenTime)*stolenTimePercent/100-latenessSum, 0)))
				}
				sampledAt, latenessSum, stolenTime = dueAt, 0, stolen
			}
		}
	}
}

// takeStallTime returns the sum since its last call.
func (m *stallMeter) takeStallTime() time.Duration { return time.Duration(m.stallTime.Swap(0)) }
