package replica

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	// appliedInterval is the usual time between two applied batches. No request
	// waits for one: the sequencer keeps each commit until it is reported durable.
	appliedInterval = 50 * time.Millisecond
	// maxUnloggedRecords in one partition start a batch early, because prepares wait for its encoding.
	maxUnloggedRecords = 512
	// checkpointInterval is the least time between two checkpoints.
	checkpointInterval = time.Second
	checkpointFileName = "checkpoint"
)

// checkpointer writes the applied batches and the checkpoint.
type checkpointer struct {
	*nodeState
	feed       *feedFollower
	writes     *logWriter
	diskErrors *diskErrorReporter
	records    *recordStore
	scrub      *scrubber

	appliedDueAt, checkpointDueAt     time.Duration
	isLoggingApplied, isCheckpointing bool
	// replayFrom, needsSegmentCheck and patchWriteCount are those of the durable checkpoint.
	replayFrom        uint64
	needsSegmentCheck bool
	patchWriteCount   int
	// payloadHash is that of the file. It is 0 if there is none, or if a failed write may have replaced it.
	payloadHash uint64
	// isDamaged is set from a failed scrub of the checkpoint until it is written again.
	isDamaged bool
	// isOutOfSpace is set from a checkpoint that found no space until the next attempt ends.
	isOutOfSpace bool
	// batches lists the applied batches from replayFrom on.
	batches []loggedBatch
	// appliedBuffer is reused to encode applied batches.
	appliedBuffer []byte
}

// logProgress makes the applied positions durable, and checkpoints them when that is due.
func (k *checkpointer) logProgress() {
	if k.isLoggingApplied || !k.isDue(&k.appliedDueAt, appliedInterval) {
		return
	}
	k.logAppliedBatch()
	if !k.isCheckpointing && k.isDue(&k.checkpointDueAt, checkpointInterval) {
		k.startCheckpoint()
	}
}

func (p *partition) getUnloggedRange() appliedRange {
	return appliedRange{partition: p.id, previous: p.loggedLast, through: p.applied, records: p.unlogged}
}

func (k *checkpointer) logAppliedBatch() {
	var batch appliedBatch
	for _, p := range k.hosted {
		if p.applied > p.logged {
			batch = append(batch, p.getUnloggedRange())
		}
	}
	if batch == nil {
		return
	}
	payload := protocol.Encode(k.appliedBuffer[:0], &appliedEntry{batch, k.feed.reached, k.feed.reachedSpan, k.feed.earlierSpans})
	k.appliedBuffer = payload
	address := k.log.Append(kindApplied, nil, payload)
	// Compaction stays below the checkpoint, where no applied batch is needed.
	k.log.Discard(address, len(payload))
	k.batches = append(k.batches, loggedBatch{address: address, payloadLength: len(payload)})
	for _, p := range k.hosted {
		if len(p.unlogged) > 0 {
			p.addUnflushedBatch(address, k.now)
		}
		p.logged, p.loggedLast, p.unlogged = p.applied, p.lastPosition, p.unlogged[:0]
	}
	k.isLoggingApplied = true
	k.writes.runWhenDurable(func() {
		k.isLoggingApplied = false
		for _, p := range k.hosted {
			p.durable = p.logged
		}
	})
}

// addUnflushedBatch notes that the applied batch at address ends with the index's last record.
func (p *partition) addUnflushedBatch(address uint64, now time.Duration) {
	if p.lastPosition > p.index.GetFlushedPosition() {
		p.unflushed = append(p.unflushed, unflushedBatch{address: address, lastPosition: p.lastPosition, loggedAt: now})
	}
}

// startCheckpoint requires that every applied record is in an applied batch.
func (k *checkpointer) startCheckpoint() {
	replayFrom := k.log.GetEnd()
	for _, p := range k.hosted {
		if len(p.unflushed) > 0 {
			replayFrom = min(replayFrom, p.unflushed[0].address)
		}
	}
	needsSegmentCheck := slices.ContainsFunc(k.hosted, (*partition).needsSegmentCheck)
	if replayFrom <= k.replayFrom && needsSegmentCheck == k.needsSegmentCheck && !k.isDamaged && k.listsAllPatches() {
		return
	}
	k.isCheckpointing = true
	built, path := k.buildCheckpoint(replayFrom), k.getPath(checkpointFileName)
	k.writes.runWhenDurable(func() {
		built.segments = segmentInventory{sizes: k.log.ListSegmentSizes(), needsCheck: needsSegmentCheck}
		payload, patchWriteCount := protocol.Encode(nil, built), k.log.GetPatchWriteCount()
		var err error
		k.env.RunInBackground(func() { err = recordlog.WriteCheckpoint(k.config.FS, path, payload) }, func() {
			k.isCheckpointing, k.isOutOfSpace = false, errors.Is(err, recordlog.ErrDiskFull)
			if err == nil {
				k.replayFrom, k.needsSegmentCheck, k.payloadHash, k.isDamaged = replayFrom, needsSegmentCheck, xxhash.Sum64(payload), false
				k.batches, k.patchWriteCount = slices.Delete(k.batches, 0, countBatchesBelow(k.batches, replayFrom)), patchWriteCount
			} else {
				k.payloadHash = 0
				k.diskErrors.handleWriteError(err)
			}
		})
	})
}

// listsAllPatches reports whether a restart would detect the loss of any patch file.
func (k *checkpointer) listsAllPatches() bool {
	return k.log == nil || k.patchWriteCount == k.log.GetPatchWriteCount()
}

// needsRepair reports whether a restart could miss commits that this node has reported as durable.
func (k *checkpointer) needsRepair() bool {
	return k.isDamaged || k.replayFrom < k.scrub.suspectLogEnd || !k.listsAllPatches()
}

func (k *checkpointer) buildCheckpoint(replayFrom uint64) *checkpoint {
	built := &checkpoint{replayFrom: replayFrom, logEnd: k.log.GetEnd(), reached: k.feed.reached, reachedSpan: k.feed.reachedSpan, earlierSpans: k.feed.earlierSpans}
	pinRecord := func(attempt protocol.AttemptID, stored location) {
		if !stored.isMissing() && stored.address < replayFrom {
			built.pinned = append(built.pinned, pinnedRecord{attempt: attempt, location: stored})
		}
	}
	for attempt, record := range k.records.prepared.listRecords() {
		pinRecord(attempt, record.location)
	}
	for _, p := range k.hosted {
		built.applied = append(built.applied, p.getUnloggedRange())
		for _, commit := range slices.Concat(p.pending, p.retained) {
			pinRecord(commit.Attempt, commit.location)
		}
	}
	return built
}

// readCheckpoint returns an empty checkpoint, which replays the whole log, if
// the file is absent or damaged.
func (k *checkpointer) readCheckpoint() (*checkpoint, error) {
	var payload []byte
	isUnreadable, err := k.confirmDeviceFailure(func() (err error) {
		payload, err = recordlog.ReadCheckpoint(k.config.FS, k.getPath(checkpointFileName))
		return err
	})
	stored := new(checkpoint)
	switch {
	case err == nil:
		k.payloadHash = xxhash.Sum64(payload)
		return stored, protocol.Decode(payload, stored)
	case isUnreadable || errors.Is(err, recordlog.ErrDamaged):
		k.env.Probe("replica.checkpoint_damaged")
		k.env.Logger().Warn("checkpoint is damaged, replaying the whole log", "error", err)
		return stored, nil
	case errors.Is(err, fs.ErrNotExist):
		return stored, nil
	default:
		return nil, err
	}
}
