package blockstore

import (
	"errors"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// No peer repairs a partition with one replica, so its replay and its index continue behind damage. The columns of a damaged block have their own
// checksum. If they are lost too, the index has a hole, and refuses each lookup that starts before its end. See journal/damage-without-peers.md.

// selectUnreplicated returns those of partitions whose only replica is this node. A learner does not count, since it may lack any position.
func (n *node) selectUnreplicated(partitions protocol.PartitionSet) (selected protocol.PartitionSet) {
	for id := range iteratePartitions(partitions) {
		if placements := n.view.Map.Partitions; int(id) < len(placements) && placements[id].Outgoing == "" && slices.Equal(placements[id].Replicas, []protocol.NodeID{n.env.Address().Node}) {
			selected.Add(id)
		}
	}
	return selected
}

// readUnverified returns the payload, with zeros from the first unreadable byte on.
func (e logExtent) readUnverified(log *recordlog.Reader) []byte {
	encoded := make([]byte, e.length)
	for address, rest := e.address+recordlog.HeaderBytes, encoded; len(rest) > 0; {
		length := min(len(rest), int(durablefs.BlockBytes-address%durablefs.BlockBytes))
		if log.Read(address, rest[:length]) != nil {
			break
		}
		address, rest = address+uint64(length), rest[length:]
	}
	return encoded
}

// listDurableBlocks returns the addresses of the blocks of logged. isDurable is false if a power loss may have torn one, and so an earlier copy may count.
func listDurableBlocks(logged *span) (addresses []recordlog.AddressRange, isDurable bool) {
	runs, err := logged.listRuns(nil, logged.after, logged.through)
	for _, next := range runs {
		if next.block.getEnd() > logged.durableEnd {
			return nil, false
		}
		addresses = append(addresses, next.block.getAddresses())
	}
	return slices.Compact(addresses), err == nil
}

// mayBeSuperseded reports whether a span that the replay could not use may have replaced the damaged span found, so that blocks
// without a reference may have the only copies of its rows. That is so if a rewrite may have discarded its blocks, or if another element of failed overlaps it.
func (s *Store) mayBeSuperseded(found foundSpan, failed []positionRange) bool {
	own := slices.IndexFunc(failed, found.overlaps)
	return slices.ContainsFunc(failed[own+1:], found.overlaps) || slices.ContainsFunc(found.damagedBlocks, func(block recordlog.AddressRange) bool {
		path, _, isCompacted := s.log.DescribeSegment(block.Start)
		return isCompacted || path == ""
	})
}

// suspectRewrittenSegments has an only replica audit the segments that were rewritten after stored, before it frees any block.
// If stored is an old copy, a rewrite may have discarded blocks that it refers to, and the spans that have superseded those may be lost.
func (s *Store) suspectRewrittenSegments(stored *checkpoint) {
	if !slices.ContainsFunc(stored.chains, func(h chain) bool { return s.selectUnreplicated(h.open.partitions) != nil }) {
		return
	}
	for _, present := range s.log.ListSegmentSizes() {
		if index, isListed := slices.BinarySearchFunc(stored.segments, present.Base, compareSegmentBase); isListed && present.Generation > stored.segments[index].Generation {
			segment := s.log.FindSegment(present.Base)
			s.repairer.addSuspect(segment)
			s.searcher.uncertainRanges = append(s.searcher.uncertainRanges, segment)
		}
	}
}

// holeTagLow is arbitrary. Fingerprints are keyed hashes, so no caller can choose a tag that has it.
const holeTagLow = 0x486f6c6554616731

// getHoleTag names the entry at the end of each hole. It is in the index, so no file has later entries without it.
func getHoleTag(id protocol.PartitionID) []format.Fingerprint {
	return []format.Fingerprint{{High: uint64(id), Low: holeTagLow}}
}

// indexHoles has the end of the last hole of each partition that has one.
type indexHoles map[protocol.PartitionID]uint64

func readIndexHoles(index *entryindex.Index, partitions protocol.PartitionSet) (indexHoles, error) {
	holes := indexHoles{}
	for id := range iteratePartitions(partitions) {
		var result [1]entryindex.TotalResult
		err := index.LookupTotals([]entryindex.Query{{Tags: getHoleTag(id)}}, result[:])
		// The reindexer drops a damaged partition before any lookup.
		if _, isDamage := errors.AsType[*entryindex.DamageError](err); err != nil && !isDamage {
			return nil, err
		} else if err == nil && result[0].Position > 0 {
			holes[id] = result[0].Position
		}
	}
	return holes, nil
}

// addHole advances the index of partitions to through, without their entries.
func (x *indexer) addHole(partitions protocol.PartitionSet, through uint64) {
	x.env.Probe("blockstore.index_hole")
	x.env.Logger().Error("the index omits damaged data, so keys and the lookups that start before this position are refused", "partitions", listPartitions(partitions), "position", through)
	var events []entryindex.Event
	for id := range iteratePartitions(partitions) {
		events, x.holes[id] = append(events, entryindex.Event{Match: entryindex.Match{Position: through}, Home: int(id), Tags: getHoleTag(id)}), through
	}
	x.index.Apply(partitions, nil, events, through)
}

// hasHoleAfter reports whether the index of one of partitions may lack an entry above position.
func (x *indexer) hasHoleAfter(partitions protocol.PartitionSet, position uint64) bool {
	for id, end := range x.holes {
		if end > position && partitions.Contains(id) {
			return true
		}
	}
	return false
}

// getLookupStart returns the position above which the lookups of request need all entries.
func getLookupStart(request *protocol.EpochRequest) uint64 {
	if len(request.Keys) > 0 {
		return 0
	}
	start := uint64(maxPosition)
	for _, total := range request.Totals {
		start = min(start, total.After)
	}
	return start
}

// getReadStart is getLookupStart for a read.
func getReadStart(request *protocol.EventRequest) uint64 {
	if request.Key != nil {
		return 0
	}
	return request.After
}
