package gateway

import (
	"math/bits"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func countNames(item protocol.Item) int { return len(item.Types) + len(item.Tags) }

const tagFrequencySlots = 1 << 14

// tagFrequencies is a direct-mapped cache of the magnitude of tags' posting
// counts. A slot holds 24 bits of the fingerprint and the count's bit length.
type tagFrequencies []uint32

func (t *tagFrequencies) recordFrequency(tag protocol.Fingerprint, postingCount uint64) {
	if *t == nil {
		*t = make(tagFrequencies, tagFrequencySlots)
	}
	(*t)[tag.Low%tagFrequencySlots] = uint32(tag.Low>>40)<<8 | uint32(bits.Len64(postingCount))
}

// getMagnitude returns the bit length of tag's posting count, or 0 if unknown.
func (t tagFrequencies) getMagnitude(tag protocol.Fingerprint) int {
	if t != nil {
		if slot := t[tag.Low%tagFrequencySlots]; slot>>8 == uint32(tag.Low>>40) {
			return int(slot & 0xff)
		}
	}
	return 0
}

// sortByRarity returns tags with the rarest first. It does not modify tags.
func (t tagFrequencies) sortByRarity(tags []protocol.Fingerprint) []protocol.Fingerprint {
	compare := func(a, b protocol.Fingerprint) int { return t.getMagnitude(a) - t.getMagnitude(b) }
	if !slices.IsSortedFunc(tags, compare) {
		tags = slices.Clone(tags)
		slices.SortStableFunc(tags, compare)
	}
	return tags
}
