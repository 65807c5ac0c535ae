package blockstore

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// The dropped blocks that are kept for reuse take 1/spareMemoryDivisor of Config.MemoryBytes, or minSpareBytes.
const (
	spareMemoryDivisor = 32
	minSpareBytes      = 1 << 20
)

// preparedBlock is a logged block with a row that may still commit.
type preparedBlock struct {
	format.Columns
	extent logExtent
	// firstAddress is that of extent before the block was logged again.
	firstAddress uint64
	// isCopy is set for a block from a peer that the node has not acknowledged, and so may drop.
	isCopy bool
	// appliedRowCount counts a row once for each group.
	appliedRowCount int
	storedAt        time.Duration
	// usedAtCopiedWeight is preparedTable.copiedWeight at the latest run, or 0.
	usedAtCopiedWeight uint64
}

func (b *preparedBlock) estimateMemory() int64 {
	const fixedBytes = 512
	return int64(fixedBytes + decodedRowBytes*cap(b.Rows) + decodedEventBytes*cap(b.Events) + format.FingerprintBytes*cap(b.Tags))
}

func (b *preparedBlock) getFirstSequence() uint64 { return b.Rows[0].Sequence }

func (b *preparedBlock) getLastSequence() uint64 { return b.Rows[len(b.Rows)-1].Sequence }

func (b *preparedBlock) findRow(sequence uint64) (index int, found bool) {
	if sequence > b.getLastSequence() {
		return 0, false
	}
	index = sort.Search(len(b.Rows), func(index int) bool { return b.Rows[index].Sequence >= sequence })
	return index, b.Rows[index].Sequence == sequence
}

// leaseBlocks is sorted by first sequence. Their ranges may overlap.
type leaseBlocks struct {
	blocks []*preparedBlock
	// isActive is set if the lease has added a block since the latest fences.
	isActive bool
}

// preparedTable holds the decoded columns of each block until all its rows are fenced.
type preparedTable struct {
	*node
	leases map[protocol.LeaseID]*leaseBlocks
	// fences are the latest that any group has applied.
	fences     protocol.LeaseFences
	spares     []*preparedBlock
	spareBytes int64
	// copiedWeight sums the weights of all blocks from peers.
	copiedWeight uint64
	// rowCount omits the blocks that are fenced, which only a group that lags retains.
	rowCount         int
	activeLeaseCount int
	leaseCountDueAt  time.Duration
}

// decodeBlock returns an entry for the table, which has no extent yet.
func (t *preparedTable) decodeBlock(encoded format.Block) (*preparedBlock, error) {
	var block *preparedBlock
	if last := len(t.spares) - 1; last >= 0 {
		block, t.spares = t.spares[last], t.spares[:last]
		t.spareBytes -= block.estimateMemory()
	} else {
		block = new(preparedBlock)
	}
	if err := encoded.Decode(&block.Columns); err != nil {
		return nil, err
	}
	if err := t.view.Map.Hasher.DeriveTags(encoded, &block.Columns); err != nil {
		return nil, err
	}
	if len(block.Rows) == 0 {
		return nil, fmt.Errorf("block of lease %d has no rows", block.Lease)
	}
	block.appliedRowCount, block.storedAt, block.usedAtCopiedWeight = 0, t.env.Now(), 0
	return block, nil
}

// storeBlock logs encoded, unless it is logged already, or is fenced and no copy. It returns the log address from which the block is durable.
func (t *preparedTable) storeBlock(encoded format.Block, isCopy bool) (logEnd uint64, err error) {
	block, err := t.decodeBlock(encoded)
	if err != nil {
		return 0, err
	}
	if !isCopy && isFenced(block, &t.fences) {
		t.env.Probe("blockstore.block_after_fence")
		return 0, nil
	}
	if lease := t.leases[protocol.LeaseID(block.Lease)]; lease != nil {
		for index := lease.countThrough(block.getFirstSequence()) - 1; index >= 0 && lease.blocks[index].getFirstSequence() == block.getFirstSequence(); index-- {
			if stored := lease.blocks[index]; isSubset(block.Partitions, stored.Partitions) &&
				slices.EqualFunc(stored.Rows, block.Rows, func(a, b format.Row) bool { return a.Sequence == b.Sequence && (!a.IsRemoved || b.IsRemoved) }) {
				t.env.Probe("blockstore.block_repeated")
				stored.isCopy = stored.isCopy && isCopy
				return stored.extent.getEnd(), nil
			}
		}
	}
	// Without a peer, the tags let the index continue behind a damaged payload.
	if t.hasPeers(block.Partitions) {
		encoded = encoded.TrimTags(&block.Columns)
	}
	block.extent, block.isCopy = t.appendEntry(kindBlock, encoded), isCopy
	if t.insertBlock(block); isCopy {
		t.copiedWeight += uint64(weighBlock(encoded, &block.Columns))
	} else {
		t.storedRowCount += len(block.Rows)
	}
	t.sizeCounter.addBlock(encoded, &block.Columns, t.view.Map.Hasher)
	return block.extent.getEnd(), nil
}

// hasPeers reports whether each of partitions has several replicas.
func (n *node) hasPeers(partitions protocol.PartitionSet) bool {
	for id := range iteratePartitions(partitions) {
		if int(id) >= len(n.view.Map.Partitions) || len(n.view.Map.Partitions[id].Replicas) < 2 {
			return false
		}
	}
	return true
}

