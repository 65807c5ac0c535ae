package membership

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

// Companion is a machine that shares the agent's address and loop. It receives
// the agent's messages and views, also while the agent itself ignores the network.
type Companion interface {
	machine.Machine
	machine.Idler
}

// AttachCompanion adds a companion, and gives it the current view.
func (a *Agent) AttachCompanion(companion Companion) {
	a.companions = append(a.companions, companion)
	if a.view != nil {
		companion.Step(a.env.Address(), a.view)
	}
}

// companions drives several machines as one.
type companions []Companion

func (c companions) Step(from protocol.Address, message protocol.Message) {
	for _, companion := range c {
		companion.Step(from, message)
	}
}

func (c companions) Flush() {
	for _, companion := range c {
		companion.Flush()
	}
}

func (c companions) GetIdleDuration() time.Duration {
	duration := machine.MaxIdleDuration
	for _, companion := range c {
		duration = min(duration, companion.GetIdleDuration())
	}
	return duration
}
