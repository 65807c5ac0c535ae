package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/divergence"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	// A start skips a random part of maxExtraSkippedBytes, so that a rollback repeats the name of a segment once in four million times.
	// Locators have addresses for as many starts.
	maxExtraSkippedBytes = 1 << 34
	// A replay keeps the blocks of 1/replayedRowDivisor of Config.MaxPreparedRows for the commits of a gap.
	replayedRowDivisor = 16
)

// openFiles recovers what the disk holds. Intact, old, torn and empty disks take
// this one path, and whatever is missing afterwards comes from the feed and from peers.
func (s *Store) openFiles() error {
	if err := divergence.Check(s.config.FS, s.config.Directory); err != nil {
		return err
	}
	if err := s.claimDirectory(); err != nil {
		return err
	}
	stored, err := s.readCheckpoint()
	if err != nil {
		return err
	}
	if err := s.openLog(stored); err != nil {
		return err
	}
	if err := s.restoreStages(stored); err != nil {
		return err
	}
	if err := s.replayLog(stored); err != nil {
		return err
	}
	if s.resumeHistory(); s.hasFailed {
		return nil
	}
	for id := range s.directory.partitions {
		s.directory.partitions[id].durable = s.directory.partitions[id].logged
	}
	for _, h := range s.directory.chains {
		s.reclaimer.partitions = uniteSets(s.reclaimer.partitions, h.open.partitions)
	}
	// A block may belong to a partition that has no span yet.
	if s.table.reconcileGroups(); s.hosted == nil && s.prepared.rowCount > 0 {
		s.reclaimer.inspectionEnd = s.log.GetEnd()
	}
	s.writer.transferEnd = s.log.GetEnd() + s.getMinFreeBytes()/reserveDivisor/2
	s.measureFreeSpace()
	return s.openIndex()
}

func (s *Store) openLog(stored *checkpoint) (err error) {
	// The auditor and the searcher try an unreadable block again, so the start does not wait for it.
	confirmFailure := func(read func() error) (bool, error) { return s.confirmDeviceFailure(0, read) }
	isForeign := func(base uint64) bool {
		_, isListed := slices.BinarySearchFunc(stored.segments, base, compareSegmentBase)
		return !isListed && base < min(stored.logEnd, stored.searchFrom) && !slices.Contains(stored.missingBases, base)
	}
	s.log, err = recordlog.Open(recordlog.Config{
		FS: s.config.FS, Directory: s.getPath("log"), Salt: GetLogSalt(s.view.Map.Hasher, s.env.Address().Node), HasCompressedEntries: true,
		SegmentBytes: s.config.getSegmentFileBytes(), TailBytes: int(s.config.MemoryBytes / 3), CacheableBytes: s.config.CacheableLogBytes,
		ExtraSkippedBytes: s.env.Random().Uint64N(maxExtraSkippedBytes), IsForeign: isForeign, ConfirmDeviceFailure: confirmFailure,
	}, stored.logEnd)
	if err == nil && len(s.log.ListUnusedFiles()) > 0 {
		s.env.Logger().Warn("the log does not use some files of its directory", "directory", s.getPath("log"), "files", s.log.ListUnusedFiles())
	}
	return err
}

// addStageState is the inverse of restoreStages.
func (s *Store) addStageState(next *checkpoint) {
	s.reclaimer.noteGarbage()
	next.erasures, next.uncertainRanges = s.erasures, slices.Clone(s.searcher.uncertainRanges)
	next.suspects, next.missingBases = s.repairer.listSuspects(), slices.Clone(s.repairer.missingBases)
	next.searchFrom, next.scrubCursor, next.reclaiming = s.searcher.searchFrom, s.scrubber.cursor, s.reclaimer.reclaimProgress
}

