package recordlog

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// preallocationBytes bounds the space that a segment's file reserves beyond its end.
const preallocationBytes = 1 << 20

// ErrDiskFull reports a Write that found no space. The next Write repeats its bytes.
var ErrDiskFull = errors.New("no disk space for the record log")

// Write is a job that makes all entries appended before its start durable.
type Write struct {
	writer *segmentWriter
	chunks []chunk
	end    uint64
	err    error
}

// StartWrite returns the next group write, or nil if one is outstanding or
// everything is durable. The caller runs it and then calls FinishWrite.
func (l *Log) StartWrite() *Write {
	if l.writing || l.durable == l.end && !l.isRestoreRequested {
		return nil
	}
	l.padToBlock()
	l.writing, l.isRestoreRequested = true, false
	if l.durable == l.end {
		return &Write{writer: l.writer, end: l.end}
	}
	first := len(l.chunks) - 1
	for l.chunks[first].address > l.durable {
		first--
	}
	chunks := append([]chunk(nil), l.chunks[first:]...)
	chunks[0].data, chunks[0].address = chunks[0].data[l.durable-chunks[0].address:], l.durable
	return &Write{writer: l.writer, chunks: chunks, end: l.end}
}

// Run writes and syncs.
func (w *Write) Run() {
	defer w.writer.truncationChecks.Wait()
	for _, part := range w.chunks {
		if w.err = w.writer.writeChunk(part); w.err != nil {
			return
		}
	}
	w.err = w.writer.syncFile()
}

// FinishWrite advances GetDurableEnd. After ErrDiskFull, or an error that satisfies
// durablefs.IsOutOfResources, the next Write repeats the bytes. After any other
// the state of the file is unknown, and the log must not be written again.
func (l *Log) FinishWrite(write *Write) error {
	l.writing = false
	l.reopenRestoredSegments()
	if write.err != nil {
		return write.err
	}
	l.durable = write.end
	l.evictChunks()
	return nil
}

// segmentWriter holds the file of the segment that was last written.
type segmentWriter struct {
	segments             *segmentSet
	hasCompressedEntries bool
	file                 vfs.File
	writtenSegment
	// allocatedEnd is the file offset up to which preallocation was requested.
	allocatedEnd int64
	// nonzeroEnd is the file offset after the last non-zero byte of the frames, or 0.
	nonzeroEnd       int64
	truncationChecks sync.WaitGroup
	buffer           []byte
	// needsRestore outlasts a failed restore, which may have left a copy whose name is not durable.
	needsRestore bool
	// detachedPath is the file that a pending restore has found under the name of file, or "".
	detachedPath string
	// restoredBases lists the segments that ensureFileLinked has restored during this Write.
	restoredBases []uint64
}

func (w *segmentWriter) writeChunk(part chunk) error {
	if part.segment < w.base {
		// A write that later ran out of space has already synced this chunk.
		return nil
	}
	if w.file == nil || part.segment != w.base {
		if err := w.startSegment(part.segment); err != nil {
			return err
		}
	}
	// A repeated write replaces the offsets of the failed one.
	offsets := (*w.offsets.Load())[:(part.address-part.segment)/blockBytes+1]
	start := int64(offsets[len(offsets)-1])
	w.buffer, offsets = frameCodec{w.segments.codec, w.base}.encodeWrite(w.buffer, part.data, offsets, w.hasCompressedEntries)
	w.offsets.Store(&offsets)
	if end := start + int64(len(w.buffer)); end > w.allocatedEnd {
		w.allocatedEnd = max(end, start+int64(min(cap(part.data), preallocationBytes)))
		// Preallocation is an optimization; the write reports any real failure.
		_ = w.file.Preallocate(start, w.allocatedEnd-start)
	}
	if err := w.writeBuffer(start); err != nil {
		return err
	}
	w.nonzeroEnd = start + int64(len(bytes.TrimRight(w.buffer, "\x00")))
	return nil
}

// writeBuffer detects a truncation that its write hides. A comparison of sizes before the write would miss one between the two calls.
func (w *segmentWriter) writeBuffer(offset int64) error {
	_, err := w.file.WriteAt(w.buffer, offset)
	file, base, nonzeroEnd := w.file, w.base, w.nonzeroEnd
	checkTruncation := func() {
		if wasTruncated(file, nonzeroEnd) {
			w.segments.recordLoss(base)
		}
	}
	// The read overlaps the sync, except for a simulated file, which needs a deterministic order.
	if file.Fd() == vfs.InvalidFd {
		checkTruncation()
	} else {
		w.truncationChecks.Go(checkTruncation)
	}
	return classifyWriteError(err)
}

func (w *segmentWriter) finishSegment() error {
	offsets := *w.offsets.Load()
	w.buffer = frameCodec{w.segments.codec, w.base}.encodeFooter(w.buffer, offsets)
	// Without space for the footer, readers scan the file.
	if err := w.writeBuffer(int64(offsets[len(offsets)-1])); err != nil && !errors.Is(err, ErrDiskFull) {
		return err
	}
	if err := w.syncFile(); err != nil {
		return err
	}
	w.segments.updateSegment(w.base, func(target *segment) { target.nonzeroEnd = 0 })
	return w.closeFile()
}

func (w *segmentWriter) startSegment(base uint64) error {
	if w.file != nil {
		if err := w.finishSegment(); err != nil {
			return err
		}
	}
	w.writtenSegment, w.allocatedEnd, w.nonzeroEnd = writtenSegment{base, newBlockOffsets([]uint32{0})}, 0, 0
	w.segments.mutex.Lock()
	w.segments.written = w.writtenSegment
	w.segments.mutex.Unlock()
	if err := w.segments.ensureDirectory(); err != nil {
		return err
	}
	// Linux reports a failed writeback only to descriptors that were open by then,
	// and a compaction may sync the directory at any time.
	directory, err := w.segments.fs.OpenDir(w.segments.directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	file, err := w.segments.fs.Create(w.segments.getPath(base, framedSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return classifyWriteError(err)
	}
	if w.segments.chooseDirectWrites() {
		durablefs.EnableDirectIO(file)
	}
	w.file = file
	return durablefs.SyncFile(directory)
}

func (w *segmentWriter) syncFile() error {
	if err := w.file.SyncData(); err != nil {
		return fmt.Errorf("%w: %s: %w", durablefs.ErrSyncFailed, w.segments.getPath(w.base, framedSuffix), err)
	}
	// A checkpoint with the new nonzeroEnd must include the loss of the previous one.
	w.truncationChecks.Wait()
	offsets := *w.offsets.Load()
	w.segments.updateSegment(w.base, func(target *segment) {
		target.fileBytes, target.nonzeroEnd = int64(offsets[len(offsets)-1]), w.nonzeroEnd
	})
	return w.ensureFileLinked()
}

func (w *segmentWriter) closeFile() error {
	if w.file == nil {
		return nil
	}
	file := w.file
	w.file = nil
	return file.Close()
}

func classifyWriteError(err error) error {
	if durablefs.IsOutOfSpace(err) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return err
}
