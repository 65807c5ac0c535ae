package decide

import (
	"hash/maphash"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// The filter grows from 32 KiB to 16 MiB, whenever it has one tag per word.
	minFilterWordCount = 1 << 12
	maxFilterWordCount = 1 << 21
	filterGrowthFactor = 8
	// The filter is emptied at maxFilterTagCount tags, where about a sixth of its answers are false positives.
	maxFilterTagCount = 16 * maxFilterWordCount
)

// tagFilter is a Bloom filter of the tags on the events of route entries. An
// engine that has folded every event of show:S knows without a read that most
// items (customer:C AND show:S) are empty. A false positive costs that read.
type tagFilter struct {
	seed     maphash.Seed
	words    []uint64
	tagCount int
	// generation starts at 1. The filter has all events of the entries with the same filterGeneration.
	generation uint32
}

// isSubsetOf reports whether every event that matches item also matches other.
func (item Item) isSubsetOf(other Item) bool {
	types, otherTypes := item.fold.types, other.fold.types
	return containsAll(item.tags, other.tags) && (len(otherTypes) == 0 || len(types) > 0 && containsAll(otherTypes, types))
}

// trackRoute starts recording the events of route, if it is new and one of items could gain.
func (f *tagFilter) trackRoute(route *entry, items []Item) {
	isNarrower := func(item Item) bool { return item.key != route.key && item.isSubsetOf(route.Item) }
	if route.loadedAt > 0 || route.eventCount > 0 || !slices.ContainsFunc(items, isNarrower) {
		return
	}
	if f.words == nil || f.tagCount >= maxFilterTagCount {
		*f = tagFilter{seed: maphash.MakeSeed(), words: make([]uint64, minFilterWordCount), generation: f.generation + 1}
	}
	route.filterGeneration = f.generation
}

func (f *tagFilter) isTracking(route *entry) bool {
	return f.generation != 0 && route.filterGeneration == f.generation
}

// locateTag returns four bits of one word, so that a tag costs one cache miss.
func (f *tagFilter) locateTag(route *entry, tag string) (word *uint64, mask uint64) {
	hash := maphash.String(f.seed, tag) ^ route.key
	return &f.words[hash&uint64(len(f.words)-1)], 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63)
}

// addEvent must be called for every event, committed or tentative, that is folded into item.
func (f *tagFilter) addEvent(item *entry, event *dcb.Event) {
	if !f.isTracking(item) {
		return
	}
	if f.tagCount >= len(f.words) && len(f.words) < maxFilterWordCount {
		// A tag's new word is a copy of its old one.
		f.words = slices.Repeat(f.words, filterGrowthFactor)
	}
	for _, tag := range event.Tags {
		if slices.Contains(item.tags, tag) {
			continue
		}
		if word, mask := f.locateTag(item, tag); *word&mask != mask {
			*word |= mask
			f.tagCount++
		}
	}
}

// provesEmpty reports whether no event through the position of route matches item.
func (f *tagFilter) provesEmpty(route *entry, item Item) bool {
	return f.isTracking(route) && item.isSubsetOf(route.Item) && slices.ContainsFunc(item.tags, func(tag string) bool {
		if slices.Contains(route.tags, tag) {
			return false
		}
		word, mask := f.locateTag(route, tag)
		return *word&mask != mask
	})
}
