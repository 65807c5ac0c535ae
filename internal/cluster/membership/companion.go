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

// AttachCompanion replaces the agent's companion, and gives it the current view.
func (a *Agent) AttachCompanion(companion Companion) {
	a.companion = companion
	if a.view != nil {
		companion.Step(a.env.Address(), a.view)
	}
}

// absentCompanion does nothing.
type absentCompanion struct{}

func (absentCompanion) Step(protocol.Address, protocol.Message) {}
func (absentCompanion) Flush()                                  {}
func (absentCompanion) GetIdleDuration() time.Duration          { return machine.MaxIdleDuration }
