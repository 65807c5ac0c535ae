package subscription

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/backend"
)

// headPoller publishes the head to any number of waiters.
type headPoller struct {
	latest atomic.Pointer[headVersion]
}

type headVersion struct {
	position uint64
	// superseded is closed when a greater position is published.
	superseded chan struct{}
}

func startHeadPoller(ctx context.Context, lane backend.Backend, head uint64) *headPoller {
	p := new(headPoller)
	p.latest.Store(&headVersion{head, make(chan struct{})})
	go p.pollHead(ctx, lane)
	return p
}

func (p *headPoller) pollHead(ctx context.Context, lane backend.Backend) {
	for ticks := time.Tick(headPollInterval); ctx.Err() == nil; <-ticks {
		head, err := backend.Await(ctx, lane.SubmitCounts, &dcb.CountRequest{}, dcb.CodeUnavailable)
		if err == nil && head.Position > p.latest.Load().position {
			close(p.latest.Swap(&headVersion{head.Position, make(chan struct{})}).superseded)
		}
	}
}

// waitForHead returns the head as soon as it is greater than after.
func (p *headPoller) waitForHead(ctx context.Context, after uint64) (uint64, error) {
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
