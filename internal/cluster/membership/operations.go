package membership

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// operationTimeout bounds the wait for the leader to accept an operator's request.
	operationTimeout = 10 * time.Second
	// maxPendingOperationCount bounds the requests in progress.
	maxPendingOperationCount = 1024
)

// pendingOperation is an operator's request whose outcome the map does not show yet.
type pendingOperation struct {
	description string
	// advance reads the outcome from the map, or sends the request if that is due.
	advance  func(now time.Duration) (isFinished bool, err error)
	done     func(error)
	deadline time.Duration
}

func (a *Agent) startOperation(description string, done func(error), advance func(now time.Duration) (isFinished bool, err error)) {
	switch {
	case a.view == nil || a.removed:
		done(dcb.Errorf(dcb.CodeUnavailable, "node %s is not registered with a cluster", a.config.Info.ID))
	case len(a.operations) >= maxPendingOperationCount:
		done(dcb.Errorf(dcb.CodeOverloaded, "%d operator requests are already in progress", len(a.operations)))
	default:
		a.advanceOperation(pendingOperation{description: description, advance: advance, done: done, deadline: a.env.Now() + operationTimeout})
	}
}

func (a *Agent) flushOperations() {
	// A callback may start an operation, which appends to a.operations.
	operations := a.operations
	a.operations = nil
	for _, operation := range operations {
		a.advanceOperation(operation)
	}
}

func (a *Agent) advanceOperation(operation pendingOperation) {
	switch isFinished, err := operation.advance(a.env.Now()); {
	case isFinished:
		operation.done(err)
	case a.env.Now() >= operation.deadline:
		operation.done(dcb.Errorf(dcb.CodeOutcomeUnknown, "the sequencer leader did not confirm %s within %v: repeat the request", operation.description, operationTimeout))
	default:
		a.operations = append(a.operations, operation)
	}
}
