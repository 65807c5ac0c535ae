package subscription

import (
	"context"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/paging"
	"github.com/wildgate/tagstore/internal/server/readbudget"
)

// subscriber is one subscription. Its methods run on the goroutine of Hub.Subscribe.
type subscriber struct {
	hub     *Hub
	account *readbudget.Account
	query   dcb.Query
	group   *dcb.Group
	deliver func(dcb.Update) error
	// cursor: every matching event up to it was delivered, and none after it.
	cursor uint64
	// reportedPosition and reportTime describe the last delivered update.
	reportedPosition uint64
	reportTime       time.Time
	// signal wakes the subscriber when the tail has something for it.
	signal chan struct{}

	// tail.mutex guards the fields below.
	// queue holds the matching events that the tail has read since attachment.
	queue []*dcb.SequencedEvent
	// queueStartBytes is tail.readBytes at the first event of queue.
	queueStartBytes int
}

// deliverUpdate advances the cursor, and omits checkpoints that are too frequent.
func (s *subscriber) deliverUpdate(update dcb.Update) error {
	s.cursor = update.Position
	minInterval := checkpointInterval
	if s.cursor == s.reportedPosition {
		// Idle subscribers wake once per checkpointInterval.
		minInterval = heartbeatInterval - checkpointInterval
	}
	if len(update.Events) == 0 && !update.CaughtUp && time.Since(s.reportTime) < minInterval {
		return nil
	}
	s.reportedPosition, s.reportTime = s.cursor, time.Now()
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
	return s.account.DeliverPages(dcb.ReadRequest{Query: s.query, Group: s.group, After: s.cursor, Head: head}, source, func(page dcb.ReadPage) error {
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
	start, isAttached := shared.attachSubscriber(s)
	if !isAttached {
		return nil
	}
	defer shared.detachSubscriber(s)
	err := s.readUpTo(ctx, start, nil)
	for err == nil {
		select {
		case <-s.signal:
		case <-ctx.Done():
			return ctx.Err()
		}
		queue, position, isAttached := shared.takeQueue(s)
		if !isAttached || shared.poller.CheckHead() != nil {
			return nil
		}
		// The tail may be behind the cursor at attachment.
		update := dcb.Update{Events: make([]dcb.SequencedEvent, 0, len(queue)), Position: max(position, s.cursor)}
		for _, event := range queue {
			if event.Position > s.cursor {
				update.Events = append(update.Events, *event)
			}
		}
		err = s.deliverUpdate(update)
	}
	return err
}

func (s *subscriber) sendSignal() {
	select {
	case s.signal <- struct{}{}:
	default:
	}
}
