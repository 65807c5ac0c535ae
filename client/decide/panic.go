package decide

import (
	"errors"
	"fmt"
	"runtime/debug"

	core "github.com/wildgate/tagstore/internal/decide"
)

// PanicError reports a panic in a decider or fold. It fails only the commands
// that need the call that panicked.
type PanicError struct {
	Value any
	Stack []byte
}

func (e *PanicError) Error() string { return fmt.Sprintf("decider panicked: %v", e.Value) }

// recoverPanic must be deferred directly.
func recoverPanic(err *error) {
	if value := recover(); value != nil {
		*err = &PanicError{Value: value, Stack: debug.Stack()}
	}
}

func findPanic(answer *core.Answer) error {
	if found, isPanic := errors.AsType[*PanicError](answer.Err); isPanic {
		return found
	}
	return nil
}
