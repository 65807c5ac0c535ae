package client

import "time"

const (
	// maxQueueDelay is how much longer than on an idle cluster the fastest append of a tick may take.
	maxQueueDelay = 200 * time.Millisecond
	// maxWindowSize is also the gateway's limit for one stream.
	minWindowSize, maxWindowSize = 128, 32768
)

// appendWindow bounds the unanswered appends of a session, except chain members, whose writer has its own window.
// The backlog of an overloaded cluster thus stays in Client.queue, where a call can still be refused, and not in
// the buffers of the stream, from which it would commit after its caller has timed out.
type appendWindow struct {
	size, inFlightCount int
	// wasFull is set if the window was nearly full at the latest tick.
	wasFull bool
	// answeredCount and minLatency describe the current tick.
	answeredCount int
	minLatency    time.Duration
	// latency is the minLatency of the latest tick with a result, and baseLatency the least of all.
	latency, baseLatency time.Duration
}

func (k *call) usesWindow() bool { return k.sends.IsAppend && !k.sends.IsChained }

func (w *appendWindow) isFull() bool { return w.inFlightCount >= w.size }

func (w *appendWindow) recordResult(latency time.Duration) {
	if w.answeredCount == 0 || latency < w.minLatency {
		w.minLatency = latency
	}
	w.inFlightCount--
	w.answeredCount++
}

// adjustSize runs at every tick.
func (w *appendWindow) adjustSize() {
	if w.wasFull = w.inFlightCount >= w.size*3/4; w.answeredCount == 0 {
		return
	}
	if w.latency = w.minLatency; w.baseLatency == 0 || w.latency < w.baseLatency {
		w.baseLatency = w.latency
	}
	target := w.baseLatency + maxQueueDelay
	sizeForRate := int(time.Duration(w.answeredCount) * target / tickInterval)
	if w.latency > target {
		w.size = min(w.size, w.inFlightCount) * 3 / 4
	} else {
		w.size += w.size / 8
	}
	w.size, w.answeredCount = min(max(w.size, sizeForRate, minWindowSize), maxWindowSize), 0
}

// isTooLate reports whether a call that has waited for waitTime would time out before its result.
func (w *appendWindow) isTooLate(unsent *call, now time.Time, waitTime time.Duration) bool {
	if waitTime < tickInterval || !w.wasFull {
		return false
	}
	deadline, hasDeadline := unsent.ctx.Deadline()
	return hasDeadline && deadline.Sub(now) < w.baseLatency+3*maxQueueDelay
}
