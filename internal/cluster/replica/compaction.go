package replica

import (
	"errors"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// compactor reclaims the garbage of the log.
type compactor struct {
	*nodeState
	checkpoints *checkpointer
	records     *recordStore

	isCompacting bool
	sweep        sweepState
	// replayStart is the address at which this start's replay began. No checkpoint reveals a truncation
	// of the segments from there on, and an intact file that is put back beside a compacted copy is used only after a restart.
	// They are therefore kept until canCompactReplayed: until the node has once held all its records,
	// or its disk has been full, since its catch-up may then need their space.
	replayStart        uint64
	canCompactReplayed bool
}

// startCompaction rewrites one log segment below the checkpoint.
func (k *compactor) startCompaction() {
	if k.isCompacting {
		return
	}
	limit := k.replayStart
	if k.canCompactReplayed {
		limit = k.checkpoints.replayFrom
	}
	compaction := k.log.StartCompaction(limit)
	if compaction == nil {
		compaction = k.planSweepStep()
	}
	if compaction == nil {
		return
	}
	k.isCompacting = true
	var err error
	finish := func() {
		k.isCompacting = false
		if errors.Is(err, durablefs.ErrSyncFailed) {
			k.failNode(err)
		} else if err != nil {
			k.env.Logger().Warn("log segment was not compacted", "error", err)
		}
	}
	k.env.RunInBackground(compaction.Run, func() {
		if err = k.log.FinishCompaction(compaction); err != nil {
			finish()
			return
		}
		k.env.Probe("replica.segment_compacted")
		k.env.RunInBackground(func() { err = compaction.RemoveOriginal() }, finish)
	})
}
