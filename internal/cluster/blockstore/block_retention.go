package blockstore

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// A prepared block is logged again once the log has grown by retentionFactor times a segment and all prepared blocks.
	retentionFactor = 4
	// maxRelogBytes ends one step after the block that reaches it.
	maxRelogBytes = 4 << 20
)

// blockRetainer keeps the prepared blocks near the end of the log. A group that is stalled or has a gap applies no fence,
// so its blocks would otherwise hold back the checkpoint, and a restart would load all that has followed them.
type blockRetainer struct {
	*node
	prepared *preparedTable
	writer   *logWriter
	// extendPurges keeps a purge from ending before the new copy of a block that it has waited for.
	extendPurges func()

	// checkedLogEnd is where the log ended when no block was old.
	checkedLogEnd uint64
	isReading     bool
}

// listOldBlocks returns them in order of address, except copies, which it drops.
func (r *blockRetainer) listOldBlocks() (blocks []*preparedBlock) {
	distance := uint64(r.config.SegmentBytes)
	for _, lease := range r.prepared.leases {
		for _, block := range lease.blocks {
			blocks, distance = append(blocks, block), distance+uint64(block.extent.length)
		}
	}
	// The addresses that a start has skipped do not count.
	isOld := func(block *preparedBlock) bool {
		return max(block.extent.address, r.log.GetStartAddress())+retentionFactor*distance < r.log.GetEnd()
	}
	blocks = slices.DeleteFunc(blocks, func(block *preparedBlock) bool { return block.isCopy || !isOld(block) })
	r.prepared.dropBlocks(func(block *preparedBlock) bool { return block.isCopy && isOld(block) })
	slices.SortFunc(blocks, func(a, b *preparedBlock) int { return cmp.Compare(a.extent.address, b.extent.address) })
	return blocks
}

func (r *blockRetainer) relogOldBlocks() {
	if r.isReading || r.log.GetEnd() < r.checkedLogEnd+uint64(r.config.SegmentBytes) || r.writer.isDiskFull() || r.writer.isBacklogged() {
		return
	}
	var extents []logExtent
	blocks, byteCount := r.listOldBlocks(), 0
	for ; len(extents) < len(blocks) && byteCount < maxRelogBytes; byteCount += int(extents[len(extents)-1].length) {
		extents = append(extents, blocks[len(extents)].extent)
	}
	if extents == nil {
		r.checkedLogEnd = r.log.GetEnd()
		return
	}
	log, payloads := r.log.NewSnapshot(), make([][]byte, len(extents))
	r.isReading = true
	r.env.RunInBackground(func() {
		for index, extent := range extents {
			payloads[index], _ = extent.readPayload(log) // An unreadable block stays where it is.
		}
	}, func() {
		r.isReading = false
		for index, payload := range payloads {
			if block := blocks[index]; payload == nil {
				r.checkedLogEnd = r.log.GetEnd()
			} else if block.extent == extents[index] && r.prepared.containsBlock(block) {
				r.env.Probe("blockstore.block_logged_again")
				block.extent, r.writer.isRequested = r.appendEntry(kindBlock, payload), true
				r.extendPurges()
			}
		}
	})
}

func (t *preparedTable) containsBlock(block *preparedBlock) bool {
	lease := t.leases[protocol.LeaseID(block.Lease)]
	return lease != nil && slices.Contains(lease.blocks, block)
}
