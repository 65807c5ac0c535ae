package subscription

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

// QueueLimits bound the queue of one follower.
type QueueLimits struct {
	// Memory, if set, is charged for the queues and for the pages that they or deliveries refer to.
	Memory *memory.Share
	// MaxSpanBytes bounds how much may be published past the oldest queued event.
	MaxSpanBytes int
	// MaxLength bounds the events of a queue, and MaxUpdateBytes one delivery from it.
	MaxLength, MaxUpdateBytes int
}

const (
	// A queue of up to freeQueueLength events is a part of the cost of any subscription.
	freeQueueLength = 16
	// queueEntryBytes covers the pointers to an event and to its page.
	queueEntryBytes = 24
)

// sharedPage is a published page. It is charged while anybody refers to it.
type sharedPage struct {
	memory         *memory.Share
	byteCount      int64
	position       uint64
	referenceCount atomic.Int64
}

func releasePages(pages []*sharedPage) {
	for _, page := range pages {
		if page.referenceCount.Add(-1) == 0 {
			page.memory.AddBytes(-page.byteCount)
		}
	}
}

// Fanout queues the pages of one read of all events for the attached followers. It has no
// clock, performs no I/O, and is not safe for concurrent use.
type Fanout struct {
	limits QueueLimits
	// index holds the attached followers.
	index *queryIndex
	// position: every event between a follower's attachment and it was offered to that follower.
	position  uint64
	readBytes int

	// page and eventBytes describe the event that is being published, and slowFollowers has those that cannot take it.
	page          *sharedPage
	eventBytes    int
	slowFollowers []*Follower
}

// NewFanout returns a fanout whose first page starts after position.
func NewFanout(position uint64, limits QueueLimits) *Fanout {
	if limits.Memory == nil {
		limits.Memory = memory.NewFixedShare(math.MaxInt64 / 2)
	}
	return &Fanout{limits: limits, index: newQueryIndex(), position: position}
}

// PublishPage takes the next page, whose memory it keeps. It must end between appends.
// The page is charged even beyond the limit, so the caller first asks FreeMemory.
func (t *Fanout) PublishPage(page dcb.ReadPage) {
	// The replies that the events refer to take at most about as much as they.
	decodedBytes := memory.EstimatePageBytes(page.Events)
	t.page = &sharedPage{memory: t.limits.Memory, byteCount: int64(decodedBytes + min(decodedBytes, dcb.MaxAppendTotalBytes)), position: page.Position}
	t.page.referenceCount.Store(1)
	t.limits.Memory.AddBytes(t.page.byteCount)
	for i := range page.Events {
		t.eventBytes = memory.EstimateEventBytes(&page.Events[i].Event)
		t.readBytes += t.eventBytes
		t.index.visitMatches(&page.Events[i], t.enqueueEvent)
		for _, f := range t.slowFollowers {
			t.DetachFollower(f)
		}
		t.slowFollowers = nil
	}
	releasePages([]*sharedPage{t.page})
	t.position = page.Position
}

func (t *Fanout) enqueueEvent(f *Follower, event *dcb.SequencedEvent) {
	switch {
	case len(f.queue) == 0:
		f.queueStartBytes = t.readBytes
		t.appendEvent(f, event)
		f.wake()
	case t.isTooSlow(f) || !t.growQueue(f):
		t.slowFollowers = append(t.slowFollowers, f)
	case f.queue[len(f.queue)-1] != event:
		t.appendEvent(f, event)
	}
}

func (t *Fanout) appendEvent(f *Follower, event *dcb.SequencedEvent) {
	f.queue, f.queuedBytes = append(f.queue, event), f.queuedBytes+t.eventBytes
	if len(f.pages) == 0 || f.pages[len(f.pages)-1] != t.page {
		t.page.referenceCount.Add(1)
		f.pages = append(f.pages, t.page)
	}
}

// growQueue reports whether the queue of f has the memory for a further event.
func (t *Fanout) growQueue(f *Follower) bool {
	if length := len(f.queue); length >= max(f.chargedLength, freeQueueLength) {
		if !t.limits.Memory.TryAddBytes(int64(2*length-f.chargedLength) * queueEntryBytes) {
			return false
		}
		f.chargedLength = 2 * length
	}
	return true
}

