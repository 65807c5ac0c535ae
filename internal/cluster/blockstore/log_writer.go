package blockstore

import (
	"errors"
	"time"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	// A write with its fsync costs more than the rows of one block. A write therefore waits for the blocks of one in
	// groupLaneDivisor active lanes, until groupProcessorTime, divided by the core count, after the previous one.
	groupProcessorTime = 16 * time.Millisecond
	groupLaneDivisor   = 2
	// maxUnsyncedBytes is the write backlog at which blocks are refused.
	maxUnsyncedBytes = 64 << 20
	// writeRetryDelay is the pause after a write that found no space or no file descriptor.
	writeRetryDelay = 200 * time.Millisecond
)

// logWriter decides when the log is written and synced.
type logWriter struct {
	*node
	// laneCount is the number of recently active lanes.
	laneCount int
	// blockCount counts the blocks that no write covers yet. isRequested is set for other entries that need one.
	blockCount          int
	isRequested         bool
	isWriting           bool
	groupDueAt, retryAt time.Duration
	// isOutOfSpace is set from a write that found no space until one succeeds.
	isOutOfSpace, isSpaceShort bool
}

func (w *logWriter) isDiskFull() bool { return w.isOutOfSpace || w.isSpaceShort }

func (w *logWriter) isBacklogged() bool {
	return w.log.GetEnd()-w.log.GetDurableEnd() >= maxUnsyncedBytes
}

func (w *logWriter) getGroupInterval() time.Duration {
	return groupProcessorTime / time.Duration(w.config.CoreCount)
}

func (w *logWriter) isWriteDue() bool {
	isGroupComplete := w.blockCount > 0 && (w.blockCount*groupLaneDivisor >= w.laneCount || w.env.Now() >= w.groupDueAt)
	return !w.isWriting && w.env.Now() >= w.retryAt && (w.isRequested || isGroupComplete)
}

// startWrite starts a write if one is due. With isRequested, one is due as soon as the running one has ended.
func (w *logWriter) startWrite(isRequested bool) {
	if w.isRequested = w.isRequested || isRequested; !w.isWriteDue() {
		if w.blockCount > 0 && !w.isWriting {
			w.env.ScheduleFlush(max(w.groupDueAt, w.retryAt))
		}
		return
	}
	w.blockCount, w.isRequested, w.groupDueAt = 0, false, w.env.Now()+w.getGroupInterval()
	if write := w.log.StartWrite(); write != nil {
		w.isWriting = true
		w.env.RunInBackground(write.Run, func() { w.finishWrite(write) })
	}
	if allocation := w.log.StartAllocation(); allocation != nil {
		w.env.RunInBackground(allocation.Run, func() { w.log.FinishAllocation(allocation) })
	}
}

func (w *logWriter) finishWrite(write *recordlog.Write) {
	err := w.log.FinishWrite(write)
	w.isWriting, w.isOutOfSpace = false, errors.Is(err, recordlog.ErrDiskFull)
	if w.isOutOfSpace || durablefs.IsOutOfResources(err) && !errors.Is(err, durablefs.ErrSyncFailed) {
		w.isRequested, w.retryAt = true, w.env.Now()+writeRetryDelay
	} else if err != nil {
		w.failNode(err)
	}
}

// maintainFiles leaves the space of two segments to spans, index runs and the sequencer.
func (w *logWriter) maintainFiles() {
	w.log.CloseIdleFiles()
	// Without a measurement, a failed write still reveals a full disk.
	if usage, err := w.config.FS.GetDiskUsage(w.config.Directory); err == nil {
		w.isSpaceShort = usage.AvailBytes < 2*uint64(w.config.SegmentBytes)
	}
}
