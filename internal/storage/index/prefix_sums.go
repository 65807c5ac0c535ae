package index

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// A total takes two block reads in each run that has the tag, and a limit asks for the same
// total with every append. Flushed history never changes, so the index remembers the
// sum over it, and a repeated total reads only the runs that are new since.

// prefixSumBytes is the memory of one entry of Index.prefixSums. They take at most a quarter of a memtable.
const prefixSumBytes = 128

// prefixSumKey identifies a selection without its end.
type prefixSumKey struct {
	// names is the sum of the tag and the types. They are keyed and distinct, so it is as collision resistant as each.
	names protocol.Fingerprint
	after uint64
}

// prefixSum describes the selected postings up to through.
type prefixSum struct {
	through, latest uint64
	total           protocol.Total
}

func newPrefixSumKey(selected *selection) prefixSumKey {
	key := prefixSumKey{names: selected.tag, after: selected.after}
	for _, eventType := range selected.types {
		key.names.High += eventType.High
		key.names.Low += eventType.Low
	}
	return key
}

// sumPostings returns the total and the latest position of the selected postings.
func (x *Index) sumPostings(selected *selection) (total protocol.Total, latest uint64) {
	flushed := x.GetFlushedPosition()
	// With a signature, the sum depends on which runs its filters exclude.
	if selected.signature != 0 || !selected.overlapsRange(positionRange{through: flushed}) || selected.through < flushed {
		return x.sumSegments(selected)
	}
	key, part := newPrefixSumKey(selected), *selected
	prefix, isKnown := x.prefixSums[key]
	if prefix.through < flushed {
		part.positionRange = positionRange{after: max(selected.after, prefix.through), through: flushed}
		total, latest := x.sumSegments(&part)
		prefix = prefixSum{through: flushed, latest: max(prefix.latest, latest), total: prefix.total.Add(total)}
		// Filters answer for a rare tag about as fast, and such tags would displace the others.
		if isKnown || prefix.total.Count > 1 {
			x.storePrefixSum(key, prefix, isKnown)
		}
	}
	part.positionRange = positionRange{after: flushed, through: selected.through}
	total, latest = x.sumSegments(&part)
	return prefix.total.Add(total), max(prefix.latest, latest)
}

// storePrefixSum replaces the oldest entry if key is new and the table is full.
func (x *Index) storePrefixSum(key prefixSumKey, prefix prefixSum, isKnown bool) {
	if !isKnown {
		for len(x.prefixSumKeys) > x.config.MemtableBytes/4/prefixSumBytes {
			delete(x.prefixSums, x.prefixSumKeys[0])
			x.prefixSumKeys = x.prefixSumKeys[1:]
		}
		x.prefixSumKeys = append(x.prefixSumKeys, key)
	}
	x.prefixSums[key] = prefix
}
