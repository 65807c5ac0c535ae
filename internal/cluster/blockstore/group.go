package blockstore

import (
	"math"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// group is a set of hosted partitions that apply the feed in lockstep. A node normally has one.
// Partitions that arrive, leave or cannot advance form further groups, until they can be merged again.
type group struct {
	partitions protocol.PartitionSet
	// isReplica is false for learners and outgoing replicas, to which lanes send no blocks.
	isReplica bool
	// isCaughtUp is set once the group has durably applied the position required.
	isCaughtUp bool
	required   uint64

	// chain ends at the applied position.
	chain *chain
	feed  feedCursor
	// fences are those that the group has applied last. It has applied every fenced attempt that committed.
	fences protocol.LeaseFences
	// retainedEnd bounds the addresses of the blocks that stay prepared until fences cover them. It is above each acknowledged one.
	retainedEnd uint64

	// isStalled is set while the next commit needs a block, or the feed a range, that the node lacks.
	isStalled bool
	// progressedAt is the latest time at which the group advanced, or was not stalled, and progressedRowCount is storedRowCount as of then.
	progressedAt       time.Duration
	progressedRowCount int
	// fetch is nil unless the group is stalled.
	fetch *rangeFetch
	// previousCopyAddress is where the blocks of the latest fetched range start. The next one may repeat some of them.
	previousCopyAddress uint64
	// No fetch asks for whole blocks before wholeBlocksDueAt.
	wholeBlocksDueAt, mergeAt time.Duration
}

func (g *group) getApplied() uint64 { return g.chain.open.through }

// hasGap reports whether the sequencer has trimmed commits that the group has not applied.
func (g *group) hasGap() bool { return g.getApplied() < g.feed.pendingAfter }

// getApplied returns the lowest applied position of partitions, or 0 if one of them is not hosted.
func (n *node) getApplied(partitions protocol.PartitionSet) uint64 {
	if !isSubset(partitions, n.hosted) {
		return 0
	}
	applied := uint64(math.MaxUint64)
	for _, g := range n.groups {
		if hasIntersection(g.partitions, partitions) {
			applied = min(applied, g.getApplied())
		}
	}
	return applied
}

// isAligned reports whether all of partitions have the same applied position.
func (n *node) isAligned(partitions protocol.PartitionSet) bool {
	applied := n.getApplied(partitions)
	for _, g := range n.groups {
		if hasIntersection(g.partitions, partitions) && g.getApplied() != applied {
			return false
		}
	}
	return true
}

// canAnswer reports whether a request for partitions at position is worth its wait.
func (n *node) canAnswer(partitions protocol.PartitionSet, position uint64) bool {
	for _, g := range n.groups {
		// Only acknowledgments need durable commits. On a full disk they stay in memory.
		if hasIntersection(g.partitions, partitions) && (!g.isCaughtUp && g.getApplied() < g.required || position > g.getApplied() && g.hasGap()) {
			return false
		}
	}
	return n.isHistoryConfirmed && isSubset(partitions, n.hosted) && !hasIntersection(partitions, n.uncompared)
}

func (n *node) recordProgress(g *group) {
	g.progressedAt, g.progressedRowCount = n.env.Now(), n.storedRowCount
}

// isRetaining reports whether g keeps new blocks until it has applied their commits. The limits bound the memory of a stalled group.
func (n *node) isRetaining(g *group) bool {
	return !g.hasGap() && len(g.feed.pending) < n.config.MaxPendingCommits && (!g.isStalled || n.storedRowCount-g.progressedRowCount < n.config.MaxPendingCommits)
}

// isCurrent reports whether the node's acknowledgments may count for g.
func (n *node) isCurrent(g *group) bool {
	return n.isHistoryConfirmed && g.isCaughtUp && n.isRetaining(g)
}

// getAcknowledging returns the partitions for which an acknowledgment counts. They retain all blocks that are prepared now.
func (n *node) getAcknowledging() (partitions protocol.PartitionSet) {
	for _, g := range n.groups {
		if !g.isReplica || !n.isCurrent(g) {
			continue
		}
		if g.retainedEnd = n.log.GetEnd(); partitions == nil {
			partitions = g.partitions
		} else {
			partitions = uniteSets(partitions, g.partitions)
		}
	}
	if n.uncompared != nil {
		return subtractSets(partitions, n.uncompared)
	}
	return partitions
}
