package blockstore

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// comparedRow has hashes of the parts of an append. A hash is 0 if the row lacks that part, or if it is erased.
type comparedRow struct {
	protocol.Commit
	key, events, payloads uint64
}

func (r *comparedRow) matchesRow(other *comparedRow) bool {
	isConsistent := func(a, b uint64) bool { return a == b || a == 0 || b == 0 }
	return r.Commit == other.Commit && isConsistent(r.key, other.key) && isConsistent(r.events, other.events) && isConsistent(r.payloads, other.payloads)
}

// comparedRows summarizes a reply. With isLacking, the rows are only those that the node has prepared.
type comparedRows struct {
	rows      []comparedRow
	covered   uint64
	isLacking bool
}

func (f partitionFilter) summarizeRows(reply *protocol.SpanReply) (*comparedRows, error) {
	blocks, err := decodeBlocks(reply)
	if err != nil {
		return nil, err
	}
	parts, err := appendRows(nil, reply, blocks, maxPosition)
	if err := f.deriveTags(parts); err != nil {
		return nil, err
	}
	summary := &comparedRows{covered: reply.Covered, isLacking: reply.IsLacking}
	var hasher rowHasher
	for _, part := range parts {
		// After partitions have left a node, its spans still list their emptied rows.
		if !f.selectsRow(&part.block.Columns, part.row) {
			continue
		}
		row, err := hasher.hashRow(part)
		if err != nil {
			return nil, err
		}
		summary.rows = append(summary.rows, row)
	}
	return summary, err
}

// rowHasher is only kept for its memory.
type rowHasher struct {
	columns, itemBuffer []byte
	payloads            xxhash.Digest
}

// hashRow takes a row whose block has its tags.
func (h *rowHasher) hashRow(part peerRow) (comparedRow, error) {
	row, isErased := comparedRow{Commit: part.Commit}, false
	if part.row.HasKey {
		row.key = part.row.Key.Low ^ part.row.Digest
	}
	h.columns = h.columns[:0]
	h.payloads.Reset()
	for _, event := range part.block.GetEvents(part.row) {
		h.columns = format.AppendFingerprints(binary.AppendVarint(h.columns, event.Quantity), part.block.Types[event.TypeIndex])
		h.columns = format.AppendFingerprints(h.columns, part.block.GetTags(&event)...)
		payload, err := part.block.readItem(&h.itemBuffer, event.Payload)
		if err != nil {
			return row, err
		}
		_, _ = h.payloads.Write(payload) // It never fails.
		isErased = isErased || protocol.EncodedEvent(payload).IsErased()
	}
	if len(h.columns) > 0 {
		row.events, row.payloads = xxhash.Sum64(h.columns), h.payloads.Sum64()
	}
	if isErased {
		row.payloads = 0
	}
	return row, nil
}

// selectRange returns the rows in (after, through].
func (c *comparedRows) selectRange(after, through uint64) []comparedRow {
	return slices.DeleteFunc(slices.Clone(c.rows), func(row comparedRow) bool { return row.Position <= after || row.Position > through })
}

// containsRows reports whether each of subset, which is in order of position, matches one of c.
func (c *comparedRows) containsRows(subset []comparedRow) bool {
	for index := range c.rows {
		if len(subset) > 0 && c.rows[index].matchesRow(&subset[0]) {
			subset = subset[1:]
		}
	}
	return len(subset) == 0
}

// matchesFeed takes the feed's commits up to through, which are complete after trimmed.
func (c *comparedRows) matchesFeed(commits []protocol.Commit, trimmed, through uint64) bool {
	var listed comparedRows
	for _, commit := range commits {
		listed.rows = append(listed.rows, comparedRow{Commit: commit})
	}
	return c.containsRows(listed.rows) && listed.containsRows(c.selectRange(trimmed, through))
}

func (c *comparedRows) matchesPeer(peer *comparedRows) bool {
	return c.containsRows(peer.rows) && (peer.isLacking || peer.containsRows(c.selectRange(0, peer.covered)))
}

// answerAsLacking answers a comparison whose range the node cannot read. It may have acknowledged rows that it cannot apply yet.
func (s *spanServer) answerAsLacking(t *servedTransfer) {
	request := t.request
	var commits []protocol.Commit
	var extents []logExtent
	for _, commit := range request.Commits.Decode() {
		if block, _ := s.directory.prepared.findRow(commit.Attempt, request.Partitions, hasIntersection); block != nil {
			if commits = append(commits, commit); !slices.Contains(extents, block.extent) {
				extents = append(extents, block.extent)
			}
		}
	}
	reply := &protocol.SpanReply{ID: request.ID, After: request.After, Covered: request.After, IsLacking: true}
	log := s.log.NewSnapshot()
	s.env.RunInBackground(func() {
		for _, extent := range extents {
			block, err := extent.readPayload(log)
			if reply.Blocks = append(reply.Blocks, block); err != nil {
				reply.Blocks, commits = nil, nil
				break
			}
		}
		reply.Commits = protocol.EncodeCommits(commits...)
	}, func() { s.env.Send(t.from, reply) })
}
