package cursor

import (
	"iter"

	"github.com/wildgate/tagstore/dcb"
)

// usage is one position of a request, with the query items that it bounds.
type usage struct {
	field    string
	position uint64
	items    []dcb.QueryItem
}

// beforeField is exclusive, so its usage has the position before the field's value.
const beforeField = "before - 1"

// iterateUsages yields the positions of request that exceed sharedPosition.
func iterateUsages(request any, sharedPosition uint64) iter.Seq[usage] {
	return func(yield func(usage) bool) {
		continues := true
		visit := func(field string, position uint64, items ...dcb.QueryItem) {
			continues = continues && (position <= sharedPosition || yield(usage{field, position, items}))
		}
		visitQuery := func(items []dcb.QueryItem, after uint64, itemAfter []uint64) {
			visit("after", after, items...)
			for i := range min(len(itemAfter), len(items)) {
				visit("itemAfter", itemAfter[i], items[i])
			}
		}
		switch r := request.(type) {
		case *dcb.AppendRequest:
			// An error names the first position. In a decider's append, only those of limits are the application's.
			for _, limit := range r.Limits {
				visit("the after of a limit", limit.After, limit.Item)
			}
			if c := r.Condition; c != nil {
				visitQuery(c.FailIfEventsMatch.Items, c.After, c.ItemAfter)
			}
		case *dcb.ReadRequest:
			visitQuery(r.Query.Items, r.After, r.ItemAfter)
			visit("head", r.Head, r.Query.Items...)
			visit(beforeField, max(r.Before, 1)-1, r.Query.Items...)
		case *dcb.CountRequest:
			visit("after", r.After, r.Items...)
		case *dcb.LockRequest:
			visit("after", r.After, r.GetItem())
		}
	}
}

// CheckBarePositions refuses a request that does not name the history of its positions, unless all
// histories agree on them. They do through sharedPosition. request points to a request of package dcb.
func CheckBarePositions(request any, sharedPosition uint64) error {
	for used := range iterateUsages(request, sharedPosition) {
		return NewBarePositionError(used.field, used.position, sharedPosition)
	}
	return nil
}

// GetHighestPosition returns the least sharedPosition with which request passes CheckBarePositions.
func GetHighestPosition(request any) (highest uint64) {
	for used := range iterateUsages(request, 0) {
		highest = max(highest, used.position)
	}
	return highest
}

// NewBarePositionError refuses position, the value of field, which exceeds sharedPosition.
func NewBarePositionError(field string, position, sharedPosition uint64) *dcb.Error {
	return dcb.Errorf(dcb.CodeInvalidArgument, "%s is the bare position %d, but a restore or recovery has assigned the positions beyond %d again; "+
		"send the ID of the cluster that returned the position in the header %s (Go: Config.ClusterID, TypeScript: clusterId, command line: --cluster-id)",
		field, position, sharedPosition, dcb.ClusterIDHeader)
}
