package paging

import (
	"context"
	"sync/atomic"
	"time"
)

const headPollInterval = 10 * time.Millisecond

// HeadPoller publishes the head to any number of readers that follow it.
type HeadPoller struct {
	latest atomic.Pointer[headVersion]
}

type headVersion struct {
	position uint64
	// superseded is closed when a greater position is published.
	superseded chan struct{}
}

// StartHeadPoller publishes head, and then the results of fetchHead until ctx ends. It ignores errors.
func StartHeadPoller(ctx context.Context, head uint64, fetchHead func(context.Context) (uint64, error)) *HeadPoller {
	p := new(HeadPoller)
	p.latest.Store(&headVersion{head, make(chan struct{})})
	go func() {
		for ticks := time.Tick(headPollInterval); ctx.Err() == nil; <-ticks {
			if head, err := fetchHead(ctx); err == nil && head > p.GetHead() {
				close(p.latest.Swap(&headVersion{head, make(chan struct{})}).superseded)
			}
		}
	}()
	return p
}

// GetHead returns the latest published head.
func (p *HeadPoller) GetHead() uint64 { return p.latest.Load().position }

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
