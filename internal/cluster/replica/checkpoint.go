package replica

import (
	"errors"
	"io/fs"
	"slices"
	"time"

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

// logProgress makes the applied positions durable, and checkpoints them when that is due.
func (r *Replica) logProgress() {
	state := &r.maintenance
	if state.isLoggingApplied || !r.isDue(&state.appliedDueAt, appliedInterval) {
		return
	}
	r.logAppliedBatch()
	if !state.isCheckpointing && r.isDue(&state.checkpointDueAt, checkpointInterval) {
		r.startCheckpoint()
	}
}

func (p *partition) getUnloggedRange() appliedRange {
	return appliedRange{partition: p.id, previous: p.loggedLast, through: p.applied, records: p.unlogged}
}

func (r *Replica) logAppliedBatch() {
	var batch appliedBatch
	for _, p := range r.hosted {
		if p.applied > p.logged {
			batch = append(batch, p.getUnloggedRange())
		}
	}
	if batch == nil {
		return
	}
	payload := protocol.Encode(r.maintenance.appliedBuffer[:0], &appliedEntry{batch, r.feed.reached})
	r.maintenance.appliedBuffer = payload
	address := r.log.Append(kindApplied, nil, payload)
	// Compaction stays below the checkpoint, where no applied batch is needed.
	r.log.Discard(address, len(payload))
	for _, p := range r.hosted {
		if len(p.unlogged) > 0 {
			p.addUnflushedBatch(address, r.now)
		}
		p.logged, p.loggedLast, p.unlogged = p.applied, p.lastPosition, p.unlogged[:0]
	}
	r.maintenance.isLoggingApplied = true
	r.runWhenDurable(func() {
		r.maintenance.isLoggingApplied = false
		for _, p := range r.hosted {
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
func (r *Replica) startCheckpoint() {
	state, replayFrom := &r.maintenance, r.log.GetEnd()
	for _, p := range r.hosted {
		if len(p.unflushed) > 0 {
			replayFrom = min(replayFrom, p.unflushed[0].address)
		}
	}
	if replayFrom <= state.replayFrom {
		return
	}
	state.isCheckpointing = true
	payload, path := protocol.Encode(nil, r.buildCheckpoint(replayFrom)), r.getPath(checkpointFileName)
	r.runWhenDurable(func() {
		var err error
		r.env.RunInBackground(func() { err = recordlog.WriteCheckpoint(r.config.FS, path, payload) }, func() {
			state.isCheckpointing = false
			if err == nil {
				state.replayFrom = replayFrom
			} else {
				r.handleWriteError(err)
			}
		})
	})
}

func (r *Replica) buildCheckpoint(replayFrom uint64) *checkpoint {
	built := &checkpoint{replayFrom: replayFrom, logEnd: r.log.GetEnd(), reached: r.feed.reached}
	pinRecord := func(attempt protocol.AttemptID, stored location) {
		if !stored.isMissing() && stored.address < replayFrom {
			built.pinned = append(built.pinned, pinnedRecord{attempt: attempt, location: stored})
		}
	}
	for attempt, record := range r.prepared.listRecords() {
		pinRecord(attempt, record.location)
	}
	for _, p := range r.hosted {
		built.applied = append(built.applied, p.getUnloggedRange())
		for _, commit := range slices.Concat(p.pending, p.retained) {
			pinRecord(commit.Attempt, commit.location)
		}
	}
	return built
}

// readCheckpoint returns an empty checkpoint, which replays the whole log, if
// the file is absent or damaged.
func (r *Replica) readCheckpoint() (*checkpoint, error) {
	payload, err := recordlog.ReadCheckpoint(r.config.FS, r.getPath(checkpointFileName))
	stored := new(checkpoint)
	switch {
	case err == nil:
		return stored, protocol.Decode(payload, stored)
	case errors.Is(err, recordlog.ErrDamaged):
		r.env.Probe("replica.checkpoint_damaged")
		r.env.Logger().Warn("checkpoint is damaged, replaying the whole log", "error", err)
		return stored, nil
	case errors.Is(err, fs.ErrNotExist):
		return stored, nil
	default:
		return nil, err
	}
}
