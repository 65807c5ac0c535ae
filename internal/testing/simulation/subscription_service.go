package simulation

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/subscription"
)

// This file drives subscription.Follower and subscription.Fanout in a gateway, as subscription.Hub does.

// headPollInterval is longer than that of the hub, to keep a simulation cheap.
const headPollInterval = 60 * time.Millisecond

// subscriptionTail polls the head, and usually reads the new events for its fanout.
type subscriptionTail struct {
	*process
	fanout *subscription.Fanout
	// head is the result of the last poll.
	head        uint64
	subscribers []*servedSubscription
}

// servedSubscription is the gateway's side of one stream.
type servedSubscription struct {
	*cluster
	stream *stream
	// receive runs in the application.
	receive  func(dcb.Update)
	follower *subscription.Follower
	tail     *subscriptionTail
	// isBusy is set during a read, and until the application has taken an update.
	isBusy, isAttached, isWoken, hasEnded bool
}

func (p *process) drawLane() *gatewayLane { return drawElement(p.cluster.random, p.lanes...) }

func (p *process) fetchHead(done func(head uint64, isValid bool)) {
	lane := p.drawLane()
	submitCall(p.cluster, lane, lane.SubmitCounts, &dcb.CountRequest{}, func(result dcb.CountResult, err error) {
		done(result.Position, p.cluster.checkQueryError(err))
	})
}

// readPages passes each page of request to consume, which calls next for the following one.
func (p *process) readPages(request dcb.ReadRequest, consume func(page dcb.ReadPage, next func()), done func(isComplete bool)) {
	c := p.cluster
	c.submitBoundedRead(p.drawLane(), &request, c.applications.maxPageBytes, func(page dcb.ReadPage, err error) {
		if !c.checkQueryError(err) {
			done(false)
			return
		}
		consume(page, func() {
			if page.HasMore {
				p.readPages(request.ContinueAfter(&page), consume, done)
			} else {
				done(true)
			}
		})
	})
}

func (s *servedSubscription) startSubscription(request dcb.SubscribeRequest) {
	s.stream.gateway.fetchHead(func(head uint64, isValid bool) {
		var err error
		if !isValid {
			s.endSubscription()
		} else if s.follower, err = subscription.NewFollower(request, head, func() { s.isWoken = true }); err != nil {
			s.reportViolation("the subscription %+v was refused: %w", request, err)
		} else {
			s.readThrough(head, func() { s.deliverUpdate(dcb.Update{Position: s.follower.GetCursor(), CaughtUp: true}, s.joinTail) })
		}
	})
}

func (s *servedSubscription) endSubscription() {
	if s.hasEnded {
		return
	}
	s.hasEnded = true
	s.stream.sendToApplication(s.stream.onApplicationEnd)
	if t := s.tail; t != nil {
		t.fanout.DetachFollower(s.follower)
		if t.subscribers = slices.DeleteFunc(slices.Clone(t.subscribers), func(other *servedSubscription) bool { return other == s }); len(t.subscribers) == 0 {
			t.tail = nil
		}
	}
}

// deliverUpdate calls next once the application has taken update, so a slow one fills its queue.
func (s *servedSubscription) deliverUpdate(update dcb.Update, next func()) {
	switch {
	case s.hasEnded:
	case !s.follower.AdvanceCursor(&update, wallClockOrigin.Add(s.now)):
		next()
	default:
		s.stream.sendToApplication(func() {
			s.receive(update)
			s.stream.sendToGateway(next)
		})
	}
}

func (s *servedSubscription) readThrough(head uint64, next func()) {
	if s.follower.GetCursor() >= head {
		next()
		return
	}
	s.stream.gateway.readPages(s.follower.BuildRead(head), func(page dcb.ReadPage, next func()) {
		s.deliverUpdate(dcb.Update{Events: page.Events, Position: page.Position}, next)
	}, func(isComplete bool) {
		if isComplete {
			next()
		} else {
			s.endSubscription()
		}
	})
}

func (s *servedSubscription) joinTail() {
	p, cursor := s.stream.gateway, s.follower.GetCursor()
	if s.hasEnded {
		return
	}
	if p.tail == nil {
		p.tail = &subscriptionTail{process: p, fanout: subscription.NewFanout(cursor, s.applications.queueLimits), head: cursor}
		p.scheduleWork(0, p.tail.pollHead)
	}
	s.tail, p.tail.subscribers = p.tail, append(p.tail.subscribers, s)
	s.followTail()
}

// followTail starts the next step of an idle subscriber, if there is one.
func (s *servedSubscription) followTail() {
	fanout, next := s.tail.fanout, func() {
		s.isBusy = false
		s.followTail()
	}
	switch {
	case s.isBusy || s.hasEnded:
	case !s.isAttached:
		s.isBusy, s.isAttached = true, true
		s.readThrough(fanout.AttachFollower(s.follower), next)
	case s.isWoken:
		s.isBusy, s.isWoken = true, false
		queue, position, isAttached := fanout.TakeQueue(s.follower)
		if s.isAttached = isAttached; isAttached {
			s.counters["subscription.shared_update"]++
			s.deliverUpdate(s.follower.BuildUpdate(queue, position), next)
		} else {
			s.counters["subscription.detached"]++
			s.readThrough(s.tail.head, next)
		}
	}
}

func (t *subscriptionTail) pollHead() {
	c, position := t.cluster, t.head
	if t.tail != t || c.applications.areClosed {
		return
	}
	finishPoll := func(isComplete bool) {
		if !isComplete {
			t.fanout.RestartAt(t.head)
		} else if c.drawOneIn(4) {
			t.fanout.WakeFollowers()
		}
		t.resumeSubscribers()
		t.scheduleWork(c.addJitter(headPollInterval), t.pollHead)
	}
	t.fetchHead(func(head uint64, _ bool) {
		// The hub also skips events while it lags, or has few subscribers.
		if t.head = max(position, head); t.head == position || c.drawOneIn(20) {
			finishPoll(t.head == position)
			return
		}
		t.readPages(dcb.ReadRequest{After: position, Head: head}, func(page dcb.ReadPage, next func()) {
			t.fanout.PublishPage(page)
			t.resumeSubscribers()
			next()
		}, finishPoll)
	})
}

// resumeSubscribers uses a fixed order, unlike the fanout.
func (t *subscriptionTail) resumeSubscribers() {
	for _, s := range t.subscribers {
		s.followTail()
	}
}
