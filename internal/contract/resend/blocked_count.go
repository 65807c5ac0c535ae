package resend

import (
	"context"
	"sync/atomic"
)

// BlockedCountKey may have an *atomic.Int64 in the context of a call. A client counts the call there while it waits for a partition that is down.
type BlockedCountKey struct{}

// AddBlockedCount adds delta to the value of BlockedCountKey, if ctx has one.
func AddBlockedCount(ctx context.Context, delta int64) {
	if count, exists := ctx.Value(BlockedCountKey{}).(*atomic.Int64); exists {
		count.Add(delta)
	}
}
