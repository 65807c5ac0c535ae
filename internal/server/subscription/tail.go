package subscription

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/contract/paging"
)

// maxTailLag is the distance to the head, in positions, at which the tail restarts there.
const maxTailLag = 1 << 19

var queueLimits = QueueLimits{MaxSpanBytes: 64 << 20, MaxLength: 1 << 15, MaxUpdateBytes: 1 << 20}

// tail reads all new events once and queues them for the attached subscribers.
type tail struct {
	selectLane      func() backend.Backend
	pageReader      paging.Reader
	poller          *paging.HeadPoller
	stop            context.CancelFunc
	subscriberCount atomic.Int64

	mutex  sync.Mutex
	fanout *Fanout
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
	t := &tail{selectLane: selectLane, poller: poller, stop: stop, fanout: NewFanout(head, queueLimits)}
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
	t.fanout.PublishPage(page)
	t.isFailing = false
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

func (t *tail) attachFollower(f *Follower) (position uint64, isAttached bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isFailing || t.subscriberCount.Load() < minSharingSubscribers {
		return 0, false
	}
	return t.fanout.AttachFollower(f), true
}

func (t *tail) detachFollower(f *Follower) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fanout.DetachFollower(f)
}

func (t *tail) takeQueue(f *Follower) (events []*dcb.SequencedEvent, position uint64, isAttached bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.fanout.TakeQueue(f)
}
