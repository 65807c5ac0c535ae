package sequencer

import (
	"math"
	"runtime"
	"sort"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// commitsPerChunk is large, because a frame must copy the commits that span two chunks.
const commitsPerChunk = 1024

// maxPrefetchedCommits keeps prefetchTails within the L2 cache.
const maxPrefetchedCommits = 8192

// partitionFeed is the queue of a partition's commits that a majority of its
// replicas has not durably applied yet. It is chunked so that it grows and
// shrinks without copying. A stored commit is never overwritten, so frames and
// snapshots may alias the chunks.
type partitionFeed struct {
	// trimmed is the last position of the latest commit that was removed.
	trimmed uint64
	chunks  []feedChunk
	// The commits occupy slots [start, end) of the concatenated chunks.
	start, end uint
	// tail is the commits of the last chunk, and lastPosition the end of the latest
	// stored commit. With them an append touches one cache line of a chunk, and an idle poll none.
	tail         []protocol.Commit
	lastPosition uint64
}

type feedChunk struct {
	commits []protocol.Commit
	// extraEventCounts holds each commit's events beyond the first. It is nil while there are none.
	extraEventCounts []uint32
}

func (f *partitionFeed) appendCommit(commit protocol.Commit, eventCount uint32) {
	offset := f.end % commitsPerChunk
	if offset == 0 {
		f.tail = make([]protocol.Commit, commitsPerChunk)
		f.chunks = append(f.chunks, feedChunk{commits: f.tail})
	}
	if eventCount > 1 {
		chunk := &f.chunks[len(f.chunks)-1]
		if chunk.extraEventCounts == nil {
			chunk.extraEventCounts = make([]uint32, commitsPerChunk)
		}
		chunk.extraEventCounts[offset] = eventCount - 1
	}
	f.tail[offset] = commit
	f.lastPosition = commit.Position + uint64(eventCount) - 1
	f.end++
}

// prefetchTails loads the slots that commitCount commits, spread evenly over feeds,
// would take. The processor overlaps the cache misses of loads, but not those of stores.
func prefetchTails(feeds []partitionFeed, commitCount int) {
	slotCount, checksum := uint(min(commitCount, maxPrefetchedCommits)/max(len(feeds), 1)), uint64(0)
	for index := 0; index < len(feeds) && slotCount > 0; index++ {
		tail, start := feeds[index].tail, feeds[index].end%commitsPerChunk
		for offset := start; offset < min(start+slotCount+2, uint(len(tail))); offset += 2 {
			checksum += tail[offset].Position
		}
	}
	runtime.KeepAlive(checksum)
}

func (f *partitionFeed) getCommit(slot uint) (commit *protocol.Commit, eventCount uint32) {
	chunk, offset := &f.chunks[slot/commitsPerChunk], slot%commitsPerChunk
	if chunk.extraEventCounts == nil {
		return &chunk.commits[offset], 1
	}
	return &chunk.commits[offset], 1 + chunk.extraEventCounts[offset]
}

func (f *partitionFeed) getLastPosition(slot uint) uint64 {
	commit, eventCount := f.getCommit(slot)
	return commit.Position + uint64(eventCount) - 1
}

// getEndPosition returns the last position of the latest commit, trimmed or not.
func (f *partitionFeed) getEndPosition() uint64 { return max(f.trimmed, f.lastPosition) }

// findSlotAfter returns the slot of the first commit that ends after position, or end.
func (f *partitionFeed) findSlotAfter(position uint64) uint {
	if position >= f.lastPosition {
		return f.end
	}
	// Most searches are for the tail, so an exponential search from there
	// bounds the binary search and avoids cold memory.
	low, high := f.end, f.end
	for step := uint(1); low > f.start && f.getLastPosition(low-1) > position; step *= 2 {
		high = low - 1
		low -= min(step, low-f.start)
	}
	return low + uint(sort.Search(int(high-low), func(offset int) bool { return f.getLastPosition(low+uint(offset)) > position }))
}

// listCommits returns the commits that end in (after, through].
func (f *partitionFeed) listCommits(after, through uint64) []protocol.Commit {
	first, end := f.findSlotAfter(after), f.findSlotAfter(through)
	var commits []protocol.Commit
	for slot := first; slot < end; {
		offset := slot % commitsPerChunk
		count := min(end-slot, commitsPerChunk-offset)
		part := f.chunks[slot/commitsPerChunk].commits[offset : offset+count : offset+count]
		if count == end-first {
			return part
		}
		if commits == nil {
			commits = make([]protocol.Commit, 0, end-first)
		}
		commits = append(commits, part...)
		slot += count
	}
	return commits
}

// canTrimThrough reports whether a commit ends at or before position.
func (f *partitionFeed) canTrimThrough(position uint64) bool {
	return f.start < f.end && f.getLastPosition(f.start) <= position
}

// trimThrough removes the commits that end at or before position.
func (f *partitionFeed) trimThrough(position uint64) {
	if !f.canTrimThrough(position) {
		return
	}
	slot := f.findSlotAfter(position)
	f.trimmed = f.getLastPosition(slot - 1)
	chunkCount := slot / commitsPerChunk
	clear(f.chunks[:chunkCount])
	f.chunks, f.start, f.end = f.chunks[chunkCount:], slot%commitsPerChunk, f.end-chunkCount*commitsPerChunk
}

// Code writes each commit after its event count, and ends the list with a count of 0.
func (f *partitionFeed) Code(c *protocol.Codec) {
	c.Uvarint(&f.trimmed)
	var decoded protocol.Commit
	for slot := f.start; ; slot++ {
		commit, eventCount := &decoded, uint32(0)
		if slot < f.end {
			commit, eventCount = f.getCommit(slot)
		}
		if protocol.CodeUint(c, &eventCount); eventCount == 0 {
			return
		}
		commit.Code(c)
		if c.IsDecoding() {
			c.Require(f.getEndPosition() < decoded.Position && decoded.Position <= math.MaxUint64-uint64(eventCount))
			f.appendCommit(decoded, eventCount)
		}
	}
}
