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
	latest atomic.Pointer[headVersion]
	// failure is nil unless the head is stale.
	failure atomic.Pointer[error]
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
	go func() {
		successTime := time.Now()
		for ticks := time.Tick(headPollInterval); ctx.Err() == nil; <-ticks {
			head, err := fetchHead(ctx)
			if err != nil {
				if time.Since(successTime) > staleHeadTimeout {
					p.failure.Store(new(err))
				}
				continue
			}
			successTime = time.Now()
			if p.failure.Store(nil); head > p.GetHead() {
				close(p.latest.Swap(&headVersion{head, make(chan struct{})}).superseded)
			}
		}
	}()
	return p
}

// GetHead returns the latest published head.
func (p *HeadPoller) GetHead() uint64 { return p.latest.Load().position }

// CheckHead returns the error of the latest poll if the head is stale. Without
// it, a follower could not distinguish an idle cluster from an unreachable one.
func (p *HeadPoller) CheckHead() error {
	if failure := p.failure.Load(); failure != nil {
		return *failure
	}
	return nil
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
