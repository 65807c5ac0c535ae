package blockstore

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	// A write with its fsync costs more than the rows of one block. A write therefore waits for the blocks of one in
	// groupLaneDivisor active lanes, until groupProcessorTime, divided by the core count, after the previous one.
	groupProcessorTime = 4 * time.Millisecond
	groupLaneDivisor   = 2
	// writeRetryDelay is the pause after a write that found no space or no file descriptor.
	writeRetryDelay = 200 * time.Millisecond
	// Below the free space of minFreeSegments, blocks are refused. The rest is left to spans, the index and the sequencer.
	minFreeSegments = 2
	// The reserve has 1/reserveDivisor of that. Another program may take all free space, and reads still need the
	// blocks that each replica has missed, so a write that finds no space deletes this file.
	reserveName    = "reserve"
	reserveDivisor = 8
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
	isOutOfSpace bool
	// hasLoggedFullDisk is the latest state in the node's log.
	hasLoggedFullDisk bool
	// transferEnd is the address at which transfers stop while space is short.
	transferEnd uint64
}

func (n *node) getMinFreeBytes() uint64 { return minFreeSegments * uint64(n.config.SegmentBytes) }

func (w *logWriter) lacksSpace(minFreeBytes uint64) bool {
	return w.isOutOfSpace || w.disk.freeBytes < minFreeBytes || w.env.Now() < w.disk.lacksFileSpaceUntil
}

func (w *logWriter) isDiskFull() bool { return w.lacksSpace(w.getMinFreeBytes()) }

// admitTransfer reports whether a fetched piece may be logged. Once space is short that holds
// for half of the reserve, even if writes fail: the blocks are then served from the log's tail.
func (w *logWriter) admitTransfer() bool {
	if !w.lacksSpace(w.getMinFreeBytes() / 2) {
		w.transferEnd = w.log.GetEnd() + w.getMinFreeBytes()/reserveDivisor/2
	}
	return w.log.GetEnd() < w.transferEnd && !w.isBacklogged()
}

// admitRelocation reports whether byteCount further bytes leave the space for the rewrite of a segment, which frees their originals.
// It measures anew, since a relocation can log more than that between two regular measurements.
func (w *logWriter) admitRelocation(byteCount uint64) bool {
	w.measureFreeSpace()
	return !w.lacksSpace(uint64(w.config.SegmentBytes) + w.log.GetEnd() - w.log.GetDurableEnd() + byteCount)
}

func (w *logWriter) isBacklogged() bool {
	return w.log.GetEnd()-w.log.GetDurableEnd() >= w.config.MaxUnsyncedBytes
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
	restoredCount := w.log.GetRestoredFileCount()
	err := w.log.FinishWrite(write)
	if w.log.GetRestoredFileCount() > restoredCount {
		w.env.Probe("blockstore.segment_restored")
		w.env.Logger().Error("the active log segment was deleted or replaced, and has been restored from its open file")
	}
	switch w.isWriting, w.isOutOfSpace = false, errors.Is(err, recordlog.ErrDiskFull); {
	case err == nil:
		return
	case w.isOutOfSpace:
		w.env.Probe("blockstore.write_out_of_space")
		w.releaseReserve()
	case durablefs.IsOutOfResources(err):
		w.reportDiskError(err)
	default:
		w.failNode(err)
	}
	w.isRequested, w.retryAt = true, w.env.Now()+writeRetryDelay
}

func (n *node) measureFreeSpace() {
	// Without a measurement, a failed write still reveals a full disk.
	n.disk.freeBytes = unknownFreeBytes
	if usage, err := n.config.FS.GetDiskUsage(n.config.Directory); err == nil {
		n.disk.freeBytes = min(usage.AvailBytes, unknownFreeBytes)
	}
}

func (w *logWriter) logDiskState() {
	if w.isDiskFull() == w.hasLoggedFullDisk {
		return
	}
	if w.hasLoggedFullDisk = !w.hasLoggedFullDisk; w.hasLoggedFullDisk {
		w.env.Logger().Error("the disk is full, so this replica refuses appends", "directory", w.config.Directory, "min_free_bytes", w.getMinFreeBytes())
	} else {
		w.env.Logger().Info("the disk has free space again", "directory", w.config.Directory)
	}
}

// maintainFiles also renews the reserve once there is space.
func (w *logWriter) maintainFiles() {
	w.log.CloseIdleFiles()
	w.measureFreeSpace()
	w.logDiskState()
	if w.admitTransfer(); w.disk.hasReserve || w.isDiskFull() {
		return
	}
	if file, err := w.config.FS.Create(w.getPath(reserveName), vfs.WriteCategoryUnspecified); err == nil {
		// A file system that cannot preallocate has no reserve. After any other error, the next call tries again.
		err = errors.Join(file.Preallocate(0, int64(w.getMinFreeBytes()/reserveDivisor)), file.Close())
		w.disk.hasReserve = err == nil || errors.Is(err, errors.ErrUnsupported)
	}
}

// releaseReserve also measures the space, so that new blocks do not take it.
func (n *node) releaseReserve() {
	_ = n.config.FS.Remove(n.getPath(reserveName)) // An earlier call may have removed it.
	n.disk.hasReserve = false
	n.measureFreeSpace()
}
