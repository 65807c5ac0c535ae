package decide

import (
	"fmt"
	"runtime/debug"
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
