package subscription

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/runtime/credit"
)

const (
	// maxTailLag is the distance to the head, in positions, at which the tail restarts there.
	maxTailLag     = 1 << 19
	maxQueueLength = 1 << 15
	maxUpdateBytes = 1 << 20
	// tailToken gives the tail's reads a share of the budget that no number of subscribers reduces. No token has that name.
	tailToken = "\x00tail"
)

// tail reads all new events once and queues them for the attached subscribers.
type tail struct {
	hub             *Hub
	poller          *paging.HeadPoller
	stop            context.CancelFunc
	subscriberCount atomic.Int64

	mutex  sync.Mutex
	fanout *Fanout
	// clients has the followers that are attached, or may still deliver what they have taken.
	clients map[*Follower]*credit.Client
	// isFailing refuses attachments until a read succeeds again.
	isFailing bool
}

func startTail(hub *Hub, head uint64) *tail {
	ctx, stop := context.WithCancel(context.Background())
	lane := hub.selectLane()
	poller := paging.StartHeadPoller(ctx, head, func(ctx context.Context) (uint64, error) {
		result, err := backend.Await(ctx, lane.SubmitCounts, &dcb.CountRequest{}, dcb.CodeUnavailable)
		return result.Position, err
	})
	limits := QueueLimits{Memory: hub.tailMemory, MaxSpanBytes: int(hub.tailMemory.MaxBytes / 3), MaxLength: maxQueueLength, MaxUpdateBytes: maxUpdateBytes}
	t := &tail{hub: hub, poller: poller, stop: stop, fanout: NewFanout(head, limits), clients: map[*Follower]*credit.Client{}}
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
	account := t.hub.budget.OpenAccount(&credit.Client{Token: tailToken})
	defer account.Close()
	source := paging.Source{ReadPage: func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
		return backend.Await(ctx, account.BindLane(t.hub.selectLane()), request, dcb.CodeUnavailable)
	}}
	return account.DeliverPages(dcb.ReadRequest{After: after, Head: head}, source, func(page dcb.ReadPage) error {
		t.publishPage(page)
		return nil
	})
}

func (t *tail) publishPage(page dcb.ReadPage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isFailing = false; t.fanout.FreeMemory() {
		t.fanout.PublishPage(page)
		return
	}
	t.fanout.RestartAt(page.Position)
	now := time.Now()
	for f, client := range t.clients {
		if f.hasTakenPages.Load() && client.Abort != nil {
			client.AbortIfStalled(now)
		}
	}
}

func (t *tail) restartAt(position uint64, isFailing bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fanout.RestartAt(position)
	t.isFailing = isFailing
}

func (t *tail) runCheckpoints(ctx context.Context) {
	for ticks := time.Tick(checkpointInterval); ctx.Err() == nil; <-ticks {
		t.mutex.Lock()
		t.fanout.WakeFollowers()
		t.mutex.Unlock()
	}
}

func (t *tail) attachFollower(f *Follower, client *credit.Client) (position uint64, isAttached bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isFailing || t.subscriberCount.Load() < minSharingSubscribers {
		return 0, false
	}
	t.clients[f] = client
	return t.fanout.AttachFollower(f), true
}

func (t *tail) detachFollower(f *Follower) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fanout.DetachFollower(f)
	delete(t.clients, f)
}

// takeUpdate returns no update unless reserveMemory accepts the number and the decoded size of its events.
func (t *tail) takeUpdate(f *Follower, reserveMemory func(eventCount, byteCount int) bool) (update *dcb.Update, isAttached bool) {
	t.mutex.Lock()
	if !reserveMemory(t.fanout.MeasureUpdate(f)) {
		t.mutex.Unlock()
		return nil, true
	}
	queue, position, isAttached := t.fanout.TakeQueue(f)
	t.mutex.Unlock()
	return new(f.BuildUpdate(queue, position)), isAttached
}
