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

// spanFetcher requests what the node lacks from a peer that has applied it: a missing block, or a range that
// the sequencer has trimmed. A majority has the first missing block of any node, and applies it, so no cycle of waits exists.
type spanFetcher struct {
	*node
	writer   *logWriter
	prepared *preparedTable
	feed     *feedFollower
	applier  *applier

	// request is nil unless one is outstanding.
	request *protocol.SpanRequest
	// dueAt is the time of the next request, while the node is stalled at the position stalledAt.
	dueAt            time.Duration
	stalledAt        uint64
	wasStalled       bool
	peerCursor       int
	transferredBytes uint64
	// previousReplyAddress is where the blocks of the latest reply start. The next reply may repeat some of them.
	previousReplyAddress uint64
}

func (f *spanFetcher) fetchMissing() {
	now, applied := f.env.Now(), f.applier.directory.applied
	if !f.applier.isStalled {
		f.wasStalled = false
		return
	}
	if !f.wasStalled || f.stalledAt != applied {
		f.wasStalled, f.stalledAt, f.request, f.dueAt = true, applied, nil, now+fetchDelay
	}
	if now < f.dueAt || f.writer.isBacklogged() || f.writer.isOutOfSpace {
		f.env.ScheduleFlush(max(f.dueAt, now+fetchDelay/2))
		return
	}
	if f.request != nil {
		f.peerCursor++
	}
	if peers := f.listPeers(); len(peers) > 0 {
		f.env.Probe("blockstore.span_requested")
		f.request, f.dueAt = &protocol.SpanRequest{ID: f.newRequestID(), After: applied, Through: f.findMissingEnd(), Partitions: f.hosted}, now+fetchTimeout
		f.env.Send(protocol.Address{Node: peers[f.peerCursor%len(peers)], Actor: protocol.ActorReplica}, f.request)
	}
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

// listPeers returns the other nodes that host all partitions of this one. Those that are marked down remain only if all are.
func (f *spanFetcher) listPeers() []protocol.NodeID {
	hosted, clusterMap := f.listHosted(), f.view.Map
	peers := slices.DeleteFunc(slices.Clone(clusterMap.Partitions[hosted[0]].Replicas), func(peer protocol.NodeID) bool {
		return peer == f.env.Address().Node ||
			slices.ContainsFunc(hosted, func(id protocol.PartitionID) bool { return !slices.Contains(clusterMap.Partitions[id].Replicas, peer) })
	})
	running := slices.DeleteFunc(slices.Clone(peers), func(peer protocol.NodeID) bool {
		node := clusterMap.FindNode(peer)
		return node == nil || node.Down
	})
	if len(running) > 0 {
		return running
	}
	return peers
}

func (f *spanFetcher) handleReply(reply *protocol.SpanReply) {
	if f.request == nil || f.request.ID != reply.ID {
		return
	}
	// The request stays outstanding without progress, so that the next one goes to another peer.
	f.dueAt = f.env.Now() + fetchDelay
	if reply.After != f.applier.directory.applied || reply.Covered <= reply.After {
		return
	}
	if f.applier.hasGap() {
		// No fence takes effect during a gap.
		f.prepared.dropBlocks(func(block *preparedBlock) bool { return block.isCopy && block.extent.address < f.previousReplyAddress })
	}
	f.previousReplyAddress = f.log.GetEnd()
	for _, block := range reply.Blocks {
		if _, err := f.prepared.storeBlock(block, true); err != nil {
			f.env.Logger().Error("a peer has sent an unusable block", "error", err)
			return
		}
		f.transferredBytes += uint64(len(block))
	}
	f.writer.blockCount += len(reply.Blocks)
	f.applier.applyCommits(reply.Commits.Decode(), reply.Covered)
	f.stalledAt, f.request, f.dueAt = f.applier.directory.applied, nil, f.env.Now()
}
