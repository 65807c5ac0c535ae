package client

import (
	"context"
	"maps"
	"slices"
	"time"
)

// maxMoveDelay bounds how long a planned move waits for the callers of WatchMoves.
const maxMoveDelay = 300 * time.Millisecond

// MoveWatcher is a writer of chains, whose dependencies and locks are valid only at one gateway.
type MoveWatcher = interface {
	// Suspend must not block. The writer closes idle once it has released its locks and has no chained append in flight.
	Suspend() (idle <-chan struct{})
	// Resume follows the move.
	Resume()
}

// WatchMoves makes the client wait up to 300 ms for watcher, which must be comparable,
// before it leaves a healthy gateway for another. Package decide does this for you.
func (c *Client) WatchMoves(watcher MoveWatcher) (stop func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.moveWatchers == nil {
		c.moveWatchers = map[MoveWatcher]struct{}{}
	}
	c.moveWatchers[watcher] = struct{}{}
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.moveWatchers, watcher)
	}
}

// moveToSession installs s, without a wait if the current gateway has just failed.
func (c *Client) moveToSession(s *session) {
	var watchers []MoveWatcher
	c.mutex.Lock()
	previous := c.current
	if previous != nil && time.Since(c.failureTimes[previous.connection.address]) > switchTimeout {
		watchers = slices.Collect(maps.Keys(c.moveWatchers))
	}
	c.mutex.Unlock()
	var idleSignals []<-chan struct{}
	for _, watcher := range watchers {
		idleSignals = append(idleSignals, watcher.Suspend())
	}
	ctx, cancel := context.WithTimeout(c.ctx, maxMoveDelay)
	defer cancel()
	for _, idle := range idleSignals {
		select {
		case <-idle:
		case <-ctx.Done():
		}
	}
	c.installSession(s)
	for _, watcher := range watchers {
		watcher.Resume()
	}
}
