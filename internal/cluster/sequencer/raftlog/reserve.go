package raftlog

import "github.com/cockroachdb/pebble/v2/vfs"

// Reads need a leader, and elections and registrations need log writes, even
// when another program has filled the disk. A reserve that is deleted on ENOSPC
// would go to that program, so the space is allocated to the files themselves,
// beyond their length: to the current file for appends, and to an empty
// temporary file for the next replacement, which every restart needs.

// reservedBytes is keyed by file name. The log's share exceeds the default size
// at which it is compacted. A snapshot can wait for space.
var reservedBytes = map[string]int64{logFileName: 40 << 20, endFileName: 4 << 10}

// openTemporaryFile returns the empty file that will replace the file called name.
func (d directory) openTemporaryFile(name string) (file vfs.File, err error) {
	path := d.fs.PathJoin(d.path, name+temporarySuffix)
	if info, statError := d.fs.Stat(path); statError == nil && info.Size() == 0 {
		file, err = d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	} else {
		file, err = d.fs.Create(path, vfs.WriteCategoryUnspecified)
	}
	if size := reservedBytes[name]; err == nil && size > 0 {
		_ = file.Preallocate(0, size) // Without the reserve, writes allocate their own space.
	}
	return file, err
}

// renewReserve claims the space that replacing the file called name has just
// freed. After a failure, the next replacement allocates its own space.
func (d directory) renewReserve(name string) {
	if reservedBytes[name] == 0 {
		return
	}
	if file, err := d.openTemporaryFile(name); err == nil {
		_ = file.Close() // The file is empty.
	}
}
