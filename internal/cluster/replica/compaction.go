package replica

import (
	"errors"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// startCompaction rewrites one log segment below the checkpoint.
func (r *Replica) startCompaction() {
	state := &r.maintenance
	if state.isCompacting {
		return
	}
	compaction := r.log.StartCompaction(state.replayFrom)
	if compaction == nil {
		compaction = r.planSweepStep()
	}
	if compaction == nil {
		return
	}
	state.isCompacting = true
	var err error
	finish := func() {
		state.isCompacting = false
		if errors.Is(err, durablefs.ErrSyncFailed) {
			r.failNode(err)
		} else if err != nil {
			r.env.Logger().Warn("log segment was not compacted", "error", err)
		}
	}
	r.env.RunInBackground(compaction.Run, func() {
		if err = r.log.FinishCompaction(compaction); err != nil {
			finish()
			return
		}
		r.env.Probe("replica.segment_compacted")
		r.env.RunInBackground(func() { err = compaction.RemoveOriginal() }, finish)
	})
}
