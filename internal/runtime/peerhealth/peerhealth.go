// Package peerhealth decides how long to wait for a peer, and when to try it again.
//
// It has no clock: times are durations from any fixed origin, so state machines and
// the simulator can use it. Zero values are ready, and none is safe for concurrent use.
// No safety property may depend on it. See journal/hedging.md.
package peerhealth

import "time"

// The weights of RFC 6298.
const (
	meanSampleCount      = 8
	deviationSampleCount = 4
	deviationFactor      = 4
)

// Latency estimates a round trip. It starts at zero, so one slow first answer does not dominate it.
type Latency struct{ mean, deviation time.Duration }

// RecordLatency adds a sample.
func (l *Latency) RecordLatency(sample time.Duration) {
	l.deviation += ((sample - l.mean).Abs() - l.deviation) / deviationSampleCount
	l.mean += (sample - l.mean) / meanSampleCount
}

// GetLatency returns the smoothed round trip.
func (l *Latency) GetLatency() time.Duration { return l.mean }

// GetTimeout returns the time after which an answer is unusually late.
func (l *Latency) GetTimeout(minimum, maximum time.Duration) time.Duration {
	return min(max(l.mean+deviationFactor*l.deviation, minimum), maximum)
}

// Backoff counts consecutive failures. Set it to 0 after a success.
type Backoff int

// GetDelay returns minimum, doubled for each failure up to maximum.
func (b *Backoff) GetDelay(minimum, maximum time.Duration) time.Duration {
	if minimum > maximum>>*b {
		return maximum
	}
	return minimum << *b
}

// IncreaseDelay counts a failure, and returns the delay that follows it. The first is minimum.
func (b *Backoff) IncreaseDelay(minimum, maximum time.Duration) time.Duration {
	delay := b.GetDelay(minimum, maximum)
	*b++
	return delay
}

// Health is what one sender knows about the responsiveness of one peer.
type Health struct {
	Latency
	failures     Backoff
	avoidedUntil time.Duration
	// isAwaited is set from the first request after a reply, at awaitedSince, until the next reply.
	isAwaited    bool
	awaitedSince time.Duration
}

// RecordRequest starts a silence, unless one is running.
func (h *Health) RecordRequest(now time.Duration) {
	if !h.isAwaited {
		h.isAwaited, h.awaitedSince = true, now
	}
}

// RecordReply ends the silence.
func (h *Health) RecordReply() { h.isAwaited = false }

// GetSilence returns how long the peer has left all requests unanswered.
func (h *Health) GetSilence(now time.Duration) time.Duration {
	if !h.isAwaited {
		return 0
	}
	return now - h.awaitedSince
}

// RecordFailure avoids the peer for minimum, and twice as long each time that it fails again
// soon after its return, up to maximum. The failures of requests that were sent together count once.
func (h *Health) RecordFailure(now, minimum, maximum time.Duration) {
	if h.IsAvoided(now) {
		h.avoidedUntil = max(h.avoidedUntil, now+minimum)
		return
	}
	if now-h.avoidedUntil >= h.failures.GetDelay(minimum, maximum) {
		h.failures = 0
	}
	h.avoidedUntil = now + h.failures.IncreaseDelay(minimum, maximum)
}

// IsAvoided reports whether work that another peer can do should go there.
func (h *Health) IsAvoided(now time.Duration) bool { return now < h.avoidedUntil }

const (
	// requestsPerRetry caps the load that retries add.
	requestsPerRetry = 16
	// maxRetryBurst covers the requests that are lost with one peer.
	maxRetryBurst = 8192
)

// RetryBudget keeps retries from overloading peers that are late because they are saturated.
type RetryBudget struct{ usedCredit int }

// RecordRequests earns the retries for requestCount first sends.
func (b *RetryBudget) RecordRequests(requestCount int) {
	b.usedCredit = max(b.usedCredit-requestCount, 0)
}

// AdmitRetry reports whether a retry may be sent, and if so counts it.
func (b *RetryBudget) AdmitRetry() bool {
	if b.usedCredit >= maxRetryBurst*requestsPerRetry {
		return false
	}
	b.usedCredit += requestsPerRetry
	return true
}
