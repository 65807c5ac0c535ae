package lane

import (
	"math/bits"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// The partition of any tag can serve an item with several, at a cost that follows that tag's events. The lane presumes that
// a tag is rare unless it has counted it. A replica declines a wrong choice, and the lane then counts all tags of the item.

const (
	// tagFrequencySlots sizes a direct-mapped cache. A collision only costs a declined lookup.
	tagFrequencySlots = 1 << 13
	// minCommonCount is the count from which a tag is remembered.
	minCommonCount = 16
)

// tagFrequencies caches the magnitudes of the totals of single tags. A slot has 24 bits of the fingerprint and the count's bit length.
type tagFrequencies [tagFrequencySlots]uint32

// tagChoice selects the tag that serves an item.
type tagChoice struct {
	index int
	// isPresumed is set if the tag's count is not known.
	isPresumed bool
}

func (f *tagFrequencies) recordCount(tag protocol.Fingerprint, count uint64) {
	if count >= minCommonCount {
		f[tag.Low%tagFrequencySlots] = uint32(tag.Low>>40)<<8 | uint32(bits.Len64(count))
	}
}

// getMinCount returns a lower bound of the recorded count of tag, or 0.
func (f *tagFrequencies) getMinCount(tag protocol.Fingerprint) uint64 {
	if slot := f[tag.Low%tagFrequencySlots]; slot>>8 == uint32(tag.Low>>40) {
		return 1 << uint8(slot) >> 1
	}
	return 0
}

// findRarestTag prefers the first of tags that is not known to be common.
func (f *tagFrequencies) findRarestTag(tags []protocol.Fingerprint) (rarest tagChoice) {
	if len(tags) <= 1 {
		return rarest
	}
	for index, tag := range tags {
		if count := f.getMinCount(tag); count == 0 {
			return tagChoice{index, true}
		} else if count < f.getMinCount(tags[rarest.index]) {
			rarest.index = index
		}
	}
	return rarest
}

// countTags passes done the rarest tag of each of items, unless shouldContinue ends it as in totalQuery.
func (r *reader) countTags(items []protocol.Item, through uint64, shouldContinue func() bool, done func([]tagChoice, *dcb.Error)) {
	r.env.Probe("gateway.tags_counted")
	counts, indexes := &totalQuery{through: through, shouldContinue: shouldContinue}, map[protocol.Fingerprint]int{}
	for _, item := range items {
		for index, tag := range item.Tags {
			if _, isListed := indexes[tag]; !isListed {
				indexes[tag], counts.totals = len(counts.totals), append(counts.totals, rangeTotal{item: protocol.Item{Tags: item.Tags[index : index+1]}})
			}
		}
	}
	getCount := func(tag protocol.Fingerprint) uint64 { return counts.totals[indexes[tag]].result.Total.Count }
	counts.done = func(err *dcb.Error) {
		choices := make([]tagChoice, len(items))
		for itemIndex, item := range items {
			for index, tag := range item.Tags {
				if r.frequencies.recordCount(tag, getCount(tag)); getCount(tag) < getCount(item.Tags[choices[itemIndex].index]) {
					choices[itemIndex].index = index
				}
			}
		}
		done(choices, err)
	}
	r.sumTotals(counts)
}

// orderTags returns tags with the chosen one first.
func (c tagChoice) orderTags(tags []protocol.Fingerprint) []protocol.Fingerprint {
	if c.index > 0 {
		tags = slices.Clone(tags)
		tags[0], tags[c.index] = tags[c.index], tags[0]
	}
	return tags
}

// addTotalLookup adds the total of item after the position after.
func addTotalLookup(request *protocol.EpochRequest, item *protocol.Item, serving tagChoice, after uint64) {
	lookup := protocol.TotalLookup{After: after, TagCount: uint16(len(item.Tags)), TypeCount: uint16(len(item.Types)), MayDecline: serving.isPresumed}
	start, names := len(request.Names), append(append(request.Names, convertNames(item.Tags)...), convertNames(item.Types)...)
	if serving.index > 0 {
		names[start], names[start+serving.index] = names[start+serving.index], names[start]
	}
	request.Totals, request.Names = append(request.Totals, lookup), names
}
