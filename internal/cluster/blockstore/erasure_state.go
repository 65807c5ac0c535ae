package blockstore

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// erasureState is what the node knows of tombstones. It follows from the log, and a checkpoint has a copy.
type erasureState struct {
	// waiting has the targets for a later round, and active those of the running one.
	waiting erasureMask
	active  []format.Target
	// lastTombstone is the position of the latest applied append with one. A repair needs a peer that has applied it too.
	lastTombstone uint64
	// purgedVersion is the ClusterMap.PurgeVersion at the start of the latest finished round.
	purgedVersion uint64
	// unreadAddresses have damaged blocks, whose tombstones the mask may lack. Until they are read, the node serves no event through unreadThrough.
	unreadAddresses []recordlog.AddressRange
	unreadThrough   uint64
	// roundCount counts the rounds that this process has started.
	roundCount int
}

// Code implements protocol.Codable.
func (s *erasureState) Code(c *protocol.Codec) {
	codeTargets := func(targets *[]format.Target, c *protocol.Codec) {
		protocol.CodeSlice(c, targets, func(target *format.Target, c *protocol.Codec) { protocol.CodeUint(c, target) })
	}
	mask := s.getMask()
	protocol.CodeSlice(c, &mask, codeTargets)
	s.waiting, s.active = mask, nil
	c.Position(&s.lastTombstone)
	c.Uvarint(&s.purgedVersion)
	protocol.CodeSlice(c, &s.unreadAddresses, codeAddressRange)
	c.Uvarint(&s.unreadThrough)
}

// addUnread takes the addresses of damaged blocks, whose positions end at through.
func (s *erasureState) addUnread(addresses []recordlog.AddressRange, through uint64) {
	if len(s.unreadAddresses) == 0 {
		s.unreadThrough = 0
	}
	for _, added := range addresses {
		if s.unreadThrough = max(s.unreadThrough, through); !slices.Contains(s.unreadAddresses, added) {
			s.unreadAddresses = append(slices.Clip(s.unreadAddresses), added)
		}
	}
}

// mayLackTargetAfter reports whether an unread tombstone may erase an event above position.
func (s *erasureState) mayLackTargetAfter(position uint64) bool {
	return len(s.unreadAddresses) > 0 && position < s.unreadThrough
}

func (s *erasureState) getMask() erasureMask {
	if len(s.active) == 0 {
		return s.waiting
	}
	return append(erasureMask{s.active}, s.waiting...)
}

func hasTombstones(block *format.Columns) bool {
	return slices.ContainsFunc(block.Types, format.Fingerprint.IsErasureType)
}

// addTombstones takes rows of block that are being applied.
func (s *erasureState) addTombstones(block *format.Columns, rows []committedRow) {
	if !hasTombstones(block) {
		return
	}
	var targets []format.Target
	for _, committed := range rows {
		for index, event := range block.GetEvents(&block.Rows[committed.index]) {
			// An imported tombstone may name any position.
			if target := format.Target(event.Quantity); block.Types[event.TypeIndex].IsErasureType() && target.GetPosition() < committed.position+uint64(index) {
				targets, s.lastTombstone = append(targets, target), max(s.lastTombstone, committed.position)
			}
		}
	}
	s.waiting = s.waiting.addTargets(targets)
}

// repeatActiveTargets takes the positions (after, through] that a group applies. The running round has not seen their blocks,
// and its purge keeps them, although the index of another group may still locate their events.
func (s *erasureState) repeatActiveTargets(after, through uint64) {
	if len(s.active) > 0 {
		s.waiting = s.waiting.addTargets(selectTargets(s.active, after, through))
	}
}

// listRevertedSegments returns the segments whose files may precede a purge or a merge: they are neither those that k lists, nor rewrites of those.
func (k *checkpoint) listRevertedSegments(log *recordlog.Log, config *Config) (bases []uint64) {
	for _, present := range log.ListSegmentSizes() {
		index, isListed := slices.BinarySearchFunc(k.segments, present.Base, compareSegmentBase)
		if present.Base < k.logEnd && (!isListed || !k.isSameOrRewritten(present, k.segments[index], config)) {
			bases = append(bases, present.Base)
		}
	}
	return bases
}

