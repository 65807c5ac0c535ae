package index

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// A total takes two block reads in each run that has the tag, and a limit asks for the same
// total with every append. Flushed history never changes, so the index remembers the
// sum over it. Each flush adds its memtable to those sums, so a repeated total reads no run.

// prefixSumBytes is the memory of one prefix sum. They take at most a quarter of a memtable.
const prefixSumBytes = 192

// prefixSumKey identifies a selection without its end.
type prefixSumKey struct {
	tag protocol.Fingerprint
	// typeSum is the sum of the types. They are keyed and distinct, so it is as collision resistant as each.
	typeSum protocol.Fingerprint
	after   uint64
}

// postingSum describes some postings.
type postingSum struct {
	total  protocol.Total
	latest uint64
}

func (s postingSum) addSum(other postingSum) postingSum {
	return postingSum{total: s.total.Add(other.total), latest: max(s.latest, other.latest)}
}

// prefixSum describes the selected postings up to through.
type prefixSum struct {
	// key and typeCount are immutable, and a flush reads them concurrently.
	key       prefixSumKey
	typeCount int
	through   uint64
	postingSum
}

// prefixSumTable holds the latest sums.
type prefixSumTable struct {
	byKey map[prefixSumKey]*prefixSum
	// queue holds the values of byKey, oldest first. Its elements are never overwritten.
	queue []*prefixSum
}

func newPrefixSumKey(selected *selection) prefixSumKey {
	key := prefixSumKey{tag: selected.tag, after: selected.after}
	for _, eventType := range selected.types {
		key.typeSum.High += eventType.High
		key.typeSum.Low += eventType.Low
	}
	return key
}

// sumPostings describes the selected postings.
func (x *Index) sumPostings(selected *selection) postingSum {
	flushed := x.GetFlushedPosition()
	// With a signature, the sum depends on which runs its filters exclude.
	if selected.signature != 0 || !selected.overlapsRange(positionRange{through: flushed}) || selected.through < flushed {
		return x.sumSegments(selected)
	}
	unflushed := *selected
	unflushed.after = flushed
	return x.sumRuns(*selected).addSum(x.sumSegments(&unflushed))
}

// sumRuns describes the selected postings in all runs.
func (x *Index) sumRuns(selected selection) postingSum {
	key := newPrefixSumKey(&selected)
	prefix := x.prefixSums.byKey[key]
	if selected.through = x.GetFlushedPosition(); prefix == nil {
		sum := x.sumSegments(&selected)
		// Filters answer for a rare tag about as fast, and such tags would displace the others.
		if sum.total.Count > 1 {
			added := &prefixSum{key: key, typeCount: len(selected.types), through: selected.through, postingSum: sum}
			x.prefixSums.storeSum(added, x.config.MemtableBytes/4/prefixSumBytes)
		}
		return sum
	}
	if prefix.through < selected.through {
		selected.after = prefix.through
		prefix.postingSum = prefix.addSum(x.sumSegments(&selected))
		prefix.through = selected.through
	}
	return prefix.postingSum
}

// storeSum first removes the oldest sums beyond maxCount.
func (t *prefixSumTable) storeSum(added *prefixSum, maxCount int) {
	for ; len(t.queue) > maxCount; t.queue = t.queue[1:] {
		delete(t.byKey, t.queue[0].key)
	}
	t.byKey[added.key], t.queue = added, append(t.queue, added)
}

// computeIncrements returns what m adds to each of prefixes that has at most one type.
// The key of the others does not tell their types, so their next total reads the new run.
func (m *memtable) computeIncrements(prefixes []*prefixSum) []postingSum {
	increments := make([]postingSum, len(prefixes))
	var lists []postingList
	for index, prefix := range prefixes {
		if prefix.typeCount <= 1 {
			selected := selection{tag: prefix.key.tag, types: []protocol.Fingerprint{prefix.key.typeSum}[:prefix.typeCount]}
			lists = selected.appendLists(lists[:0], m)
			increments[index] = sumLists(m, lists, m.positionRange)
		}
	}
	return increments
}

// advancePrefixSums takes the result of computeIncrements for the memtable of positions.
func advancePrefixSums(prefixes []*prefixSum, increments []postingSum, positions positionRange) {
	for index, prefix := range prefixes {
		if prefix.typeCount <= 1 && prefix.through == positions.after {
			prefix.postingSum, prefix.through = prefix.addSum(increments[index]), positions.through
		}
	}
}
