package lane

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

const (
	runningReadSlots = 251
	// maxJoinedReads bounds the reads that one read answers, and so the copying in one step.
	maxJoinedReads = 64
)

// runningReads is a direct-mapped cache of the unfinished reads that have a head. The contenders
// for a hot tag all send the same read, and at the same head one page answers them all.
type runningReads [runningReadSlots]*pageQuery

func (q *pageQuery) findSlot() **pageQuery {
	hash := q.head*31 + uint64(q.call.MaxResultBytes)
	for _, item := range q.items {
		hash += item.after + translate.SumNames(item.Item).Low
	}
	return &q.running[hash%runningReadSlots]
}

// joinRunningRead reports whether an identical read will answer q. Otherwise later reads can join q.
func (q *pageQuery) joinRunningRead() bool {
	slot := q.findSlot()
	if running := *slot; running != nil && len(running.joined) < maxJoinedReads && running.isSameRead(q) {
		running.joined = append(running.joined, q)
		return true
	}
	*slot = q
	return false
}

func (q *pageQuery) isSameRead(other *pageQuery) bool {
	a, b := q.call.Request, other.call.Request
	return q.head == other.head && q.knownHead >= other.knownHead && q.call.MaxResultBytes == other.call.MaxResultBytes &&
		a.After == b.After && a.Before == b.Before && a.Backwards == b.Backwards && a.Limit == b.Limit &&
		(a.Group == b.Group || a.Group != nil && b.Group != nil && *a.Group == *b.Group) &&
		slices.EqualFunc(q.items, other.items, func(a, b readItem) bool {
			return a.after == b.after && slices.Equal(a.Tags, b.Tags) && slices.Equal(a.Types, b.Types)
		})
}

// finishRead answers q, which has a draft, and the reads that have joined it.
func (q *pageQuery) finishRead(page dcb.ReadPage, err *dcb.Error) {
	defer q.leaveWindow()
	if slot := q.findSlot(); *slot == q {
		*slot = nil
	}
	for _, joined := range q.joined {
		if !q.draft.reservePage(joined, err) {
			joined.finishCall(dcb.ReadPage{}, backend.ErrNoMemory)
			continue
		}
		// Each caller owns its slice. The memory that the events refer to is immutable.
		copied := page
		copied.Events = slices.Clone(page.Events)
		joined.finishCall(copied, err)
	}
	// This only lowers the reservation.
	q.draft.reservePage(q, err)
	q.draft, q.joined = nil, nil
	q.finishCall(page, err)
}

// reservePage reports whether q has the memory of the built page, if err is nil. Callers share the events, but not their encoding.
func (d *pageDraft) reservePage(q *pageQuery, err *dcb.Error) bool {
	return err != nil || q.call.ReserveMemory == nil || q.call.ReserveMemory(d.frameBytes, d.decodedBytes)
}
