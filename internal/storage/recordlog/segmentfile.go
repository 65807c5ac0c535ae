package recordlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// A compacted file starts with an entry whose kind is its format version:
//
//	version 1: entry(omission...) content
//	version 2: entry(tableHeader omission... block end...) compressed block...
//
// The content is the segment without the omitted ranges.
const (
	uncompressedVersion Kind = 1
	compressedVersion   Kind = 2
)

type tableHeader struct{ OmissionCount, ContentBytes uint32 }

// omission is a range, relative to the segment's base, that a compacted file lacks.
type omission struct {
	Start, End uint32
	// TotalBytes is the size of this omission and all earlier ones.
	TotalBytes uint32
}

// segmentFile is an open file of any format.
type segmentFile struct {
	file    vfs.File
	suffix  string
	content io.ReaderAt
	// frameOffsets is nil unless suffix is framedSuffix.
	frameOffsets *blockOffsets
	// unlocated is nil unless frameOffsets is incomplete. contentBytes is then only a lower bound.
	unlocated *unlocatedFrames
	// storedBytes is the size of the file, without a table, when it was opened.
	storedBytes int64
	// contentBytes is the size of content when the file was opened.
	contentBytes   int64
	omissions      []omission
	isCompressed   bool
	patches        []patch
	referenceCount atomic.Int32
}

// openFile requires that mutex is not held. The caller must call releaseFile.
func (s *segmentSet) openFile(base uint64, suffix string, options ...vfs.OpenOption) (*segmentFile, error) {
	return s.openFileIn(s.fs, base, suffix, nil, nil, options...)
}

// openFileIn is openFile through fs. It finds the frames' offsets if frameOffsets is nil.
func (s *segmentSet) openFileIn(fs vfs.FS, base uint64, suffix string, frameOffsets *blockOffsets, unlocated *unlocatedFrames, options ...vfs.OpenOption) (*segmentFile, error) {
	patches, err := s.readPatches(fs, base)
	if err != nil {
		return nil, err
	}
	opened, err := s.openUnpatchedFile(fs, base, suffix, frameOffsets, unlocated, options...)
	if err == nil {
		opened.patches = patches
	}
	return opened, err
}

// openForStart is openFile without the patches if confirmFailure finds them permanently unreadable.
func (s *segmentSet) openForStart(target *segment, confirmFailure func(read func() error) (bool, error)) (opened *segmentFile, err error) {
	isPermanent, err := confirmFailure(func() (err error) {
		opened, err = s.openFile(target.base, target.suffix)
		return err
	})
	if isPermanent {
		return s.openUnpatchedFile(s.fs, target.base, target.suffix, nil, nil)
	}
	return opened, err
}

