package subscription

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/paging"
)

const (
	// maxQueueSpanBytes bounds how much the tail may read past a subscriber's
	// oldest queued event. Queues point into shared pages, so it bounds the
	// event memory of all queues together.
	maxQueueSpanBytes = 64 << 20
	// maxQueueLength bounds one queue, and maxUpdateBytes one delivery from it.
	maxQueueLength = 1 << 15
	maxUpdateBytes = 1 << 20
	// maxTailLag is the distance to the head, in positions, at which the tail restarts there.
	maxTailLag = 1 << 19
)

// tail reads all new events once and queues them for the attached subscribers.
type tail struct {
	selectLane      func() backend.Backend
	pageReader      paging.Reader
	poller          *paging.HeadPoller
	stop            context.CancelFunc
	subscriberCount atomic.Int64

	mutex sync.Mutex
	// index holds the attached subscribers.
	index queryIndex
	// position: every event between a subscriber's attachment and it was offered to that subscriber.
	position  uint64
	readBytes int
	// isFailing refuses attachments until a read succeeds again.
	isFailing bool
}

func startTail(selectLane func() backend.Backend, head uint64) *tail {
	ctx, stop := context.WithCancel(context.Background())
	lane := selectLane()
	poller := paging.StartHeadPoller(ctx, head, func(ctx context.Context) (uint64, error) {
		result, err := backend.Await(ctx, lane.SubmitCounts, &dcb.CountRequest{}, dcb.CodeUnavailable)
		return result.Position, err
	})
	t := &tail{selectLane: selectLane, poller: poller, stop: stop, index: newQueryIndex(), position: head}
	go t.followHead(ctx, head)
	go t.runCheckpoints(ctx)
	return t
}

func (t *tail) followHead(ctx context.Context, position uint64) {
	for {
		head, err := t.poller.WaitForHead(ctx, position)
		if err != nil {
			return
		}
		if t.subscriberCount.Load() < minSharingSubscribers || head-position > maxTailLag {
			t.restartAt(head, false)
		} else if t.readRange(ctx, position, head) != nil {
			t.restartAt(head, true)
		}
		position = head
	}
}

// getUnsharedHead returns the head, or 0 while subscribers should end their own reads and attach.
func (t *tail) getUnsharedHead() uint64 {
	if t.subscriberCount.Load() >= minSharingSubscribers {
		return 0
	}
	return t.poller.GetHead()
}

func (t *tail) readRange(ctx context.Context, after, head uint64) error {
	pages := t.pageReader.IteratePages(dcb.ReadRequest{After: after, Head: head}, paging.Source{ReadPage: func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
		return backend.Await(ctx, t.selectLane().SubmitReads, request, dcb.CodeUnavailable)
	}})
	for page, err := range pages {
		if err != nil {
			return err
		}
		t.publishPage(page)
	}
	return nil
}

func (t *tail) publishPage(page dcb.ReadPage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i := range page.Events {
		t.readBytes += page.Events[i].GetSize() + paging.EventOverheadBytes
		t.index.visitMatches(&page.Events[i], t.enqueueEvent)
	}
	t.position, t.isFailing = page.Position, false
}

func (t *tail) enqueueEvent(s *subscriber, event *dcb.SequencedEvent) {
	switch {
	case len(s.queue) == 0:
		s.queue, s.queueStartBytes = append(s.queue, event), t.readBytes
		s.sendSignal()
	case t.isTooSlow(s):
		t.detachLocked(s)
	case s.queue[len(s.queue)-1] != event:
		s.queue = append(s.queue, event)
	}
}

func (t *tail) isTooSlow(s *subscriber) bool {
	return len(s.queue) >= maxQueueLength || (len(s.queue) > 0 && t.readBytes-s.queueStartBytes > maxQueueSpanBytes)
}

// restartAt skips to position. That is a gap for every attached subscriber, so all are detached.
func (t *tail) restartAt(position uint64, isFailing bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for s := range t.index.keys {
		t.detachLocked(s)
	}
	t.position, t.isFailing = position, isFailing
}

// runCheckpoints wakes all attached subscribers periodically, so that those
// without matching events report their position too.
func (t *tail) runCheckpoints(ctx context.Context) {
	for ticks := time.Tick(checkpointInterval); ctx.Err() == nil; <-ticks {
		t.mutex.Lock()
		for s := range t.index.keys {
			if t.isTooSlow(s) {
				t.detachLocked(s)
			}
			s.sendSignal()
		}
		t.mutex.Unlock()
	}
}

// attachSubscriber starts queueing the matching events after the returned position.
func (t *tail) attachSubscriber(s *subscriber) (position uint64, isAttached bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isFailing || t.subscriberCount.Load() < minSharingSubscribers {
		return 0, false
	}
	t.index.addSubscriber(s)
	return t.position, true
}

func (t *tail) detachSubscriber(s *subscriber) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.detachLocked(s)
}

func (t *tail) detachLocked(s *subscriber) {
	t.index.removeSubscriber(s)
	s.queue = nil
	s.sendSignal()
}

// takeQueue returns about maxUpdateBytes of queued events at most, and the position that they cover.
func (t *tail) takeQueue(s *subscriber) (events []*dcb.SequencedEvent, position uint64, isAttached bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	size := 0
	for i, event := range s.queue {
		if size > maxUpdateBytes {
			events, s.queue = s.queue[:i], s.queue[i:]
			s.queueStartBytes += size
			s.sendSignal()
			return events, event.Position - 1, true
		}
		size += event.GetSize() + paging.EventOverheadBytes
	}
	events, s.queue = s.queue, nil
	return events, t.position, t.index.keys[s] != nil
}
