package replica

import (
	"math"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/index"
)

// The other limits of a replica count commits, but a record of many events and tags takes as long to index as
// thousands of small ones. It belongs to most partitions, which share one parse of it only while index.ParseCache
// holds it. This file keeps the partitions that close together, and bounds the backlog of such records.

const (
	// maxLeadBytes is half of what an index.ParseCache holds.
	maxLeadBytes = 4 << 20
	// maxLargeBacklogBytes takes about a second to index at worst.
	maxLargeBacklogBytes = 8 << 20
	// typicalPartitionCount bounds the estimate of the partitions that index one record.
	typicalPartitionCount = 64
)

// weighShortRecord returns the bytes that a large record counts in the backlog if it
// is too short for the parse cache, or else 0. Each of its partitions hashes all of its tags.
func weighShortRecord(record protocol.Record) uint16 {
	if len(record) >= index.MinSharedRecordBytes {
		return 0
	}
	tagCount := record.CountTags(len(record))
	return uint16(tagCount * min(tagCount, typicalPartitionCount))
}

// largeBacklog describes the pending commits while a large record may be among them. It then
// counts every record that passes through the parse cache, since each displaces the large ones.
type largeBacklog struct {
	// smallRecordsStart is the address from which the log has no large record. It is 0 before the first update.
	smallRecordsStart uint64
	// horizon is the last position that any partition may apply, or math.MaxUint64.
	horizon uint64
	isFull  bool
}

// updateLargeBacklog ignores a partition that waits for a peer or for a failing disk operation, since it would stop the others for as long.
func (s *recordStore) updateLargeBacklog() {
	b := &s.largeBacklog
	if b.horizon, b.isFull = math.MaxUint64, false; b.smallRecordsStart == 0 && len(s.hosted) > 0 {
		b.smallRecordsStart = s.log.GetEnd()
	}
	for _, p := range s.hosted {
		if len(p.pending) == 0 || p.pending[0].location.address >= b.smallRecordsStart ||
			p.damage != nil || p.isCopying() || p.isMissingRecord() || p.pending[0].Position == p.unreadablePosition ||
			p.isFlushFailing && !p.isFlushOutOfSpace {
			continue
		}
		byteCount := 0
		for slot := 0; slot < len(p.pending) && byteCount <= maxLargeBacklogBytes; slot++ {
			if commit := &p.pending[slot]; commit.location.isLarge || commit.location.length >= index.MinSharedRecordBytes {
				if byteCount += max(int(commit.location.length), int(commit.location.shortRecordWeight)); byteCount > maxLeadBytes {
					b.horizon = min(b.horizon, commit.Position)
				}
			}
		}
		b.isFull = b.isFull || byteCount > maxLargeBacklogBytes
	}
}

func (s *recordStore) trimParseCache() {
	passed := uint64(math.MaxUint64)
	for _, p := range s.hosted {
		passed = min(passed, p.applied)
	}
	s.parseCache.RemoveThrough(passed)
}

// countCommitsWithinHorizon returns the number of pending commits that p may apply.
func (b *largeBacklog) countCommitsWithinHorizon(p *partition) int {
	if b.horizon == math.MaxUint64 {
		return len(p.pending)
	}
	count, _ := searchCommits(p.pending, b.horizon+1)
	return count
}

func (b *largeBacklog) refusesBatch(batch *protocol.PrepareBatch) bool {
	return b.isFull && slices.ContainsFunc(batch.Records, func(prepared protocol.PreparedRecord) bool { return prepared.Record.IsLarge() })
}
