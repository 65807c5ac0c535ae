//go:build columnar

package simulation

import (
	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/gateway"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/replica"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
)

// This file translates the settings, which both write paths share, for the columnar one.

type storageMachine struct{ *blockstore.Store }

func newStorage(env machine.Environment, config replica.Config) (*storageMachine, error) {
	store, err := blockstore.New(env, blockstore.Config{
		FS: config.FS, Directory: config.Directory, MemoryBytes: config.MemoryBytes, SegmentBytes: config.SegmentBytes,
		MaxPendingCommits: config.MaxPendingCommits, MaxFeedLag: config.MaxFeedLag, MaxPreparedRows: config.MaxPreparedRecords, MaxTransferBytes: config.MaxTransferBytes,
		MaxShortRead: config.MinBackgroundWork,
		Index:        entryindex.Config{MergeFanIn: config.Index.MergeFanIn, BlockBytes: 30 * config.Index.BlockRows, MaxScanPostings: config.Index.MaxScanPostings},
		MaxUnsyncedBytes: config.MaxUnsyncedBytes, MaxReplayBytes: config.MaxReplayBytes, ScrubInterval: config.ScrubInterval,
	})
	if err != nil {
		return nil, err
	}
	return &storageMachine{store}, nil
}

func newLane(env *environment, config gateway.Config) (machine.Machine, backend.Backend) {
	created := lane.New(env, lane.Config{FrameInterval: config.FrameInterval, MaxEpochWait: config.MaxEpochWait})
	return created, lane.NewBackend(created, env.postStep)
}

func (c *cluster) getLogSalt(n *node) uint32 {
	return uint32(c.observer.latestMap.Hasher.HashType("").Low ^ xxhash.Sum64String(string(n.info.ID)))
}
