package decide

import (
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

// PanicError reports a panic in a decider or fold. It has the code dcb.CodeDeciderFailed,
// and fails only the commands that need the call that panicked.
type PanicError struct {
	Value any
	Stack []byte
	// EventType is set if a fold panicked. Position is then that of its event, or 0 for an event of the failed command itself.
	EventType string
	Position  uint64
}

func (e *PanicError) Error() string { return e.Unwrap().Error() }

// Unwrap returns a *dcb.Error with the message and the Position of e.
func (e *PanicError) Unwrap() error {
	subject := "the decider panicked"
	if e.Position != 0 {
		subject = fmt.Sprintf("a fold panicked on the %s event at position %d", e.EventType, e.Position)
	} else if e.EventType != "" {
		subject = fmt.Sprintf("a fold panicked on a %s event of the command, which was not appended", e.EventType)
	}
	return &dcb.Error{Code: dcb.CodeDeciderFailed, Message: fmt.Sprintf("%s: %v", subject, e.Value), Position: e.Position}
}

// recoverPanic must be deferred directly.
func recoverPanic(err *error) {
	if value := recover(); value != nil {
		*err = &PanicError{Value: value, Stack: debug.Stack()}
	}
}

// recoverFoldPanic must be deferred directly.
func recoverFoldPanic(err *error, event core.FoldEvent) {
	if value := recover(); value != nil {
		*err = &PanicError{Value: value, Stack: debug.Stack(), EventType: event.Type, Position: event.Position}
	}
}

func findPanic(answer *core.Answer) error {
	if found, isPanic := errors.AsType[*PanicError](answer.Err); isPanic {
		return found
	}
	return nil
}
