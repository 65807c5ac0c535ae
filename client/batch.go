package client

import "time"

// openBatches tracks the running calls of Client.Batch.
type openBatches struct {
	count int
	// The calls after releasedCallID, which was the latest one at releaseTime, stay in the queue.
	releasedCallID uint64
	releaseTime    time.Time
}

// holdsCall bounds the delay, so that a Batch that does not return does not stop other callers.
func (b *openBatches) holdsCall(unsent *call, now time.Time) bool {
	return b.count > 0 && unsent.id > b.releasedCallID && now.Sub(b.releaseTime) < tickInterval
}

// Batch delays the client's calls until submit returns, so that the Async calls
// that it makes share one frame. submit must be brief and must not wait for a call.
// The calls need further frames if they exceed a frame or the append window, if submit
// takes 100 ms, or if another Batch returns meanwhile. They commit separately in any case.
func (c *Client) Batch(submit func()) {
	c.mutex.Lock()
	if c.batches.count++; c.batches.count == 1 {
		c.releaseBatchedCalls()
	}
	c.mutex.Unlock()
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.batches.count--
		c.releaseBatchedCalls()
		c.notifySender()
	}()
	submit()
}

func (c *Client) releaseBatchedCalls() {
	c.batches.releasedCallID, c.batches.releaseTime = c.lastCallID.Load(), time.Now()
}
