package blockstore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// maxMergedRows and maxMergedBytes end a rebuilt block, all of which a read without tags loads. So does
// maxMergedPositions once it has minMergedRows, or the pages of a long read would each load a sparse block again.
const (
	minMergedRows      = 32
	maxMergedPositions = 1024
	maxMergedRows      = 1024
	maxMergedBytes     = 1 << 20
)

// partitionFilter selects what a set of partitions stores. It is safe on any goroutine.
type partitionFilter struct {
	hasher     protocol.Hasher
	partitions protocol.PartitionSet
}

func (f partitionFilter) selectsName(name format.Fingerprint) bool {
	return f.partitions.Contains(f.hasher.GetPartition(protocol.Fingerprint(name)))
}

func (f partitionFilter) selectsKey(row *format.Row) bool {
	return row.HasKey && f.selectsName(row.Key)
}

func (f partitionFilter) selectsEvents(block *format.Columns, row *format.Row) bool {
	events := block.GetEvents(row)
	return len(events) > 0 && (f.partitions.Contains(protocol.PartitionID(row.Home)) ||
		slices.ContainsFunc(block.Tags[events[0].FirstTag:events[len(events)-1].TagEnd], f.selectsName) || isTombstoneRow(block, row))
}

// isTombstoneRow reports whether all partitions store row. An imported append may have a tombstone behind other events.
func isTombstoneRow(block *format.Columns, row *format.Row) bool {
	return slices.ContainsFunc(block.GetEvents(row), func(event format.Event) bool { return block.Types[event.TypeIndex].IsErasureType() })
}

func (f partitionFilter) selectsRow(block *format.Columns, row *format.Row) bool {
	return f.selectsKey(row) || f.selectsEvents(block, row)
}

// ownsEvents reports whether f has the one partition of fetched that supplies the events of row. That is its home if possible, and otherwise
// that of its least tag. Every replica of a row has its home and all its tags, so all peers agree. Each set supplies a tombstone.
func (f partitionFilter) ownsEvents(block *format.Columns, row *format.Row, fetched protocol.PartitionSet) bool {
	events := block.GetEvents(row)
	if len(events) == 0 || isTombstoneRow(block, row) {
		return true
	}
	if home := protocol.PartitionID(row.Home); fetched.Contains(home) {
		return f.partitions.Contains(home)
	}
	var least *format.Fingerprint
	all, tags := partitionFilter{f.hasher, fetched}, block.Tags[events[0].FirstTag:events[len(events)-1].TagEnd]
	for index := range tags {
		if tag := &tags[index]; all.selectsName(*tag) && (least == nil || cmp.Or(cmp.Compare(tag.High, least.High), cmp.Compare(tag.Low, least.Low)) < 0) {
			least = tag
		}
	}
	return least == nil || f.selectsName(*least)
}

// peerBlock is a block of a reply.
type peerBlock struct {
	preparedBlock
	encoded format.Block
	items   format.ItemReader
	// erasedItems replace those of encoded.
	erasedItems map[format.ItemLocation][]byte
	// isUsed is nil, or parallel to Rows. It marks those that the receiver needs.
	isUsed []bool
}

func (b *peerBlock) markUsedRow(index int) {
	if b.isUsed == nil {
		b.isUsed = make([]bool, len(b.Rows))
	}
	b.isUsed[index] = true
}

// readItem returns nil for the location 0. The result is valid until buffer is used again,
// so the decoded items of a piece, which may be thousands of times its size, are never in memory together.
func (b *peerBlock) readItem(buffer *[]byte, location format.ItemLocation) (data []byte, err error) {
	if erased, isErased := b.erasedItems[location]; isErased || location == 0 {
		return erased, nil
	}
	var item format.Item
	*buffer, item, err = b.items.AppendItem((*buffer)[:0], b.encoded, &b.Columns, location)
	return item.Data, err
}

// peerRow is the part of an append that one block has.
type peerRow struct {
	protocol.Commit
	block *peerBlock
	row   *format.Row
	// omitsEvents is set if another reply supplies them.
	omitsEvents bool
}

func (f partitionFilter) selectsEventsOfPart(part peerRow) bool {
	return !part.omitsEvents && f.selectsEvents(&part.block.Columns, part.row)
}

// mergeReplies returns one reply whose blocks cover exactly the selected partitions, and have the row of each commit. It verifies every
// chunk that it passes on, so that no damage spreads. Blocks for other sets have other parts of an append, and further appends, and are rebuilt.
func (f partitionFilter) mergeReplies(replies []*protocol.SpanReply) (*protocol.SpanReply, error) {
	return f.mergeOwnedRows(replies, nil)
}

