package driver

import (
	"sync/atomic"
	"time"
)

const (
	stallSampleInterval = 5 * time.Millisecond
	// Timers of an idle process are up to 1 ms late. A lateness below minStallDuration is no stall.
	minStallDuration = 2 * time.Millisecond
)

// stallMeter sums the time for which the process is descheduled, such as by the host of a virtual machine.
// No queue of the process shows that time, since its inputs wait in sockets meanwhile.
type stallMeter struct {
	ticker    *time.Ticker
	stallTime atomic.Int64
}

// newStallMeter returns a disabled meter.
func newStallMeter() *stallMeter {
	m := &stallMeter{ticker: time.NewTicker(stallSampleInterval)}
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
	for {
		select {
		case <-done:
			return
		case dueAt := <-m.ticker.C:
			if lateness := time.Since(dueAt); lateness >= minStallDuration {
				m.stallTime.Add(int64(lateness))
			}
		}
	}
}

// takeStallTime returns the sum since its last call.
func (m *stallMeter) takeStallTime() time.Duration { return time.Duration(m.stallTime.Swap(0)) }
