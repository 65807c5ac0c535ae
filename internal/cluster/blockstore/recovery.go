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
	s.log, err = recordlog.Open(recordlog.Config{
		FS: s.config.FS, Directory: s.getPath("log"), Salt: GetLogSalt(s.view.Map.Hasher, s.env.Address().Node), HasCompressedEntries: true,
		SegmentBytes: s.config.SegmentBytes, TailBytes: int(s.config.MemoryBytes / 3), CacheableBytes: s.config.CacheableLogBytes,
	}, stored.logEnd)
	if err != nil {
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
	s.table.reconcileGroups()
	s.checkpoints.takenAt = stored.logEnd
	return s.openIndex()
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
	payload, err := recordlog.ReadCheckpoint(s.config.FS, s.getPath(checkpointName))
	if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, recordlog.ErrDamaged) {
		return nil, err
	}
	if stored := new(checkpoint); err == nil && protocol.Decode(payload, stored) == nil {
		return stored, nil
	}
	return new(checkpoint), nil
}

// replayLog restores the prepared table, and extends the directory by each span that continues it and whose blocks are intact.
func (s *Store) replayLog(stored *checkpoint) error {
	d := &s.directory
	d.partitions, s.history.point = make([]partitionPositions, len(s.view.Map.Partitions)), stored.history
	d.restoreChains(stored.chains)
	s.sizeCounter.restoreSizes(stored.sizes, len(d.partitions))
	isIntact := map[logExtent]bool{}
	return s.log.ReplayWithCompacted(stored.replayFrom, func(entry recordlog.Entry) {
		extent := logExtent{entry.Address, uint32(len(entry.Payload))}
		switch entry.Kind {
		case kindBlock:
			if block, err := s.prepared.decodeBlock(entry.Payload); err == nil {
				block.extent, block.isCopy, isIntact[extent] = extent, false, true
				if s.prepared.insertBlock(block); entry.Address >= stored.logEnd {
					s.sizeCounter.addBlock(entry.Payload, &block.Columns, s.view.Map.Hasher)
				}
			}
		case kindSpan:
			var logged span
			if entry.Address < stored.logEnd || protocol.Decode(entry.Payload, &logged) != nil {
				return
			}
			runs, err := logged.listRuns(nil, logged.after, logged.through)
			if err == nil && !slices.ContainsFunc(runs, func(next run) bool { return !isIntact[next.block] }) && d.restoreSpan(&logged, extent) {
				s.prepared.dropBlocks(func(block *preparedBlock) bool {
					if block.extent.address < logged.firstBlockAddress {
						delete(isIntact, block.extent)
					}
					return !isIntact[block.extent]
				})
			}
		}
	})
}

// openIndex starts with an empty index if runs lie beyond the directory, since those refer to a lost part of the log.
func (s *Store) openIndex() error {
	config := s.newIndexConfig()
	index, err := entryindex.Open(config)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(s.listHosted(), func(id protocol.PartitionID) bool {
		return index.GetFlushedPosition(int(id)) > s.directory.partitions[id].logged
	}) {
		// These runs must be gone before the directory passes them, with other addresses.
		index.Close()
		if err := errors.Join(s.config.FS.RemoveAll(config.Directory), durablefs.SyncParentDirectory(s.config.FS, config.Directory)); err != nil {
			return err
		}
		return s.openIndex()
	}
	s.indexer.index = index
	s.indexer.dropUnhostedPartitions()
	s.reindexer.findLaggingPartitions()
	return nil
}