// mergeOwnedRows is mergeReplies for a receiver that fetches all of fetched, unless that is nil. It omits the events that f does not own.
func (f partitionFilter) mergeOwnedRows(replies []*protocol.SpanReply, fetched protocol.PartitionSet) (*protocol.SpanReply, error) {
	merged := &protocol.SpanReply{After: replies[0].After, Covered: replies[0].Covered}
	for _, reply := range replies {
		merged.Covered = min(merged.Covered, reply.Covered)
	}
	var parts []peerRow
	for _, reply := range replies {
		blocks, err := decodeBlocks(reply)
		if err == nil {
			parts, err = appendRows(parts, reply, blocks, merged.Covered)
		}
		if err != nil {
			return nil, err
		}
		if len(replies) == 1 && fetched == nil && f.canPassOn(blocks, len(parts)) {
			return reply, verifyChunks(blocks)
		}
	}
	if err := f.deriveTags(parts); err != nil {
		return nil, err
	}
	for index := range parts {
		parts[index].omitsEvents = fetched != nil && !f.ownsEvents(&parts[index].block.Columns, parts[index].row, fetched)
	}
	parts = slices.DeleteFunc(parts, func(part peerRow) bool { return !f.selectsKey(part.row) && !f.selectsEventsOfPart(part) })
	commits := make([]protocol.Commit, len(parts))
	for index := range parts {
		commits[index] = parts[index].Commit
	}
	slices.SortFunc(commits, func(a, b protocol.Commit) int { return cmp.Compare(a.Position, b.Position) })
	merged.Commits = protocol.EncodeCommits(slices.Compact(commits)...)
	var err error
	merged.Blocks, err = f.buildBlocks(parts)
	return merged, err
}

// canPassOn reports whether blocks cover exactly the selected partitions, and the used rows are at least three quarters of them, by count and by weight.
func (f partitionFilter) canPassOn(blocks []*peerBlock, usedRowCount int) bool {
	rowCount := 0
	for _, block := range blocks {
		rowCount += len(block.Rows)
	}
	return f.isCoveredExactly(blocks) && 4*usedRowCount >= 3*rowCount && !hasHeavyUnusedRows(blocks)
}

// hasHeavyUnusedRows reports whether those exceed a quarter of the weight of blocks.
func hasHeavyUnusedRows(blocks []*peerBlock) bool {
	weight, unusedWeight := 0, 0
	for _, block := range blocks {
		weight += weighBlock(block.encoded, &block.Columns)
		for index := range block.Rows {
			if block.isUsed == nil || !block.isUsed[index] {
				unusedWeight += weighRow(block.encoded, &block.Columns, &block.Rows[index])
			}
		}
	}
	return 4*unusedWeight > weight
}