func (s *segmentSet) openUnpatchedFile(fs vfs.FS, base uint64, suffix string, frameOffsets *blockOffsets, unlocated *unlocatedFrames, options ...vfs.OpenOption) (*segmentFile, error) {
	file, err := fs.Open(s.getPath(base, suffix), options...)
	if err != nil {
		return nil, err
	}
	// This precedes Stat: a file that is no longer written has its final size.
	s.mutex.Lock()
	if s.written.offsets != nil && s.written.base == base {
		frameOffsets, unlocated = s.written.offsets, nil
	}
	s.mutex.Unlock()
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if _, isDirect := fs.(durablefs.DeviceFS); !isDirect {
		file = fallbackReader{File: file, fs: fs, path: s.getPath(base, suffix), minFileBytes: info.Size()}
	}
	opened := &segmentFile{file: file, suffix: suffix, content: file, storedBytes: info.Size(), contentBytes: info.Size()}
	opened.referenceCount.Store(1)
	if attachedSuffix, _, _ := strings.Cut(suffix, detachedInfix); isCompactedSuffix(attachedSuffix) {
		err = opened.readTable()
	} else if attachedSuffix == framedSuffix {
		err = opened.locateFrames(frameCodec{s.codec, base}, frameOffsets, unlocated)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return opened, nil
}

func (f *segmentFile) locateFrames(frames frameCodec, known *blockOffsets, knownUnlocated *unlocatedFrames) error {
	if f.frameOffsets, f.unlocated = known, knownUnlocated; known == nil {
		offsets, unlocated, err := frames.readOffsets(f.content, f.contentBytes)
		if err != nil {
			return err
		}
		f.frameOffsets, f.unlocated = newBlockOffsets(offsets), unlocated
	}
	f.setBlocks(&compressedContent{stored: f.content, offsets: f.frameOffsets, frames: &frames, unlocated: f.unlocated})
	return nil
}

// hasTornEnd reports whether bytes other than zeros or a footer may follow the last frame. They have no address, but can hold the data of a torn write.
func (f *segmentFile) hasTornEnd() bool {
	if f.frameOffsets == nil || f.content.(*compressedContent).frames.readFooter(f.file, f.storedBytes) != nil {
		return false
	}
	offsets, buffer := *f.frameOffsets.Load(), make([]byte, maxExtentBytes)
	for offset := int64(offsets[len(offsets)-1]); offset < f.storedBytes; offset += maxExtentBytes {
		part := buffer[:min(maxExtentBytes, f.storedBytes-offset)]
		if readFull(f.file, part, offset) != nil || bytes.Count(part, []byte{0}) < len(part) {
			return true
		}
	}
	return false
}

func (f *segmentFile) setBlocks(blocks *compressedContent) {
	f.content, f.contentBytes, f.isCompressed = blocks, blocks.getSize(), true
}

func (f *segmentFile) readTable() error {
	table, err := readLeadingEntry(f.file, compressedVersion)
	if err != nil {
		return err
	}
	tableBytes := int64(HeaderBytes + len(table.Payload))
	f.storedBytes -= tableBytes
	f.contentBytes = f.storedBytes
	f.content = io.NewSectionReader(f.file, tableBytes, f.contentBytes)
	if table.Kind == uncompressedVersion {
		f.omissions = make([]omission, len(table.Payload)/binary.Size(omission{}))
		return decodeFields(table.Payload, f.omissions)
	}
	var header tableHeader
	if err := decodeFields(table.Payload, &header); err != nil {
		return err
	}
	paddedBytes := alignToBlock(int(header.ContentBytes))
	offsets := make([]uint32, 1+paddedBytes/blockBytes)
	f.setBlocks(&compressedContent{stored: f.content, offsets: newBlockOffsets(offsets), lastBlockDeficit: int64(paddedBytes) - int64(header.ContentBytes)})
	f.omissions = make([]omission, header.OmissionCount)
	return decodeFields(table.Payload, &header, f.omissions, offsets[1:])
}

func decodeFields(encoded []byte, fields ...any) error {
	for _, field := range fields {
		count, err := binary.Decode(encoded, binary.LittleEndian, field)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		encoded = encoded[count:]
	}
	return nil
}

// writeCompactedFile overwrites content.
func (s *segmentSet) writeCompactedFile(base, lastAddress, generation uint64, omissions []omission, content []byte) (suffix string, fileBytes int64, err error) {
	header := tableHeader{OmissionCount: uint32(len(omissions)), ContentBytes: uint32(len(content))}
	stored, ends := compressInPlace(content)
	var table []byte
	for _, field := range []any{header, omissions, ends} {
		if table, err = binary.Append(table, binary.LittleEndian, field); err != nil {
			return "", 0, err
		}
	}
	table = encodeLeadingEntry(compressedVersion, table)
	digest := xxhash.NewWithSeed(xxhash.Sum64(table))
	_, _ = digest.Write(stored) // It cannot fail.
	suffix = formatCompactedSuffix(base, lastAddress, generation, digest.Sum64())
	return suffix, int64(len(table) + len(stored)), replaceFile(s.fs, s.getPath(base, suffix), table, stored)
}

// skipUnreadableBlocks returns a view of f that reads damagedByte for them, and the reader that records their error.
func (f *segmentFile) skipUnreadableBlocks() (*segmentFile, *skippingReader) {
	content := newImmediateSkippingReader(f.content)
	content.skipsMissingData = true
	return &segmentFile{content: content, contentBytes: f.contentBytes, omissions: f.omissions, patches: f.patches}, content
}

// translateOffset returns where the content holds length bytes at offset from the segment's base.
func (f *segmentFile) translateOffset(offset uint64, length int) (int64, error) {
	next := sort.Search(len(f.omissions), func(index int) bool { return uint64(f.omissions[index].End) > offset })
	if next < len(f.omissions) && uint64(f.omissions[next].Start) < offset+uint64(length) {
		return 0, fmt.Errorf("%w: the range was discarded", ErrDamaged)
	}
	if next > 0 {
		offset -= uint64(f.omissions[next-1].TotalBytes)
	}
	return int64(offset), nil
}

// getSegmentBytes returns the number of addresses that the file covered when it was opened.
func (f *segmentFile) getSegmentBytes() int64 {
	if last := len(f.omissions) - 1; last >= 0 {
		return f.contentBytes + int64(f.omissions[last].TotalBytes)
	}
	return f.contentBytes
}

// readSegment returns the segment's bytes by address, in buffer if they fit, with zeros for the omitted ones.
func (f *segmentFile) readSegment(buffer []byte) ([]byte, error) {
	if f.unlocated != nil {
		return nil, f.unlocated.cause
	}
	size := f.getSegmentBytes()
	if last := len(f.omissions) - 1; last >= 0 && size < int64(f.omissions[last].End) {
		return nil, fmt.Errorf("%w: the segment has %d bytes, expected at least %d", ErrDamaged, size, f.omissions[last].End)
	}
	if int64(cap(buffer)) < size {
		// Unlike slices.Grow, make can be preempted while it clears, so it does not prolong a collection's pause.
		buffer = make([]byte, size)
	}
	data, previous := buffer[:size], omission{}
	for _, omitted := range append(slices.Clip(f.omissions), omission{Start: uint32(size), End: uint32(size)}) {
		if err := f.readInExtents(data[previous.End:omitted.Start], int64(previous.End-previous.TotalBytes)); err != nil {
			return nil, err
		}
		clear(data[omitted.Start:omitted.End])
		previous = omitted
	}
	f.applyPatches(data, 0)
	return data, nil
}

// readInExtents keeps the disk's queue short for the log's writes.
func (f *segmentFile) readInExtents(buffer []byte, offset int64) error {
	for extent := range slices.Chunk(buffer, maxExtentBytes) {
		if err := readFull(f.content, extent, offset); err != nil {
			return err
		}
		offset += int64(len(extent))
	}
	return nil
}

// ReadSegmentFile returns the bytes of the segment in the file with name, with
// zeros for the discarded ones, or nil if the file is not a segment. It is for
// inspection, and needs no open log.
func ReadSegmentFile(config Config, name string) ([]byte, error) {
	base, suffix, err := parseFileName(name)
	if err != nil || !isSegmentSuffix(suffix) {
		return nil, nil //nolint:nilerr // The name is that of another file.
	}
	return (&segmentSet{fs: config.FS, directory: config.Directory, codec: entryCodec{config.Salt}}).readSegment(base, suffix)
}
