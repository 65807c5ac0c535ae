package recordlog

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// Replay treats all that it reads as durable. A segment is synced before the
// next one is created, so only the last can hold bytes that are not. Syncing it
// again proves nothing: after a failed writeback Linux keeps the pages readable
// and clean, and may already have reported the error to an earlier process.

// sealSegment makes the readable content of last durable, and returns the segment's end.
func (s *segmentSet) sealSegment(last *segment) (end uint64, err error) {
	// An empty file still takes an address, so that bases stay distinct. A compacted
	// one is last only if later files were lost, and the checkpoint lies beyond it.
	if last.isCompacted() {
		return last.base + 1, nil
	}
	if err = makeDurable(s.fs, s.getPath(last.base, last.suffix)); err != nil {
		return 0, err
	}
	opened, err := s.openForStart(last, confirmFirstFailure)
	if err != nil {
		return 0, err
	}
	defer opened.releaseFile()
	return last.base + uint64(max(opened.contentBytes, 1)), nil
}

// makeDurable leaves no readable byte in the file at path that the device lacks.
func makeDurable(fs vfs.FS, path string) (err error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	source := &observedFile{File: file}
	if err = replaceWithCopy(fs, path, source); errors.Is(err, ErrDiskFull) {
		// This overwrites acknowledged blocks, so it is only the second choice.
		err = copyAndSync(file, source)
	}
	if source.hasDeviceError {
		// A copy would drop the unreadable block.
		err = writeUnstoredBlocks(fs, path, file)
	}
	if errors.Is(err, ErrDiskFull) {
		// A copy-on-write file system needs space even for that.
		if err = durablefs.SyncAndEvict(file); err == nil {
			err = verifyEviction(fs, path, file)
		}
	}
	return err
}

// observedFile tells the device error of a read from that of a write.
type observedFile struct {
	vfs.File
	hasDeviceError bool
}

// ReadAt implements io.ReaderAt.
func (f *observedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	f.hasDeviceError = count < len(buffer) && durablefs.IsDeviceError(err)
	return count, err
}

// writeUnstoredBlocks writes in place each readable block of cached that the device is not known to hold.
// A block whose read fails is not in the page cache, so any later read of it sees the device.
func writeUnstoredBlocks(fs vfs.FS, path string, cached vfs.File) (err error) {
	info, err := cached.Stat()
	if err != nil {
		return err
	}
	stored, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stored.Close()) }()
	isDirect, device := durablefs.EnableDirectIO(stored), durablefs.NewAlignedReader(stored)
	cachedBlock, storedBlock := make([]byte, blockBytes), make([]byte, blockBytes)
	for offset := int64(0); offset < info.Size(); offset += blockBytes {
		length := min(blockBytes, info.Size()-offset)
		if err := readFull(cached, cachedBlock[:length], offset); durablefs.IsDeviceError(err) {
			continue
		} else if err != nil {
			return err
		}
		if isDirect && readFull(device, storedBlock[:length], offset) == nil && bytes.Equal(cachedBlock[:length], storedBlock[:length]) {
			continue
		}
		if _, err := cached.WriteAt(cachedBlock[:length], offset); err != nil {
			return classifyWriteError(err)
		}
	}
	return durablefs.SyncFile(cached)
}

// verifyEviction compares cached with the device, because eviction is only advice to the kernel.
func verifyEviction(fs vfs.FS, path string, cached vfs.File) (err error) {
	stored, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stored.Close()) }()
	// A file without a descriptor has no page cache, unless it simulates one.
	if !durablefs.EnableDirectIO(stored) && stored.Fd() != vfs.InvalidFd {
		return fmt.Errorf("%w: %s can be neither rewritten nor read with O_DIRECT; free some space", ErrDiskFull, path)
	}
	device, buffer := durablefs.NewAlignedReader(stored), make([]byte, maxUnsyncedFileBytes)
	return visitParts(cached, func(part []byte, offset int64) error {
		if err := readFull(device, buffer[:len(part)], offset); err != nil {
			return err
		}
		if !bytes.Equal(part, buffer[:len(part)]) {
			return fmt.Errorf("%w: the page cache holds bytes of %s that were never written; free some space, or reboot", ErrDiskFull, path)
		}
		return nil
	})
}
