package recordlog

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// A block that the device cannot read may become readable again, and may hold the last copy of a
// record. It is therefore never overwritten or dropped. Scans pass over it, and each read that needs it
// tries the device again and returns its error, which is neither damage nor the end of the file.

var errStaleScan = errors.New("a block that was unreadable during the scan for frames is readable again")

// fallbackReader repeats a read that ended with a device error with O_DIRECT. The
// page cache fails a whole folio, which can be far larger than the bad sector.
type fallbackReader struct {
	vfs.File
	fs   vfs.FS
	path string
	// minFileBytes excludes a shorter file that has replaced this one.
	minFileBytes int64
}

// ReadAt implements io.ReaderAt.
func (r fallbackReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.File.ReadAt(buffer, offset)
	if err == nil || !durablefs.IsDeviceError(err) {
		return count, err
	}
	if device, openError := (durablefs.DeviceFS{FS: r.fs}).Open(r.path); openError == nil {
		defer device.Close()
		if info, statError := device.Stat(); statError == nil && info.Size() >= r.minFileBytes && readFull(device, buffer, offset) == nil {
			return len(buffer), nil
		}
	}
	return count, err
}

// skippingReader returns damagedByte for the blocks of source that end with a device error.
type skippingReader struct {
	source io.ReaderAt
	// confirmFailure has the contract of Config.ConfirmDeviceFailure.
	confirmFailure func(read func() error) (isPermanent bool, err error)
	// skipped holds the offsets of those blocks, and cause the error of one.
	skipped map[int64]bool
	cause   error
	// skipsMissingData extends that to the blocks that a truncation has removed.
	skipsMissingData bool
}

func (r *skippingReader) isSkipped(err error) bool {
	return durablefs.IsDeviceError(err) || r.skipsMissingData && durablefs.IsMissingData(err)
}

// ReadAt implements io.ReaderAt.
func (r *skippingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if count, err := r.source.ReadAt(buffer, offset); !r.isSkipped(err) {
		return count, err
	}
	end := offset + int64(len(buffer))
	var pending []int64
	for block := offset - offset%blockBytes; block < end; block += blockBytes {
		pending = append(pending, block)
	}
	isPermanent, err := r.confirmFailure(func() (deviceError error) {
		var failed []int64
		for _, block := range pending {
			start := max(block, offset)
			part := buffer[start-offset : min(block+blockBytes, end)-offset]
			if err := readFull(r.source, part, start); r.isSkipped(err) {
				copy(part, slices.Repeat([]byte{damagedByte}, len(part)))
				if !r.skipped[block] {
					failed, deviceError = append(failed, block), err
				}
			} else if err != nil {
				return err
			}
		}
		pending = failed
		return deviceError
	})
	if isPermanent || r.skipsMissingData && durablefs.IsMissingData(err) {
		for _, block := range pending {
			r.skipped[block], r.cause = true, err
		}
	} else if err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// unlocatedFrames describes the frames whose headers a scan could not read.
type unlocatedFrames struct {
	ranges []*unlocatedRange
	cause  error
	// isStale makes the next read of the segment repeat the scan.
	isStale atomic.Bool
}

// unlocatedRange holds the frames [first, end), whose headers may lie in the file's blocks at blockOffsets.
type unlocatedRange struct {
	first, end   int64
	blockOffsets []int64
	// readCount selects the next of blockOffsets to read again.
	readCount atomic.Int64
}

func (r *unlocatedRange) selectAllBlocks() []int64 { return r.blockOffsets }

// selectNextBlock returns one block, in rotation, since each failed read can take seconds.
func (r *unlocatedRange) selectNextBlock() []int64 {
	return r.blockOffsets[r.readCount.Add(1)%int64(len(r.blockOffsets)):][:1]
}

// confirmFirstFailure is a Config.ConfirmDeviceFailure that does not wait.
func confirmFirstFailure(read func() error) (isPermanent bool, err error) {
	err = read()
	return durablefs.IsDeviceError(err), err
}

// newImmediateSkippingReader skips a block at its first failure. Its user must not take that block for damage.
func newImmediateSkippingReader(file io.ReaderAt) *skippingReader {
	return &skippingReader{source: file, confirmFailure: confirmFirstFailure, skipped: map[int64]bool{}}
}

// addRange notes the frames [first, end), and returns true, if reader has skipped any byte of [startOffset, endOffset).
func (u *unlocatedFrames) addRange(reader *skippingReader, first, end, startOffset, endOffset int64) bool {
	var blocks []int64
	for block := startOffset - startOffset%blockBytes; max(block, startOffset) < endOffset; block += blockBytes {
		if reader.skipped[block] {
			blocks = append(blocks, block)
		}
	}
	if len(blocks) > 0 {
		u.ranges, u.cause = append(u.ranges, &unlocatedRange{first: first, end: end, blockOffsets: blocks}), reader.cause
	}
	return len(blocks) > 0
}

// checkLocated returns the error of a failed read if any of the frames [first, last] of file is unlocated. u may be nil.
func (u *unlocatedFrames) checkLocated(file io.ReaderAt, first, last int64, selectBlocks func(*unlocatedRange) []int64) (err error) {
	if u == nil {
		return nil
	}
	for _, unlocated := range u.ranges {
		if last < unlocated.first || first >= unlocated.end {
			continue
		}
		for _, offset := range selectBlocks(unlocated) {
			if err = readFull(file, make([]byte, blockBytes), offset); err == nil || durablefs.IsMissingData(err) {
				u.isStale.Store(true)
				return errStaleScan
			}
		}
	}
	return err
}
