package disk

import (
	"bytes"
	"io/fs"
	"path"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file implements vfs.File.
type file struct {
	mount  *Mount
	inode  *inode
	name   string
	offset int64
	// failedSyncCount is that of inode at the previous sync, or at the open. As on
	// Linux, each descriptor that is open during a failure reports it once.
	failedSyncCount int
	isDirect        bool
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.mount.drawTransientError("read", f.name); err != nil {
		return 0, err
	}
	if !f.isDirect {
		return bytes.NewReader(f.inode.cached).ReadAt(buffer, offset)
	}
	if offset%pageBytes != 0 || len(buffer)%pageBytes != 0 {
		return 0, &fs.PathError{Op: "read", Path: f.name, Err: syscall.EINVAL}
	}
	return bytes.NewReader(f.inode.readDevice(int(offset), len(buffer))).ReadAt(buffer, 0)
}

// EnableDirectIO implements durablefs.PageCacheController.
func (f *file) EnableDirectIO() { f.isDirect = true }

// EvictCleanPages implements durablefs.PageCacheController.
func (f *file) EvictCleanPages() {
	f.inode.evictPages(func() bool { return true })
	f.inode.hasFailedWriteback = false
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

// WriteAt writes a random prefix of data if the disk's space is exhausted.
func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	err := f.mount.beginChange(false)
	if err != nil || len(data) == 0 {
		return 0, err
	}
	if err = f.mount.disk.getAllocationError("write", f.name); err != nil {
		data = data[:f.mount.disk.random.IntN(len(data))]
	}
	f.inode.writeAt(data, int(offset))
	return len(data), err
}

func (f *file) Sync() error {
	if err := f.mount.beginChange(true); err != nil {
		return err
	}
	if f.mount.FailsNextSync && strings.HasSuffix(f.name, f.mount.FailingSuffix) {
		f.mount.FailsNextSync, f.mount.HasFailedSync = false, true
		f.inode.failWriteback(f.mount.disk.random)
	}
	if f.failedSyncCount != f.inode.failedSyncCount {
		f.failedSyncCount = f.inode.failedSyncCount
		return &fs.PathError{Op: "sync", Path: f.name, Err: syscall.EIO}
	}
	f.inode.syncChanges()
	return nil
}

func (f *file) Stat() (vfs.FileInfo, error) {
	return fileInfo{name: path.Base(f.name), size: int64(len(f.inode.cached)), isDirectory: f.inode.entries != nil}, nil
}

func (f *file) SyncData() error              { return f.Sync() }
func (*file) SyncTo(int64) (bool, error)     { return false, nil }
func (*file) Preallocate(int64, int64) error { return nil }
func (*file) Prefetch(int64, int64) error    { return nil }
func (*file) Fd() uintptr                    { return vfs.InvalidFd }
func (*file) Close() error                   { return nil }

// fileInfo implements the methods of vfs.FileInfo that the product uses.
type fileInfo struct {
	vfs.FileInfo
	name        string
	size        int64
	isDirectory bool
}

func (i fileInfo) Name() string { return i.name }
func (i fileInfo) IsDir() bool  { return i.isDirectory }
func (i fileInfo) Size() int64  { return i.size }