// restoreStages also makes each segment suspect whose file is not as stored lists it.
func (s *Store) restoreStages(stored *checkpoint) error {
	s.checkpoints.durable, s.reclaimer.reclaimProgress = stored, stored.reclaiming
	s.erasures, s.searcher.uncertainRanges = stored.erasures, slices.Clone(stored.uncertainRanges)
	s.searcher.searchFrom, s.scrubber.cursor = min(stored.searchFrom, stored.replayFrom), stored.scrubCursor
	isMissing := func(base uint64) bool { return s.log.FindSegment(base).Start != base }
	s.repairer.missingBases = slices.DeleteFunc(slices.Clone(stored.missingBases), func(base uint64) bool { return !isMissing(base) })
	for _, addresses := range stored.suspects {
		s.repairer.addSuspect(addresses)
	}
	for index, size := range stored.segments {
		if isComplete, err := s.log.CheckSegment(size); err != nil {
			return err
		} else if isComplete {
			continue
		}
		addresses := recordlog.AddressRange{Start: size.Base, End: s.log.FindSegment(size.Base).End}
		if index+1 < len(stored.segments) {
			addresses.End = min(addresses.End, stored.segments[index+1].Base)
		}
		if isMissing(size.Base) {
			offset, _ := slices.BinarySearch(s.repairer.missingBases, size.Base)
			s.repairer.missingBases = slices.Insert(s.repairer.missingBases, offset, size.Base)
		}
		s.repairer.addSuspect(addresses)
	}
	s.suspectRewrittenSegments(stored)
	return nil
}

// GetLogSalt returns the recordlog.Config.Salt of a node. It names the node, so that a segment of a peer is not taken for its own.
func GetLogSalt(hasher protocol.Hasher, node protocol.NodeID) uint32 {
	return uint32(hasher.HashType("").Low ^ xxhash.Sum64String(string(node)))
}

// claimDirectory creates the directories of the store, unless another cluster or format has one.
func (s *Store) claimDirectory() error {
	expected := s.config.FS.PathBase(s.getPath(""))
	names, err := s.config.FS.List(s.config.Directory)
	if index := slices.IndexFunc(names, func(name string) bool {
		return name != expected && (strings.HasPrefix(name, directoryPrefix) || strings.HasPrefix(name, "cluster-"))
	}); index >= 0 {
		return fmt.Errorf("%s belongs to another cluster or format version, expected %s: check the data directory and the seeds", names[index], expected)
	}
	for _, name := range []string{"", "log"} {
		if err == nil {
			err = durablefs.CreateDirectory(s.config.FS, s.getPath(name))
		}
	}
	return err
}

// readCheckpoint returns the zero value for a missing or damaged file.
func (s *Store) readCheckpoint() (*checkpoint, error) {
	var payload []byte
	isUnreadable, err := s.confirmDeviceFailure(deviceFailureTimeout, func() (err error) {
		payload, err = recordlog.ReadCheckpoint(s.config.FS, s.getPath(checkpointName))
		return err
	})
	if err != nil && !isUnreadable && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, recordlog.ErrDamaged) {
		return nil, err
	}
	if stored := (&checkpoint{encoded: payload}); err == nil && protocol.Decode(payload, stored) == nil {
		return stored, nil
	}
	if !errors.Is(err, os.ErrNotExist) {
		s.env.Probe("blockstore.checkpoint_damaged")
		s.env.Logger().Error("the checkpoint is damaged, so the whole log is replayed", "error", err)
		s.isCheckpointRequested = true
	}
	return new(checkpoint), nil
}

