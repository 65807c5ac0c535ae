package replica

import "github.com/cockroachdb/pebble/v2/vfs"

// When all disks fill at once, reads still need some writes: the last records
// that each replica missed, and the applied positions. Config.MinFreeBytes leaves
// space for them, unless another program takes it. For that case the replica
// preallocates a file, and deletes it when a write finds no space.

const reserveFileName = "reserve"

func (r *Replica) getReservePath() string {
	return r.config.FS.PathJoin(r.config.Directory, reserveFileName)
}

func (r *Replica) getReserveBytes() uint64 { return r.config.MinFreeBytes / 8 }

// recordFreeSpace takes a measurement, and renews the reserve once there is space.
func (r *Replica) recordFreeSpace(freeBytes uint64) {
	if r.hasSpaceForTransfers() {
		r.writes.transferEnd = r.log.GetEnd() + r.getReserveBytes()/2
	}
	r.writes.freeBytes = freeBytes
	if r.writes.hasReserve || r.isDiskFull() {
		return
	}
	if file, err := r.config.FS.Create(r.getReservePath(), vfs.WriteCategoryUnspecified); err == nil {
		// A file system that cannot preallocate has no reserve.
		_, _ = file.Preallocate(0, int64(r.getReserveBytes())), file.Close()
		r.writes.hasReserve = true
	}
}

// releaseReserve also requests a measurement, so that prepares do not take the space.
func (r *Replica) releaseReserve() {
	_ = r.config.FS.Remove(r.getReservePath()) // An earlier call may have removed it.
	r.writes.hasReserve, r.maintenance.diskUsageDueAt = false, 0
}

func (r *Replica) hasSpaceForTransfers() bool { return r.writes.freeBytes >= r.config.MinFreeBytes/2 }

func (r *Replica) canStoreTransfers() bool {
	return !r.writes.outOfSpace && (r.hasSpaceForTransfers() || r.log.GetEnd() < r.writes.transferEnd)
}
