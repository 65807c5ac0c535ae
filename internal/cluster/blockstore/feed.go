package blockstore

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/storage/divergence"
)

const (
	// fenceInterval is the least time between two lease tables.
	fenceInterval = 100 * time.Millisecond
	// maxPendingCommits is the number of unapplied commits at which the node stops polling, and refuses blocks.
	maxPendingCommits = 256 << 10
	// maxSlotsPerCommit bounds the positions of a frame that is merged by position instead of sorted.
	maxSlotsPerCommit = 32
)

// frameEnd is what takes effect once the node has applied position.
type frameEnd struct {
	position uint64
	history  historyPoint
	fences   *protocol.Fences
	// partitions holds the commits up to position.
	partitions []protocol.PartitionFeed
}

// feedFollower polls the sequencer, and queues the commits of the hosted partitions.
type feedFollower struct {
	*node
	source feedSource
	// poll is nil when none is outstanding. A resend keeps its ID, so a slow answer still counts.
	poll                  *protocol.FeedRequest
	resendAt, fencesDueAt time.Duration

	// pending lists each commit in (pendingAfter, listed] once, in order. Those that precede it come from a peer.
	pending              []protocol.Commit
	pendingAfter, listed uint64
	ends                 []frameEnd
	// head is the highest position known to be committed.
	head    uint64
	history historyPoint
	// isConfirmed is set once the sequencer has accepted history.
	isConfirmed bool

	slots    []protocol.Commit
	occupied []uint64
}

func (f *feedFollower) adoptView(previous *protocol.View) {
	if f.source.adoptView(f.view, previous, f.env.Address().Node) {
		f.resendAt = 0
		f.source.expectsResend = f.poll != nil
	}
}

// pollFeed polls early if a request waits for awaitedPosition.
func (f *feedFollower) pollFeed(awaitedPosition uint64) {
	now := f.env.Now()
	switch {
	case f.poll != nil && now >= f.resendAt:
		f.source.handleTimeout(f.view, now)
	case f.poll == nil && len(f.hosted) > 0 && len(f.pending) < maxPendingCommits && f.source.admitPoll(now, f.listed < f.head, f.listed < awaitedPosition):
		f.poll = &protocol.FeedRequest{
			ID: f.newRequestID(), After: f.listed, Partitions: f.hosted, IncludeFences: now >= f.fencesDueAt,
			Reached: f.history.reached, ReachedSpan: f.history.leader,
		}
	default:
		return
	}
	f.resendAt = now + f.source.getTimeout()
	f.env.Send(protocol.Address{Node: f.source.voter, Actor: protocol.ActorSequencer}, f.poll)
}

// handleNotLeader leaves a source that cannot serve the feed after a delay, which keeps the search from spinning.
func (f *feedFollower) handleNotLeader(from protocol.NodeID) {
	if from == f.source.voter {
		f.resendAt = min(f.resendAt, f.env.Now()+max(machine.TickInterval, f.source.getInterval()))
	}
}

// handleHeadReply detects lost commits while the head is below them.
func (f *feedFollower) handleHeadReply(reply *protocol.HeadReply) {
	if polledAfter := reply.ID; reply.Head < min(polledAfter, f.listed) {
		f.stopDivergentNode(polledAfter, reply.Head)
	}
}

// stopDivergentNode stops this and every later start of the node.
func (n *node) stopDivergentNode(position, head uint64) {
	cause := fmt.Errorf("history diverges: this node followed commits up to position %d that the sequencer no longer has; its head is %d", position, head)
	n.failNode(divergence.Record(n.config.FS, n.config.Directory, cause))
}

