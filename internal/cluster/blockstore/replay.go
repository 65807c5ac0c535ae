package blockstore

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// logReplay is one pass over the log from a checkpoint.
type logReplay struct {
	store  *Store
	stored *checkpoint
	reader rangeReader
	// unreached lists the spans that follow a gap. The repair of that gap may have been logged later.
	unreached []foundSpan
	// failed has the ranges of the spans whose blocks are not intact.
	failed             []positionRange
	tombstoneAddresses []recordlog.AddressRange
	readError          error
	// foreignBases has the segments above the checkpoint that may be copies from before a wipe or a rollback.
	foreignBases []uint64
}

// replayLog restores the prepared table, and extends the directory by each span that continues it and whose blocks are intact.
func (s *Store) replayLog(stored *checkpoint) error {
	d := &s.directory
	d.partitions, s.history.point = make([]partitionPositions, len(s.view.Map.Partitions)), stored.history
	d.lineage.nonce, d.lineage.marks = s.newRequestID(), slices.Clone(stored.lineage)
	d.restoreChains(stored.chains)
	s.sizeCounter.restoreSizes(stored.sizes, len(d.partitions))
	r := logReplay{store: s, stored: stored, reader: rangeReader{log: &s.log.Reader}}
	err := s.log.ReplayWithCompacted(stored.replayFrom, r.replayEntry)
	readError := cmp.Or(r.readError, s.restoreUnreachedSpans(r.unreached, r.failed))
	// Without further commits, no checkpoint would spare the next start this replay.
	s.isCheckpointRequested = s.isCheckpointRequested || s.log.FindSegment(stored.logEnd).End < s.log.GetEnd()
	d.lineage.finishReplay()
	for _, gap := range s.log.ListReplayGaps() {
		s.env.Probe("blockstore.replay_gap")
		s.env.Logger().Warn("a part of the log is torn or damaged", "address", gap.Start, "bytes", gap.End-gap.Start)
		// Above logEnd, the replay has verified all references.
		if gap.Start < stored.logEnd {
			s.repairer.addSuspect(recordlog.AddressRange(gap))
		}
	}
	return cmp.Or(err, readError, r.replayErasures())
}

func (r *logReplay) replayEntry(entry recordlog.Entry) {
	extent := logExtent{entry.Address, uint32(len(entry.Payload))}
	var page directoryPage
	switch logged, found := decodeSpanEntry(entry); {
	case entry.Kind == kindBlock:
		r.replayBlock(entry, extent)
	case entry.Address < r.stored.logEnd:
	case entry.Kind == kindDirectoryPage && protocol.Decode(entry.Payload, &page) == nil:
		r.store.directory.restorePage(page, extent)
	case logged != nil:
		r.replaySpan(logged, found, extent)
	}
}

func (r *logReplay) replayBlock(entry recordlog.Entry, extent logExtent) {
	s := r.store
	if block, err := s.prepared.decodeBlock(entry.Payload); err == nil {
		if block.extent, block.isCopy = extent, false; hasTombstones(&block.Columns) {
			r.tombstoneAddresses = append(r.tombstoneAddresses, extent.getAddresses())
		}
		if s.prepared.insertBlock(block); entry.Address >= r.stored.logEnd {
			s.sizeCounter.addBlock(entry.Payload, &block.Columns, s.view.Map.Hasher)
		}
	}
}

func (r *logReplay) replaySpan(logged *span, found foundSpan, extent logExtent) {
	s, d := r.store, &r.store.directory
	d.lineage.addMark(logMark{logged.nonce, extent.getEnd()})
	if r.stored.isSupersededByOtherStart(logged) {
		r.foreignBases = append(r.foreignBases, s.log.FindSegment(extent.address).Start)
	}
	var err error
	if found.partitions, err = r.reader.findIntactPartitions(logged); err != nil && !isLogDamage(err) {
		r.readError = err
	} else if err != nil {
		r.failed = append(r.failed, positionRange{logged.partitions, logged.after, logged.through})
		if blocks, isDurable := listDurableBlocks(logged); isDurable {
			damaged := found
			damaged.partitions, damaged.damagedBlocks = s.selectUnreplicated(logged.partitions), blocks
			r.unreached = append(r.unreached, damaged)
		}
	}
	if found.partitions = d.restoreSpan(found); found.partitions != nil {
		r.unreached = append(r.unreached, found)
	}
	// The feed may still list the commits of a gap. Beyond the limit, the searcher finds their blocks.
	if err == nil && found.partitions == nil || s.prepared.rowCount > s.config.MaxPreparedRows/replayedRowDivisor {
		s.prepared.dropBlocks(func(block *preparedBlock) bool { return block.extent.address < logged.firstBlockAddress })
	}
}

