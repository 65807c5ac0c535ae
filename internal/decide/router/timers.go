package router

import "time"

// Timer sums the durations of one stage.
type Timer struct {
	Count      uint64
	Total, Max time.Duration
}

func (t *Timer) recordDuration(duration time.Duration) {
	duration = max(duration, 0)
	t.Count, t.Total, t.Max = t.Count+1, t.Total+duration, max(t.Max, duration)
}

// Timers has the stages of the commands that a process submits or runs. Package client/decide describes them.
type Timers struct{ Intake, Transit, Execution Timer }
