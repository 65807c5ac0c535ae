package decide

import (
	"errors"
	"slices"
)

// ErrWithdrawn is wrapped by the error of each command that Withdraw ends.
var ErrWithdrawn = errors.New("another process now owns the command's item")

// Withdraw fails the commands that isSelected accepts, so that they can run elsewhere. It leaves those with an append in flight.
func (e *Executor) Withdraw(isSelected func(*Command) bool) {
	for _, d := range slices.Backward(e.scheduler.decisions) {
		if d.state != stateAppending && d.state != stateConfirming && isSelected(d.command) {
			e.failDecision(d, ErrWithdrawn)
		}
	}
}
