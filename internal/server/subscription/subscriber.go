package subscription

import (
	"context"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/readbudget"
)

// freeUpdateBytes are a part of the cost of any subscription.
const freeUpdateBytes = 2 << 10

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
	readPage := func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
		return callWithRetries(ctx, s.hub.readSlots, s.account.BindLane(s.hub.selectLane()), request)
	}
	// The holders of all slots may wait for the pages of this read. The budget's paging.Reader bounds the ranges instead.
	readRange := func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
		return callWithRetries(ctx, nil, s.account.BindLane(s.hub.selectLane()), request)
	}
	source := paging.Source{GetHead: getHead, ReadRange: readRange, ReadPage: func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
		return s.readWithHeartbeats(readPage, request)
	}}
	return s.account.DeliverPages(s.BuildRead(head), source, func(page dcb.ReadPage) error {
		return s.deliverUpdate(dcb.Update{Events: page.Events, Position: page.Position})
	})
}

// readWithHeartbeats keeps the client from reconnecting while the read waits for memory.
func (s *subscriber) readWithHeartbeats(readPage paging.ReadPageFunc, request *dcb.ReadRequest) (dcb.ReadPage, error) {
	var page dcb.ReadPage
	finished := make(chan error, 1)
	go func() {
		var err error
		page, err = readPage(request)
		finished <- err
	}()
	for ticks := time.Tick(heartbeatInterval - checkpointInterval); ; {
		select {
		case err := <-finished:
			return page, err
		case <-ticks:
			if err := s.sendUpdate(dcb.Update{Position: s.cursor}); err != nil {
				return dcb.ReadPage{}, err
			}
		}
	}
}

// sendUpdate is deliverUpdate outside readbudget.Account.DeliverPages, which does the same for its pages.
func (s *subscriber) sendUpdate(update dcb.Update) error {
	return s.account.Send(func() error { return s.deliverUpdate(update) })
}

// followHead delivers live events. After each detachment the subscriber reads
// up to the head by itself, so it attaches again without a backlog.
func (s *subscriber) followHead(ctx context.Context, shared *tail) error {
	for {
		if err := s.followTail(ctx, shared); err != nil {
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

// followTail returns nil when the tail refuses or detaches the subscriber.
func (s *subscriber) followTail(ctx context.Context, shared *tail) error {
	start, isAttached := shared.attachFollower(s.Follower, s.account.Client)
	if !isAttached {
		return nil
	}
	defer shared.detachFollower(s.Follower)
	err := s.readUpTo(ctx, start, nil)
	for isAttached && err == nil {
		select {
		case <-s.signal:
			isAttached, err = s.deliverQueue(ctx, shared)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

// deliverQueue delivers one update. Until it has the memory for its copy and its encoding, the events stay in the queue, which the tail can drop.
func (s *subscriber) deliverQueue(ctx context.Context, shared *tail) (isAttached bool, err error) {
	var reserved *readbudget.Reservation
	defer func() { reserved.Release() }()
	defer s.ReleaseTakenPages()
	var cost int64
	reserveMemory := func(eventCount, byteCount int) bool {
		if cost = int64(eventCount*memory.EventBytes) + readbudget.EstimateEncodingBytes(byteCount); cost <= freeUpdateBytes || reserved.Covers(cost) {
			return true
		}
		reserved.Release()
		reserved = s.account.TryReserve(cost)
		return reserved != nil
	}
	for err == nil {
		update, isAttached := shared.takeUpdate(s.Follower, reserveMemory)
		if !isAttached {
			return false, nil
		} else if update != nil {
			return true, s.sendUpdate(*update)
		}
		// The queue may grow meanwhile.
		if reserved = s.account.AwaitReservation(ctx, cost+min(cost, maxUpdateBytes), checkpointInterval); reserved == nil {
			if err = ctx.Err(); err == nil {
				err = s.sendUpdate(dcb.Update{Position: s.cursor})
			}
		}
	}
	return true, err
}

func (s *subscriber) sendSignal() {
	select {
	case s.signal <- struct{}{}:
	default:
	}
}
