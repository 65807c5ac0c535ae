// Package subscription serves the subscriptions of one node.
//
// A subscriber first catches up with reads of its own query. While there are
// subscribers, one poller follows the head. A few subscribers then keep reading
// for themselves, which involves only the partitions that their queries need.
// Many subscribers share the tail instead: one read of all new events, matched
// against their queries through an index. The tail is only an optimization: it
// detaches a subscriber that is slow, or all of them when it fails or lags, and
// they continue from their cursors with their own reads.
//
// Follower and Fanout decide what each update contains. The rest of the package drives them
// with goroutines, and the simulator drives them without.
//
// A subscriber's own read takes a slot of Hub.readSlots and then a page, in the order that package readbudget
// defines. A range that is read ahead takes no slot, and the tail waits neither for a slot nor for a subscriber.
package subscription

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/readbudget"
)

const (
	// checkpointInterval is the minimum time between updates without events.
	checkpointInterval = time.Second
	// heartbeatInterval is the maximum time between updates. A heartbeat repeats the last position.
	heartbeatInterval = 3 * checkpointInterval
	// minSharingSubscribers is the number of caught-up subscribers from which they share the tail.
	minSharingSubscribers = 16
	// maxConcurrentCalls bounds the sequential reads of all subscribers together, and separately their requests for a head.
	maxConcurrentCalls = 256
	// A transient backend error is retried every retryDelay until retryTimeout.
	retryDelay   = 100 * time.Millisecond
	retryTimeout = 5 * time.Second
)

// Hub serves subscriptions from gateway lanes. It is safe for concurrent use,
// and runs goroutines only while it has caught-up subscribers.
type Hub struct {
	lanes      []backend.Backend
	budget     *readbudget.Budget
	tailMemory *memory.Share
	// The holders of readSlots may wait for memory, which must not delay the start of other subscriptions.
	readSlots, headSlots *semaphore.Weighted

	mutex sync.Mutex
	// tail is nil when no subscriber is caught up.
	tail *tail
}

// NewHub returns a hub that reads from lanes. The tail reads within budget, and queues events within tailMemory.
func NewHub(lanes []backend.Backend, budget *readbudget.Budget, tailMemory *memory.Share) *Hub {
	return &Hub{
		lanes: lanes, budget: budget, tailMemory: tailMemory,
		readSlots: semaphore.NewWeighted(maxConcurrentCalls), headSlots: semaphore.NewWeighted(maxConcurrentCalls),
	}
}

// Subscribe calls deliver with consecutive updates until ctx ends or an error
// occurs, as it does when the node cannot reach the cluster for retryTimeout.
// deliver may block, and must not modify the events. The subscriber's own reads and
// its updates are charged to account. While it waits for that credit, it gets heartbeats.
func (h *Hub) Subscribe(ctx context.Context, account *readbudget.Account, request dcb.SubscribeRequest, deliver func(dcb.Update) error) error {
	if err := request.Validate(); err != nil {
		return err
	}
	head, err := callWithRetries(ctx, h.headSlots, h.selectLane().SubmitCounts, &dcb.CountRequest{})
	if err != nil {
		return err
	}
	account.DisableTimeout()
	s := &subscriber{hub: h, account: account, deliver: deliver, signal: make(chan struct{}, 1)}
	if s.Follower, err = NewFollower(request, head.Position, s.sendSignal); err != nil {
		return err
	}
	if err := s.readUpTo(ctx, head.Position, nil); err != nil {
		return err
	}
	if err := s.deliverUpdate(dcb.Update{Position: s.cursor, CaughtUp: true}); err != nil {
		return err
	}
	shared := h.acquireTail(s.cursor)
	defer h.releaseTail()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	freshness := shared.poller.GetFreshness()
	defer context.AfterFunc(freshness, cancel)()
	err = s.followHead(ctx, shared)
	return cmp.Or(context.Cause(freshness), err)
}

func (h *Hub) selectLane() backend.Backend { return h.lanes[rand.N(len(h.lanes))] }

func (h *Hub) acquireTail(head uint64) *tail {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.tail == nil {
		h.tail = startTail(h, head)
	}
	h.tail.subscriberCount.Add(1)
	return h.tail
}

func (h *Hub) releaseTail() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.tail.subscriberCount.Add(-1) == 0 {
		h.tail.stop()
		h.tail = nil
	}
}

// callWithRetries holds one of slots, unless that is nil, during each attempt.
func callWithRetries[Request, Result any](
	ctx context.Context, slots *semaphore.Weighted, submit func([]backend.Call[Request, Result]), request Request,
) (result Result, err error) {
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(retryDelay) {
		if slots != nil {
			if err := slots.Acquire(ctx, 1); err != nil {
				return result, err
			}
		}
		result, err = backend.Await(ctx, submit, request, dcb.CodeUnavailable)
		if slots != nil {
			slots.Release(1)
		}
		if !dcb.GetCode(err).IsTransient() || errors.Is(err, paging.ErrNoReadAhead) || ctx.Err() != nil || time.Now().After(deadline) {
			return result, err
		}
	}
}
