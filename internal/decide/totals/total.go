package totals

import (
	"fmt"
	"math"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

// MaxComparisonCount bounds the comparisons of one total in one run. It ends a loop that is infinite on a wrong estimate.
const MaxComparisonCount = 1_000_000

// valueRange has the values from low through high.
type valueRange struct{ low, high int64 }

var allQuantities, allCounts = valueRange{math.MinInt64, math.MaxInt64}, valueRange{0, math.MaxInt64}

func (r valueRange) contains(value int64) bool { return r.low <= value && value <= r.high }

// compareAbove reports whether estimate, which r contains, exceeds threshold. It narrows r to the values with that result.
func (r *valueRange) compareAbove(estimate, threshold int64) bool {
	if estimate > threshold {
		r.low = max(r.low, threshold+1)
	} else {
		r.high = min(r.high, threshold)
	}
	return estimate > threshold
}

func (r *valueRange) compareBelow(estimate, threshold int64) bool {
	return threshold > math.MinInt64 && !r.compareAbove(estimate, threshold-1)
}

// Total is one total of a call's query. A rule compares it, and cannot read its estimate.
type Total struct {
	item dcb.QueryItem
	// key identifies item in Estimates. Two items with one key only spoil each other's estimates.
	key uint64

	estimate dcb.Total
	// In these ranges, all comparisons of the current run have the same results as on estimate.
	quantities, counts valueRange
	comparisonCount    int
	// own is the total of the run's matching events.
	own dcb.Total
	// bounds is the memory of the guard of the run's append.
	bounds guardBounds

	// report is the last value that the store has reported to this call. isInLastReport is set if that was in its last failure.
	report         report
	isInLastReport bool
	// shared is the process's estimate at the start of the run, or nil. isClaimed is set while it counts own as pending.
	shared    *sharedEstimate
	isClaimed bool
}

// report is a total at a position.
type report struct {
	total    dcb.Total
	position uint64
}

// NewTotal returns the total of item. Equal totals have folds with equal CodeHash.
func NewTotal(item core.Item) Total {
	return Total{item: dcb.QueryItem{Types: item.Fold.Types, Tags: item.Tags}, key: item.Fold.CodeHash*(item.Key|1) + item.Key}
}

// NewExactTotal returns a total that belongs to no call, and whose comparisons use value.
func NewExactTotal(value dcb.Total) (t Total) {
	t.beginRun(value)
	return t
}

func (t *Total) beginRun(estimate dcb.Total) {
	t.estimate, t.quantities, t.counts, t.comparisonCount, t.own = estimate, allQuantities, allCounts, 0, dcb.Total{}
}

func (t *Total) countComparison() {
	if t.comparisonCount++; t.comparisonCount > MaxComparisonCount {
		panic(fmt.Sprintf("the rule has compared one total more than %d times in one run", MaxComparisonCount))
	}
}

// Exceeds reports whether the quantity is above threshold. Like the other comparisons, it panics beyond MaxComparisonCount.
func (t *Total) Exceeds(threshold int64) bool {
	t.countComparison()
	return t.quantities.compareAbove(t.estimate.Quantity, threshold)
}

// IsBelow reports whether the quantity is below threshold.
func (t *Total) IsBelow(threshold int64) bool {
	t.countComparison()
	return t.quantities.compareBelow(t.estimate.Quantity, threshold)
}

// CountExceeds reports whether the count is above threshold.
func (t *Total) CountExceeds(threshold int64) bool {
	t.countComparison()
	return t.counts.compareAbove(int64(t.estimate.Count), threshold)
}

// CountIsBelow reports whether the count is below threshold.
func (t *Total) CountIsBelow(threshold int64) bool {
	t.countComparison()
	return t.counts.compareBelow(int64(t.estimate.Count), threshold)
}

// isGuarded reports whether the outcome of the run depends on t.
func (t *Total) isGuarded() bool { return t.quantities != allQuantities || t.counts != allCounts }

// allows reports whether the run has the same outcome on value.
func (t *Total) allows(value dcb.Total) bool {
	return t.quantities.contains(value.Quantity) && t.counts.contains(int64(value.Count))
}

// addEvents sets own, and reports false if a compared quantity overflows. That is a further comparison, so no bound overflows when it is shifted by own.
func (t *Total) addEvents(events []dcb.Event) (fits bool) {
	carry := 0
	for i := range events {
		if event := &events[i]; t.item.Matches(event) {
			quantity := event.GetQuantity()
			sum := t.own.Quantity + quantity
			if quantity > 0 && sum < t.own.Quantity {
				carry++
			} else if quantity < 0 && sum > t.own.Quantity {
				carry--
			}
			t.own = dcb.Total{Count: t.own.Count + 1, Quantity: sum}
		}
	}
	switch own := t.own.Quantity; {
	case t.quantities == allQuantities:
		return true
	case carry != 0:
		return false
	case own > 0:
		return !t.quantities.compareAbove(t.estimate.Quantity, math.MaxInt64-own)
	default:
		return !t.quantities.compareBelow(t.estimate.Quantity, math.MinInt64-own)
	}
}

// guardBounds is the memory of the bounds of a dcb.Limit.
type guardBounds struct {
	minQuantity, maxQuantity int64
	minCount, maxCount       uint64
}

// buildGuard returns the limit that holds for an append with own exactly if the total before it is within the ranges.
func (t *Total) buildGuard(own dcb.Total, bounds *guardBounds) dcb.Limit {
	guard := dcb.Limit{Item: t.item}
	if t.quantities.low != allQuantities.low {
		bounds.minQuantity, guard.MinQuantity = t.quantities.low+own.Quantity, &bounds.minQuantity
	}
	if t.quantities.high != allQuantities.high {
		bounds.maxQuantity, guard.MaxQuantity = t.quantities.high+own.Quantity, &bounds.maxQuantity
	}
	if t.counts.low != allCounts.low {
		bounds.minCount, guard.MinCount = uint64(t.counts.low)+own.Count, &bounds.minCount
	}
	if t.counts.high != allCounts.high {
		bounds.maxCount, guard.MaxCount = uint64(t.counts.high)+own.Count, &bounds.maxCount
	}
	return guard
}

func addTotals(first, second dcb.Total) dcb.Total {
	return dcb.Total{Count: first.Count + second.Count, Quantity: first.Quantity + second.Quantity}
}

func subtractTotals(first, second dcb.Total) dcb.Total {
	return dcb.Total{Count: first.Count - second.Count, Quantity: first.Quantity - second.Quantity}
}
