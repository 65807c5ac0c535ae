package router

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/decide"
)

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

// GetTimers returns the sums since New.
func (r *Router) GetTimers() Timers { return r.timers }

// HasItems reports whether the routing table names this member as an owner.
func (r *Router) HasItems() bool { return slices.Contains(r.table.GetOwners(), r.memberID) }

func (r *Router) recordIntake(command *decide.Command) {
	r.endIdleness()
	command.RoutedAt = r.now
	r.timers.Intake.recordDuration(r.now - command.ArrivedAt)
}
