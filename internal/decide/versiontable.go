package decide

import (
	"runtime"
	"slices"
)

const (
	// The table grows from 512 KiB to 512 MiB, which holds 30 million items, shard by shard.
	minShardBucketCount, maxShardBucketCount = 1 << 5, 1 << 15
	// slotsPerBucket slots fill one cache line.
	slotsPerBucket = 5
	// versionNumberMask bounds the distinct versions. An item with a further one is not stored.
	versionNumberMask = 1<<12 - 1
	writeStampCount   = 1 << 15
)

// versionTable caches, in 13 bytes each, the versions of items that are a tracked route
// plus one tag. Most such items have one of a few states, which are stored once. Items are
// told apart by 92 bits of their keyed hash, so a lookup in a full table matches another
// item with a probability of under 1 in 10^20.
//
// An item goes to the emptier of two buckets, so a table that is two thirds full evicts almost none.
//
// A stored version is exact at the route's position: every later event of the
// route with that tag, committed or tentative, removes it.
type versionTable struct {
	shards   [shardCount]tableShard
	versions []storedVersion
	// versionNumbers has the index in versions, plus 1.
	versionNumbers map[storedVersion]uint32
	writeStamps    [writeStampCount]writeStamp
	pending        []pendingVersion
}

// writeStamp describes the removals of the items that share it: the last, which was that of hash, and the last of any other item.
type writeStamp struct{ hash, stamp, otherStamp uint64 }

// pendingVersion holds the arguments of storeVersion.
type pendingVersion struct {
	hash      tagHash
	committed storedVersion
	stamp     uint64
	mayGrow   bool
}

type storedVersion struct {
	fold       *Fold
	state      any
	eventCount uint64
}

type tableShard struct {
	buckets []tableBucket
	// growthCount is the number of added items that the shard grows for.
	growthCount int
}

// tableBucket has a free slot where values is 0.
type tableBucket struct {
	hashes [slotsPerBucket]uint64
	// values combines tagHash.getCheck and a version number.
	values [slotsPerBucket]uint32
}

func (h tagHash) getCheck() uint32 { return uint32(h.low) &^ versionNumberMask }

func newVersionTable() *versionTable {
	t := &versionTable{versionNumbers: map[storedVersion]uint32{}}
	for i := range t.shards {
		t.shards[i].buckets = make([]tableBucket, minShardBucketCount)
	}
	return t
}

func (s *tableShard) findBuckets(hash uint64) [2]*tableBucket {
	mask := uint64(len(s.buckets) - 1)
	return [2]*tableBucket{&s.buckets[hash&mask], &s.buckets[hash>>32&mask]}
}

// findSlot returns the index -1 if hash is absent.
func (t *versionTable) findSlot(hash tagHash) (bucket *tableBucket, index int) {
	for _, bucket := range t.shards[hash.low%shardCount].findBuckets(hash.high) {
		for i, value := range &bucket.values {
			if bucket.hashes[i] == hash.high && value != 0 && value&^versionNumberMask == hash.getCheck() {
				return bucket, i
			}
		}
	}
	return nil, -1
}

func (t *versionTable) findVersion(hash tagHash, fold *Fold) (stored version, exists bool) {
	if bucket, index := t.findSlot(hash); index >= 0 {
		found := &t.versions[bucket.values[index]&versionNumberMask-1]
		return version{state: found.state, eventCount: found.eventCount}, found.fold == fold
	}
	return version{}, false
}

// removeVersion records an event with the tag of hash, folded into the route at stamp.
func (t *versionTable) removeVersion(hash tagHash, stamp uint64) {
	last := &t.writeStamps[hash.high%writeStampCount]
	if last.hash != hash.high {
		last.hash, last.otherStamp = hash.high, last.stamp
	}
	last.stamp = stamp
	if bucket, index := t.findSlot(hash); index >= 0 {
		bucket.values[index] = 0
	}
}

// isWrittenAfter reports whether removeVersion may have been called for hash with a later stamp.
func (t *versionTable) isWrittenAfter(hash tagHash, stamp uint64) bool {
	last := &t.writeStamps[hash.high%writeStampCount]
	return last.otherStamp > stamp || last.hash == hash.high && last.stamp > stamp
}

// storePending first loads all buckets, so that their cache misses overlap. t may be nil.
func (t *versionTable) storePending() {
	if t == nil {
		return
	}
	var checksum uint64
	for i := range t.pending {
		hash := t.pending[i].hash
		buckets := t.shards[hash.low%shardCount].findBuckets(hash.high)
		checksum += buckets[0].hashes[0] + buckets[1].hashes[0] + t.writeStamps[hash.high%writeStampCount].stamp
	}
	runtime.KeepAlive(checksum)
	for _, p := range t.pending {
		t.storeVersion(p.hash, p.committed, p.stamp, p.mayGrow)
	}
	t.pending = truncate(t.pending)
}

// storeVersion takes a committed version that covers the events that were folded into the
// route through stamp. Without mayGrow, a new item is more likely to evict another.
func (t *versionTable) storeVersion(hash tagHash, committed storedVersion, stamp uint64, mayGrow bool) {
	number := t.internVersion(committed)
	if number == 0 || t.isWrittenAfter(hash, stamp) {
		return
	}
	bucket, index := t.findSlot(hash)
	if index >= 0 {
		bucket.values[index] = hash.getCheck() | number
		return
	}
	shard := &t.shards[hash.low%shardCount]
	shard.addValue(hash.high, hash.getCheck()|number)
	if mayGrow && committed.eventCount == 1 {
		shard.countAddition(hash.low)
	}
}

// internVersion returns 0 if no number is left.
func (t *versionTable) internVersion(committed storedVersion) uint32 {
	number := t.versionNumbers[committed]
	if number == 0 && len(t.versions) < versionNumberMask {
		t.versions = append(t.versions, committed)
		number = uint32(len(t.versions))
		t.versionNumbers[committed] = number
	}
	return number
}

func (b *tableBucket) countValues() (count uint32) {
	for _, value := range &b.values {
		count += min(value, 1)
	}
	return count
}

func (s *tableShard) addValue(hash uint64, value uint32) {
	buckets := s.findBuckets(hash)
	b := buckets[0]
	if buckets[1].countValues() < b.countValues() {
		b = buckets[1]
	}
	index := slices.Index(b.values[:], 0)
	if index < 0 {
		index = int(hash % slotsPerBucket)
	}
	b.hashes[index], b.values[index] = hash, value
}

func (s *tableShard) countAddition(shardHash uint64) {
	s.growthCount++
	if s.growthCount < getGrowthThreshold(len(s.buckets)*slotsPerBucket*2/3, shardHash) || len(s.buckets) == maxShardBucketCount {
		return
	}
	previous := s.buckets
	s.buckets = make([]tableBucket, 2*len(previous))
	for _, bucket := range previous {
		for i, hash := range bucket.hashes {
			if value := bucket.values[i]; value != 0 {
				s.addValue(hash, value)
			}
		}
	}
}
