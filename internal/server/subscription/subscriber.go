package subscription

import (
	"context"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/server/readbudget"
)

// subscriber drives a Follower. Its methods run on the goroutine of Hub.Subscribe.
type subscriber struct {
	*Follower
	hub     *Hub
	account *readbudget.Account
	deliver func(dcb.Update) error
	// signal wakes the subscriber when the tail has something for it.
	signal chan struct{}
}

func (s *subscriber) deliverUpdate(update dcb.Update) error {
	if !s.AdvanceCursor(&update, time.Now()) {
		return nil
	}
	return s.deliver(update)
}

// readUpTo advances the cursor to head with the subscriber's own reads, and
// possibly further if getHead, which is as in paging.Source, is not nil.
func (s *subscriber) readUpTo(ctx context.Context, head uint64, getHead func() uint64) error {
	if s.cursor >= head {
		return nil
	}
	source := paging.Source{GetHead: getHead, ReadPage: func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
		return callWithRetries(ctx, s.hub, s.account.BindLane(s.hub.selectLane()), request)
	}}
	return s.account.DeliverPages(s.BuildRead(head), source, func(page dcb.ReadPage) error {
		return s.deliverUpdate(dcb.Update{Events: page.Events, Position: page.Position})
	})
}

// followHead delivers live events. After each detachment the subscriber reads
// up to the head by itself, so it attaches again without a backlog.
func (s *subscriber) followHead(ctx context.Context, shared *tail) error {
	for {
		if err := s.followTail(ctx, shared); err != nil {
			return err
		}
		if err := shared.poller.CheckHead(); err != nil {
			return err
		}
		waitContext, cancel := context.WithTimeout(ctx, checkpointInterval)
		head, err := shared.poller.WaitForHead(waitContext, s.cursor)
		cancel()
		if err == nil {
			err = s.readUpTo(ctx, head, shared.getUnsharedHead)
		} else if ctx.Err() == nil {
			err = s.deliverUpdate(dcb.Update{Position: s.cursor})
		}
		if err != nil {
			return err
		}
	}
}

// followTail returns nil when the tail refuses or detaches the subscriber, or the head is stale.
func (s *subscriber) followTail(ctx context.Context, shared *tail) error {
	start, isAttached := shared.attachFollower(s.Follower)
	if !isAttached {
		return nil
	}
	defer shared.detachFollower(s.Follower)
	err := s.readUpTo(ctx, start, nil)
	for err == nil {
		select {
		case <-s.signal:
		case <-ctx.Done():
			return ctx.Err()
		}
		queue, position, isAttached := shared.takeQueue(s.Follower)
		if !isAttached || shared.poller.CheckHead() != nil {
			return nil
		}
		err = s.deliverUpdate(s.BuildUpdate(queue, position))
	}
	return err
}

func (s *subscriber) sendSignal() {
	select {
	case s.signal <- struct{}{}:
	default:
	}
}
