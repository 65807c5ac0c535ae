package bench

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
)

const (
	// followerTimeout is how long a follower may take to reach the final
	// head. The events that it still lacks then have infinite lag.
	followerTimeout = 5 * time.Second
	// UnreachableTimeout replaces the timeouts of a run that awaits all answers.
	UnreachableTimeout = 24 * time.Hour
	// groupTagPrefix spreads the hot show's events over all members.
	groupTagPrefix = "customer:"
)

// followers are the subscribers that run in this process. A lone follower runs in the
// merging process. The members of a group run where the workers do, so that no
// machine has to receive the whole log.
type followers struct {
	cancel  context.CancelFunc
	timeout time.Duration
	tasks   sync.WaitGroup
	// cursors holds the position through which each follower has reported.
	cursors []*atomic.Uint64
}

// startFollowers runs the plan's followers whose index belongs to share, and reports their deliveries to sink.
func (b Benchmark) startFollowers(ctx context.Context, share Share, after uint64, sink record.Sink) *followers {
	f := &followers{timeout: followerTimeout}
	if b.Plan.AwaitsAllAnswers {
		f.timeout = UnreachableTimeout
	}
	ctx, f.cancel = context.WithCancel(ctx)
	for member := share.Index; member < b.getFollowerCount(); member += share.Count {
		cursor := new(atomic.Uint64)
		cursor.Store(after)
		f.cursors = append(f.cursors, cursor)
		f.tasks.Go(func() {
			if err := b.followLog(ctx, member, cursor, sink); ctx.Err() == nil {
				fmt.Fprintf(b.Progress, "Follower %d stopped at position %d: %v\n", member, cursor.Load(), err)
			}
		})
	}
	return f
}

func (b Benchmark) getFollowerCount() int {
	if b.Target.FollowLog == nil {
		return 0
	}
	return b.Plan.FollowerCount
}

func (b Benchmark) followLog(ctx context.Context, member int, cursor *atomic.Uint64, sink record.Sink) error {
	request := dcb.SubscribeRequest{After: cursor.Load()}
	if count := b.Plan.FollowerCount; count > 1 {
		request.Group = &dcb.Group{TagPrefix: groupTagPrefix, MemberCount: uint32(count), MemberIndex: uint32(member)}
	}
	return b.Target.FollowLog(ctx, request, func(update dcb.Update) error {
		now, position := time.Now(), cursor.Load()
		delivery := &record.Delivery{Member: member, Range: record.Range{After: position, Last: update.Position}, Lags: make([]record.Micros, len(update.Events))}
		for i := range update.Events {
			event := &update.Events[i]
			delivery.PositionDeltas = binary.AppendVarint(delivery.PositionDeltas, int64(event.Position-position))
			delivery.Lags[i], position = record.ToMicros(now.Sub(event.Timestamp)), event.Position
		}
		defer cursor.Store(update.Position)
		return sink(&record.Message{Delivery: delivery})
	})
}

// waitForPosition returns when all followers have reached head, or after f.timeout.
func (f *followers) waitForPosition(ctx context.Context, head uint64) {
	deadline := time.Now().Add(f.timeout)
	for _, cursor := range f.cursors {
		waitUntil(ctx, deadline, func() bool { return cursor.Load() >= head })
	}
}

func (f *followers) stopTasks() {
	f.cancel()
	f.tasks.Wait()
}
