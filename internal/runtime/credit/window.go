package credit

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// MaxQueueDelay is how much longer than without a backlog even the fastest operation of a window may take.
	MaxQueueDelay = 100 * time.Millisecond
	// Interval is the period of Window.AdjustLimit.
	Interval = 50 * time.Millisecond
)

// LeastLatency is the duration of the fastest of some operations. Unlike their mean, it grows only with a standing queue.
type LeastLatency struct{ latency time.Duration }

// RecordLatency takes the duration of a finished operation.
func (l *LeastLatency) RecordLatency(latency time.Duration) {
	if l.latency == 0 || latency < l.latency {
		l.latency = max(latency, 1)
	}
}

// TakeLatency returns the least latency since its last call, or 0.
func (l *LeastLatency) TakeLatency() (latency time.Duration) {
	latency, l.latency = l.latency, 0
	return latency
}

// Window keeps the backlog of a saturated resource in the clients, where it causes
// no resends, hedges or expired checks. It has no clock, so state machines can own one.
type Window struct {
	// Used is the cost of the unfinished operations. The owner maintains it.
	Used                      int64
	limit, minLimit, maxLimit int64
	LeastLatency
}

// NewWindow returns a window at maxLimit.
func NewWindow(minLimit, maxLimit int64) Window {
	return Window{limit: maxLimit, minLimit: min(minLimit, maxLimit), maxLimit: maxLimit}
}

// IsFull ignores the cost of the next operation, so that cheaper ones cannot starve it.
func (w *Window) IsFull() bool { return w.Used >= w.limit }

// AdjustLimit takes the queue delay of the last Interval.
func (w *Window) AdjustLimit(queueDelay time.Duration) {
	if queueDelay > MaxQueueDelay {
		w.limit = max(min(w.limit, w.Used-w.Used/4), w.minLimit)
	} else {
		w.limit = min(w.limit+w.limit/8+1, w.maxLimit)
	}
}

// NewRefusal returns an error with dcb.CodeOverloaded.
func NewRefusal(format string, arguments ...any) *dcb.Error {
	err := dcb.Errorf(dcb.CodeOverloaded, format, arguments...)
	err.RetryAfter = Interval
	return err
}
