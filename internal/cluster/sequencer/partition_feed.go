package sequencer

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/search"
)

// feedChunkBytes holds about 200 commits. A search decodes up to one chunk.
const feedChunkBytes = 1024

// partitionFeed is the queue of a partition's commits that a majority of its replicas has not durably
// applied yet. A voter adds each commit to several feeds. They hold the records of a protocol.CommitList,
// so their ends stay in the processor's cache. A record is never overwritten, so frames and snapshots may alias it.
type partitionFeed struct {
	last protocol.ListedCommit
	// count includes the trimmed commits.
	count uint64
	tail  feedChunk
	// chunks precede tail. The first one may start with trimmed commits.
	chunks []feedChunk
	// trimmed is the last position of the first trimmedCount commits, which were removed.
	trimmed, trimmedCount uint64
	// trimTarget is the position of the latest trim, which also applies to the backlog of the commitFeed.
	trimTarget uint64
}

type feedChunk struct {
	records []byte
	// previous is the last of the previousCount commits before records.
	previous      protocol.ListedCommit
	previousCount uint64
}

// feedCursor is the rest of the chunk with chunkIndex.
type feedCursor struct {
	feedChunk
	chunkIndex int
}

// appendRun adds run to the feeds of its partitions. commit precedes it, and is advanced to its last.
func appendRun(feeds []partitionFeed, commit *protocol.ListedCommit, run []protocol.PackedCommit) {
	for index := range run {
		commit.Position, commit.Attempt.Sequence = commit.Position+1, commit.Attempt.Sequence+run[index].GetSequenceDifference()
		for partition := range run[index].AllPartitions {
			if int(partition) < len(feeds) {
				feeds[partition].appendCommit(commit)
			}
		}
	}
}

func (f *partitionFeed) appendCommit(commit *protocol.ListedCommit) {
	length := len(f.tail.records)
	if record := f.last.GetShortRecord(commit); record != 0 && length+4 <= cap(f.tail.records) {
		f.last.Position, f.last.Attempt.Sequence, f.count = commit.Position, commit.Attempt.Sequence, f.count+1
		f.tail.records = f.tail.records[:length+4]
		binary.LittleEndian.PutUint32(f.tail.records[length:length+4], record)
		return
	}
	if cap(f.tail.records)-length < protocol.MaxCommitRecordBytes {
		f.startChunk(make([]byte, 0, feedChunkBytes))
	}
	f.tail.records = f.tail.records[:len(f.last.AppendRecord(f.tail.records, commit))]
	f.count++
}

func (f *partitionFeed) startChunk(buffer []byte) {
	if len(f.tail.records) > 0 {
		f.chunks = append(f.chunks, f.tail)
	}
	f.tail = feedChunk{buffer, f.last, f.count}
}

func (f *partitionFeed) getChunk(index int) *feedChunk {
	if index == len(f.chunks) {
		return &f.tail
	}
	return &f.chunks[index]
}

// findCursor skips the commits that end at or before position, but no more than the first maxCount.
func (f *partitionFeed) findCursor(position, maxCount uint64) feedCursor {
	if position = max(position, f.trimmed); position >= f.last.GetLastPosition() && maxCount >= f.count {
		return feedCursor{feedChunk{nil, f.last, f.count}, len(f.chunks)}
	}
	index := search.FindNear(0, len(f.chunks), len(f.chunks)-1, func(index int) bool {
		next := f.getChunk(index + 1)
		return next.previous.GetLastPosition() > position || next.previousCount > maxCount
	})
	cursor := feedCursor{*f.getChunk(index), index}
	for next := cursor.previous; cursor.previousCount < maxCount; cursor.previousCount++ {
		length := next.ReadRecord(cursor.records, 0)
		if next.GetLastPosition() > position {
			break
		}
		cursor.records, cursor.previous = cursor.records[length:], next
	}
	return cursor
}

// countThrough counts the commits that are trimmed, or end at or before position.
func (f *partitionFeed) countThrough(position uint64) uint64 {
	return f.findCursor(position, f.count).previousCount
}

// findLastPosition returns the last position of the first count commits.
func (f *partitionFeed) findLastPosition(count uint64) uint64 {
	cursor := f.findCursor(f.getEndPosition(), count)
	return cursor.previous.GetLastPosition()
}

// getEndPosition returns the last position of the latest commit, trimmed or not.
func (f *partitionFeed) getEndPosition() uint64 { return max(f.trimmed, f.last.GetLastPosition()) }

// listCommits returns the commits that end in (after, through].
func (f *partitionFeed) listCommits(after, through uint64) protocol.CommitList {
	if after >= f.last.GetLastPosition() {
		return protocol.CommitList{}
	}
	start, end := f.findCursor(after, f.count), f.findCursor(through, f.count)
	records := start.records[:len(start.records):len(start.records)]
	byteCount := 0
	for index := start.chunkIndex + 1; index <= end.chunkIndex; index++ {
		byteCount += len(f.getChunk(index).records)
	}
	records = slices.Grow(records, byteCount)
	for index := start.chunkIndex + 1; index <= end.chunkIndex; index++ {
		records = append(records, f.getChunk(index).records...)
	}
	// The next poll then starts at a chunk, and its search decodes nothing.
	f.startChunk(f.tail.records[len(f.tail.records):])
	return protocol.CommitList{Previous: start.previous, Records: records[:len(records)-len(end.records)], Count: end.previousCount - start.previousCount}
}

// canTrimThrough reports whether a commit ends at or before position.
func (f *partitionFeed) canTrimThrough(position uint64) bool {
	return position > f.trimmed && f.findCursor(position, f.trimmedCount+1).previousCount > f.trimmedCount
}

// trimThrough removes the commits that end at or before position.
func (f *partitionFeed) trimThrough(position uint64) {
	if cursor := f.findCursor(position, f.count); cursor.previousCount > f.trimmedCount {
		clear(f.chunks[:cursor.chunkIndex])
		f.chunks, f.trimmed, f.trimmedCount = f.chunks[cursor.chunkIndex:], cursor.previous.GetLastPosition(), cursor.previousCount
	}
}

// Code writes each commit after its event count, and ends the list with a count of 0.
func (f *partitionFeed) Code(c *protocol.Codec) {
	c.Uvarint(&f.trimmed)
	for index := range len(f.chunks) + 1 {
		chunk := *f.getChunk(index)
		for commit, offset := chunk.previous, 0; offset < len(chunk.records); {
			if offset = commit.ReadRecord(chunk.records, offset); commit.Position > f.trimmed {
				c.Uvarint(new(commit.ExtraEventCount + 1))
				commit.Code(c)
			}
		}
	}
	for eventCount := uint32(0); ; {
		if protocol.CodeUint(c, &eventCount); eventCount == 0 {
			return
		}
		decoded := protocol.ListedCommit{ExtraEventCount: uint64(eventCount - 1)}
		decoded.Code(c)
		c.Require(f.getEndPosition() < decoded.Position && decoded.Position <= math.MaxUint64-uint64(eventCount))
		f.appendCommit(&decoded)
	}
}
