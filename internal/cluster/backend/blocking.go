package backend

import (
	"context"

	"github.com/wildgate/tagstore/dcb"
)

// Await submits one call and waits for its result. If ctx ends first, it
// returns an error with interruptedCode, and the call may still finish.
func Await[Request, Result any](
	ctx context.Context, submit func([]Call[Request, Result]), request Request, interruptedCode dcb.Code,
) (Result, error) {
	var result, zero Result
	var err error
	finished := make(chan struct{})
	submit([]Call[Request, Result]{{Request: request, Context: ctx, BarePosition: getBarePosition(ctx), Done: func(callResult Result, callError error) {
		result, err = callResult, callError
		close(finished)
	}}})
	select {
	case <-finished:
		return result, err
	case <-ctx.Done():
		return zero, dcb.Errorf(interruptedCode, "%v", context.Cause(ctx))
	}
}
