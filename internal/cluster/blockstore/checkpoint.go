package blockstore

import (
	"errors"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const checkpointName = "checkpoint"

// checkpoint bounds the log that a restart replays. It is derived data: without one, the whole log is replayed.
type checkpoint struct {
	// replayFrom is at or below every block that may still commit, and every span that follows chains.
	replayFrom uint64
	// logEnd is above every address that the checkpoint refers to.
	logEnd  uint64
	chains  []chain
	history historyPoint
	sizes   partitionSizes
}

// Code implements protocol.Codable.
func (k *checkpoint) Code(c *protocol.Codec) {
	c.Uvarint(&k.replayFrom)
	c.Uvarint(&k.logEnd)
	protocol.CodeSlice(c, &k.chains, (*chain).Code)
	k.history.Code(c)
	k.sizes.Code(c)
}

// checkpointer writes a checkpoint after each segment's worth of log, and compacts the segments before it.
type checkpointer struct {
	*node
	prepared  *preparedTable
	directory *directory

	// next waits until the log is durable up to its logEnd.
	next *checkpoint
	// takenAt is the logEnd of the latest checkpoint, and replayFrom that of the latest durable one.
	takenAt, replayFrom     uint64
	isWriting, isCompacting bool
}

// advanceCheckpoint takes one only if isSpanClosed, because an open span may refer to blocks that have left the prepared table.
func (k *checkpointer) advanceCheckpoint(isSpanClosed bool) {
	if isSpanClosed && k.next == nil && k.log.GetEnd() >= k.takenAt+uint64(k.config.SegmentBytes) {
		k.takenAt = k.log.GetEnd()
		k.next = &checkpoint{k.prepared.getFirstAddress(), k.takenAt, k.directory.listChains(), k.history.point, slices.Clone(k.sizeCounter.sizes)}
	}
	if k.next == nil || k.isWriting || k.log.GetDurableEnd() < k.next.logEnd {
		return
	}
	var err error
	next, path := k.next, k.getPath(checkpointName)
	k.isWriting = true
	k.env.RunInBackground(func() { err = recordlog.WriteCheckpoint(k.config.FS, path, protocol.Encode(nil, next)) }, func() {
		if k.next, k.isWriting = nil, false; k.checkWrite(err) {
			k.replayFrom = next.replayFrom
			k.startCompaction()
		}
	})
}

// checkWrite reports whether an optional write has succeeded.
func (k *checkpointer) checkWrite(err error) bool {
	if errors.Is(err, durablefs.ErrSyncFailed) {
		k.failNode(err)
	} else if err != nil {
		k.env.Logger().Warn("a checkpoint or a compaction has failed", "error", err)
	}
	return err == nil
}

// startCompaction removes the padding of a segment that small writes have filled.
func (k *checkpointer) startCompaction() {
	if k.isCompacting {
		return
	}
	compaction := k.log.StartCompaction(k.replayFrom)
	if compaction == nil {
		return
	}
	k.isCompacting = true
	k.env.RunInBackground(compaction.Run, func() {
		var err error
		if k.isCompacting = k.checkWrite(k.log.FinishCompaction(compaction)); k.isCompacting {
			k.env.RunInBackground(func() { err = compaction.RemoveOriginal() }, func() {
				if k.isCompacting = false; k.checkWrite(err) {
					k.startCompaction()
				}
			})
		}
	})
}
