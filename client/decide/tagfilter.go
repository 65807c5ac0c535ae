package decide

import (
	"hash/maphash"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// The filter grows from 256 KiB to 64 MiB. Its shards grow one by one, so no pass copies it all.
	filterShardCount                     = 256
	minShardWordCount, maxShardWordCount = 1 << 7, 1 << 15
	filterGrowthFactor                   = 4
	// The filter is emptied at maxShardTagCount tags in a shard, about 130 million in
	// total, where a quarter of its answers are false positives.
	maxShardTagCount = 16 * maxShardWordCount
)

// tagFilter is a Bloom filter of the tags on the events of route entries. An
// engine that has folded every event of show:S knows without a read that most
// items (customer:C AND show:S) are empty. A false positive costs that read.
type tagFilter struct {
	seed   maphash.Seed
	shards []filterShard
	// The filter has all events of the entries whose trackingID exceeds clearedID.
	clearedID, lastID uint64
	states            *narrowStates
}

type filterShard struct {
	words []uint64
	// tagCount is the number of tags added since words last grew.
	tagCount int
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
	if f.shards == nil || f.shards[0].tagCount >= maxShardTagCount {
		*f = tagFilter{
			seed: maphash.MakeSeed(), shards: make([]filterShard, filterShardCount), states: newNarrowStates(),
			clearedID: f.lastID, lastID: f.lastID,
		}
		for i := range f.shards {
			f.shards[i].words = make([]uint64, minShardWordCount)
		}
	}
	f.lastID++
	route.trackingID = f.lastID
}

func (f *tagFilter) isTracking(route *entry) bool {
	return route.trackingID > f.clearedID
}

// locateTag returns four bits of one word, so that a tag costs one cache miss.
func (f *tagFilter) locateTag(routeKey uint64, tag string) (shardIndex int, word *uint64, mask uint64) {
	hash := maphash.String(f.seed, tag) ^ routeKey
	shardIndex = int(hash % filterShardCount)
	words := f.shards[shardIndex].words
	return shardIndex, &words[hash/filterShardCount&uint64(len(words)-1)], 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63)
}

func (f *tagFilter) addTag(route *entry, tag string, stamp uint64) {
	shardIndex, word, mask := f.locateTag(route.key, tag)
	if *word&mask == mask {
		f.states.removeVersion(f.states.hashTag(route, tag), stamp)
		return
	}
	*word |= mask
	shard := &f.shards[shardIndex]
	if shard.tagCount++; shard.tagCount >= getGrowthThreshold(len(shard.words), shardIndex) && len(shard.words) < maxShardWordCount {
		// A tag's new word is a copy of its old one.
		*shard = filterShard{words: slices.Repeat(shard.words, filterGrowthFactor)}
	}
}

// getGrowthThreshold returns between half and all of count. Shards fill equally fast, but so grow at different times.
func getGrowthThreshold(count, shardIndex int) int {
	return count * (filterShardCount + shardIndex) / (2 * filterShardCount)
}

// addEvent must be called for every event, committed or tentative, that is folded into item.
func (f *tagFilter) addEvent(item *entry, event *dcb.Event, stamp uint64) {
	if !f.isTracking(item) {
		return
	}
	for _, tag := range event.Tags {
		if slices.Contains(item.tags, tag) {
			continue
		}
		f.addTag(item, tag, stamp)
	}
}

// provesEmpty reports whether no event through the position of route matches item.
func (f *tagFilter) provesEmpty(route *entry, item Item) bool {
	return f.isTracking(route) && item.isSubsetOf(route.Item) && slices.ContainsFunc(item.tags, func(tag string) bool {
		if slices.Contains(route.tags, tag) {
			return false
		}
		_, word, mask := f.locateTag(route.key, tag)
		return *word&mask != mask
	})
}
