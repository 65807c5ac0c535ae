package decide

import "time"

const (
	backlogPeriod = 250 * time.Millisecond
	// Shedding starts when the backlog has grown for overloadPeriodCount periods, and exceeds the answers of one.
	overloadPeriodCount = 3
	minBacklogLimit     = 2048
)

// Backlog limits the unanswered commands of a process's own callers, so that a lasting overload is
// refused before it costs any other process time. A burst or a failover also leaves a backlog, but a
// burst stops growing, and a failover has few answers.
type Backlog struct {
	periodEnd time.Duration
	// answerCount is that of the current period, and peakAnswerCount a decaying maximum of it.
	answerCount, peakAnswerCount int
	// initialCount is the backlog at the start of the period.
	initialCount, growingPeriodCount int
	// limit is 0 unless the process is shedding.
	limit int
}

// RecordAnswer counts an answer that is not a failure.
func (b *Backlog) RecordAnswer() { b.answerCount++ }

// UpdateLimit takes the number of unanswered commands, and returns the most that the process should accept.
func (b *Backlog) UpdateLimit(now time.Duration, count int) int {
	if now >= b.periodEnd {
		b.peakAnswerCount = max(b.answerCount, b.peakAnswerCount-b.peakAnswerCount/8)
		if b.growingPeriodCount++; count <= b.initialCount || b.answerCount <= b.peakAnswerCount/2 {
			b.growingPeriodCount = 0
		}
		isOverloaded := b.growingPeriodCount >= overloadPeriodCount && count > b.peakAnswerCount || b.limit != 0 && 2*count > b.limit
		if b.limit = 0; isOverloaded {
			b.limit = max(b.peakAnswerCount, minBacklogLimit)
		}
		b.periodEnd, b.answerCount, b.initialCount = now+backlogPeriod, 0, count
	}
	if b.limit == 0 {
		return MaxCommandCount
	}
	return min(b.limit, MaxCommandCount)
}
