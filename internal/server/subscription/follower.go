package subscription

import (
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// Follower is the progress of one subscription. It has no clock and performs no I/O.
type Follower struct {
	query dcb.Query
	group *dcb.Group
	// cursor: every matching event up to it was delivered, and none after it.
	cursor uint64
	// reportedPosition and reportTime describe the last delivered update.
	reportedPosition uint64
	reportTime       time.Time

	// The fields below belong to the Fanout, which calls wake when it has something for the follower.
	wake func()
	// queue holds the matching events that were published since attachment.
	queue []*dcb.SequencedEvent
	// queueStartBytes is Fanout.readBytes at the first event of queue.
	queueStartBytes int
	// queuedBytes is the decoded size of queue, and chargedLength the capacity that the Fanout's memory has been charged for.
	queuedBytes, chargedLength int
	// pages has the pages that queue refers to.
	pages []*sharedPage
	// takenPages has those of the latest Fanout.TakeQueue, until ReleaseTakenPages. Only the caller of both uses it.
	takenPages    []*sharedPage
	hasTakenPages atomic.Bool
}

// NewFollower starts a valid request at head, which must be linearizable. wake must not block.
func NewFollower(request dcb.SubscribeRequest, head uint64, wake func()) (*Follower, error) {
	if request.After > head {
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "after is %d, which is beyond the head %d", request.After, head)
	}
	f := &Follower{query: request.Query, group: request.Group, cursor: request.After, wake: wake}
	if request.FromNow {
		f.cursor = head
	}
	return f, nil
}

// GetCursor returns the position through which all matching events were delivered.
func (f *Follower) GetCursor() uint64 { return f.cursor }

// BuildRead returns the read of the follower's events through head, which lies after its cursor.
func (f *Follower) BuildRead(head uint64) dcb.ReadRequest {
	return dcb.ReadRequest{Query: f.query, Group: f.group, After: f.cursor, Head: head}
}

// BuildUpdate takes the results of Fanout.TakeQueue, which may be behind the cursor after an attachment.
func (f *Follower) BuildUpdate(queue []*dcb.SequencedEvent, position uint64) dcb.Update {
	update := dcb.Update{Events: make([]dcb.SequencedEvent, 0, len(queue)), Position: max(position, f.cursor)}
	for _, event := range queue {
		if event.Position > f.cursor {
			update.Events = append(update.Events, *event)
		}
	}
	return update
}

// ReleaseTakenPages follows the delivery of what Fanout.TakeQueue has returned. Other goroutines may use the Fanout meanwhile.
func (f *Follower) ReleaseTakenPages() {
	releasePages(f.takenPages)
	f.takenPages = nil
	f.hasTakenPages.Store(false)
}

// AdvanceCursor reports whether update must be delivered. It omits checkpoints that are too frequent.
func (f *Follower) AdvanceCursor(update *dcb.Update, now time.Time) bool {
	f.cursor = update.Position
	minInterval := checkpointInterval
	if f.cursor == f.reportedPosition {
		// Idle subscribers wake once per checkpointInterval.
		minInterval = heartbeatInterval - checkpointInterval
	}
	if len(update.Events) == 0 && !update.CaughtUp && now.Sub(f.reportTime) < minInterval {
		return false
	}
	f.reportedPosition, f.reportTime = f.cursor, now
	return true
}