// replayErasures applies the tombstones of the replayed blocks, or of the whole log if a segment has been reverted.
func (r *logReplay) replayErasures() error {
	s := r.store
	reverted := append(r.stored.listRevertedSegments(s.log, &s.config), r.foreignBases...)
	// An unused file is never served, but may have the bytes that a purge has removed.
	if unpurged := append(s.log.ListSegmentsWithUnusedFiles(), reverted...); len(unpurged) > 0 {
		s.reclaimer.purgedEnd = min(s.reclaimer.purgedEnd, slices.Min(unpurged))
		s.erasures.purgedVersion = 0
	}
	isReverted := len(reverted) > 0 && r.stored.erasures.lastTombstone > 0
	if isReverted {
		s.env.Probe("blockstore.segment_reverted")
		s.env.Logger().Warn("a segment may be older than an erasure, so all erasures are repeated", "address", reverted[0])
		// The first segments may be missing.
		r.tombstoneAddresses = s.log.ListSegments()
		r.tombstoneAddresses[0].Start = 0
	}
	// Otherwise the checkpoint has the targets of each damaged block that the node has applied.
	damaged, err := s.directory.replayTombstones(r.tombstoneAddresses)
	if isReverted {
		s.erasures.addUnread(damaged, maxPosition)
	}
	return err
}

// restoreUnreachedSpans adds those that extend the directory. One with damaged blocks counts only where no intact one does, whatever their ranges.
// failed has the ranges of all spans whose blocks are not intact.
func (s *Store) restoreUnreachedSpans(unreached []foundSpan, failed []positionRange) error {
	slices.SortStableFunc(unreached, func(a, b foundSpan) int { return cmp.Compare(a.after, b.after) })
	d := &s.directory
	var reported protocol.PartitionSet
	var damaged []foundSpan
	for _, found := range unreached {
		onlyExtends := !slices.ContainsFunc(damaged, func(other foundSpan) bool { return other.overlaps(found.positionRange) })
		continued, lacking := d.selectReachedPartitions(found.positionRange, onlyExtends)
		if found.partitions = continued; found.damagedBlocks == nil {
			d.restoreSpan(found)
		} else if continued != nil {
			damaged = append(damaged, found)
			d.recordLoggedPosition(continued, found.through)
		}
		if !isSubset(lacking, reported) {
			reported = uniteSets(reported, lacking)
			s.env.Logger().Warn("the replay lacks a span or a block before this position", "partitions", listPartitions(lacking), "position", found.after)
		}
	}
	slices.SortFunc(damaged, func(a, b foundSpan) int { return cmp.Compare(b.entry.extent.address, a.entry.extent.address) })
	damaged = slices.DeleteFunc(damaged, func(found foundSpan) bool { return !d.restoreFallbackSpan(found) })
	for _, found := range damaged {
		if s.mayBeSuperseded(found, failed) {
			s.searcher.uncertainRanges = append(s.searcher.uncertainRanges, found.damagedBlocks...)
		}
		for _, addresses := range found.damagedBlocks {
			s.repairer.addSuspect(addresses)
		}
		if !found.mayHaveTombstones {
			continue
		}
		unread, err := s.directory.replayTombstones(found.damagedBlocks)
		if s.erasures.addUnread(unread, found.through); err != nil {
			return err
		}
	}
	return nil
}

// decodeSpanEntry returns nil for any other entry.
func decodeSpanEntry(entry recordlog.Entry) (*span, foundSpan) {
	if entry.Kind != kindSpan {
		return nil, foundSpan{}
	}
	logged := new(span)
	if protocol.Decode(entry.Payload, logged) != nil {
		return nil, foundSpan{}
	}
	listed := directoryEntry{logged.through, logExtent{entry.Address, uint32(len(entry.Payload))}, entry.Address}
	runs, _ := logged.listRuns(nil, logged.after, logged.through) // Each read of the span reports that.
	for _, next := range runs {
		listed.firstAddress = min(listed.firstAddress, next.block.address)
	}
	return logged, foundSpan{positionRange{logged.partitions, logged.after, logged.through}, listed, logged.history, nil, logged.lastTombstone > logged.after}
}

// findIntactPartitions returns those for which the blocks of logged have all its rows. A rewrite may have removed the rows of others.
func (r *rangeReader) findIntactPartitions(logged *span) (protocol.PartitionSet, error) {
	partitions := logged.partitions
	r.after, r.through = logged.after, logged.through
	if _, err := r.visitSpan(logged, func(listed *run) (bool, error) {
		block, err := r.resolveRun(listed)
		if err == nil && !isSubset(partitions, block.Partitions) {
			partitions = intersectSets(partitions, block.Partitions)
		}
		return err == nil, err
	}); err != nil {
		return nil, err
	}
	return partitions, nil
}
