package blockstore

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// A group is split once it has not advanced for splitDelay, and a request has failed splitFailureCount times.
	splitDelay        = 250 * time.Millisecond
	splitFailureCount = 2
	// slowLinkRoundTrips is how long a copy awaits the reply of one set after that of another.
	slowLinkRoundTrips = 8
)

// replacement fetches an applied range again.
type replacement struct {
	*rangeFetch
	done func()
}

func (r *replacement) restartFetch(partitions protocol.PartitionSet) {
	r.rangeFetch = &rangeFetch{positionRange: positionRange{partitions, r.after, r.through}, isCopy: true, minApplied: r.minApplied}
}

// spanFetcher requests what a group lacks from peers that have applied it: a missing block, or a range that the sequencer has trimmed.
//
// No cycle of waits exists. Take the lowest position at which any group is stalled. Each partition that stores that append
// has a majority with its block. Those nodes apply it, because they split their groups from the partitions that still lack it,
// and from those whose gap would hide its commit.
type spanFetcher struct {
	transferClient
	writer   *logWriter
	prepared *preparedTable
	feed     *feedFollower
	applier  *applier
	space    *spaceMeter

	replacements []*replacement
}

func (f *spanFetcher) handleSpanReply(from protocol.NodeID, reply *protocol.SpanReply) {
	for _, g := range f.groups {
		if g.fetch != nil {
			f.handleReply(g.fetch, from, reply)
		}
	}
	for _, r := range f.replacements {
		f.handleReply(r.rangeFetch, from, reply)
	}
}

// restartRequests repeats those for which the map now names other peers than previous.
// After a new purge request it also drops the fetches that could bring failed attempts after the purge.
func (f *spanFetcher) restartRequests(previous *protocol.ClusterMap) {
	if f.view.Map.PurgeVersion != previous.PurgeVersion {
		f.committedOnlyUntil = f.env.Now() + committedOnlyDuration
		for _, g := range f.groups {
			if g.fetch != nil && g.fetch.mayHaveFailedRows {
				g.fetch = nil
			}
		}
		for _, r := range f.replacements {
			if r.mayHaveFailedRows {
				r.restartFetch(r.partitions)
			}
		}
	}
	restart := func(fetch *rangeFetch) {
		if fetch != nil && slices.ContainsFunc(listPartitions(fetch.partitions), func(id protocol.PartitionID) bool {
			return !slices.Equal(listHosts(&previous.Partitions[id]), listHosts(&f.view.Map.Partitions[id]))
		}) {
			fetch.requests, fetch.ahead = nil, nil
		}
	}
	for _, g := range f.groups {
		restart(g.fetch)
	}
	for _, r := range f.replacements {
		restart(r.rangeFetch)
	}
}

func (f *spanFetcher) fetchMissing() {
	for index := 0; index < len(f.groups); index++ {
		if g := f.groups[index]; !g.isStalled {
			g.fetch = nil
		} else if f.advanceGroup(g); f.separateFailingPartitions(g) {
			index--
		}
	}
	f.advanceReplacements()
	aheadCount := 0
	for _, g := range f.groups {
		if g.fetch != nil {
			aheadCount += len(g.fetch.ahead)
		}
	}
	for _, r := range f.replacements {
		aheadCount += len(r.ahead)
	}
	f.releasePieces(aheadCount)
}

func (f *spanFetcher) advanceGroup(g *group) {
	if g.fetch == nil || g.fetch.after != g.getApplied() {
		g.fetch = &rangeFetch{positionRange: positionRange{g.partitions, g.getApplied(), g.getApplied()}, startAt: f.env.Now() + fetchDelay}
		if f.env.Now() >= g.wholeBlocksDueAt {
			g.fetch.heldFrom = g.getApplied() + 1
		}
	}
	// A backlog admits some missing blocks, because the ones that the node has acknowledged may follow them.
	fetch, index := g.fetch, f.applier.indexer.index
	if !f.writer.admitTransfer() || index.IsBacklogged() && g.hasGap() || index.IsFull() || !f.space.canCopy(g, fetch.piece) {
		return
	}
	piece := fetch.takePiece()
	// The missing range grows while the first request is delayed, and a gap also afterwards.
	if fetch.isCopy = g.hasGap(); fetch.isCopy {
		fetch.through = max(fetch.through, g.feed.pendingAfter)
	} else if fetch.through == g.getApplied() && f.env.Now() >= fetch.startAt {
		fetch.through = f.findMissingEnd(g)
	} else if fetch.through == g.getApplied() {
		f.env.ScheduleFlush(fetch.startAt)
	}
	// The peers read the next piece while this node applies the previous one.
	if f.advanceFetch(fetch, f.feed.head); piece == nil {
		return
	}
	if g.hasGap() {
		f.dropUnusedCopies(g)
	}
	g.previousCopyAddress = f.log.GetEnd()
	f.storeBlocks(piece)
	if !f.applier.applyCommits(g, piece.Commits.Decode(), piece.Covered) {
		f.env.Probe("blockstore.omitted_block_missing")
		g.wholeBlocksDueAt = f.env.Now() + wholeBlocksPause
	}
	if fetch.after >= fetch.through && !g.hasGap() {
		if fetch.followsCopy = fetch.isPaced(); !fetch.followsCopy {
			g.fetch = nil
		}
	}
	f.env.ScheduleFlush(f.env.Now())
}

// isCopyAwaitingFlush reports whether a copy waits for a flush of the index, which needs the spans of its entries to be durable.
func (f *spanFetcher) isCopyAwaitingFlush() bool {
	return f.applier.indexer.index.IsBacklogged() && slices.ContainsFunc(f.groups, (*group).hasGap)
}

