package index

import (
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// mapFile returns the content of a file, valid until unmap is called. Mapped
// pages belong to the kernel's page cache, which evicts them under memory
// pressure. A file without a descriptor is already in memory, and is copied.
func mapFile(fs vfs.FS, path string) (data []byte, unmap func(), err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer closeReadOnly(file)
	info, err := file.Stat()
	if err != nil {
		return nil, nil, err
	}
	if file.Fd() == vfs.InvalidFd || info.Size() == 0 {
		data = make([]byte, info.Size())
		_, err = io.ReadFull(file, data)
		return data, func() {}, err
	}
	data, err = unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, nil, fmt.Errorf("mmap %s: %w", path, err)
	}
	// Munmap fails only for a range that is not a mapping.
	return data, func() { _ = unix.Munmap(data) }, nil
}

// closeReadOnly closes a file that was not written, so an error loses nothing.
func closeReadOnly(file vfs.File) { _ = file.Close() }
