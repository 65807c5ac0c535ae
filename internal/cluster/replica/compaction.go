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
}

// startCompaction rewrites one log segment below the checkpoint.
func (k *compactor) startCompaction() {
	if k.isCompacting {
		return
	}
	compaction := k.log.StartCompaction(k.checkpoints.replayFrom)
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