func (f *feedFollower) handleFrame(from protocol.NodeID, frame *protocol.FeedFrame) {
	if f.poll == nil || f.poll.ID != frame.ID {
		return
	}
	if frame.IsDivergent {
		f.stopDivergentNode(f.poll.Reached.Position, frame.Head)
		return
	}
	// A voter that is further behind cannot know of a contradiction.
	f.isConfirmed = f.isConfirmed || frame.Head >= f.poll.Reached.Position
	f.poll, f.head = nil, max(f.head, frame.Head)
	f.source.recordFrame(f.view, from, frame, f.env.Now())
	if frame.To > frame.Head {
		return
	}
	for index := range frame.Partitions {
		if trimmed := frame.Partitions[index].Trimmed; trimmed > f.listed {
			f.pending, f.pendingAfter, f.listed = nil, trimmed, trimmed
		}
	}
	if frame.To > f.listed {
		f.mergeCommits(frame)
		f.listed = frame.To
	}
	if frame.To > f.history.reached.Position {
		f.history = historyPoint{protocol.HistoryPoint{Position: frame.To, Timestamp: frame.Timestamp}, frame.Span}
	}
	if frame.Fences != nil {
		f.fencesDueAt = f.env.Now() + fenceInterval
	}
	end := frameEnd{frame.To, f.history, frame.Fences, frame.Partitions}
	if last := len(f.ends) - 1; last >= 0 && f.ends[last].position == end.position {
		f.ends, end.fences, end.partitions = f.ends[:last], cmp.Or(end.fences, f.ends[last].fences), f.ends[last].partitions
	}
	f.ends = append(f.ends, end)
}

// mergeCommits queues the commits of frame after listed. Each partition that stores an append lists it.
func (f *feedFollower) mergeCommits(frame *protocol.FeedFrame) {
	var count uint64
	for index := range frame.Partitions {
		count += frame.Partitions[index].Commits.Count
	}
	first, positionCount, start := f.listed+1, frame.To-f.listed, len(f.pending)
	isDense := positionCount <= count*maxSlotsPerCommit
	if isDense {
		f.slots = slices.Grow(f.slots[:0], int(positionCount))[:positionCount]
		f.occupied = append(f.occupied[:0], make([]uint64, positionCount/64+1)...)
	}
	for index := range frame.Partitions {
		list := &frame.Partitions[index].Commits
		current, offset := list.Previous, 0
		for range list.Count {
			offset = current.ReadRecord(list.Records, offset)
			switch slot := current.Position - first; {
			case slot >= positionCount:
			case isDense:
				f.slots[slot] = current.Commit
				f.occupied[slot/64] |= 1 << (slot % 64)
			default:
				f.pending = append(f.pending, current.Commit)
			}
		}
	}
	if !isDense {
		slices.SortFunc(f.pending[start:], func(a, b protocol.Commit) int { return cmp.Compare(a.Position, b.Position) })
		f.pending = f.pending[:start+len(slices.Compact(f.pending[start:]))]
		return
	}
	for index, word := range f.occupied {
		for ; word != 0; word &= word - 1 {
			f.pending = append(f.pending, f.slots[index*64+bits.TrailingZeros64(word)])
		}
	}
}

// listStoringPartitions returns the hosted partitions that store the pending commit at position.
func (f *feedFollower) listStoringPartitions(position uint64) (partitions []protocol.PartitionID) {
	end := f.ends[slices.IndexFunc(f.ends, func(end frameEnd) bool { return end.position >= position })]
	for _, part := range end.partitions {
		if slices.ContainsFunc(part.Commits.Decode(), func(commit protocol.Commit) bool { return commit.Position == position }) {
			partitions = append(partitions, part.Partition)
		}
	}
	return partitions
}

// dropPending removes the commits through position.
func (f *feedFollower) dropPending(position uint64) {
	count, _ := slices.BinarySearchFunc(f.pending, position+1, func(commit protocol.Commit, position uint64) int { return cmp.Compare(commit.Position, position) })
	if 2*count >= len(f.pending) {
		f.pending = f.pending[:copy(f.pending, f.pending[count:])]
	} else {
		f.pending = f.pending[count:]
	}
}
