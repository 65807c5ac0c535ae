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
	maxBaseWindowSize            = 4 * minWindowSize
	windowPeriodCount            = 10
)

// window limits the work in flight to a base size plus the number of members that have succeeded within the last targetLatency.
// By Little's law, that limit does not bind while the store answers faster, and shrinks while it answers more slowly.
// Failed members do not count, so a chain that is often cut gets shorter.
//
// Only time with appends in flight counts. A wait for a lock says nothing about the store, and a window that shrank
// meanwhile would leave most of the backlog for the next hold.
//
// Executors share a saturated store in proportion to their base sizes, which therefore follow their arrivals.
type window struct {
	// periods is a ring, and total its sum.
	periods      [windowPeriodCount]windowCounts
	total        windowCounts
	periodNumber int64
	busyTime     time.Duration
	// congestion is nil until the first one.
	congestion *congestion
}

type windowCounts struct{ arrivalCount, successCount int }

func (w *window) getSize() int {
	if w.congestion.isActive() {
		return min(w.getFullSize(), w.congestion.getWindowSize(w.total))
	}
	return w.getFullSize()
}

// getFullSize ignores a congestion.
func (w *window) getFullSize() int {
	// A sale starts at its full rate, which the last complete period shows long before the total does.
	lastPeriod := &w.periods[(w.periodNumber+windowPeriodCount-1)%windowPeriodCount]
	baseSize := min(max(w.total.arrivalCount/4, lastPeriod.arrivalCount*windowPeriodCount/4, minWindowSize), maxBaseWindowSize)
	return min(baseSize+w.total.successCount, maxWindowSize)
}

func (w *window) recordArrival() {
	w.periods[w.periodNumber%windowPeriodCount].arrivalCount++
	w.total.arrivalCount++
}

func (w *window) recordSuccess() {
	w.periods[w.periodNumber%windowPeriodCount].successCount++
	w.total.successCount++
}

func (w *window) addBusyTime(duration time.Duration) {
	w.busyTime += duration
	current := int64(w.busyTime / (targetLatency / windowPeriodCount))
	for number := max(w.periodNumber, current-windowPeriodCount) + 1; number <= current; number++ {
		expired := &w.periods[number%windowPeriodCount]
		w.total, *expired = windowCounts{w.total.arrivalCount - expired.arrivalCount, w.total.successCount - expired.successCount}, windowCounts{}
	}
	w.periodNumber = current
}
