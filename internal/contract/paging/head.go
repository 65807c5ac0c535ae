package paging

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	headPollInterval = 10 * time.Millisecond
	// staleHeadTimeout is how long polls may fail before the head counts as stale. It outlasts an election.
	staleHeadTimeout = 5 * time.Second
)

// HeadPoller publishes the head to any number of readers that follow it.
type HeadPoller struct {
	latest    atomic.Pointer[headVersion]
	freshness atomic.Pointer[headFreshness]
}

type headFreshness struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
}

type headVersion struct {
	position uint64
	// superseded is closed when a greater position is published.
	superseded chan struct{}
}

// StartHeadPoller publishes head, and then the results of fetchHead until ctx ends.
func StartHeadPoller(ctx context.Context, head uint64, fetchHead func(context.Context) (uint64, error)) *HeadPoller {
	p := new(HeadPoller)
	p.latest.Store(&headVersion{head, make(chan struct{})})
	p.renewFreshness()
	go func() {
		successTime := time.Now()
		// staleTimer is nil unless the last poll has failed. The next one may take longer than the rest of staleHeadTimeout.
		var staleTimer *time.Timer
		for ticks := time.Tick(headPollInterval); ctx.Err() == nil; <-ticks {
			head, err := fetchHead(ctx)
			if err != nil {
				if current := p.freshness.Load(); staleTimer == nil {
					staleTimer = time.AfterFunc(staleHeadTimeout-time.Since(successTime), func() { current.cancel(err) })
				}
				continue
			}
			if staleTimer != nil && !staleTimer.Stop() {
				p.renewFreshness()
			}
			if successTime, staleTimer = time.Now(), nil; head > p.GetHead() {
				close(p.latest.Swap(&headVersion{head, make(chan struct{})}).superseded)
			}
		}
	}()
	return p
}

// GetHead returns the latest published head.
func (p *HeadPoller) GetHead() uint64 { return p.latest.Load().position }

// GetFreshness returns a context that ends when the head is stale, with the error of a poll as its cause.
// Without it, a follower could not distinguish an idle cluster from an unreachable one.
func (p *HeadPoller) GetFreshness() context.Context { return p.freshness.Load().ctx }

func (p *HeadPoller) renewFreshness() {
	ctx, cancel := context.WithCancelCause(context.Background())
	p.freshness.Store(&headFreshness{ctx, cancel})
}

// WaitForHead returns the head as soon as it is greater than after.
func (p *HeadPoller) WaitForHead(ctx context.Context, after uint64) (uint64, error) {
	for ctx.Err() == nil {
		head := p.latest.Load()
		if head.position > after {
			return head.position, nil
		}
		select {
		case <-head.superseded:
		case <-ctx.Done():
		}
	}
	return 0, ctx.Err()
}
