package replica

import "github.com/cockroachdb/pebble/v2/vfs"

// When all disks fill at once, reads still need some writes: the last records
// that each replica missed, and the applied positions. Config.MinFreeBytes leaves
// space for them, unless another program takes it. For that case the replica
// preallocates a file, and deletes it when a write finds no space.

const reserveFileName = "reserve"

func (n *nodeState) getReservePath() string {
	return n.config.FS.PathJoin(n.config.Directory, reserveFileName)
}

func (w *logWriter) getReserveBytes() uint64 { return w.config.MinFreeBytes / 8 }

// measureFreeSpace also renews the reserve once there is space.
func (w *logWriter) measureFreeSpace() {
	usage, err := w.config.FS.GetDiskUsage(w.directory)
	if err != nil {
		return // Without a measurement, a failed write still reveals a full disk.
	}
	w.freeBytes, w.measuredLogEnd = usage.AvailBytes, w.log.GetDurableEnd()
	if w.hasReserve || w.isDiskFull() {
		return
	}
	if file, err := w.config.FS.Create(w.getReservePath(), vfs.WriteCategoryUnspecified); err == nil {
		// A file system that cannot preallocate has no reserve.
		_, _ = file.Preallocate(0, int64(w.getReserveBytes())), file.Close()
		w.hasReserve = true
	}
}

// releaseReserve also requests a measurement, so that prepares do not take the space.
func (w *logWriter) releaseReserve() {
	_ = w.config.FS.Remove(w.getReservePath()) // An earlier call may have removed it.
	w.hasReserve, w.diskUsageDueAt = false, 0
}

func (w *logWriter) hasSpaceForTransfers() bool {
	return w.freeBytes >= w.config.MinFreeBytes/2 && !w.outOfSpace && !w.lacksFileSpace
}

// admitTransfers reports whether fetched records may be logged. Once space is short that holds
// up to transferEnd, even if writes fail: the records are then served from the log's tail.
func (w *logWriter) admitTransfers() bool {
	if w.hasSpaceForTransfers() {
		w.transferEnd = w.log.GetEnd() + w.getReserveBytes()/2
	}
	return w.log.GetEnd() < w.transferEnd
}
