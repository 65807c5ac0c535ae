package raftlog

import (
	"errors"
	"io/fs"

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

const alternateSuffix = ".2" + temporarySuffix

// reservedBytes is keyed by file name. The log's share exceeds the default size
// at which it is compacted. Refused appends extend the log on a full disk too, so
// snapshots must continue. They then consist mainly of the key fences.
var reservedBytes = map[string]int64{logFileName: 40 << 20, snapshotFileName: 20 << 20, endFileName: 4 << 10}

// replacement is one replacement of the file called name in parent. Its temporary file and the next one alternate between two names.
type replacement struct {
	directory
	parent                        vfs.File
	name, temporaryName, nextName string
}

func newReplacement(d directory, parent vfs.File, name string) *replacement {
	return &replacement{d, parent, name, name + temporarySuffix, name + alternateSuffix}
}

func (r *replacement) getPath(name string) string { return r.fs.PathJoin(r.path, name) }

// openTemporaryFile returns the file for the new content. The caller must overwrite its first staleBytes.
func (r *replacement) openTemporaryFile() (file vfs.File, staleBytes int, err error) {
	if reservedBytes[r.name] == 0 {
		file, err = r.fs.Create(r.getPath(r.temporaryName), vfs.WriteCategoryUnspecified)
		return file, 0, err
	}
	info, err := r.fs.Stat(r.getPath(r.temporaryName))
	if errors.Is(err, fs.ErrNotExist) {
		if info, err = r.fs.Stat(r.getPath(r.nextName)); err == nil {
			r.temporaryName, r.nextName = r.nextName, r.temporaryName
		}
	}
	path := r.getPath(r.temporaryName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	case err != nil || info.Size() == 0:
	case r.allocateNextFile():
		err = r.fs.Rename(r.getPath(r.nextName), path)
	default:
		// An earlier process may have ended before it synced the exchange, and a power loss would then give this file its former name.
		staleBytes, err = int(info.Size()), r.parent.Sync()
	}
	if err == nil {
		file, err = r.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	// Without the reserve, writes allocate their own space.
	lacksSpace := err == nil && durablefs.IsOutOfSpace(file.Preallocate(0, reservedBytes[r.name]))
	if lacksSpace && durablefs.MeasureAllocatedBytes(r.fs, r.getPath(r.nextName)) > durablefs.MeasureAllocatedBytes(r.fs, path) {
		// A crash in allocateNextFile has left this file, and the other name holds the reserve.
		if err := errors.Join(file.Close(), r.fs.Remove(path)); err != nil {
			return nil, 0, err
		}
		return r.openTemporaryFile()
	}
	return file, staleBytes, err
}

// allocateNextFile reports whether it has created the empty file called nextName, with its space if the file system can preallocate.
func (r *replacement) allocateNextFile() bool {
	file, err := r.fs.Create(r.getPath(r.nextName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	if durablefs.IsOutOfSpace(errors.Join(file.Preallocate(0, reservedBytes[r.name]), file.Close())) {
		_ = r.fs.Remove(r.getPath(r.nextName)) // The next replacement removes or uses a remaining file.
		return false
	}
	return true
}

// commitTemporaryFile durably renames the temporary file, and leaves the next one.
func (r *replacement) commitTemporaryFile() (err error) {
	lacksSpace := reservedBytes[r.name] > 0 && !r.allocateNextFile()
	// The exchange fails if name does not exist yet, or if the file system lacks the operation.
	isExchanged := lacksSpace && durablefs.ExchangeFiles(r.parent, r.temporaryName, r.name) == nil
	if !isExchanged {
		err = r.fs.Rename(r.getPath(r.temporaryName), r.getPath(r.name))
	}
	if err == nil {
		err = r.parent.Sync()
	}
	if err == nil && lacksSpace && !isExchanged {
		r.allocateNextFile()
	}
	return err
}

// borrowLogReserve frees the space of the log's empty temporary file, calls write, and allocates the rest again.
// It does nothing without such a file. No replacement of the log may be running.
func (d directory) borrowLogReserve(write func()) {
	for _, suffix := range []string{temporarySuffix, alternateSuffix} {
		path := d.fs.PathJoin(d.path, logFileName+suffix)
		if info, err := d.fs.Stat(path); err != nil || info.Size() > 0 || d.fs.Remove(path) != nil {
			continue
		}
		write()
		if file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			_, _ = file.Preallocate(0, reservedBytes[logFileName]), file.Close() // The next replacement repeats the allocation.
		}
		return
	}
}
