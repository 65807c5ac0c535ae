package blockstore

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// maxSlotsPerCommit bounds the positions of a frame that is merged by position instead of sorted.
const maxSlotsPerCommit = 32

// listedFrame has the commits up to position. Its fences, which may be nil, take effect once that is applied.
type listedFrame struct {
	position   uint64
	fences     *protocol.LeaseFences
	partitions []protocol.PartitionFeed
}

// feedCursor is one group's position in the feed.
type feedCursor struct {
	// poll is nil when none is outstanding. A resend keeps its ID, so a slow answer still counts.
	poll                         *protocol.FeedRequest
	polledVoter                  protocol.NodeID
	dueAt, resendAt, fencesDueAt time.Duration

	// pending lists each unapplied commit in (pendingAfter, listed] once, in order. Those that precede it come from a peer.
	pending              []protocol.Commit
	pendingAfter, listed uint64
	// frames are those that are not completely applied.
	frames []listedFrame
	// gapFeeds are those of the frame that has set pendingAfter.
	gapFeeds []protocol.PartitionFeed
}

// findTrimmedPartitions returns those that are known to lack commits after applied in the feed.
func (c *feedCursor) findTrimmedPartitions(applied uint64) (partitions protocol.PartitionSet) {
	for _, part := range c.gapFeeds {
		if part.Trimmed > applied {
			partitions.Add(part.Partition)
		}
	}
	return partitions
}

func (c *feedCursor) addFrame(frame listedFrame, merger *commitMerger) {
	if frame.position < c.listed {
		return
	}
	count := len(c.pending)
	c.pending, c.listed = merger.appendCommits(c.pending, frame.partitions, c.listed, frame.position), frame.position
	if last := len(c.frames) - 1; last >= 0 && len(c.pending) == count {
		// So the commits of a stalled group bound its frames.
		c.frames[last].position, c.frames[last].fences = frame.position, cmp.Or(frame.fences, c.frames[last].fences)
	} else {
		c.frames = append(c.frames, frame)
	}
}

// selectPartitions returns the cursor of a subset of the group. A gap may concern only other partitions, so it is listed again.
func (c *feedCursor) selectPartitions(partitions protocol.PartitionSet, applied uint64) feedCursor {
	selected := feedCursor{listed: applied}
	if applied >= c.pendingAfter {
		var merger commitMerger
		for _, frame := range c.frames {
			frame.partitions = slices.DeleteFunc(slices.Clone(frame.partitions), func(part protocol.PartitionFeed) bool { return !partitions.Contains(part.Partition) })
			selected.addFrame(frame, &merger)
		}
	}
	return selected
}

// findStoringPartitions returns those that store the first pending commit.
func (c *feedCursor) findStoringPartitions() (partitions protocol.PartitionSet) {
	position := c.pending[0].Position
	for _, part := range c.frames[slices.IndexFunc(c.frames, func(frame listedFrame) bool { return frame.position >= position })].partitions {
		if slices.ContainsFunc(part.Commits.Decode(), func(commit protocol.Commit) bool { return commit.Position == position }) {
			partitions.Add(part.Partition)
		}
	}
	return partitions
}

// countPending counts the pending commits through position.
func (c *feedCursor) countPending(position uint64) int {
	count, _ := slices.BinarySearchFunc(c.pending, position+1, func(commit protocol.Commit, position uint64) int { return cmp.Compare(commit.Position, position) })
	return count
}

// dropApplied removes the commits and frames through position. It returns the latest fences of those frames, or nil.
func (c *feedCursor) dropApplied(position uint64) (fences *protocol.LeaseFences) {
	if count := c.countPending(position); 2*count >= len(c.pending) {
		c.pending = c.pending[:copy(c.pending, c.pending[count:])]
	} else {
		c.pending = c.pending[count:]
	}
	count := 0
	for ; count < len(c.frames) && c.frames[count].position <= position; count++ {
		fences = cmp.Or(c.frames[count].fences, fences)
	}
	c.frames = slices.Delete(c.frames, 0, count)
	return fences
}

// commitMerger keeps the buffers of appendCommits.
type commitMerger struct {
	slots    []protocol.Commit
	occupied []uint64
}

// appendCommits appends those of lists in (after, through], in order and once each, although every partition that stores an append lists it.
func (m *commitMerger) appendCommits(commits []protocol.Commit, lists []protocol.PartitionFeed, after, through uint64) []protocol.Commit {
	var count uint64
	for index := range lists {
		count += lists[index].Commits.Count
	}
	first, positionCount, start := after+1, through-after, len(commits)
	isDense := positionCount <= count*maxSlotsPerCommit
	if isDense {
		m.slots = slices.Grow(m.slots[:0], int(positionCount))[:positionCount]
		m.occupied = append(m.occupied[:0], make([]uint64, positionCount/64+1)...)
	}
	for index := range lists {
		list := &lists[index].Commits
		current, offset := list.Previous, 0
		for range list.Count {
			offset = current.ReadRecord(list.Records, offset)
			switch slot := current.Position - first; {
			case slot >= positionCount:
			case isDense:
				m.slots[slot] = current.Commit
				m.occupied[slot/64] |= 1 << (slot % 64)
			default:
				commits = append(commits, current.Commit)
			}
		}
	}
	if !isDense {
		slices.SortFunc(commits[start:], func(a, b protocol.Commit) int { return cmp.Compare(a.Position, b.Position) })
		return commits[:start+len(slices.Compact(commits[start:]))]
	}
	for index, word := range m.occupied {
		for ; word != 0; word &= word - 1 {
			commits = append(commits, m.slots[index*64+bits.TrailingZeros64(word)])
		}
	}
	return commits
}
