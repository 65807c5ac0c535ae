package membership

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// AttachedMachine is a machine that shares the agent's address and loop. It receives
// the agent's messages and views, also while the agent itself ignores the network.
type AttachedMachine interface {
	machine.Machine
	machine.Idler
}

// AttachMachine adds attached, and gives it the current view.
func (a *Agent) AttachMachine(attached AttachedMachine) {
	a.attached = append(a.attached, attached)
	if a.view != nil {
		attached.Step(a.env.Address(), a.view)
	}
}

// attachedMachines drives several machines as one.
type attachedMachines []AttachedMachine

func (machines attachedMachines) Step(from protocol.Address, message protocol.Message) {
	for _, attached := range machines {
		attached.Step(from, message)
	}
}

func (machines attachedMachines) Flush() {
	for _, attached := range machines {
		attached.Flush()
	}
}

func (machines attachedMachines) GetIdleDuration() time.Duration {
	duration := machine.MaxIdleDuration
	for _, attached := range machines {
		duration = min(duration, attached.GetIdleDuration())
	}
	return duration
}
