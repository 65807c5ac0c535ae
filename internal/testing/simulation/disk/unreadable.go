package disk

import (
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// UnreadableBlockFS fails each ReadAt of the page at Offset of the file at Path with EIO.
// An empty Path makes the block readable again, also for the files that are open.
type UnreadableBlockFS struct {
	vfs.FS
	Path string
	// Offset is a multiple of the page size.
	Offset int64
}

// Open implements vfs.FS.
func (u *UnreadableBlockFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := u.FS.Open(path, options...)
	return u.wrapFile(opened, path, err)
}

// OpenReadWrite implements vfs.FS.
func (u *UnreadableBlockFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := u.FS.OpenReadWrite(path, category, options...)
	return u.wrapFile(opened, path, err)
}

func (u *UnreadableBlockFS) wrapFile(opened vfs.File, path string, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unreadableBlockFile{opened, u, path}, nil
}

type unreadableBlockFile struct {
	vfs.File
	fault *UnreadableBlockFS
	path  string
}

func (f unreadableBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.path == f.fault.Path && offset < f.fault.Offset+pageBytes && offset+int64(len(buffer)) > f.fault.Offset {
		return 0, &fs.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
	}
	return f.File.ReadAt(buffer, offset)
}
