package gateway

import (
	"time"

	"github.com/wildgate/tagstore/internal/runtime/machine"
)

const (
	deadlineResolution = machine.TickInterval / 2
	deadlineSlotCount  = 128
)

// deadlineQueue is a timing wheel of IDs, so the cost per ID does not depend on their number.
// An ID is never removed early: its visitor ignores one that has finished.
type deadlineQueue struct {
	slots [deadlineSlotCount][]uint64
	// next is the first unvisited time, in units of deadlineResolution.
	next    int64
	idCount int
}

// addID schedules id. A deadline beyond the range of the wheel is visited early.
func (q *deadlineQueue) addID(id uint64, deadline time.Duration) {
	due := int64((deadline + deadlineResolution - 1) / deadlineResolution)
	slot := &q.slots[min(max(due, q.next), q.next+deadlineSlotCount-1)%deadlineSlotCount]
	*slot = append(*slot, id)
	q.idCount++
}

// takeDue removes and returns the IDs that are due at now.
func (q *deadlineQueue) takeDue(now time.Duration) (due []uint64) {
	end := int64(now/deadlineResolution) + 1
	for unit := q.next; unit < min(end, q.next+deadlineSlotCount); unit++ {
		slot := &q.slots[unit%deadlineSlotCount]
		due, *slot = append(due, *slot...), nil
	}
	q.next, q.idCount = end, q.idCount-len(due)
	return due
}
