package blockstore

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// fetchDelay lets a block arrive that the other two replicas have acknowledged first. It also follows an empty reply.
	fetchDelay   = 10 * time.Millisecond
	fetchTimeout = 500 * time.Millisecond
)

// replicaSet is the hosted partitions that have the same replicas.
type replicaSet struct {
	peers      []protocol.NodeID
	partitions protocol.PartitionSet
}

// setFetch is the request for one replica set. reply is nil until one has made progress.
type setFetch struct {
	replicaSet
	request  *protocol.SpanRequest
	reply    *protocol.SpanReply
	resendAt time.Duration
}

// spanFetcher requests what the node lacks from peers that have applied it: a missing block, or a range
// that the sequencer has trimmed. It needs one peer of each replica set.
//
// No cycle of waits exists. Take the lowest position at which any node is stalled. Each set that stores
// that append has a majority with its block, which therefore applies it. Other sets may be stalled there
// entirely, so after a failure the node asks for that append alone, and only the sets that store it.
type spanFetcher struct {
	*node
	writer   *logWriter
	prepared *preparedTable
	feed     *feedFollower
	applier  *applier

	// fetches is nil until startAt, while the node is stalled at the position stalledAt.
	fetches    []setFetch
	startAt    time.Duration
	stalledAt  uint64
	wasStalled bool
	// isNarrow is set if fetches ask for one append.
	isNarrow bool
	// peerCursor advances with each failure.
	peerCursor       int
	transferredBytes uint64
	// previousReplyAddress is where the blocks of the latest reply start. The next reply may repeat some of them.
	previousReplyAddress uint64
}

func (f *spanFetcher) fetchMissing() {
	now, applied := f.env.Now(), f.applier.directory.applied
	if !f.applier.isStalled {
		f.wasStalled, f.fetches = false, nil
		return
	}
	if !f.wasStalled || f.stalledAt != applied {
		f.wasStalled, f.stalledAt, f.fetches, f.startAt = true, applied, nil, now+fetchDelay
	}
	if now < f.startAt || f.writer.isBacklogged() || f.writer.isOutOfSpace {
		f.env.ScheduleFlush(max(f.startAt, now+fetchDelay/2))
		return
	}
	isLate := func(fetch setFetch) bool { return fetch.reply == nil && now >= fetch.resendAt }
	if f.fetches == nil {
		f.planFetches(f.listSets(), f.findMissingEnd(), false)
	} else if slices.ContainsFunc(f.fetches, isLate) {
		if f.peerCursor++; len(f.fetches) > 1 && !f.isNarrow && !f.applier.hasGap() {
			f.planNarrowFetches()
		}
	}
	for index := range f.fetches {
		if fetch := &f.fetches[index]; isLate(*fetch) && len(fetch.peers) > 0 {
			f.env.Probe("blockstore.span_requested")
			fetch.resendAt = now + fetchTimeout
			f.env.Send(protocol.Address{Node: f.choosePeer(fetch.peers), Actor: protocol.ActorReplica}, fetch.request)
		}
	}
}

func (f *spanFetcher) planFetches(sets []replicaSet, through uint64, isNarrow bool) {
	f.fetches, f.isNarrow = nil, isNarrow
	for _, set := range sets {
		request := &protocol.SpanRequest{ID: f.newRequestID(), After: f.stalledAt, Through: through, Partitions: set.partitions}
		f.fetches = append(f.fetches, setFetch{replicaSet: set, request: request})
	}
}

func (f *spanFetcher) planNarrowFetches() {
	f.env.Probe("blockstore.fetch_narrowed")
	storing, through := f.feed.listStoringPartitions(f.feed.pending[0].Position), f.feed.listed
	if len(f.feed.pending) > 1 {
		through = f.feed.pending[1].Position - 1
	}
	f.planFetches(slices.DeleteFunc(f.listSets(), func(set replicaSet) bool { return !slices.ContainsFunc(storing, set.partitions.Contains) }), through, true)
}

// findMissingEnd returns the last position of the gap, or else the one before the next commit whose block is present.
func (f *spanFetcher) findMissingEnd() uint64 {
	if f.applier.hasGap() {
		return f.feed.pendingAfter
	}
	for _, commit := range f.feed.pending {
		if block, _ := f.prepared.findRow(commit.Attempt); block != nil {
			return commit.Position - 1
		}
	}
	return f.feed.listed
}

func (f *spanFetcher) listSets() (sets []replicaSet) {
	for _, id := range f.listHosted() {
		peers := slices.DeleteFunc(slices.Sorted(slices.Values(f.view.Map.Partitions[id].Replicas)), func(peer protocol.NodeID) bool { return peer == f.env.Address().Node })
		index := slices.IndexFunc(sets, func(set replicaSet) bool { return slices.Equal(set.peers, peers) })
		if index < 0 {
			index, sets = len(sets), append(sets, replicaSet{peers: peers})
		}
		sets[index].partitions.Add(id)
	}
	return sets
}

// choosePeer returns one that is marked down only if all are.
func (f *spanFetcher) choosePeer(peers []protocol.NodeID) protocol.NodeID {
	for offset := range peers {
		if node := f.view.Map.FindNode(peers[(f.peerCursor+offset)%len(peers)]); node != nil && !node.Down {
			return node.ID
		}
	}
	return peers[f.peerCursor%len(peers)]
}

func (f *spanFetcher) handleReply(reply *protocol.SpanReply) {
	index := slices.IndexFunc(f.fetches, func(fetch setFetch) bool { return fetch.request.ID == reply.ID })
	if index < 0 || reply.After != f.applier.directory.applied {
		return
	}
	if reply.Covered <= reply.After {
		f.fetches[index].resendAt = f.env.Now() + fetchDelay
		return
	}
	f.fetches[index].reply = reply
	var replies []*protocol.SpanReply
	for _, fetch := range f.fetches {
		if replies = append(replies, fetch.reply); fetch.reply == nil {
			return
		}
	}
	f.startAt = f.env.Now()
	if err := f.applyReplies(replies); err != nil {
		f.env.Logger().Error("a peer has sent an unusable block", "error", err)
		f.peerCursor, f.startAt = f.peerCursor+1, f.env.Now()+fetchDelay
	}
	f.stalledAt, f.fetches = f.applier.directory.applied, nil
}

func (f *spanFetcher) applyReplies(replies []*protocol.SpanReply) error {
	for _, reply := range replies {
		for _, block := range reply.Blocks {
			f.transferredBytes += uint64(len(block))
		}
	}
	merged, err := f.mergeReplies(replies)
	if err != nil {
		return err
	}
	if f.applier.hasGap() {
		// No fence takes effect during a gap.
		f.prepared.dropBlocks(func(block *preparedBlock) bool { return block.isCopy && block.extent.address < f.previousReplyAddress })
	}
	f.previousReplyAddress = f.log.GetEnd()
	for _, block := range merged.Blocks {
		if _, err := f.prepared.storeBlock(block, true); err != nil {
			return err
		}
		f.writer.blockCount++
	}
	f.applier.applyCommits(merged.Commits.Decode(), merged.Covered)
	return nil
}
