package decide

import (
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/totals"
)

// Total is the number of events of a query item, and the sum of their quantities. The store computes it.
// A rule cannot read its value, only compare it. Decisions then conflict only if one changes the result of
// another's comparison, so any number of processes can write one item, without a read, a lock or an owner.
//
// The methods that take a State panic if it belongs to another fold or total, or if Decider.Decide has returned.
type Total struct{ untyped core.Fold }

// NewTotal returns the total of the events of the given types, or of all types if none is given. An event without a quantity counts as 1.
func NewTotal(types ...string) *Total {
	return &Total{core.Fold{
		Types: slices.Clone(types), Initial: dcb.Total{}, CodeHash: core.NewItem(nil, types).Key,
		Function: &foldFunctions{name: fmt.Sprintf("total%q", types), isTotal: true, applyEvent: addToTotal},
	}}
}

func addToTotal(state any, event *dcb.Event) any {
	total := state.(dcb.Total)
	return dcb.Total{Count: total.Count + 1, Quantity: total.Quantity + event.GetQuantity()}
}

func isTotal(item core.Item) bool { return getFunctions(item.Fold).isTotal }

// Select returns the item that totals the events that have all of tags.
func (t *Total) Select(tags ...string) Item { return Item{core.NewItem(&t.untyped, tags)} }

// runningTotals has the totals of one run until its end.
type runningTotals struct{ totals []totals.Total }

func (t *Total) unwrapState(state State) *totals.Total {
	running := state.getValue(&t.untyped).(*runningTotals)
	if running.totals == nil {
		panic("a total was compared after Decider.Decide had returned")
	}
	return &running.totals[state.totalIndex]
}

// Exceeds reports whether the sum of the quantities is above threshold.
func (t *Total) Exceeds(state State, threshold int64) bool {
	return t.unwrapState(state).Exceeds(threshold)
}

// IsBelow reports whether the sum of the quantities is below threshold.
func (t *Total) IsBelow(state State, threshold int64) bool {
	return t.unwrapState(state).IsBelow(threshold)
}

// CountExceeds reports whether the number of events is above threshold.
func (t *Total) CountExceeds(state State, threshold int64) bool {
	return t.unwrapState(state).CountExceeds(threshold)
}

// CountIsBelow reports whether the number of events is below threshold.
func (t *Total) CountIsBelow(state State, threshold int64) bool {
	return t.unwrapState(state).CountIsBelow(threshold)
}
