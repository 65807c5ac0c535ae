package blockstore

import (
	"cmp"
	"time"
)

// Copies share the processor, the disk and the link with requests. See journal/partition-groups.md.
const (
	// A node is busy for busyDuration after a lane's request has waited for busyRequestDelay beyond its group commit.
	busyRequestDelay = 25 * time.Millisecond
	busyDuration     = 500 * time.Millisecond
	// busyCopyPause separates the pieces of a copy while either end is busy.
	busyCopyPause = 160 * time.Millisecond
	// A copy does not pause while it has advanced less than minCopySpeedPercent of the head's advance, so that it ends under any load.
	minCopySpeedPercent = 125
)

func (n *node) isBusy() bool { return n.env.Now() < n.busyUntil }

// recordRequestDelay takes the time for which a request has waited.
func (n *node) recordRequestDelay(delay time.Duration) {
	if delay > busyRequestDelay {
		n.busyUntil = n.env.Now() + busyDuration
	}
}

// copyBudget paces one copy.
type copyBudget struct {
	// isBusy is as of the latest reply.
	isBusy    bool
	startedAt time.Duration
	// overduePositions is how far the copy may advance without a pause, as of head.
	overduePositions int64
	head             uint64
}

func (b *copyBudget) admitPiece(now time.Duration, head uint64) bool {
	b.overduePositions += (int64(head-cmp.Or(b.head, head))*minCopySpeedPercent + 99) / 100
	b.head = head
	return !b.isBusy || now >= b.startedAt+busyCopyPause || b.isOverdue()
}

func (b *copyBudget) isOverdue() bool { return b.overduePositions > 0 }

// chargePiece takes one that is requested now. An advance beyond the overdue positions is forgotten at the next.
func (b *copyBudget) chargePiece(positionCount uint64, now time.Duration) {
	b.overduePositions, b.startedAt = max(b.overduePositions, 0)-int64(positionCount), now
}
