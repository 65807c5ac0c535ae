package durablefs

import (
	"errors"
	"io"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The page cache can differ from the device in both directions. It keeps the
// pages whose writeback failed, and it hides damage that occurs below a cached
// page. Direct reads see the device, and neither evict nor add cached pages.

const (
	// BlockBytes aligns the offset, length and memory of direct I/O.
	BlockBytes = 4096
	// maxDirectReadBytes keeps the device's queue short for the fsyncs of commits.
	maxDirectReadBytes = 256 << 10
)

// PageCacheController is implemented by a file that simulates the page cache.
type PageCacheController interface {
	// EnableDirectIO acts like O_DIRECT.
	EnableDirectIO()
	// EvictCleanPages acts like POSIX_FADV_DONTNEED.
	EvictCleanPages()
}

// EnableDirectIO makes reads and writes of file bypass the page cache, and reports
// whether its file system accepts that. They must then be aligned to BlockBytes.
func EnableDirectIO(file vfs.File) bool {
	if simulated, isSimulated := file.(PageCacheController); isSimulated {
		simulated.EnableDirectIO()
		return true
	}
	return file.Fd() != vfs.InvalidFd && setDirectFlag(file.Fd()) == nil
}

// SyncAndEvict writes the dirty pages of file and drops all of its cached ones,
// so that later reads see the device. The file must not be memory-mapped.
func SyncAndEvict(file vfs.File) error {
	if err := SyncFile(file); err != nil {
		return err
	}
	if simulated, isSimulated := file.(PageCacheController); isSimulated {
		simulated.EvictCleanPages()
	} else if file.Fd() != vfs.InvalidFd {
		return evictCleanPages(file.Fd())
	}
	return nil
}

// AllocateAligned returns an empty, zeroed buffer that direct I/O accepts.
func AllocateAligned(capacity int) []byte {
	buffer := make([]byte, capacity+BlockBytes)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % BlockBytes)
	return buffer[start : start : start+capacity]
}

// DeviceFS is a file system whose Open returns files that read the device, at any
// offset and length. Where direct I/O is not supported, they read the page cache.
type DeviceFS struct{ vfs.FS }

// Open implements vfs.FS. The file supports ReadAt, but not Read.
func (fs DeviceFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !EnableDirectIO(file) {
		return file, err
	}
	return directFile{file}, nil
}

// NewAlignedReader returns a view of file, for which direct I/O may be enabled, whose ReadAt accepts any offset and length.
func NewAlignedReader(file vfs.File) vfs.File { return directFile{file} }

type directFile struct{ vfs.File }

var directBuffers = sync.Pool{New: func() any { return new(AllocateAligned(maxDirectReadBytes)) }}

// ReadAt implements io.ReaderAt with aligned reads.
func (f directFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	aligned := directBuffers.Get().(*[]byte)
	defer directBuffers.Put(aligned)
	for count < len(buffer) && err == nil {
		next := offset + int64(count)
		skippedBytes := int(next % BlockBytes)
		blockCount := (skippedBytes + len(buffer) - count + BlockBytes - 1) / BlockBytes
		blocks := (*aligned)[:min(blockCount*BlockBytes, maxDirectReadBytes)]
		var readBytes int
		// After the file's last, partial block, os.File reads again at an unaligned offset, which may give EINVAL.
		if readBytes, err = f.File.ReadAt(blocks, next-int64(skippedBytes)); readBytes%BlockBytes != 0 {
			err = io.EOF
		}
		count += copy(buffer[count:], blocks[min(skippedBytes, readBytes):readBytes])
	}
	if count == len(buffer) {
		return count, nil
	}
	return count, err
}

// ReadFile returns the content of the file at path, up to maxBytes.
func ReadFile(fs vfs.FS, path string, maxBytes int) (content []byte, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content = make([]byte, min(info.Size(), int64(maxBytes)))
	if count, err := file.ReadAt(content, 0); count < len(content) {
		return nil, err
	}
	return content, nil
}
