// Package translate converts between the requests, results and errors of package dcb and the
// guards and verdicts of the commit protocol. Both kinds of lane use it, so that they answer alike.
package translate

import (
	"math"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

var matchAllItems = []dcb.QueryItem{{}}

// GetQueryItems returns the items of query; "match all" becomes one empty item.
func GetQueryItems(query dcb.Query) []dcb.QueryItem {
	if len(query.Items) == 0 {
		return matchAllItems
	}
	return query.Items
}

// GetItemAfter returns the position after which the item at index applies.
func GetItemAfter(after uint64, itemAfter []uint64, index int) uint64 {
	if index < len(itemAfter) {
		return max(after, itemAfter[index])
	}
	return after
}

// SumNames identifies item. Its fingerprints are keyed and distinct, so their
// sum is as collision resistant as each of them.
func SumNames(item protocol.Item) (sum protocol.Fingerprint) {
	for _, name := range item.Types {
		sum.High, sum.Low = sum.High+name.High, sum.Low+name.Low
	}
	for _, name := range item.Tags {
		sum.High, sum.Low = sum.High+name.High, sum.Low+name.Low
	}
	return sum
}

// SetLimit gives guard the position and the bounds of limit.
func SetLimit(guard *protocol.Guard, limit *dcb.Limit) {
	guard.Checked, guard.IsLimit, guard.AllowsUnderflow, guard.AllowsOverflow = limit.After, true, limit.MinQuantity == nil, limit.MaxQuantity == nil
	guard.MinCount, guard.MaxCount, guard.FencesKey = getBound(limit.MinCount, 0), getBound(limit.MaxCount, math.MaxUint64), limit.FencesKey
	guard.MinQuantity, guard.MaxQuantity = getBound(limit.MinQuantity, math.MinInt64), getBound(limit.MaxQuantity, math.MaxInt64)
}

func getBound[T any](bound *T, unbounded T) T {
	if bound == nil {
		return unbounded
	}
	return *bound
}

// BuildCountResult fails if one of totals overflows.
func BuildCountResult(totals []protocol.Total, position uint64) (dcb.CountResult, *dcb.Error) {
	result := dcb.CountResult{Position: position, Totals: make([]dcb.Total, len(totals))}
	for index, total := range totals {
		var fits bool
		if result.Totals[index], fits = total.Narrow(); !fits {
			return dcb.CountResult{}, dcb.Errorf(dcb.CodeInvalidArgument, "items[%d]: the sum of quantities overflows 64 bits", index)
		}
	}
	return result, nil
}

// IsGuardImplied reports whether every event that would fail the condition item
// guard fails a guard with fewer tags too, as "customer AND show" does "show".
// It tries only the first guards, so that a request's cost stays linear.
func IsGuardImplied(guard *protocol.Guard, guards []protocol.Guard) bool {
	const maxCandidateCount = 4
	for index := range min(len(guards), maxCandidateCount) {
		wider := &guards[index]
		if !guard.IsLimit && !wider.IsLimit && wider.MaxCount == 0 && wider.Checked <= guard.Checked && isNarrowerItem(guard.Item, wider.Item) {
			return true
		}
	}
	return false
}

// isNarrowerItem recognizes the case that wider has one of the tags of item, and its types or none.
func isNarrowerItem(item, wider protocol.Item) bool {
	return len(wider.Tags) == 1 && slices.Contains(item.Tags, wider.Tags[0]) && (len(wider.Types) == 0 || slices.Equal(wider.Types, item.Types))
}
