package sequencer

import (
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// maxBacklogAge exceeds the time after which a healthy cluster trims a commit. It bounds the
	// backlog that a failed partition retains, and the delay of the first poll that a voter gets.
	maxBacklogAge = 1500 * time.Millisecond
	// maxIndexedPositions take about 3 ms.
	maxIndexedPositions = 1 << 15
)

// commitFeed holds the commits that replicas may still poll.
//
// Adding a commit to the feeds of its partitions takes a third as long as deciding it, and the leader of a large cluster gets no polls.
// So applied batches wait in a backlog until a poll needs them, and are dropped from there once all partitions have trimmed them.
// Whenever the backlog is indexed, partitions equal what they would be without it.
type commitFeed struct {
	partitions []partitionFeed
	backlog    []appliedBatch
}

// appliedBatch has the commits in (after, through]. Those without a timestamp of their own have at least timestamp.
type appliedBatch struct {
	lease          protocol.LeaseID
	commits        commitList
	after, through uint64
	timestamp      int64
	appliedAt      time.Duration
}

func newCommitFeed(partitionCount int) commitFeed {
	return commitFeed{partitions: make([]partitionFeed, partitionCount)}
}

// addBatch sets batch.through, and returns the latest timestamp of batch.
func (f *commitFeed) addBatch(batch *appliedBatch) (timestamp int64, isWellFormed bool) {
	batch.through, timestamp = batch.after, batch.timestamp
	var record commitRecord
	for rest := batch.commits; len(rest) > 0; {
		if rest, isWellFormed = rest.readRecord(&record, len(f.partitions)); !isWellFormed {
			return 0, false
		}
		if batch.through += record.eventCount; record.isTimestamp {
			timestamp = max(timestamp, record.value)
		}
	}
	if batch.through > batch.after {
		f.backlog = append(f.backlog, *batch)
	}
	return timestamp, true
}

// indexBacklog indexes the batches that were applied by the time appliedBy, until it has passed maxPositionCount positions. It reports whether none of them remains.
func (f *commitFeed) indexBacklog(appliedBy time.Duration, maxPositionCount uint64) (isComplete bool) {
	count := 0
	for ; count < len(f.backlog) && f.backlog[count].appliedAt <= appliedBy && f.backlog[count].after-f.backlog[0].after < maxPositionCount; count++ {
		f.indexBatch(&f.backlog[count])
	}
	if count > 0 {
		for index := range f.partitions {
			if partition := &f.partitions[index]; partition.trimTarget > f.backlog[0].after {
				partition.trimThrough(partition.trimTarget)
			}
		}
		f.removeBatches(count)
	}
	return len(f.backlog) == 0 || f.backlog[0].appliedAt > appliedBy
}

func (f *commitFeed) indexAll() { f.indexBacklog(math.MaxInt64, math.MaxUint64) }

func (f *commitFeed) removeBatches(count int) {
	if clear(f.backlog[:count]); count == len(f.backlog) {
		f.backlog = f.backlog[:0]
	} else {
		f.backlog = f.backlog[count:]
	}
}

func (f *commitFeed) indexBatch(batch *appliedBatch) {
	commit := protocol.ListedCommit{Commit: protocol.Commit{Attempt: protocol.AttemptID{Lease: batch.lease}, Position: batch.after, Timestamp: batch.timestamp}}
	var record commitRecord
	for rest, head, timestamp := batch.commits, batch.after, batch.timestamp; len(rest) > 0; head += record.eventCount {
		if rest, _ = rest.readRecord(&record, len(f.partitions)); record.isTimestamp {
			commit.Timestamp, timestamp = record.value, max(timestamp, record.value)
			continue
		}
		if commit.Attempt.Sequence += uint64(record.value); record.isRun {
			commit.Position, commit.ExtraEventCount, commit.Timestamp = head, 0, timestamp
			appendRun(f.partitions, &commit, record.run)
			continue
		}
		commit.Position, commit.ExtraEventCount = head+1, record.eventCount-1
		for partition := range record.allPartitions {
			f.partitions[partition].appendCommit(&commit)
		}
		commit.Timestamp = timestamp
	}
}

// canTrimThrough reports whether partition may have a commit that ends at or before position.
func (f *commitFeed) canTrimThrough(partition protocol.PartitionID, position uint64) bool {
	feed := &f.partitions[partition]
	return position > feed.trimTarget && (len(f.backlog) > 0 && f.backlog[0].after < position || feed.canTrimThrough(position))
}

// applyTrims removes the commits of each partition that end at or before its durable position, or head if that is lower.
func (f *commitFeed) applyTrims(trims []protocol.PartitionProgress, head uint64) {
	for _, trim := range trims {
		partition := &f.partitions[trim.Partition]
		partition.trimTarget = max(partition.trimTarget, min(trim.Durable, head))
		partition.trimThrough(partition.trimTarget)
	}
	minTarget := head
	for index := range f.partitions {
		minTarget = min(minTarget, f.partitions[index].trimTarget)
	}
	count := 0
	for count < len(f.backlog) && f.backlog[count].through <= minTarget {
		count++
	}
	// Only the latest dropped commit of each partition matters, and under load the last batch has them all.
	for index := count - 1; index >= 0 && slices.ContainsFunc(f.partitions, func(p partitionFeed) bool { return p.trimmed <= f.backlog[index].through }); index-- {
		f.markTrimmed(&f.backlog[index])
	}
	f.removeBatches(count)
}

// markTrimmed raises the trimmed position of each partition to its last commit in batch.
func (f *commitFeed) markTrimmed(batch *appliedBatch) {
	var record commitRecord
	for rest, head := batch.commits, batch.after; len(rest) > 0; head += record.eventCount {
		rest, _ = rest.readRecord(&record, len(f.partitions))
		for index := range record.run {
			for partition := range record.run[index].AllPartitions {
				if int(partition) < len(f.partitions) {
					f.partitions[partition].trimmed = max(f.partitions[partition].trimmed, head+1+uint64(index))
				}
			}
		}
		for partition := range record.allPartitions {
			f.partitions[partition].trimmed = max(f.partitions[partition].trimmed, head+record.eventCount)
		}
	}
}

// countCommits sums the untrimmed commits of all partitions. It counts each position of the backlog once.
func (f *commitFeed) countCommits() (count uint64) {
	for index := range f.partitions {
		count += f.partitions[index].count - f.partitions[index].trimmedCount
	}
	if len(f.backlog) > 0 {
		count += f.backlog[len(f.backlog)-1].through - f.backlog[0].after
	}
	return count
}

// cloneFeed returns a copy that another goroutine may use while f changes. It shares the stored commits, which are immutable.
func (f *commitFeed) cloneFeed() commitFeed {
	frozen := commitFeed{slices.Clone(f.partitions), slices.Clone(f.backlog)}
	for index := range frozen.partitions {
		partition := &frozen.partitions[index]
		partition.chunks, partition.tail.records = slices.Clone(partition.chunks), slices.Clip(partition.tail.records)
	}
	return frozen
}

// Code indexes the backlog first.
func (f *commitFeed) Code(c *protocol.Codec) {
	f.indexAll()
	protocol.CodeSlice(c, &f.partitions, (*partitionFeed).Code)
}