// dropQueue leaves the references of f.pages to the caller.
func (t *Fanout) dropQueue(f *Follower) {
	if f.chargedLength > 0 {
		t.limits.Memory.AddBytes(-int64(f.chargedLength) * queueEntryBytes)
	}
	f.queue, f.pages, f.queuedBytes, f.chargedLength = nil, nil, 0, 0
}

// FreeMemory reports whether the memory is within its limit. Otherwise it first detaches the followers that have not taken an earlier page.
func (t *Fanout) FreeMemory() bool {
	if !t.limits.Memory.TryAddBytes(0) {
		for f := range t.index.keys {
			if len(f.pages) > 0 && f.pages[0] != t.page {
				t.DetachFollower(f)
			}
		}
	}
	return t.limits.Memory.TryAddBytes(0)
}

func (t *Fanout) isTooSlow(f *Follower) bool {
	return len(f.queue) >= t.limits.MaxLength || (len(f.queue) > 0 && t.readBytes-f.queueStartBytes > t.limits.MaxSpanBytes)
}

// RestartAt skips to position. That is a gap for every attached follower, so all are detached.
func (t *Fanout) RestartAt(position uint64) {
	for f := range t.index.keys {
		t.DetachFollower(f)
	}
	t.position = position
}

// WakeFollowers makes those without matching events report their position too.
func (t *Fanout) WakeFollowers() {
	for f := range t.index.keys {
		if t.isTooSlow(f) {
			t.DetachFollower(f)
		}
		f.wake()
	}
}

// AttachFollower starts to queue the matching events after the returned position.
// The follower must read through that position itself, before it takes its queue.
func (t *Fanout) AttachFollower(f *Follower) (position uint64) {
	t.index.addSubscriber(f)
	return t.position
}

// DetachFollower drops the queue of f, which need not be attached.
func (t *Fanout) DetachFollower(f *Follower) {
	t.index.removeSubscriber(f)
	releasePages(f.pages)
	t.dropQueue(f)
	f.wake()
}

// MeasureUpdate returns the number and the decoded size of the events that TakeQueue would return.
func (t *Fanout) MeasureUpdate(f *Follower) (eventCount, byteCount int) {
	if len(f.queue) == 0 || f.queuedBytes <= t.limits.MaxUpdateBytes || f.queue[0].GetAppendPosition() == f.queue[len(f.queue)-1].GetAppendPosition() {
		return len(f.queue), f.queuedBytes
	}
	for i, event := range f.queue {
		if byteCount > t.limits.MaxUpdateBytes && event.GetAppendPosition() != f.queue[i-1].GetAppendPosition() {
			return i, byteCount
		}
		byteCount += memory.EstimateEventBytes(&event.Event)
	}
	return len(f.queue), byteCount
}

// TakeQueue returns queued events through the append that exceeds MaxUpdateBytes, and the position that they cover.
// Their pages stay charged until Follower.ReleaseTakenPages, or the next call.
func (t *Fanout) TakeQueue(f *Follower) (events []*dcb.SequencedEvent, position uint64, isAttached bool) {
	f.ReleaseTakenPages()
	f.hasTakenPages.Store(len(f.pages) > 0)
	eventCount, byteCount := t.MeasureUpdate(f)
	if eventCount == len(f.queue) {
		events, f.takenPages = f.queue, f.pages
		t.dropQueue(f)
		return events, t.position, t.index.keys[f] != nil
	}
	// The rest gets an array of its own, which does not keep the taken events alive. Its first page may have some of those.
	event := f.queue[eventCount]
	pageIndex := slices.IndexFunc(f.pages, func(page *sharedPage) bool { return page.position >= event.Position })
	f.pages[pageIndex].referenceCount.Add(1)
	events, f.queue = f.queue[:eventCount], slices.Clone(f.queue[eventCount:])
	f.takenPages, f.pages = f.pages[:pageIndex+1], slices.Clone(f.pages[pageIndex:])
	f.queueStartBytes, f.queuedBytes = f.queueStartBytes+byteCount, f.queuedBytes-byteCount
	f.wake()
	return events, event.GetAppendPosition() - 1, true
}
