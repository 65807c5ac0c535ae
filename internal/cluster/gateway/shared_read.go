package gateway

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

const (
	runningReadSlotCount = 251
	// maxJoinedReadCount bounds the reads that one read answers, and so the copying in one step.
	maxJoinedReadCount = 64
)

// runningReads relates the unfinished reads of a lane to each other.
type runningReads struct {
	// slots is a direct-mapped cache of those that have a head. The contenders for
	// a hot tag all send the same read, and at the same head one page answers them all.
	slots   [runningReadSlotCount]*readOperation
	rereads rereadQueues
}

func (t *runningReads) findSlot(r *readOperation) **readOperation {
	hash := r.head*31 + uint64(r.maxBytes)
	for _, item := range r.items {
		hash += item.after + translate.SumNames(item.Item).Low
	}
	return &t.slots[hash%runningReadSlotCount]
}

// joinRead reports whether an identical read will answer r. Otherwise later reads can join r.
func (t *runningReads) joinRead(r *readOperation) bool {
	slot := t.findSlot(r)
	if running := *slot; running != nil && len(running.joinedReads) < maxJoinedReadCount && isSameRead(running, r) {
		running.joinedReads, running.lifetime = append(running.joinedReads, r), lifetime{}
		return true
	}
	*slot = r
	return false
}

func isSameRead(first, second *readOperation) bool {
	a, b := first.call.Request, second.call.Request
	return first.head == second.head && first.call.MaxResultBytes == second.call.MaxResultBytes && first.records == second.records &&
		a.After == b.After && a.Before == b.Before && a.Backwards == b.Backwards && a.Limit == b.Limit &&
		(a.Group == b.Group || a.Group != nil && b.Group != nil && *a.Group == *b.Group) &&
		slices.EqualFunc(first.items, second.items, func(a, b readItem) bool {
			return a.after == b.after && slices.Equal(a.Tags, b.Tags) && slices.Equal(a.Types, b.Types)
		})
}

// answerCalls finishes r and the reads that joined it.
func (r *readOperation) answerCalls(g *Gateway, page dcb.ReadPage, err error) {
	if slot := g.runningReads.findSlot(r); *slot == r {
		*slot = nil
	}
	for _, joined := range r.joinedReads {
		// Each caller owns its slice. The memory that the events refer to is immutable.
		copied := page
		copied.Events = slices.Clone(page.Events)
		joined.answerCalls(g, copied, err)
	}
	r.closeOperation(g)
	r.call.Done(page, err)
}
