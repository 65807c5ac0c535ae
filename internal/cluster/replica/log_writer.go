package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// logWriter tracks what waits for the log to become durable.
type logWriter struct {
	*nodeState
	replies    *replyQueue
	budget     *backgroundBudget
	diskErrors *diskErrorReporter

	// prepares and callbacks are sorted by logEnd.
	prepares  []waitingPrepare
	callbacks []durabilityCallback
	group     prepareGroup
	// startAddress separates the entries of this process start from replayed ones.
	startAddress uint64
	// outOfSpace is set from a write that found no space until one succeeds.
	outOfSpace bool
	// lacksFileSpace is set while an index run or the checkpoint cannot be written.
	lacksFileSpace bool
	// freeBytes is the free disk space that was last measured.
	freeBytes uint64
	// measuredLogEnd is the durable end of the log at that measurement.
	measuredLogEnd uint64
	retryAt        time.Duration
	// hasReserve is set once this process start has created the reserve file.
	hasReserve bool
	// transferEnd is the log address at which transfers stop while space is short.
	transferEnd    uint64
	diskUsageDueAt time.Duration
	// ready is the immutable set that the latest acknowledgment carried.
	ready protocol.PartitionSet
}

type waitingPrepare struct {
	logEnd  uint64
	gateway protocol.Address
	id      uint64
	// reply, if set, takes the acknowledgment.
	reply *replyBuilder
}

type durabilityCallback struct {
	logEnd uint64
	run    func()
}

func (w *logWriter) isDiskFull() bool {
	return w.outOfSpace || w.lacksFileSpace || w.freeBytes < w.config.MinFreeBytes
}

func (w *logWriter) isLogBacklogged() bool {
	return w.log.GetEnd()-w.log.GetDurableEnd() >= w.config.MaxUnsyncedBytes
}

func (w *logWriter) acknowledgePrepares(prepares []waitingPrepare) {
	ready := make(protocol.PartitionSet, 0, protocol.MaxPartitionCount/64)
	for _, p := range w.hosted {
		if p.isReplica && w.isCurrent(p) {
			ready.Add(p.id)
			p.acknowledgedEnd = w.log.GetDurableEnd()
		}
	}
	if !slices.Equal(ready, w.ready) {
		w.ready = slices.Clone(ready)
	}
	for _, prepare := range prepares {
		w.replies.addAcknowledgment(prepare, &protocol.PrepareReply{ID: prepare.id, Incarnation: w.view.Incarnation, Ready: w.ready})
	}
}

// startWrite starts a group write unless one is running.
func (w *logWriter) startWrite() (isStarted bool) {
	if w.now < w.retryAt || w.failed {
		return false
	}
	if w.group.isOpen(w.now) {
		w.env.ScheduleFlush(w.group.dueAt)
		return false
	}
	write := w.log.StartWrite()
	if write != nil {
		w.group.recordWrite(w.now)
		startedAt := w.now
		w.env.RunInBackground(write.Run, func() {
			if len(w.prepares) > 0 {
				w.budget.recordWrite(w.env.Now()-startedAt, w.env.Now())
			}
			w.finishWrite(write)
		})
	}
	return write != nil
}

func (w *logWriter) finishWrite(write *recordlog.Write) {
	previousCount := w.log.GetRestoredFileCount()
	err := w.log.FinishWrite(write)
	if w.log.GetRestoredFileCount() > previousCount {
		w.env.Probe("replica.segment_restored")
		w.env.Logger().Error("the active log segment was deleted or replaced, and has been restored from its open file")
	}
	w.outOfSpace = errors.Is(err, recordlog.ErrDiskFull)
	switch {
	case w.outOfSpace:
		w.env.Probe("replica.write_out_of_space")
		w.releaseReserve()
		w.retryAt = w.env.Now() + diskFullRetryDelay
		for _, prepare := range w.prepares {
			w.env.Send(prepare.gateway, &protocol.PrepareReply{ID: prepare.id, Status: protocol.PrepareDiskFull})
		}
		w.prepares = nil
	case err != nil:
		w.diskErrors.handleWriteError(err)
		w.retryAt = w.env.Now() + diskFullRetryDelay
	default:
		w.releaseDurable()
	}
}

// runWhenDurable calls run once everything that is in the log now is durable.
func (w *logWriter) runWhenDurable(run func()) {
	if w.log.GetEnd() == w.log.GetDurableEnd() {
		run()
		return
	}
	w.callbacks = append(w.callbacks, durabilityCallback{logEnd: w.log.GetEnd(), run: run})
}

func (w *logWriter) releaseDurable() {
	durableEnd, count := w.log.GetDurableEnd(), 0
	for len(w.callbacks) > 0 && w.callbacks[0].logEnd <= durableEnd {
		run := w.callbacks[0].run
		w.callbacks = slices.Delete(w.callbacks, 0, 1)
		run()
	}
	for count < len(w.prepares) && w.prepares[count].logEnd <= durableEnd {
		count++
	}
	if count > 0 {
		w.acknowledgePrepares(w.prepares[:count])
		w.prepares = slices.Delete(w.prepares, 0, count)
	}
}