func decodeBlocks(reply *protocol.SpanReply) (blocks []*peerBlock, err error) {
	for _, encoded := range reply.Blocks {
		block := &peerBlock{encoded: encoded}
		if err := encoded.Decode(&block.Columns); err != nil || len(block.Rows) == 0 {
			return nil, cmp.Or(err, format.ErrCorrupt)
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}

func (f partitionFilter) deriveTags(parts []peerRow) error {
	for _, part := range parts {
		if err := f.hasher.DeriveTags(part.block.encoded, &part.block.Columns); err != nil {
			return err
		}
	}
	return nil
}

// mergeFetchedReplies is mergeReplies for blocks that the machine will store. It restores their tags, which spares that the hashing.
func (f partitionFilter) mergeFetchedReplies(replies []*protocol.SpanReply, mayOmitBlocks bool) (_ *protocol.SpanReply, weight int, _ error) {
	merge := f.mergeReplies
	if mayOmitBlocks {
		merge = f.verifyWholeBlocks
	}
	merged, err := merge(replies)
	if err != nil {
		return nil, 0, err
	}
	var columns format.Columns
	piece := *merged
	piece.Blocks = nil
	for _, block := range merged.Blocks {
		if err = block.Decode(&columns); err == nil {
			err = f.hasher.DeriveTags(block, &columns)
		}
		if err != nil {
			return nil, 0, err
		}
		piece.Blocks, weight = append(piece.Blocks, block.RestoreTags(&columns)), weight+weighBlock(block, &columns)
	}
	return &piece, weight, nil
}

func verifyChunks(blocks []*peerBlock) error {
	for _, block := range blocks {
		for _, extent := range block.Chunks {
			if err := block.encoded.GetChunk(extent).Verify(); err != nil {
				return err
			}
		}
	}
	return nil
}

// appendRows appends the row of each commit of reply through covered. Its blocks are about in the order of the commits.
func appendRows(parts []peerRow, reply *protocol.SpanReply, blocks []*peerBlock, covered uint64) ([]peerRow, error) {
	blockIndex := 0
	for _, commit := range reply.Commits.Decode() {
		if commit.Position > covered {
			break
		}
		for count := 0; ; count, blockIndex = count+1, (blockIndex+1)%len(blocks) {
			if count == len(blocks) {
				return nil, fmt.Errorf("no block has the row of position %d: %w", commit.Position, format.ErrCorrupt)
			}
			if block := blocks[blockIndex]; block.Lease == uint64(commit.Attempt.Lease) {
				if rowIndex, found := block.findRow(commit.Attempt.Sequence); found && !block.Rows[rowIndex].IsRemoved {
					block.markUsedRow(rowIndex)
					parts = append(parts, peerRow{Commit: commit, block: block, row: &block.Rows[rowIndex]})
					break
				}
			}
		}
	}
	return parts, nil
}

func (f partitionFilter) buildBlocks(parts []peerRow) (blocks []format.Block, err error) {
	slices.SortStableFunc(parts, func(a, b peerRow) int {
		return cmp.Or(cmp.Compare(a.Attempt.Lease, b.Attempt.Lease), cmp.Compare(a.Attempt.Sequence, b.Attempt.Sequence))
	})
	if err := f.deriveTags(parts); err != nil {
		return nil, err
	}
	var builder rowMerger
	for len(parts) > 0 {
		lease, positionEnd, blockBytes := parts[0].Attempt.Lease, parts[0].Position+maxMergedPositions, 0
		builder.Reset(uint64(lease), f.partitions)
		builder.HasDerivableTags = true
		for len(parts) > 0 && parts[0].Attempt.Lease == lease && builder.GetRowCount() < maxMergedRows && blockBytes < maxMergedBytes &&
			(builder.GetRowCount() < minMergedRows || parts[0].Position < positionEnd) {
			count := 1
			for count < len(parts) && parts[count].Attempt == parts[0].Attempt {
				count++
			}
			rowBytes, err := f.addMergedRow(&builder, parts[:count])
			if err != nil {
				return nil, fmt.Errorf("row of position %d: %w", parts[0].Position, err)
			}
			parts, blockBytes = parts[count:], blockBytes+rowBytes
		}
		blocks = append(blocks, builder.Finish())
	}
	return blocks, nil
}

// rowMerger builds blocks from the items of others.
type rowMerger struct {
	format.Builder
	itemBuffer, header []byte
}

// addMergedRow prefers the header of the home, since only that has the key, and the events of a part with payloads. It returns their bytes.
func (f partitionFilter) addMergedRow(builder *rowMerger, parts []peerRow) (byteCount int, err error) {
	merged := format.RowHeader{Sequence: parts[0].row.Sequence}
	header := builder.header[:0]
	var source peerRow
	hasWholeHeader := false
	for _, part := range parts {
		partHeader, err := part.block.readItem(&builder.itemBuffer, part.row.Header)
		if err != nil {
			return 0, err
		}
		// The parts may differ in whether their receipts are erased.
		isWhole := part.block.IsHomeOf(part.row)
		if isWhole && !hasWholeHeader || isWhole == hasWholeHeader && len(partHeader) > len(header) {
			header, hasWholeHeader = append(header[:0], partHeader...), isWhole
		}
		if f.selectsKey(part.row) {
			merged.HasKey, merged.Key, merged.Digest = true, part.row.Key, part.row.Digest
		}
		if f.selectsEventsOfPart(part) && (source.row == nil || part.block.GetEvents(part.row)[0].Payload != 0) {
			source, merged.EventCount, merged.Home = part, part.row.EventCount, part.row.Home
		}
	}
	builder.header = header
	if builder.AddRow(merged, header); source.row == nil {
		return len(header), nil
	}
	builder.HasDerivableTags = builder.HasDerivableTags && source.block.HasDerivableTags
	for _, event := range source.block.GetEvents(source.row) {
		payload, err := source.block.readItem(&builder.itemBuffer, event.Payload)
		if err != nil {
			return 0, err
		}
		builder.AddEvent(source.block.Types[event.TypeIndex], event.Quantity, source.block.GetTags(&event), payload)
		byteCount += len(payload)
	}
	return len(header) + byteCount, nil
}
