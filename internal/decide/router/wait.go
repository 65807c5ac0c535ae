package router

import (
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
)

// A command without a link to its owner waits. If every member ran such commands, each would read and
// lock every hot item, and the group would not catch up with its callers again. While the store is down,
// running them gains nothing anyway. So they run here only if the store answers while routing stays impossible.

// maxProbeCount probes, at most one per tick, must succeed before that. It exceeds the time to reconnect and elect owners.
const maxProbeCount = 20

type waitQueue struct {
	commands []*decide.Command
	// probeCount counts the successful probes since all owners had links.
	probeCount int
	isProbing  bool
}

func (q *waitQueue) isRoutingImpossible() bool { return q.probeCount >= maxProbeCount }

// startProbe reports whether the host must probe the store.
func (q *waitQueue) startProbe() bool {
	isDue := len(q.commands) > 0 && !q.isProbing
	q.isProbing = q.isProbing || isDue
	return isDue
}

// CompleteProbe takes the outcome of the request that Output.NeedsProbe asked for. An error fails the waiting commands.
func (r *Router) CompleteProbe(err error) {
	q := &r.waiting
	if q.isProbing = false; err != nil {
		q.probeCount = 0
		q.commands = slices.DeleteFunc(q.commands, func(command *decide.Command) bool { return r.dropCommand(command, describeStoreFailure(command, err)) })
	} else if len(q.commands) > 0 {
		if q.probeCount++; q.isRoutingImpossible() {
			r.updateOwnerLinks(nil, true)
		}
	}
}

func describeStoreFailure(command *decide.Command, cause error) error {
	if !command.MayHaveCommitted {
		return cause
	}
	return fmt.Errorf("%w: %w", dcb.Errorf(dcb.CodeOutcomeUnknown, "the command with idempotency key %q may have committed", command.Key), cause)
}
