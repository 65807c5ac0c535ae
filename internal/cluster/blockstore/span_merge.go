package blockstore

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// peerBlock is a decoded block of a reply. items is indexed by chunk.
type peerBlock struct {
	format.Columns
	items [][]format.Item
}

// getItem returns nil for the location 0.
func (b *peerBlock) getItem(location format.ItemLocation) ([]byte, error) {
	if location == 0 {
		return nil, nil
	}
	if items := b.items[location.GetChunkIndex()]; int(location.GetOrdinal()) < len(items) {
		return items[location.GetOrdinal()].Data, nil
	}
	return nil, format.ErrCorrupt
}

// peerRow is the part of an append that one peer stores.
type peerRow struct {
	block *peerBlock
	row   *format.Row
}

// mergeReplies returns a reply with blocks for the hosted partitions. It verifies every chunk, so that no damage spreads.
// Peers with other partitions store other parts of an append, and further appends, so their blocks are rebuilt.
func (n *node) mergeReplies(replies []*protocol.SpanReply) (*protocol.SpanReply, error) {
	merged, hasEqualPartitions := &protocol.SpanReply{Covered: replies[0].Covered}, len(replies) == 1
	var blocks []*peerBlock
	for _, reply := range replies {
		merged.Covered = min(merged.Covered, reply.Covered)
		for _, encoded := range reply.Blocks {
			block := new(peerBlock)
			err := encoded.Decode(&block.Columns)
			for index := 0; err == nil && index < len(block.Chunks); index++ {
				err = encoded.GetChunk(block.Chunks[index]).Verify()
			}
			if err != nil {
				return nil, err
			}
			blocks, hasEqualPartitions = append(blocks, block), hasEqualPartitions && isSubset(n.hosted, block.Partitions) && isSubset(block.Partitions, n.hosted)
		}
	}
	if hasEqualPartitions {
		return replies[0], nil
	}
	parts, commits := map[protocol.AttemptID][]peerRow{}, map[protocol.AttemptID]protocol.Commit{}
	for _, reply := range replies {
		for _, encoded := range reply.Blocks {
			if err := n.addHostedParts(parts, encoded, blocks[0]); err != nil {
				return nil, err
			}
			blocks = blocks[1:]
		}
	}
	for _, reply := range replies {
		for _, commit := range reply.Commits.Decode() {
			if commit.Position <= merged.Covered && parts[commit.Attempt] != nil {
				commits[commit.Attempt] = commit
			}
		}
	}
	merged.Commits = protocol.EncodeCommits(slices.SortedFunc(maps.Values(commits), func(a, b protocol.Commit) int { return cmp.Compare(a.Position, b.Position) })...)
	attempts := slices.SortedFunc(maps.Keys(commits), func(a, b protocol.AttemptID) int {
		return cmp.Or(cmp.Compare(a.Lease, b.Lease), cmp.Compare(a.Sequence, b.Sequence))
	})
	var builder format.Builder
	for index, attempt := range attempts {
		if index == 0 || attempts[index-1].Lease != attempt.Lease {
			builder.Reset(uint64(attempt.Lease), n.hosted)
		}
		if err := n.addMergedRow(&builder, parts[attempt]); err != nil {
			return nil, fmt.Errorf("row of position %d: %w", commits[attempt].Position, err)
		}
		if index+1 == len(attempts) || attempts[index+1].Lease != attempt.Lease || builder.GetRowCount() == maxMergedRows {
			merged.Blocks = append(merged.Blocks, builder.Finish())
			builder.Reset(uint64(attempt.Lease), n.hosted)
		}
	}
	return merged, nil
}

// maxMergedRows bounds a rebuilt block, all of which a read without tags loads.
const maxMergedRows = 1024

// addHostedParts decompresses block, and adds its rows that have something for the hosted partitions.
func (n *node) addHostedParts(parts map[protocol.AttemptID][]peerRow, encoded format.Block, block *peerBlock) error {
	for _, extent := range block.Chunks {
		_, items, err := encoded.GetChunk(extent).Decode(nil, nil)
		if block.items = append(block.items, items); err != nil {
			return err
		}
	}
	for index := range block.Rows {
		if part := (peerRow{block, &block.Rows[index]}); n.hostsKey(part) || n.hostsEvents(part) {
			attempt := protocol.AttemptID{Lease: protocol.LeaseID(block.Lease), Sequence: part.row.Sequence}
			parts[attempt] = append(parts[attempt], part)
		}
	}
	return nil
}

func (n *node) hostsKey(part peerRow) bool { return part.row.HasKey && n.hostsName(part.row.Key) }

func (n *node) hostsEvents(part peerRow) bool {
	return slices.ContainsFunc(part.block.GetEvents(part.row), func(event format.Event) bool {
		return n.hosted.Contains(protocol.PartitionID(part.row.Home)) || slices.ContainsFunc(part.block.GetTags(&event), n.hostsName)
	})
}

// addMergedRow takes the longest header, of which the others are prefixes, and prefers events with their payloads.
func (n *node) addMergedRow(builder *format.Builder, parts []peerRow) error {
	merged := format.RowHeader{Sequence: parts[0].row.Sequence}
	var header []byte
	var source peerRow
	for _, part := range parts {
		partHeader, err := part.block.getItem(part.row.Header)
		if err != nil {
			return err
		}
		if len(partHeader) > len(header) {
			header = partHeader
		}
		if n.hostsKey(part) {
			merged.HasKey, merged.Key, merged.Digest = true, part.row.Key, part.row.Digest
		}
		if n.hostsEvents(part) && (source.row == nil || part.block.GetEvents(part.row)[0].Payload != 0) {
			source, merged.EventCount, merged.Home = part, part.row.EventCount, part.row.Home
		}
	}
	if builder.AddRow(merged, header); source.row == nil {
		return nil
	}
	for _, event := range source.block.GetEvents(source.row) {
		payload, err := source.block.getItem(event.Payload)
		if err != nil {
			return err
		}
		builder.AddEvent(source.block.Types[event.TypeIndex], event.Quantity, source.block.GetTags(&event), payload)
	}
	return nil
}
