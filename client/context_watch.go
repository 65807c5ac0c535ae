package client

import "context"

// minSharingCallCount consecutive blocking appends show that their context is shared.
const minSharingCallCount = 64

// contextWatch waits for the end of one context on behalf of all blocking appends that share it, as the goroutines of a
// worker pool do. A select in each would queue them all on one channel. Client.mutex guards it.
type contextWatch struct {
	// done belongs to the watched context, and stop ends the watch. Both are nil until the first watch.
	done <-chan struct{}
	stop func() bool
	// calls has the unfinished calls at their watchSlot minus 1, and nil at each of freeSlots minus 1.
	calls     []*call
	freeSlots []int32
	// The last candidateCallCount calls that were not watched had the channel candidate.
	candidate          <-chan struct{}
	candidateCallCount int
}

// watchCall reports whether started finishes at the end of its context without help from its caller.
func (c *Client) watchCall(started *call) bool {
	w, done := &c.watch, started.ctx.Done()
	if done == nil {
		return true
	}
	if done != w.done {
		if done != w.candidate {
			w.candidate, w.candidateCallCount = done, 0
		}
		if w.candidateCallCount++; w.candidateCallCount < minSharingCallCount || len(w.freeSlots) < len(w.calls) {
			return false
		}
		w.stopWatching()
		w.done, w.stop = done, context.AfterFunc(started.ctx, func() { c.updateCalls(c.abortWatchedCalls) })
	}
	if len(w.freeSlots) == 0 {
		w.calls = append(w.calls, nil)
		w.freeSlots = append(w.freeSlots, int32(len(w.calls)))
	}
	last := len(w.freeSlots) - 1
	started.watchSlot, w.freeSlots = w.freeSlots[last], w.freeSlots[:last]
	w.calls[started.watchSlot-1] = started
	return true
}

// removeCall does nothing for a call that is not watched.
func (w *contextWatch) removeCall(finished *call) {
	if slot := finished.watchSlot; slot != 0 {
		w.calls[slot-1], w.freeSlots = nil, append(w.freeSlots, slot)
	}
}

func (w *contextWatch) stopWatching() {
	if w.stop != nil {
		w.stop()
	}
}

// abortWatchedCalls may run after the watch has moved to another context.
func (c *Client) abortWatchedCalls(completed *completions) {
	for _, watched := range c.watch.calls {
		if watched != nil && watched.ctx.Err() != nil {
			c.abortCall(watched, watched.ctx.Err(), completed)
		}
	}
}
