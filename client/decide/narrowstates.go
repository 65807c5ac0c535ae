package decide

import (
	"hash/maphash"
	"reflect"
	"slices"
)

const (
	// The table grows from 512 KiB to 256 MiB, which holds 20 million items, shard by shard.
	minShardBucketCount, maxShardBucketCount = 1 << 5, 1 << 14
	// slotsPerBucket slots fill one cache line.
	slotsPerBucket = 5
	// versionIDMask bounds the distinct versions. An item with a further one is not stored.
	versionIDMask   = 1<<12 - 1
	writeStampCount = 1 << 16
)

// narrowStates caches, in 13 bytes each, the versions of items that are a tracked
// route plus one tag. Most such items have one of a few states, which are stored once.
//
// A stored version is exact at the route's position: every later event of the
// route with that tag, committed or tentative, removes it.
type narrowStates struct {
	seeds    [2]maphash.Seed
	shards   [filterShardCount]narrowShard
	versions []foldVersion
	// versionIDs has the index in versions, plus 1.
	versionIDs map[foldVersion]uint32
	// writeStamps has the stamp of the last removal among the keys that share an element.
	writeStamps [writeStampCount]uint64
}

type foldVersion struct {
	fold *untypedFold
	version
}

type narrowShard struct {
	buckets []narrowBucket
	// growthCount is the number of added items that the shard grows for.
	growthCount int
}

// narrowBucket has a free slot where values is 0.
type narrowBucket struct {
	hashes [slotsPerBucket]uint64
	// values combines narrowKey.check and a version ID.
	values [slotsPerBucket]uint32
}

// narrowKey is a seeded hash of 92 bits. In a full table, a lookup matches
// another item with a probability of under 1 in 10^20.
type narrowKey struct {
	hash       uint64
	check      uint32
	shardIndex uint8
}

func newNarrowStates() *narrowStates {
	s := &narrowStates{seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, versionIDs: map[foldVersion]uint32{}}
	for i := range s.shards {
		s.shards[i].buckets = make([]narrowBucket, minShardBucketCount)
	}
	return s
}

// hasExactEquality reports whether values of t that are equal are indistinguishable.
func hasExactEquality(t reflect.Type) bool {
	switch kind := t.Kind(); kind {
	case reflect.Array:
		return hasExactEquality(t.Elem())
	case reflect.Struct:
		return !slices.ContainsFunc(slices.Collect(t.Fields()), func(field reflect.StructField) bool { return !hasExactEquality(field.Type) })
	default:
		return kind == reflect.String || kind >= reflect.Bool && kind <= reflect.Uintptr
	}
}

func (s *narrowStates) hashTag(route *entry, tag string) narrowKey {
	name := struct {
		trackingID uint64
		tag        string
	}{route.trackingID, tag}
	second := maphash.Comparable(s.seeds[1], name)
	return narrowKey{hash: maphash.Comparable(s.seeds[0], name), check: uint32(second) &^ versionIDMask, shardIndex: uint8(second)}
}

func (s *narrowStates) locateBucket(key narrowKey) *narrowBucket {
	buckets := s.shards[key.shardIndex].buckets
	return &buckets[key.hash&uint64(len(buckets)-1)]
}

// findSlot returns -1 if key is absent.
func (b *narrowBucket) findSlot(key narrowKey) int {
	for i, hash := range &b.hashes {
		if hash == key.hash && b.values[i] != 0 && b.values[i]&^versionIDMask == key.check {
			return i
		}
	}
	return -1
}

func (s *narrowStates) findVersion(key narrowKey, fold *untypedFold) (stored version, exists bool) {
	bucket := s.locateBucket(key)
	if slot := bucket.findSlot(key); slot >= 0 {
		found := &s.versions[bucket.values[slot]&versionIDMask-1]
		return found.version, found.fold == fold
	}
	return version{}, false
}

// removeVersion records an event with the tag of key, folded into the route at stamp.
func (s *narrowStates) removeVersion(key narrowKey, stamp uint64) {
	s.writeStamps[key.hash%writeStampCount] = stamp
	bucket := s.locateBucket(key)
	if slot := bucket.findSlot(key); slot >= 0 {
		bucket.values[slot] = 0
	}
}

// storeVersion takes a committed version that covers the events that were folded into the
// route through stamp. Without mayGrow, a new item is more likely to evict another.
func (s *narrowStates) storeVersion(key narrowKey, committed foldVersion, stamp uint64, mayGrow bool) {
	id := s.internVersion(committed)
	if id == 0 || s.writeStamps[key.hash%writeStampCount] > stamp {
		return
	}
	bucket := s.locateBucket(key)
	if slot := bucket.findSlot(key); slot >= 0 {
		bucket.values[slot] = key.check | id
		return
	}
	bucket.addValue(key.hash, key.check|id)
	if mayGrow {
		s.shards[key.shardIndex].countAddition(int(key.shardIndex))
	}
}

// internVersion returns 0 if no ID is left.
func (s *narrowStates) internVersion(committed foldVersion) uint32 {
	id := s.versionIDs[committed]
	if id == 0 && len(s.versions) < versionIDMask {
		s.versions = append(s.versions, committed)
		id = uint32(len(s.versions))
		s.versionIDs[committed] = id
	}
	return id
}

func (b *narrowBucket) addValue(hash uint64, value uint32) {
	slot := slices.Index(b.values[:], 0)
	if slot < 0 {
		slot = int(hash % slotsPerBucket)
	}
	b.hashes[slot], b.values[slot] = hash, value
}

func (s *narrowShard) countAddition(shardIndex int) {
	s.growthCount++
	if s.growthCount < getGrowthThreshold(len(s.buckets)*slotsPerBucket/2, shardIndex) || len(s.buckets) == maxShardBucketCount {
		return
	}
	grown := make([]narrowBucket, 2*len(s.buckets))
	for _, bucket := range s.buckets {
		for slot, hash := range bucket.hashes {
			if value := bucket.values[slot]; value != 0 {
				grown[hash&uint64(len(grown)-1)].addValue(hash, value)
			}
		}
	}
	s.buckets = grown
}