func (f *spanFetcher) storeBlocks(piece *protocol.SpanReply) {
	for _, block := range piece.Blocks {
		if _, err := f.prepared.storeBlock(block, true); err != nil {
			f.env.Logger().Error("a peer has sent an unusable block", "error", err)
		}
		f.writer.blockCount++
	}
}

// findMissingEnd returns the position before the next commit whose block is present.
func (f *spanFetcher) findMissingEnd(g *group) uint64 {
	for _, commit := range g.feed.pending {
		if block, _ := f.prepared.findRow(commit.Attempt, g.partitions, isSubset); block != nil {
			return commit.Position - 1
		}
	}
	return g.feed.listed
}

// separateFailingPartitions reports whether it has split g, so that those which no peer supplies delay no others.
func (f *spanFetcher) separateFailingPartitions(g *group) bool {
	if g.fetch == nil || f.env.Now() < g.progressedAt+splitDelay {
		return false
	}
	failing := g.fetch.findFailingPartitions(splitFailureCount)
	if failing == nil || f.mayAwaitSlowLink(g.fetch) {
		return false
	}
	// The partitions that do not store the missing append need no peer for it.
	if !g.hasGap() && f.applier.table.splitGroup(g, g.feed.findStoringPartitions()) {
		return true
	}
	// Those without a gap of their own need no copy. The peers may be waiting for a block that only this node has.
	if g.hasGap() && f.applier.table.splitGroup(g, g.feed.findTrimmedPartitions(g.getApplied())) {
		return true
	}
	if f.applier.table.splitGroup(g, failing) {
		return true
	}
	// A peer may have some of the partitions further than others.
	return len(g.fetch.requests) > 1 && f.applier.table.splitGroup(g, g.fetch.requests[0].request.Partitions)
}

// mayAwaitSlowLink reports whether each failing request of a copy awaits the reply of a running peer. Its timeouts
// then prove nothing, and after a split each part would copy and log the appends that they share.
func (f *spanFetcher) mayAwaitSlowLink(fetch *rangeFetch) bool {
	isAwaited := func(peer peerAttempt) bool {
		node := f.view.Map.FindNode(peer.id)
		return peer.isAwaited && node != nil && !node.Down
	}
	// The reply of another set shows how slow the link is.
	timeout := noProgressTimeout
	if slices.ContainsFunc(fetch.requests, func(set *setRequest) bool { return set.reply != nil }) {
		timeout = min(timeout, slowLinkRoundTrips*f.roundTrip)
	}
	return fetch.isCopy && f.env.Now() < fetch.plannedAt+timeout && !slices.ContainsFunc(fetch.requests, func(set *setRequest) bool {
		return set.isFailing(splitFailureCount) && !slices.ContainsFunc(set.peers, isAwaited)
	})
}

// replaceRange fetches the applied positions (after, through] of partitions again, for as long as it takes. Both must end an append.
// The new spans supersede the old ones in the directory, and the index does not change. done is called when the last
// one is in the directory, possibly before it is durable, or when all partitions have moved away.
func (f *spanFetcher) replaceRange(partitions protocol.PartitionSet, after, through uint64, done func()) *replacement {
	added := &replacement{&rangeFetch{positionRange: positionRange{partitions, after, through}, isCopy: true, minApplied: f.erasures.lastTombstone}, done}
	f.replacements = append(f.replacements, added)
	return added
}

// cancelReplacement keeps the pieces that have arrived, and does not call done.
func (f *spanFetcher) cancelReplacement(canceled *replacement) {
	f.replacements = slices.DeleteFunc(f.replacements, func(r *replacement) bool { return r == canceled })
}

func (f *spanFetcher) advanceReplacements() {
	for index := 0; index < len(f.replacements); index++ {
		r := f.replacements[index]
		if !isSubset(r.partitions, f.hosted) {
			r.restartFetch(intersectSets(r.partitions, f.hosted))
		}
		if r.piece != nil && f.writer.admitTransfer() {
			f.replacePiece(r.partitions, r.takePiece())
		}
		if r.partitions != nil && r.after < r.through {
			f.advanceFetch(r.rangeFetch, 0)
			continue
		}
		f.replacements = slices.Delete(f.replacements, index, index+1)
		index--
		r.done()
	}
}

// replacePiece logs the blocks of piece, and adds the runs that supersede the earlier ones of its range.
func (f *spanFetcher) replacePiece(partitions protocol.PartitionSet, piece *protocol.SpanReply) {
	// A partition that has left and returned meanwhile has not applied the range.
	if f.getApplied(partitions) < piece.Covered {
		return
	}
	// The prepared table may list the same rows at their old addresses.
	copies := preparedTable{node: f.node, leases: map[protocol.LeaseID]*leaseBlocks{}}
	for _, block := range piece.Blocks {
		if _, err := copies.storeBlock(block, true); err != nil {
			f.failNode(err)
			return
		}
		f.writer.blockCount++
	}
	f.applier.directory.supersedeRange(positionRange{partitions, piece.After, piece.Covered})
	target := f.applier.directory.openChain(partitions, piece.After, piece.Covered)
	for commits := piece.Commits.Decode(); len(commits) > 0; {
		block, rowIndex := copies.findRow(commits[0].Attempt, partitions, isSubset)
		commits = commits[len(f.applier.addRun(target, block, rowIndex, commits)):]
	}
	f.applier.directory.advanceChain(target, piece.Covered)
	f.applier.directory.dropSupersededChains(positionRange{partitions, piece.After, piece.Covered})
}
