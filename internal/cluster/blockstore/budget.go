package blockstore

import (
	"cmp"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Copies share the processor, the disk and the link with requests. See journal/partition-groups.md.
const (
	// A node is busy for busyDuration after an acknowledgment has waited for busyRequestDelay
	// beyond its group commit, and saturated if those of a whole loadWindow have on average.
	busyRequestDelay = 25 * time.Millisecond
	busyDuration     = 500 * time.Millisecond
	loadWindow       = 250 * time.Millisecond
)

// copyPaces has the time between the pieces of a copy, by the higher load of its two ends. A copy does not pause while
// it has advanced less than minSpeedPercent of the head's advance, so it ends under any load. At 250, that takes two thirds of the time that its gap covers.
var copyPaces = [...]struct {
	pause           time.Duration
	minSpeedPercent int64
}{
	protocol.LoadLow:       {},
	protocol.LoadBusy:      {40 * time.Millisecond, 250},
	protocol.LoadSaturated: {160 * time.Millisecond, 125},
}

// loadMeter derives the load of a node from the delays of its acknowledgments.
type loadMeter struct {
	busyUntil, saturatedUntil time.Duration
	// The current window has count delays, and ends at windowEnd.
	delaySum, windowEnd time.Duration
	count               int
}

func (m *loadMeter) recordDelay(delay, now time.Duration) {
	if delay > busyRequestDelay {
		m.busyUntil = now + busyDuration
	}
	if m.delaySum, m.count = m.delaySum+delay, m.count+1; now >= m.windowEnd {
		if m.delaySum > time.Duration(m.count)*busyRequestDelay {
			m.saturatedUntil = now + busyDuration
		}
		m.delaySum, m.count, m.windowEnd = 0, 0, now+loadWindow
	}
}

func (n *node) getLoad() protocol.NodeLoad {
	switch now := n.env.Now(); {
	case now < n.load.saturatedUntil:
		return protocol.LoadSaturated
	case now < n.load.busyUntil:
		return protocol.LoadBusy
	default:
		return protocol.LoadLow
	}
}

func (n *node) isBusy() bool { return n.getLoad() != protocol.LoadLow }

// copyBudget paces one copy.
type copyBudget struct {
	// load is as of the latest reply.
	load      protocol.NodeLoad
	startedAt time.Duration
	// overduePositions is how far the copy may advance without a pause, as of head.
	overduePositions int64
	head             uint64
}

func (b *copyBudget) admitPiece(now time.Duration, head uint64) bool {
	pace := copyPaces[b.load]
	b.overduePositions += (int64(head-cmp.Or(b.head, head))*pace.minSpeedPercent + 99) / 100
	b.head = head
	return now >= b.startedAt+pace.pause || b.isOverdue()
}

func (b *copyBudget) isOverdue() bool { return b.overduePositions > 0 }

// chargePiece takes one that is requested now. An advance beyond the overdue positions is forgotten at the next.
func (b *copyBudget) chargePiece(positionCount uint64, now time.Duration) {
	b.overduePositions, b.startedAt = max(b.overduePositions, 0)-int64(positionCount), now
}