// isSameOrRewritten reports whether present is known to be the file that k lists, or to derive from it. The generation of a rewrite
// starts at the logEnd of the durable checkpoint, and each start skips more than getGenerationRange, so no file from before that start is as close to k.logEnd.
func (k *checkpoint) isSameOrRewritten(present, listed recordlog.SegmentSize, config *Config) bool {
	if present.Generation == listed.Generation {
		// Only a checkpoint of the sixth release lacks the hash of a file without losses.
		return present.Generation == 0 || present.ContentHash|hashSignBit == listed.ContentHash|hashSignBit ||
			listed.ContentHash == 0 && listed.LossCount == 0 && present.FileBytes == listed.FileBytes
	}
	return present.Generation > listed.Generation && max(present.Generation, k.logEnd)-min(present.Generation, k.logEnd) < config.getGenerationRange()
}

// isSupersededByOtherStart reports whether logged has positions of k, and is not from the start that has logged k's latest span.
// The addresses of a start are random, so it may then precede an erasure that k has finished.
func (k *checkpoint) isSupersededByOtherStart(logged *span) bool {
	return len(k.lineage) > 0 && logged.nonce != k.lineage[len(k.lineage)-1].nonce && slices.ContainsFunc(k.chains, func(h chain) bool {
		return h.intersects(positionRange{logged.partitions, logged.after, logged.through})
	})
}

// getGenerationRange is how far checkpoints may advance during a rewrite. After a longer one, a crash may repeat all erasures.
func (c *Config) getGenerationRange() uint64 {
	const segmentCount = 8
	return segmentCount * uint64(c.SegmentBytes)
}

// repeatPurge takes the start of a segment whose file has been put back, and so may have the rows that a purge has removed.
func (d *directory) repeatPurge(base uint64) {
	d.garbageFrom, d.erasures.purgedVersion = min(d.garbageFrom, base), 0
}

// purgeLaggingPartitions requests a round if a partition is about to leave the directory before the latest tombstone.
// It may have copied erased events after their round, and will not apply the tombstones that would repeat that.
func (d *directory) purgeLaggingPartitions() {
	var leaving protocol.PartitionSet
	for _, h := range d.chains {
		if h.after < h.open.through {
			leaving = uniteSets(leaving, subtractSets(h.open.partitions, d.hosted))
		}
	}
	if !d.coversRange(positionRange{leaving, 0, d.erasures.lastTombstone}) {
		// No append starts at position 0, so this target only causes the purge.
		d.erasures.waiting = d.erasures.waiting.addTargets([]format.Target{format.NewTarget(0, 0)})
	}
}

func compareSegmentBase(size recordlog.SegmentSize, base uint64) int {
	return cmp.Compare(size.Base, base)
}

// replayTombstones adds those that the directory lists in the blocks at addresses. It returns the ranges with damage, and requests their repair.
func (d *directory) replayTombstones(addresses []recordlog.AddressRange) (damaged []recordlog.AddressRange, _ error) {
	reader := rangeReader{log: &d.log.Reader, needsOnlyColumns: true}
	var partitions protocol.PartitionSet
	for _, h := range d.chains {
		partitions = uniteSets(partitions, h.open.partitions)
	}
	sections := d.listSections(partitions, 0, maxPosition)
	for _, searched := range addresses {
		list := listReferences(reader.log, sections, searched)
		err := list.findError()
		for _, next := range list.runs {
			if next.extent == lostBlock {
				continue // The earlier formats have no tombstones.
			}
			var rows []committedRow
			runError := reader.loadBlock(next.extent)
			if runError == nil {
				rows, runError = next.run.resolveRows(nil, &reader.block.Columns, next.chainPartitions, next.after, next.through)
			}
			if err = cmp.Or(err, runError); runError == nil {
				d.erasures.addTombstones(&reader.block.Columns, rows)
			}
		}
		if err != nil && !isLogDamage(err) {
			return nil, err
		} else if err != nil {
			d.reportReadFailure(err)
			damaged = append(damaged, searched)
		}
	}
	return damaged, nil
}
