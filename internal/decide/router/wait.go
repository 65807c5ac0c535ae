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
	// sweepIndex is where dropCommands continues.
	sweepIndex int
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

func (f *forwarder) completeProbe(err error) {
	q := &f.waiting
	if q.isProbing = false; err != nil {
		q.probeCount = 0
		q.commands = slices.DeleteFunc(q.commands, func(command *decide.Command) bool { return f.dropCommand(command, describeStoreFailure(command, err)) })
	} else if len(q.commands) > 0 {
		if q.probeCount++; q.isRoutingImpossible() {
			f.updateOwners(nil, true)
		}
	}
}

func describeStoreFailure(command *decide.Command, cause error) error {
	if !command.MayHaveCommitted {
		return cause
	}
	return fmt.Errorf("%w: %w", dcb.Errorf(dcb.CodeOutcomeUnknown, "the command with idempotency key %q may have committed", command.Key), cause)
}

// dropCommand answers a command that unansweredCount includes, and reports true, unless err is nil.
func (f *forwarder) dropCommand(command *decide.Command, err error) bool {
	if err != nil {
		f.unansweredCount--
		f.answerCommand(command, decide.Answer{Err: err})
	}
	return err != nil
}

// dropCommands answers the commands that wait for another member, if getError returns an error for them. It checks maxCount of each queue.
func (f *forwarder) dropCommands(maxCount int, getError func(*decide.Command) error) {
	drop := func(command *decide.Command) bool { return f.dropCommand(command, getError(command)) }
	sweepQueue := func(queue []*decide.Command, sweepIndex *int) []*decide.Command {
		start := *sweepIndex
		if start >= len(queue) || maxCount >= len(queue) {
			start = 0
		}
		end := start + min(maxCount, len(queue)-start)
		keptEnd := start + len(slices.DeleteFunc(queue[start:end], drop))
		if *sweepIndex = keptEnd; end == len(queue) {
			*sweepIndex = 0
		}
		return slices.Delete(queue, keptEnd, end)
	}
	f.waiting.commands = sweepQueue(f.waiting.commands, &f.waiting.sweepIndex)
	for _, owner := range f.owners {
		owner.queue = sweepQueue(owner.queue, &owner.sweepIndex)
	}
	f.forwards.sweepCommands(maxCount, drop)
}
