package client

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// startUnsentAppends blocks count appends in a client that has neither a session nor the ticks that detect the end of a context.
func startUnsentAppends(ctx context.Context, c *Client, count int) <-chan error {
	failures := make(chan error, count)
	for range count {
		go func() {
			_, err := c.Append(ctx, dcb.AppendRequest{Events: []dcb.Event{{Type: "Added"}}, IdempotencyKey: "key"})
			failures <- err
		}()
	}
	synctest.Wait()
	return failures
}

func TestAppendsThatShareAContextEndWithIt(t *testing.T) {
	// Append takes channels from a sync.Pool, and synctest.Wait never returns while a goroutine waits on one from outside the bubble.
	// Two collections empty every pool. The calls below fail, so they return no channel to it.
	runtime.GC()
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		const callCount = 2 * minSharingCallCount
		c := &Client{ctx: t.Context(), config: Config{RetryTimeout: time.Minute}}
		countWatchedCalls := func() int {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return len(c.watch.calls) - len(c.watch.freeSlots)
		}
		requireCanceled := func(cancel func(), failures <-chan error) {
			require.Empty(t, failures)
			cancel()
			synctest.Wait()
			require.Len(t, failures, callCount)
			require.ErrorIs(t, <-failures, context.Canceled)
		}
		for range 2 {
			watched, cancelWatched := context.WithCancel(t.Context())
			other, cancelOther := context.WithCancel(t.Context())
			watchedFailures, otherFailures := startUnsentAppends(watched, c, callCount), startUnsentAppends(other, c, callCount)
			require.Equal(t, callCount-minSharingCallCount+1, countWatchedCalls(), "a watch with calls does not move to another context")
			requireCanceled(cancelWatched, watchedFailures)
			require.Zero(t, countWatchedCalls())
			requireCanceled(cancelOther, otherFailures)
		}
	})
}
