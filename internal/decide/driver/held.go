package driver

import (
	"slices"
	"time"

	core "github.com/wildgate/tagstore/internal/decide"
)

// heldSweepInterval bounds the time in which the end of a held command's call goes unnoticed.
const heldSweepInterval = 5 * admissionPeriod

// heldCommands wait for the window of the admission. They belong to the router's loop.
type heldCommands struct {
	commands []*core.Command
	sweptAt  time.Duration
}

func (d *Driver) canReleaseCommand() bool {
	return len(d.held.commands) > 0 && (int64(d.machine.callCount) < d.admission.windowSize.Load() || d.machine.IsDraining())
}

// releaseCommands submits the held commands that fit into the window, and returns the time of its next call.
func (d *Driver) releaseCommands(now time.Duration) time.Duration {
	held := &d.held
	for d.canReleaseCommand() {
		command := held.commands[0]
		held.commands[0], held.commands, command.AdmittedAt = nil, held.commands[1:], now
		d.machine.Submit(command)
	}
	if d.admission.heldCount.Store(int64(len(held.commands))); len(held.commands) == 0 {
		return core.Never
	}
	if now-held.sweptAt >= heldSweepInterval {
		held.sweptAt, held.commands = now, slices.DeleteFunc(held.commands, func(command *core.Command) bool {
			if command.Answer.Err = command.Call.Err(); command.Answer.Err == nil {
				return false
			}
			d.deliverAnswer(command)
			return true
		})
	}
	setFlag(&d.admission.hasHeld)
	d.admission.advanceTime(d.countUnblockedCalls(), now)
	return now + admissionPeriod
}

// submitCommand holds only a command whose latency the admission measures.
func (d *Driver) submitCommand(command *core.Command) {
	isHeld := len(d.held.commands) > 0 || int64(d.machine.callCount) >= d.admission.windowSize.Load()
	if isHeld && d.config.TrustsPeers && command.AdmittedAt != 0 && !command.HasGuards {
		d.held.commands = append(d.held.commands, command)
	} else {
		d.machine.Submit(command)
	}
}
