package decide

import (
	"runtime"
	"slices"

	"github.com/dchest/siphash"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// The filter grows from 256 KiB to 64 MiB. Its shards grow one by one, so no Flush copies it all.
	shardCount                           = 256
	minShardWordCount, maxShardWordCount = 1 << 7, 1 << 15
	filterGrowthFactor                   = 4
	// The filter is emptied at maxShardTagCount tags in a shard, about 130 million in
	// total, where a quarter of its answers are false positives.
	maxShardTagCount = 16 * maxShardWordCount
	// Only the narrow items of a route with largeRouteEventCount events make versionTable grow.
	largeRouteEventCount = 1 << 14
)

// tagFilter is a Bloom filter of the tags on the events of routes. An executor
// that has folded every event of show:S knows without a read that most
// items (customer:C AND show:S) are empty. A false positive costs that read.
type tagFilter struct {
	secret [2]uint64
	shards []filterShard
	// The filter has the events of the routes whose tracking ID exceeds clearedID.
	clearedID, lastID uint64
	versions          *versionTable
}

type filterShard struct {
	words []uint64
	// tagCount is the number of tags added since words last grew.
	tagCount int
}

// tagHash is a keyed hash of a route and a tag.
type tagHash struct{ low, high uint64 }

// trackRoute starts to record the events of route, which has no tentative writes.
func (f *tagFilter) trackRoute(route *entry) {
	if f.isTracking(route) || len(route.tentative) > 0 {
		return
	}
	if f.shards == nil || f.shards[0].tagCount >= maxShardTagCount {
		f.shards, f.versions, f.clearedID = make([]filterShard, shardCount), newVersionTable(), f.lastID
		for i := range f.shards {
			f.shards[i].words = make([]uint64, minShardWordCount)
		}
	}
	f.lastID++
	route.tracking = &tracking{id: f.lastID}
	route.tracking.skipEvents(0, route.changedAt)
}

func (f *tagFilter) isTracking(route *entry) bool {
	return route.tracking != nil && route.tracking.id > f.clearedID
}

func (f *tagFilter) hashTag(route *entry, tag string) tagHash {
	low, high := siphash.Hash128(f.secret[0], f.secret[1]+route.tracking.id, []byte(tag))
	return tagHash{low, high}
}

// locateTag returns four bits of one word, so that a tag costs one cache miss.
func (f *tagFilter) locateTag(hash uint64) (word *uint64, mask uint64) {
	words := f.shards[hash%shardCount].words
	return &words[hash/shardCount&uint64(len(words)-1)], 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63)
}

func (f *tagFilter) mayContainTag(hash tagHash) bool {
	word, mask := f.locateTag(hash.low)
	return *word&mask == mask
}

// addEvent must be called for every event, committed or tentative, that is folded into item.
func (f *tagFilter) addEvent(item *entry, event *dcb.Event, stamp uint64) {
	if !f.isTracking(item) {
		return
	}
	for _, tag := range event.Tags {
		if !slices.Contains(item.Tags, tag) {
			f.addTag(f.hashTag(item, tag), stamp)
		}
	}
}

func (f *tagFilter) addTag(hash tagHash, stamp uint64) {
	word, mask := f.locateTag(hash.low)
	if *word&mask == mask {
		f.versions.removeVersion(hash, stamp)
		return
	}
	*word |= mask
	shard := &f.shards[hash.low%shardCount]
	if shard.tagCount++; shard.tagCount >= getGrowthThreshold(len(shard.words)/2, hash.low) && len(shard.words) < maxShardWordCount {
		// A tag's new word is a copy of its old one.
		*shard = filterShard{words: slices.Repeat(shard.words, filterGrowthFactor)}
	}
}

// getGrowthThreshold returns between half and all of count. Shards fill equally fast, but so grow at different times.
func getGrowthThreshold(count int, hash uint64) int {
	return count * (shardCount + int(hash%shardCount)) / (2 * shardCount)
}

// narrowKey identifies a narrow item by its first tag beyond those of the route with trackingID.
type narrowKey struct {
	tagHash
	trackingID uint64
	// extraTagCount is the number of such tags.
	extraTagCount int
	// knownAt is 0, or the stamp of the last member before which the item was known to have knownEventCount events on the route.
	knownAt, knownEventCount uint64
	// hasWriteFailed is set once that member is certain not to commit.
	hasWriteFailed bool
}

// getNarrowKey returns nil unless the filter has all events of route, and item has a further tag.
func (f *tagFilter) getNarrowKey(route, item *entry) *narrowKey {
	if !f.isTracking(route) || route.tracking.hasGap() {
		return nil
	}
	key := &item.narrowKey
	if key.trackingID != route.tracking.id {
		*key = narrowKey{trackingID: route.tracking.id}
		for _, tag := range slices.Backward(item.Tags) {
			if !slices.Contains(route.Tags, tag) {
				key.tagHash = f.hashTag(route, tag)
				key.extraTagCount++
			}
		}
	}
	if key.extraTagCount == 0 {
		return nil
	}
	return key
}

// prefetchWords loads the filter's words for the narrow items of decisions together, so that their cache misses overlap.
func (f *tagFilter) prefetchWords(decisions []*decision) {
	hashes := make([]uint64, 0, prefetchCount)
	for _, d := range decisions {
		for _, in := range d.inputs {
			if in.isNarrow && f.getNarrowKey(d.route, in.entry) != nil {
				hashes = append(hashes, in.entry.narrowKey.low)
			}
		}
	}
	var checksum uint64
	for _, hash := range hashes {
		word, _ := f.locateTag(hash)
		checksum += *word
	}
	runtime.KeepAlive(checksum)
}

// findVersion returns the version of the narrow item, without an ID, if it is known. It is the
// fold of all matching events that were folded into route, and none of those is tentative.
func (f *tagFilter) findVersion(route, item *entry) (known version, isKnown bool) {
	key := f.getNarrowKey(route, item)
	if key == nil {
		return version{}, false
	}
	if !f.mayContainTag(key.tagHash) {
		return version{state: item.Fold.Initial}, true
	}
	if key.hasWriteFailed && len(item.tentative) == 0 && item.committed.eventCount == key.knownEventCount && !f.versions.isWrittenAfter(key.tagHash, key.knownAt) {
		// Only the failed member has set the bits. Otherwise each decision behind a cut would need a read.
		return item.committed, true
	}
	if key.extraTagCount > 1 {
		return version{}, false
	}
	return f.versions.findVersion(key.tagHash, item.Fold)
}

// storeVersion takes a narrow item at the commit of a member with route and memberStamp. The ID of its version is
// later than memberStamp if a page has ended inside that append, and does not tell which events of route it covers.
func (f *tagFilter) storeVersion(route, item *entry, memberStamp uint64) {
	if key := f.getNarrowKey(route, item); key != nil && key.extraTagCount == 1 && item.Fold.HasExactEquality && hasState(item.committed.state) {
		stored := storedVersion{item.Fold, item.committed.state, item.committed.eventCount}
		f.versions.pending = append(f.versions.pending, pendingVersion{key.tagHash, stored, memberStamp, route.committed.eventCount >= largeRouteEventCount})
	}
}
