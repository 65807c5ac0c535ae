package gateway

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// knownTotalCount exceeds the items that a lane meets twice while a total is recent.
const knownTotalCount = 1 << 12

// knownTotals is a direct-mapped table of the latest totals that partitions reported for limits.
// Committed history never changes, so an entry stays true. While it is recent it replaces
// a lookup, so a hot item costs its partition a few lookups per second.
type knownTotals []knownTotal

// knownTotal is the total of the events in (after, through] that match the item with the sum of names item.
type knownTotal struct {
	item           protocol.Fingerprint
	after, through uint64
	total          protocol.Total
}

// recordTotal keeps the complete result of request.
func (t *knownTotals) recordTotal(request *protocol.Lookup, result *protocol.LookupResult) {
	if *t == nil {
		*t = make(knownTotals, knownTotalCount)
	}
	item := sumNames(request.Item)
	(*t)[item.Low%knownTotalCount] = knownTotal{item: item, after: request.After, through: result.Covered, total: result.Total}
}

// advanceGuard moves the check of guard to at least minChecked, and reports whether it could.
func (t knownTotals) advanceGuard(guard *protocol.Guard, minChecked uint64) bool {
	if t == nil {
		return false
	}
	item := sumNames(guard.Item)
	known := &t[item.Low%knownTotalCount]
	if known.item != item || known.after != guard.Checked || known.through < minChecked {
		return false
	}
	guard.Base, guard.Checked = guard.Base.Add(known.total), known.through
	return true
}

// hasKnownTotal reports whether guard is of the kind that the table holds. A condition also needs
// the position of a match, an item without tags has a total per partition, and one with several rarely recurs.
func hasKnownTotal(guard *protocol.Guard) bool { return guard.IsLimit && len(guard.Item.Tags) == 1 }
