// Package await blocks the goroutine of a call until its answer, without allocating.
package await

import (
	"context"
	"sync"
)

// The runtime starts goroutines with the average stack size that it saw in use at the last collection. With a goroutine
// per call, nearly all were waiting here, with less than the call needs. So each new one copied its stack once, which took 3% of
// a client's CPU time. This much in the waiting frame keeps the average true, and the call has already grown the stack by more.
const reservedStackBytes = 768

// Signal is received once per Send.
type Signal chan struct{}

var freeSignals = sync.Pool{New: func() any { return make(Signal, 1) }}

// NewSignal returns a signal that has not been sent.
func NewSignal() Signal { return freeSignals.Get().(Signal) }

// Send does not block.
func (s Signal) Send() { s <- struct{}{} }

// Recycle requires that s has been received.
func (s Signal) Recycle() { freeSignals.Put(s) }

// Wait returns the error of ctx, or nil after Send.
func (s Signal) Wait(ctx context.Context) error {
	var reserved [reservedStackBytes]byte
	keepOnStack(&reserved)
	select {
	case <-s:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

//go:noinline
func keepOnStack(*[reservedStackBytes]byte) {}
