package gateway

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// maxBucketsPerEvent is the mean distance of positions below which a bucket sort is used.
const maxBucketsPerEvent = 16

// sortEvents returns events by position, without repetitions. It may modify events.
func sortEvents(events []protocol.StoredEvent) []protocol.StoredEvent {
	compare := func(a, b protocol.StoredEvent) int { return cmp.Compare(a.Position, b.Position) }
	if !slices.IsSortedFunc(events, compare) {
		first, last := slices.MinFunc(events, compare).Position, slices.MaxFunc(events, compare).Position
		if last-first < maxBucketsPerEvent*uint64(len(events)) {
			return sortDenseEvents(events, first, last)
		}
		slices.SortFunc(events, compare)
	}
	return slices.CompactFunc(events, func(a, b protocol.StoredEvent) bool { return a.Position == b.Position })
}

// sortDenseEvents takes linear time, with one bucket for each position from first to last.
func sortDenseEvents(events []protocol.StoredEvent, first, last uint64) []protocol.StoredEvent {
	buckets := make([]int32, last-first+1)
	for index := range events {
		buckets[events[index].Position-first] = int32(index + 1)
	}
	sorted := make([]protocol.StoredEvent, 0, len(events))
	for _, bucket := range buckets {
		if bucket != 0 {
			sorted = append(sorted, events[bucket-1])
		}
	}
	return sorted
}