// countThrough counts the blocks that start at or before sequence.
func (l *leaseBlocks) countThrough(sequence uint64) int {
	return sort.Search(len(l.blocks), func(index int) bool { return l.blocks[index].getFirstSequence() > sequence })
}

func (t *preparedTable) insertBlock(block *preparedBlock) {
	block.firstAddress = block.extent.address
	lease := t.leases[protocol.LeaseID(block.Lease)]
	if lease == nil {
		lease = new(leaseBlocks)
		t.leases[protocol.LeaseID(block.Lease)] = lease
	}
	lease.blocks, lease.isActive = slices.Insert(lease.blocks, lease.countThrough(block.getFirstSequence()), block), true
	t.rowCount += t.countUnfencedRows(block)
}

func (t *preparedTable) countUnfencedRows(block *preparedBlock) int {
	if isFenced(block, &t.fences) {
		return 0
	}
	return len(block.Rows)
}

// findRow returns a block with attempt, for which isMatch(partitions, block.Partitions) holds, or nil.
func (t *preparedTable) findRow(attempt protocol.AttemptID, partitions protocol.PartitionSet, isMatch func(a, b protocol.PartitionSet) bool) (block *preparedBlock, rowIndex int) {
	if lease := t.leases[attempt.Lease]; lease != nil {
		for _, block := range slices.Backward(lease.blocks[:lease.countThrough(attempt.Sequence)]) {
			if rowIndex, found := block.findRow(attempt.Sequence); found && !block.Rows[rowIndex].IsRemoved && isMatch(partitions, block.Partitions) {
				return block, rowIndex
			}
		}
	}
	return nil, 0
}

// isFenced reports whether all attempts of block are below their watermark.
func isFenced(block *preparedBlock, fences *protocol.LeaseFences) bool {
	index, found := slices.BinarySearchFunc(fences.Leases, protocol.LeaseID(block.Lease), func(fence protocol.LeaseFence, lease protocol.LeaseID) int {
		return cmp.Compare(fence.Lease, lease)
	})
	if found {
		return block.getLastSequence() < fences.Leases[index].Watermark
	}
	return block.Lease <= fences.Index
}

// applyFences takes those that a group has applied, and drops the blocks that no group needs any more.
func (t *preparedTable) applyFences(fences *protocol.LeaseFences) {
	if fences.Index >= t.fences.Index {
		t.fences = *fences
	}
	if t.isDue(&t.leaseCountDueAt, fenceInterval*3/4) {
		t.activeLeaseCount = 0
		for _, lease := range t.leases {
			if lease.isActive {
				t.activeLeaseCount++
			}
			lease.isActive = false
		}
	}
	hasDroppedRows := false
	t.dropBlocks(func(block *preparedBlock) bool {
		isSettled := isFenced(block, &t.fences) && !slices.ContainsFunc(t.groups, func(g *group) bool {
			return hasIntersection(g.partitions, block.Partitions) && !isFenced(block, &g.fences) && (block.isCopy || block.firstAddress < g.retainedEnd || t.isRetaining(g))
		})
		hasDroppedRows = hasDroppedRows || isSettled && !block.isCopy && block.appliedRowCount < len(block.Rows)
		return isSettled
	})
	if hasDroppedRows {
		t.env.Probe("blockstore.fence_dropped_rows")
	}
}

// countInDoubtRows counts those that are neither applied nor fenced, and returns the age of the oldest.
func (t *preparedTable) countInDoubtRows() (count int, maxAge time.Duration) {
	for _, lease := range t.leases {
		for _, block := range lease.blocks {
			if rowCount := t.countUnfencedRows(block) - block.appliedRowCount; rowCount > 0 && !block.isCopy {
				count, maxAge = count+rowCount, max(maxAge, t.env.Now()-block.storedAt)
			}
		}
	}
	return count, maxAge
}

func (t *preparedTable) dropBlocks(shouldDrop func(*preparedBlock) bool) {
	t.rowCount = 0
	// The order of this loop decides only which memory is reused.
	for id, lease := range t.leases {
		lease.blocks = slices.DeleteFunc(lease.blocks, func(block *preparedBlock) bool {
			if !shouldDrop(block) {
				t.rowCount += t.countUnfencedRows(block)
				return false
			}
			if byteCount := t.spareBytes + block.estimateMemory(); byteCount <= max(t.config.MemoryBytes/spareMemoryDivisor, minSpareBytes) {
				t.spares, t.spareBytes = append(t.spares, block), byteCount
			}
			return true
		})
		if len(lease.blocks) == 0 {
			delete(t.leases, id)
		}
	}
}

// getFirstAddress returns the lowest address of a block in the table, or the end of the log.
func (t *preparedTable) getFirstAddress() uint64 {
	address := t.log.GetEnd()
	for _, lease := range t.leases {
		for _, block := range lease.blocks {
			address = min(address, block.extent.address)
		}
	}
	return address
}

func (t *preparedTable) hasBlockIn(addresses recordlog.AddressRange) bool {
	for _, lease := range t.leases {
		if slices.ContainsFunc(lease.blocks, func(block *preparedBlock) bool { return block.extent.getAddresses().Overlaps(addresses) }) {
			return true
		}
	}
	return false
}
