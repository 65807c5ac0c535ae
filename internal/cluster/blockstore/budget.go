package blockstore

import (
	"cmp"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Copies share the processor, the disk and the link with requests. See journal/zone-outage.md.
const (
	// A node is busy for busyDuration after an acknowledgment has waited for busyRequestDelay
	// beyond its group commit, and saturated if those of a whole loadWindow have on average.
	busyRequestDelay = 25 * time.Millisecond
	busyDuration     = 500 * time.Millisecond
	loadWindow       = 250 * time.Millisecond
	// The byte rates of a copy and of the appends to its partitions, each per core, have a product of at most the square of this.
	// So a copy yields to a high load before it has delayed any request, and is not limited by a low one.
	balancedBytesPerSecond = 6 << 20
	headSpeedWindow        = 3 * headPollInterval
)

// copyPaces has the least time between the pieces of a copy, by the higher load of its two ends. A copy does not pause while
// it has advanced less than minSpeedPercent of the head's advance, so it ends under any load. At 225, that takes four fifths of the time that its gap covers.
var copyPaces = [...]struct {
	pause           time.Duration
	minSpeedPercent int64
}{
	protocol.LoadLow:       {0, 225},
	protocol.LoadBusy:      {40 * time.Millisecond, 225},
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
	// overdueHundredths is how far the copy may advance without a pause, as of head, in hundredths of a position.
	overdueHundredths int64
	head              uint64
	// bytesPerCore is the size of the latest piece divided by the core count, and positionCount its length.
	bytesPerCore  float64
	positionCount uint64
	// headSpeed is in positions per second, as of windowStart, when the head was windowHead. It decays slowly, so that a stall of the leader causes no burst.
	headSpeed    float64
	hasHeadSpeed bool
	windowHead   uint64
	windowStart  time.Duration
}

// getLoadPause returns the time between pieces that balancedBytesPerSecond allows. Until headSpeed is known, it assumes that rate.
func (b *copyBudget) getLoadPause() time.Duration {
	appendedBytesPerSecond := b.headSpeed * b.bytesPerCore / float64(max(b.positionCount, 1))
	if b.windowHead != 0 && !b.hasHeadSpeed {
		appendedBytesPerSecond = balancedBytesPerSecond
	}
	return time.Duration(float64(time.Second) * b.bytesPerCore * appendedBytesPerSecond / (balancedBytesPerSecond * balancedBytesPerSecond))
}

func (b *copyBudget) measureHeadSpeed(now time.Duration, head uint64) {
	if elapsed := now - b.windowStart; b.windowHead == 0 {
		b.windowHead, b.windowStart = head, now
	} else if elapsed >= headSpeedWindow {
		b.headSpeed, b.hasHeadSpeed = max(float64(head-b.windowHead)/elapsed.Seconds(), b.headSpeed*3/4), true
		b.windowHead, b.windowStart = head, now
	}
}

// admitPiece takes the head 0 for a copy that need not overtake it.
func (b *copyBudget) admitPiece(now time.Duration, head uint64) bool {
	b.measureHeadSpeed(now, head)
	pace := copyPaces[b.load]
	b.overdueHundredths += int64(head-cmp.Or(b.head, head)) * pace.minSpeedPercent
	b.head = head
	return now >= b.startedAt+max(pace.pause, b.getLoadPause()) || b.isOverdue()
}

func (b *copyBudget) isOverdue() bool { return b.overdueHundredths > 0 }

// chargePiece takes one that is requested now. An advance beyond the overdue positions is forgotten at the next.
func (b *copyBudget) chargePiece(positionCount uint64, now time.Duration) {
	b.overdueHundredths, b.startedAt = max(b.overdueHundredths, 0)-100*int64(positionCount), now
}
