package decide

import (
	"time"

	"github.com/wildgate/tagstore/internal/runtime/credit"
)

// An owner's backlog also grows old while the owner or the store is slow for a while, or while its items move. It is
// then answered within seconds, here or by a successor, so its age alone is no reason to refuse commands.

const (
	// A backlog with a delay above maxSlowdownDelay is an overload, whatever its cause.
	maxSlowdownDelay = 10 * maxQueueDelay
	// Refusals empty the backlog. So an overload lasts until its delay has been within maxQueueDelay for overloadEndDelay.
	overloadEndDelay = 5 * maxQueueDelay
	// The demand that comes with a route of minInheritedEventCount events is new here, but another owner has served it.
	// For inheritanceDuration, which lets the coordinator move the route once more, it starts no overload.
	minInheritedEventCount, inheritanceDuration = 256, 5 * maxQueueDelay
)

// BacklogMonitor tells an overload of an owner from a slowdown, by the rule that a client applies to its own calls.
type BacklogMonitor struct {
	detector credit.OverloadDetector
	// sample has the counts since sampledAt, when the oldest command had waited for delay.
	sample                            credit.BacklogSample
	sampledAt, delay, overloadedUntil time.Duration
	// hasInherited is set by the import of such a route. The next sample converts it to inheritedUntil, since an idle executor has no current time.
	hasInherited   bool
	inheritedUntil time.Duration
}

// RecordArrival counts a command for the owner.
func (m *BacklogMonitor) RecordArrival() { m.sample.CallCount++ }

// RecordVerdict counts an answer other than a failure.
func (m *BacklogMonitor) RecordVerdict() { m.sample.ResultCount++ }

// RecordBacklog must be called about every credit.SamplePeriod while commands wait. The oldest of length commands has waited for delay.
func (m *BacklogMonitor) RecordBacklog(now time.Duration, length int, delay time.Duration) {
	if delay > credit.SamplePeriod {
		// The windows of the origins bound the length, so a growing delay counts as growth too.
		m.sample.Length, m.sample.HasOverflowed = length, delay > m.delay
	}
	if m.hasInherited {
		m.hasInherited, m.inheritedUntil = false, now+inheritanceDuration
	}
	m.sample.Duration = now - m.sampledAt
	m.detector.RecordSample(m.sample)
	m.sample, m.sampledAt, m.delay = credit.BacklogSample{}, now, delay
	if m.detector.IsOverloaded && now >= m.inheritedUntil || delay > maxSlowdownDelay || delay > maxQueueDelay && m.IsOverloaded(now) {
		m.overloadedUntil = now + overloadEndDelay
	}
}

// IsOverloaded reports whether the bounds on the age of the backlog apply.
func (m *BacklogMonitor) IsOverloaded(now time.Duration) bool { return now < m.overloadedUntil }
