package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// A hot purchase overtakes a hot buyer if it arrived more than
// overtakingThreshold after that buyer, and precedes that buyer's decision in
// the log. The buyer has then waited longer than the threshold.
const overtakingThreshold = time.Second

// delayedBuyer is a hot buyer who was not answered within overtakingThreshold.
type delayedBuyer struct {
	arrival record.Micros
	// decidedAfter is the number of log entries that precede the decision.
	decidedAfter uint32
}

// recordDelayedBuyer gets the operation's log index if found is set. A buyer who
// already had the maximum of tickets lost nothing by waiting, and is left out.
func (c *checker) recordDelayedBuyer(answer *record.Record, index uint32, found bool) {
	isLate := answer.Latency.ToDuration() > overtakingThreshold && (answer.Outcome == workload.Committed || answer.Outcome == workload.SoldOut)
	if !answer.Kind.IsHot() || !isLate && answer.Outcome != workload.NoAnswer {
		return
	}
	if !found {
		index = uint32(len(c.Log.Entries))
		if answer.Position > c.Log.Base {
			index = uint32(min(answer.Position-c.Log.Base, uint64(index)))
		}
	}
	c.delayedBuyers = append(c.delayedBuyers, delayedBuyer{arrival: answer.Arrival, decidedAfter: index})
}

// getHotArrival returns the arrival of the entry at index, or 0 unless it is a confirmed hot purchase.
func (c *checker) getHotArrival(index uint32) record.Micros {
	if c.arrivals[index] == 0 || !c.Log.Entries[index].Kind.IsHot() {
		return 0
	}
	return c.arrivals[index] - 1
}

func isOvertaking(purchaseArrival, buyerArrival record.Micros) bool {
	return purchaseArrival.ToDuration()-buyerArrival.ToDuration() > overtakingThreshold
}

// countOvertaking returns the number of purchases that overtook a buyer, and of buyers who were overtaken.
func (c *checker) countOvertaking() (purchaseCount, buyerCount uint64) {
	buyers := c.delayedBuyers
	slices.SortFunc(buyers, func(a, b delayedBuyer) int { return cmp.Compare(a.decidedAfter, b.decidedAfter) })
	// earliestWaiting[i] is the earliest arrival in buyers[i:].
	earliestWaiting, earliest := make([]record.Micros, len(buyers)), record.Micros(math.MaxUint32)
	for i, buyer := range slices.Backward(buyers) {
		earliest = min(earliest, buyer.arrival)
		earliestWaiting[i] = earliest
	}
	index, latestCommitted := uint32(0), record.Micros(0)
	for i, buyer := range buyers {
		for ; index < buyer.decidedAfter; index++ {
			arrival := c.getHotArrival(index)
			latestCommitted = max(latestCommitted, arrival)
			if isOvertaking(arrival, earliestWaiting[i]) {
				purchaseCount++
			}
		}
		if isOvertaking(latestCommitted, buyer.arrival) {
			buyerCount++
		}
	}
	return purchaseCount, buyerCount
}
