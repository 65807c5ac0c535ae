package protocol

import "cmp"

// The unit of a lookup's work is one event read from the log. Replicas run long
// lookups behind short ones, and gateways wait longer for them.
const (
	// ShortLookupWork is the most work of a short lookup.
	ShortLookupWork = 128
	// longRangeWork, over all partitions, makes each lookup of a read without tags long.
	longRangeWork = 1024
	// typeWork is the search for one type in all runs of an index.
	typeWork = 4
)

// EstimateLongWork returns the work of l if the request alone shows that it is long, and otherwise 0.
func (l *Lookup) EstimateLongWork(partitionCount int) int {
	work := typeWork * len(l.Item.Types)
	isLong := work > ShortLookupWork
	if len(l.Item.Tags) == 0 && l.MaxBytes != 0 && l.Through > l.After {
		eventCount := int(min(uint64(cmp.Or(l.MaxEvents, l.MaxBytes)), (l.Through-l.After)/uint64(partitionCount)))
		work, isLong = work+eventCount, isLong || eventCount*partitionCount >= longRangeWork
	}
	if !isLong {
		return 0
	}
	return work
}
