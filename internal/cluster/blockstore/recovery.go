package blockstore

import (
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
	knownBases := slices.Clone(stored.missingBases)
	for _, size := range stored.segments {
		knownBases = append(knownBases, size.Base)
	}
	slices.Sort(knownBases)
	isForeign := func(base uint64) bool {
		index, isKnown := slices.BinarySearch(knownBases, base)
		// No start lies between two bases this close, so a file between them is of this history: the source of a merge, which may stand in for its result.
		isEnclosed := 0 < index && index < len(knownBases) && knownBases[index]-knownBases[index-1] <= uint64(s.config.SegmentBytes)
		return !isKnown && !isEnclosed && base < min(stored.logEnd, stored.searchFrom)
	}
	s.log, err = recordlog.Open(recordlog.Config{
		FS: s.config.FS, Directory: s.getPath("log"), Salt: GetLogSalt(s.view.Map.Hasher, s.env.Address().Node), HasCompressedEntries: true,
		SegmentBytes: s.config.getSegmentFileBytes(), TailBytes: int(s.config.MemoryBytes / 3), CacheableBytes: s.config.CacheableLogBytes,
		ExtraSkippedBytes: s.config.getGenerationRange() + s.env.Random().Uint64N(maxExtraSkippedBytes),
		IsForeign:         isForeign, ConfirmDeviceFailure: confirmFailure, MaxOpenFiles: s.config.MaxOpenLogFiles,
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
			// No audit notices the loss of entries above the checkpoint. This keeps their file from counting as foreign until the node has all commits.
			if s.searcher.searchFrom < addresses.End {
				s.searcher.searchFrom = min(s.searcher.searchFrom, size.Base)
			}
		}
		s.repairer.addSuspect(addresses)
	}
	// A file from before a merge lacks the later segments.
	for _, base := range stored.listRevertedSegments(s.log, &s.config) {
		s.repairer.addSuspect(s.log.FindSegment(base))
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

// openIndex starts with an empty index if runs lie beyond the directory, since those refer to a lost part of the log.
func (s *Store) openIndex() error {
	config := s.newIndexConfig()
	config.GetStamp, config.HasStamp = s.directory.lineage.getStamp, s.directory.lineage.hasStamp
	for _, positions := range s.directory.partitions {
		config.ReplayThrough = max(config.ReplayThrough, positions.logged)
	}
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
