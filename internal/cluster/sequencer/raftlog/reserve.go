package raftlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// Reads need a leader, and elections and registrations need log writes, even
// when another program has filled the disk. A reserve that is deleted on ENOSPC
// would go to that program, so the space is allocated to the files themselves,
// beyond their length: to the current file for appends, and to an empty
// temporary file for the next replacement, which every restart needs.
//
// The space of a replaced file would be lost in the same way. So the next temporary file is
// allocated first. If that fails, the replaced file takes its role, and is later overwritten.

const reserveSuffix = ".next"

// reservedBytes is keyed by file name. The log's share exceeds the default size
// at which it is compacted. Refused appends extend the log on a full disk too, so
// snapshots must continue. They then consist mainly of the key fences.
var reservedBytes = map[string]int64{logFileName: 40 << 20, snapshotFileName: 8 << 20, endFileName: 4 << 10}

// openTemporaryFile returns the file that will replace the file called name in parent. The caller must overwrite its first staleBytes.
func (d directory) openTemporaryFile(parent vfs.File, name string) (file vfs.File, staleBytes int, err error) {
	path := d.fs.PathJoin(d.path, name+temporarySuffix)
	info, statError := d.fs.Stat(path)
	switch {
	case statError == nil && info.Size() == 0, d.allocateReserve(name) && d.installReserve(name) == nil:
		file, err = d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	case statError == nil && reservedBytes[name] > 0:
		// An earlier process may have ended before it synced the exchange, and a power loss would then give this file its former name.
		if err = parent.Sync(); err == nil {
			file, err = d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		}
		staleBytes = int(info.Size())
	default:
		file, err = d.fs.Create(path, vfs.WriteCategoryUnspecified)
	}
	if size := reservedBytes[name]; err == nil && size > 0 {
		_ = file.Preallocate(0, size) // Without the reserve, writes allocate their own space.
	}
	return file, staleBytes, err
}

// allocateReserve reports whether it has created the next temporary file of name, with its space if the file system can preallocate.
func (d directory) allocateReserve(name string) bool {
	if reservedBytes[name] == 0 {
		return false
	}
	// This file is never written, and keeps its space if a crash has left it.
	path := d.fs.PathJoin(d.path, name+reserveSuffix)
	file, err := d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	if durablefs.IsOutOfSpace(errors.Join(file.Preallocate(0, reservedBytes[name]), file.Close())) {
		_ = d.fs.Remove(path) // The next call reuses a remaining file.
		return false
	}
	return true
}

// installReserve makes the result of allocateReserve the temporary file of name.
func (d directory) installReserve(name string) error {
	path := d.fs.PathJoin(d.path, name)
	return d.fs.Rename(path+reserveSuffix, path+temporarySuffix)
}

// commitTemporaryFile durably renames the temporary file of name in parent, and leaves another one.
func (d directory) commitTemporaryFile(parent vfs.File, name string) (err error) {
	path, hasReserve := d.fs.PathJoin(d.path, name), d.allocateReserve(name)
	// The exchange fails if name does not exist yet, or if the file system lacks the operation.
	if hasReserve || reservedBytes[name] == 0 || durablefs.ExchangeFiles(parent, name+temporarySuffix, name) != nil {
		err = d.fs.Rename(path+temporarySuffix, path)
	}
	if err == nil {
		err = parent.Sync()
	}
	if err == nil && hasReserve {
		_ = d.installReserve(name) // openTemporaryFile repeats it.
	}
	return err
}
