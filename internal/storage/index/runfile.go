package index

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// runFile is an open run: a sequence of checksummed units. Filters and
// directories, which are small and probed often, may be viewed through the
// memory mapping data. Blocks are read with system calls, which keeps over nine
// tenths of the file out of the process's resident set.
type runFile struct {
	// data holds the file from dataOffset on.
	data             []byte
	dataOffset, size int
	path             string
	reader           io.ReaderAt
	// file is nil if data is a copy instead of a mapping.
	file vfs.File
}

func openRunFile(fs vfs.FS, path string) (runFile, error) {
	info, err := fs.Stat(path)
	if err != nil {
		return runFile{}, err
	}
	file, err := fs.Open(path)
	if err != nil {
		return runFile{}, err
	}
	// A file without a descriptor is already in memory, and is copied.
	if file.Fd() == vfs.InvalidFd || info.Size() == 0 {
		defer closeReadOnly(file)
		data := make([]byte, info.Size())
		_, err = io.ReadFull(file, data)
		return runFile{data: data, size: len(data), path: path, reader: bytes.NewReader(data)}, err
	}
	return runFile{size: int(info.Size()), path: path, reader: file, file: file}, nil
}

// mapSuffix maps the file from offset on. A page fault also maps the cached pages around it, so blocks must stay outside.
func (f *runFile) mapSuffix(offset int) (err error) {
	if f.file == nil {
		return nil
	}
	f.dataOffset = offset - offset%unix.Getpagesize()
	if f.data, err = unix.Mmap(int(f.file.Fd()), int64(f.dataOffset), f.size-f.dataOffset, unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return fmt.Errorf("mmap %s: %w", f.path, err)
	}
	return nil
}

// dropPages removes the pages of data from the resident set. They return on use.
func (f *runFile) dropPages() {
	if f.file != nil {
		_ = unix.Madvise(f.data, unix.MADV_DONTNEED) // It is only a hint.
	}
}

// release invalidates data and reader.
func (f *runFile) release() {
	if f.file != nil {
		_ = unix.Munmap(f.data) // It fails only if mapSuffix has not succeeded.
		closeReadOnly(f.file)
	}
}

// closeReadOnly closes a file that was not written, so an error loses nothing.
func closeReadOnly(file vfs.File) { _ = file.Close() }

// readUnit returns a verified copy of a unit, reusing buffer. It must run under catchDamage.
func (f *runFile) readUnit(buffer []byte, offset, length int) []byte {
	return f.verifyUnit(f.readBytes(buffer, offset, length), offset)
}

func (f *runFile) readBytes(buffer []byte, offset, length int) []byte {
	f.verifyBounds(offset, length)
	buffer = slices.Grow(buffer[:0], length)[:length]
	if _, err := f.reader.ReadAt(buffer, int64(offset)); err != nil {
		panic(readFailure{classifyReadError(f.path, fmt.Errorf("read %d bytes at offset %d: %w", length, offset, err))})
	}
	return buffer
}

func (f *runFile) verifyBounds(offset, length int) {
	if offset < 0 || length < 0 || offset > f.size-length {
		panic(newIndexDamage("%s: %d bytes at offset %d are outside the file size %d", f.path, length, offset, f.size))
	}
}

func (f *runFile) verifyUnit(unit []byte, offset int) []byte {
	if len(unit) < checksumBytes || binary.LittleEndian.Uint32(unit[len(unit)-checksumBytes:]) != computeChecksum(unit, offset) {
		panic(newIndexDamage("%s: checksum mismatch in %d bytes at offset %d", f.path, len(unit), offset))
	}
	return unit
}
