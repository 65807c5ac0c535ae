package blockstore

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// The rows of a block commit at different times while any replica set is slow, and so belong to several pieces. Rebuilding
// blocks for each piece would double a peer's work. So a peer with the same partitions sends each block once, as it is, and the group keeps it.
// If the group lacks an omitted block after all, it applies the commits before that one and fetches again. See journal/zone-outage.md.

const (
	// A request declares the blocks of the heldPieceCount previous pieces as held.
	// A block stays for retainedPieceCount pieces after its latest run, since the length of a piece is an estimate.
	heldPieceCount, retainedPieceCount = 8, 24
	// A row counts as refused unless it commits within heldPieceCount pieces of its block's, or within minNearPositions.
	minNearPositions = 1024
	// wholeBlocksPause follows a missing block. The peers then differ in their blocks, or one rebuilds them.
	wholeBlocksPause = 10 * time.Second
)

// getHeldFrom returns protocol.SpanRequest.HeldFrom for the piece that follows after.
func (f *rangeFetch) getHeldFrom(after uint64) uint64 {
	if f.heldFrom == 0 {
		return 0
	}
	return max(f.heldFrom, after+1-min(after, heldPieceCount*f.positionCount))
}

// dropUnusedCopies is for a gap, during which no fence takes effect.
func (f *spanFetcher) dropUnusedCopies(g *group) {
	retainedWeight := uint64(retainedPieceCount * f.maxBytes)
	f.prepared.dropBlocks(func(block *preparedBlock) bool {
		isUnused := block.extent.address < g.previousCopyAddress && block.usedAtCopiedWeight+retainedWeight < f.prepared.copiedWeight
		return block.isCopy && isUnused && hasIntersection(block.Partitions, g.partitions)
	})
}

// readWholeBlocks answers request from the blocks as they are stored. It returns nil if one covers other partitions than filter,
// or if refused rows take too much of them.
func (r *rangeReader) readWholeBlocks(filter partitionFilter, request *protocol.SpanRequest, maxBytes int) (*protocol.SpanReply, error) {
	held := map[logExtent]bool{}
	if request.HeldFrom <= request.After {
		earlier := rangeReader{directoryState: r.directoryState, log: r.log, after: request.HeldFrom - 1, through: request.After}
		// A failure only causes repeated blocks.
		_ = earlier.visitListedRuns(func(listed *run) (bool, error) {
			held[listed.block] = held[listed.block] || listed.getFirstPosition() >= request.HeldFrom
			return true, nil
		})
	}
	reply, err := r.readSpans(filter, request.Through, maxBytes, held)
	if err != nil {
		return nil, err
	}
	blocks, err := decodeBlocks(reply)
	if err != nil || !filter.isCoveredExactly(blocks) {
		return nil, err
	}
	if r.markCommittedRows(blocks, reply.Covered); hasHeavyUnusedRows(blocks) {
		return nil, nil
	}
	return reply, verifyChunks(blocks)
}

// markCommittedRows marks the rows of blocks that have committed in or near the piece that ends at covered. It reads no block.
func (r *rangeReader) markCommittedRows(blocks []*peerBlock, covered uint64) {
	byID, unusedCount := make(map[uint32]*peerBlock, len(blocks)), 0
	for _, block := range blocks {
		byID[getBlockID(&block.Columns)], unusedCount = block, unusedCount+len(block.Rows)
	}
	distance := max(heldPieceCount*(covered-r.after), minNearPositions)
	near := rangeReader{directoryState: r.directoryState, log: r.log, after: r.after - min(r.after, distance), through: min(covered+distance, r.open.through)}
	// A failure only causes a rebuild.
	_ = near.visitListedRuns(func(listed *run) (bool, error) {
		if block := byID[listed.blockID]; block != nil {
			rows, _ := listed.decodeRows(r.rows, len(block.Rows))
			for _, row := range rows {
				block.markUsedRow(row.index)
			}
			r.rows, unusedCount = rows, unusedCount-len(rows)
		}
		return unusedCount > 0, nil
	})
}

func (f partitionFilter) isCoveredExactly(blocks []*peerBlock) bool {
	return !slices.ContainsFunc(blocks, func(block *peerBlock) bool { return !areSetsEqual(block.Partitions, f.partitions) })
}

// verifyWholeBlocks replaces mergeReplies for a reply that may omit blocks.
func (f partitionFilter) verifyWholeBlocks(replies []*protocol.SpanReply) (*protocol.SpanReply, error) {
	blocks, err := decodeBlocks(replies[0])
	if err != nil {
		return nil, err
	}
	if !f.isCoveredExactly(blocks) {
		return nil, fmt.Errorf("a block covers other partitions than %v: %w", listPartitions(f.partitions), format.ErrCorrupt)
	}
	return replies[0], verifyChunks(blocks)
}