// replayLog restores the prepared table, and extends the directory by each span that continues it and whose blocks are intact.
func (s *Store) replayLog(stored *checkpoint) error {
	d := &s.directory
	d.partitions, s.history.point = make([]partitionPositions, len(s.view.Map.Partitions)), stored.history
	d.lineage.nonce, d.lineage.marks = s.newRequestID(), slices.Clone(stored.lineage)
	d.restoreChains(stored.chains)
	s.sizeCounter.restoreSizes(stored.sizes, len(d.partitions))
	// unreached lists the spans that follow a gap. The repair of that gap may have been logged later.
	var unreached []foundSpan
	var failed []positionRange
	var tombstoneAddresses []recordlog.AddressRange
	var readError error
	reader := rangeReader{log: &s.log.Reader}
	err := s.log.ReplayWithCompacted(stored.replayFrom, func(entry recordlog.Entry) {
		extent := logExtent{entry.Address, uint32(len(entry.Payload))}
		var page directoryPage
		switch logged, found := decodeSpanEntry(entry); {
		case entry.Kind == kindBlock:
			if block, err := s.prepared.decodeBlock(entry.Payload); err == nil {
				if block.extent, block.isCopy = extent, false; hasTombstones(&block.Columns) {
					tombstoneAddresses = append(tombstoneAddresses, extent.getAddresses())
				}
				if s.prepared.insertBlock(block); entry.Address >= stored.logEnd {
					s.sizeCounter.addBlock(entry.Payload, &block.Columns, s.view.Map.Hasher)
				}
			}
		case entry.Address < stored.logEnd:
		case entry.Kind == kindDirectoryPage && protocol.Decode(entry.Payload, &page) == nil:
			d.restorePage(page, extent)
		case logged != nil:
			d.lineage.addMark(logMark{logged.nonce, extent.getEnd()})
			var err error
			if found.partitions, err = reader.findIntactPartitions(logged); err != nil && !isLogDamage(err) {
				readError = err
			} else if err != nil {
				failed = append(failed, positionRange{logged.partitions, logged.after, logged.through})
				if blocks, isDurable := listDurableBlocks(logged); isDurable {
					damaged := found
					damaged.partitions, damaged.damagedBlocks = s.selectUnreplicated(logged.partitions), blocks
					unreached = append(unreached, damaged)
				}
			}
			if found.partitions = d.restoreSpan(found); found.partitions != nil {
				unreached = append(unreached, found)
			}
			// The feed may still list the commits of a gap. Beyond the limit, the searcher finds their blocks.
			if err == nil && found.partitions == nil || s.prepared.rowCount > s.config.MaxPreparedRows/replayedRowDivisor {
				s.prepared.dropBlocks(func(block *preparedBlock) bool { return block.extent.address < logged.firstBlockAddress })
			}
		}
	})
	readError = cmp.Or(readError, s.restoreUnreachedSpans(unreached, failed))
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
	base, isReverted := stored.findRevertedSegment(s.log)
	if isReverted {
		s.env.Probe("blockstore.segment_reverted")
		s.env.Logger().Warn("a segment may be older than an erasure, so all erasures are repeated", "address", base)
		// The first segments may be missing.
		tombstoneAddresses, s.reclaimer.purgedEnd = s.log.ListSegments(), min(s.reclaimer.purgedEnd, base)
		tombstoneAddresses[0].Start = 0
	}
	// Otherwise the checkpoint has the targets of each damaged block that the node has applied.
	damaged, replayError := d.replayTombstones(tombstoneAddresses)
	if isReverted {
		s.erasures.addUnread(damaged, maxPosition)
	}
	return cmp.Or(err, readError, replayError)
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

// openIndex starts with an empty index if runs lie beyond the directory, since those refer to a lost part of the log.
func (s *Store) openIndex() error {
	config := s.newIndexConfig()
	config.GetStamp, config.HasStamp = s.directory.lineage.getStamp, s.directory.lineage.hasStamp
	var index *entryindex.Index
	isUnreadable, err := s.confirmDeviceFailure(deviceFailureTimeout, func() (err error) {
		if index, err = entryindex.Open(config); err == nil {
			if s.indexer.holes, err = readIndexHoles(index, s.hosted); err != nil {
				index.Close()
			}
		}
		return err
	})
	if failure, isRead := errors.AsType[*entryindex.ReadError](err); isUnreadable && isRead {
		s.env.Probe("blockstore.index_damaged")
		s.env.Logger().Error("the index is unreadable, and will be rebuilt from the log", "error", failure)
		return s.rebuildIndex()
	} else if err != nil {
		return err
	}
	if slices.ContainsFunc(s.listHosted(), func(id protocol.PartitionID) bool {
		return index.GetFlushedPosition(int(id)) > s.directory.partitions[id].logged
	}) {
		// These runs must be gone before the directory passes them, with other addresses.
		index.Close()
		return s.rebuildIndex()
	}
	s.indexer.index = index
	s.indexer.dropUnhostedPartitions()
	s.reindexer.findLaggingPartitions()
	return nil
}

func (s *Store) rebuildIndex() error {
	path := s.getPath("index")
	if err := errors.Join(s.config.FS.RemoveAll(path), durablefs.SyncParentDirectory(s.config.FS, path)); err != nil {
		return err
	}
	return s.openIndex()
}
