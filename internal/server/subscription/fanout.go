package subscription

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

// QueueLimits bound the queue of one follower.
type QueueLimits struct {
	// MaxSpanBytes bounds how much may be published past the oldest queued event. Queues
	// point into shared pages, so it bounds the event memory of all queues together.
	MaxSpanBytes int
	// MaxLength bounds the events of a queue, and MaxUpdateBytes one delivery from it.
	MaxLength, MaxUpdateBytes int
}

// Fanout queues the pages of one read of all events for the attached followers. It has no
// clock, performs no I/O, and is not safe for concurrent use.
type Fanout struct {
	limits QueueLimits
	// index holds the attached followers.
	index queryIndex
	// position: every event between a follower's attachment and it was offered to that follower.
	position  uint64
	readBytes int
}

// NewFanout returns a fanout whose first page starts after position.
func NewFanout(position uint64, limits QueueLimits) *Fanout {
	return &Fanout{limits: limits, index: newQueryIndex(), position: position}
}

// PublishPage takes the next page, whose memory it keeps. It must end between appends.
func (t *Fanout) PublishPage(page dcb.ReadPage) {
	for i := range page.Events {
		t.readBytes += memory.EstimateEventBytes(&page.Events[i].Event)
		t.index.visitMatches(&page.Events[i], t.enqueueEvent)
	}
	t.position = page.Position
}

func (t *Fanout) enqueueEvent(f *Follower, event *dcb.SequencedEvent) {
	switch {
	case len(f.queue) == 0:
		f.queue, f.queueStartBytes = append(f.queue, event), t.readBytes
		f.wake()
	case t.isTooSlow(f):
		t.DetachFollower(f)
	case f.queue[len(f.queue)-1] != event:
		f.queue = append(f.queue, event)
	}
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
	f.queue = nil
	f.wake()
}

// TakeQueue returns queued events through the append that exceeds MaxUpdateBytes, and the position that they cover.
func (t *Fanout) TakeQueue(f *Follower) (events []*dcb.SequencedEvent, position uint64, isAttached bool) {
	size := 0
	for i, event := range f.queue {
		if size > t.limits.MaxUpdateBytes && event.GetAppendPosition() != f.queue[i-1].GetAppendPosition() {
			events, f.queue = f.queue[:i], f.queue[i:]
			f.queueStartBytes += size
			f.wake()
			return events, event.GetAppendPosition() - 1, true
		}
		size += memory.EstimateEventBytes(&event.Event)
	}
	events, f.queue = f.queue, nil
	return events, t.position, t.index.keys[f] != nil
}
