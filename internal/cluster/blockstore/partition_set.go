package blockstore

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// These functions never modify a set. Their results have no trailing zero word, so the empty set is nil.

func getWord(set protocol.PartitionSet, index int) uint64 {
	if index >= len(set) {
		return 0
	}
	return set[index]
}

func combineSets(a, b protocol.PartitionSet, combine func(a, b uint64) uint64) (result protocol.PartitionSet) {
	for index := max(len(a), len(b)) - 1; index >= 0; index-- {
		if word := combine(getWord(a, index), getWord(b, index)); word != 0 {
			if result == nil {
				result = make(protocol.PartitionSet, index+1)
			}
			result[index] = word
		}
	}
	return result
}

func intersectSets(a, b protocol.PartitionSet) protocol.PartitionSet {
	return combineSets(a, b, func(a, b uint64) uint64 { return a & b })
}

func subtractSets(a, b protocol.PartitionSet) protocol.PartitionSet {
	return combineSets(a, b, func(a, b uint64) uint64 { return a &^ b })
}

func uniteSets(a, b protocol.PartitionSet) protocol.PartitionSet {
	return combineSets(a, b, func(a, b uint64) uint64 { return a | b })
}

// isSubset reports whether superset contains every partition of subset.
func isSubset(subset, superset protocol.PartitionSet) bool {
	for index, word := range subset {
		if word&^getWord(superset, index) != 0 {
			return false
		}
	}
	return true
}

func areSetsEqual(a, b protocol.PartitionSet) bool { return isSubset(a, b) && isSubset(b, a) }

func hasIntersection(a, b protocol.PartitionSet) bool {
	for index := range min(len(a), len(b)) {
		if a[index]&b[index] != 0 {
			return true
		}
	}
	return false
}

// iteratePartitions yields the elements of set in ascending order.
func iteratePartitions(set protocol.PartitionSet) iter.Seq[protocol.PartitionID] {
	return func(yield func(protocol.PartitionID) bool) {
		for index, word := range set {
			for ; word != 0; word &= word - 1 {
				if !yield(protocol.PartitionID(64*index + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

func listPartitions(set protocol.PartitionSet) []protocol.PartitionID {
	return slices.Collect(iteratePartitions(set))
}

func countPartitions(set protocol.PartitionSet) (count int) {
	for _, word := range set {
		count += bits.OnesCount64(word)
	}
	return count
}
