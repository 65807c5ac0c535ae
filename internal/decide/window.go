package decide

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// With longer queues in the store, locks would time out and cause conflicts.
	targetLatency = dcb.LockYieldTimeout * 2 / 5
	// From the minimum, the window doubles with each round trip. The maximum keeps dependencies within dcb.MaxChainDistance.
	minWindowSize, maxWindowSize = 1024, dcb.MaxChainDistance / 2
	windowPeriodCount            = 10
)

// window limits the work in flight to minWindowSize plus the number of members that have succeeded within the last targetLatency.
// By Little's law, that limit does not bind while the store answers faster, and shrinks while it answers more slowly.
// Failed members do not count, so a chain that is often cut gets shorter.
type window struct {
	// successCounts is a ring of periods, and successCount their sum.
	successCounts [windowPeriodCount]int
	successCount  int
	periodNumber  int64
}

func (w *window) getSize() int { return min(minWindowSize+w.successCount, maxWindowSize) }

func (w *window) recordSuccess() {
	w.successCounts[w.periodNumber%windowPeriodCount]++
	w.successCount++
}

func (w *window) advanceTime(now time.Duration) {
	current := int64(now / (targetLatency / windowPeriodCount))
	for number := max(w.periodNumber, current-windowPeriodCount) + 1; number <= current; number++ {
		w.successCount -= w.successCounts[number%windowPeriodCount]
		w.successCounts[number%windowPeriodCount] = 0
	}
	w.periodNumber = current
}
