// Package recordlog is a node's append-only log of checksummed entries.
//
// An entry keeps its byte address for ever. Appends go to memory; one group
// write at a time makes them durable. The most recent bytes, the tail, stay in
// memory, because direct writes leave nothing in the page cache.
//
// A Log has one owner, which runs the jobs that it returns in the background.
// Read, ReadEntry and VerifyEntry may run concurrently with each other and with
// jobs, but not with other methods.
package recordlog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxChunkBytes is the unit in which the tail is allocated and evicted.
const maxChunkBytes = 4 << 20

// Config locates and sizes a log.
type Config struct {
	FS vfs.FS
	// Directory must exist, and holds only this log.
	Directory string
	// Salt seeds the checksums. It never changes, and is unknown to clients.
	Salt uint32
	// SegmentBytes is the size after which a new file starts.
	SegmentBytes int
	// TailBytes bounds the durable bytes that are kept in memory.
	TailBytes int
}

// chunk is a part of the tail within one segment. Its bytes never change, so
// readers and the writer may alias them.
type chunk struct {
	address uint64
	segment uint64
	data    []byte
}

func (c *chunk) getEnd() uint64 { return c.address + uint64(len(c.data)) }

// Log is an open log.
type Log struct {
	config   Config
	codec    entryCodec
	segments *segmentSet
	// writer belongs to the outstanding Write, if there is one.
	writer *segmentWriter
	// chunks is sorted, and covers at least [durable, end).
	chunks    []chunk
	tailBytes int
	// activeSegment is the base address of the segment that receives appends.
	activeSegment uint64
	durable, end  uint64
	writing       bool
	// compactionCursor is the index of the next segment to consider for compaction.
	compactionCursor int
}

// Open opens the log. Appends go to a new segment, at or above minimumEnd, so
// that a torn tail is never overwritten and a lost file's addresses are not reused.
func Open(config Config, minimumEnd uint64) (*Log, error) {
	segments, end, err := openSegmentSet(config.FS, config.Directory)
	if err != nil {
		return nil, fmt.Errorf("open record log %s: %w", config.Directory, err)
	}
	end = alignToBlock(max(end, minimumEnd, blockBytes))
	return &Log{
		config: config, codec: entryCodec{salt: config.Salt}, segments: segments,
		writer: &segmentWriter{segments: segments}, activeSegment: end, durable: end, end: end,
	}, nil
}

// Replay calls visit for each intact entry at or after the address from, in
// order, skipping torn and damaged ones. visit may read the log. Replay must
// precede the first Append.
func (l *Log) Replay(from uint64, visit func(Entry)) error {
	for _, segment := range l.segments.list[max(0, l.segments.findIndex(from)):] {
		if segment.compacted {
			continue
		}
		start := max(from, segment.base)
		data, err := l.segments.readSuffix(segment.base, start)
		if err != nil {
			return fmt.Errorf("replay record log from address %d: %w", start, err)
		}
		l.addChunk(chunk{address: start, segment: segment.base, data: data})
		previousEnd := start
		for entry := range l.codec.scanEntries(start, data) {
			// A gap that is not padding may hold a damaged entry, which Repair restores.
			if gap := data[previousEnd-start : entry.Address-start]; entry.Address == alignToBlock(previousEnd) && isZero(gap) {
				l.discardRange(previousEnd, entry.Address)
			}
			previousEnd = entry.Address + uint64(HeaderBytes+len(entry.Payload))
			visit(entry)
		}
		l.evictChunks()
	}
	return nil
}

// GetEnd returns an address above all entries and at or below the next one.
func (l *Log) GetEnd() uint64 { return l.end }

// GetDurableEnd returns the address below which all entries are durable.
func (l *Log) GetDurableEnd() uint64 { return l.durable }

// Append adds the entry whose payload is prefix followed by body, and returns
// its address, which is never 0. The caller bounds the bytes not yet durable.
func (l *Log) Append(kind Kind, prefix, body []byte) uint64 {
	active := l.reserveBytes(HeaderBytes + len(prefix) + len(body))
	address := l.end
	active.data = l.codec.appendEntry(active.data, address, kind, prefix, body)
	l.end = active.getEnd()
	return address
}

// reserveBytes returns a chunk that ends at l.end and has size bytes free.
func (l *Log) reserveBytes(size int) *chunk {
	if count := len(l.chunks); count > 0 && cap(l.chunks[count-1].data)-len(l.chunks[count-1].data) >= size {
		return &l.chunks[count-1]
	}
	l.padToBlock()
	capacity := alignToBlock(max(size, min(maxChunkBytes, l.config.SegmentBytes)))
	if l.end == l.activeSegment || int(l.end-l.activeSegment)+capacity > l.config.SegmentBytes {
		l.activeSegment = l.end
		l.segments.list = append(l.segments.list, &segment{base: l.end})
	}
	l.addChunk(chunk{address: l.end, segment: l.activeSegment, data: allocateAligned(capacity)})
	return &l.chunks[len(l.chunks)-1]
}

// padToBlock extends the last chunk over its zeroed capacity to a block boundary.
func (l *Log) padToBlock() {
	if padding := int(alignToBlock(l.end) - l.end); padding > 0 {
		active := &l.chunks[len(l.chunks)-1]
		active.data = active.data[:len(active.data)+padding]
		l.discardRange(l.end, active.getEnd())
		l.end = active.getEnd()
	}
}

func (l *Log) addChunk(added chunk) {
	l.chunks = append(l.chunks, added)
	l.tailBytes += cap(added.data)
}

func (l *Log) evictChunks() {
	count := 0
	for count < len(l.chunks)-1 && l.tailBytes > l.config.TailBytes && l.chunks[count].getEnd() <= l.durable {
		l.tailBytes -= cap(l.chunks[count].data)
		count++
	}
	l.chunks = slices.Delete(l.chunks, 0, count)
}

// allocateAligned returns an empty buffer that direct I/O accepts.
func allocateAligned(capacity int) []byte {
	buffer := make([]byte, capacity+blockBytes)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % blockBytes)
	return buffer[start : start : start+capacity]
}

// findChunk returns the chunk that holds length bytes at address, or nil.
func (l *Log) findChunk(address uint64, length int) *chunk {
	index := len(l.chunks) - 1
	if index >= 0 && address < l.chunks[index].address {
		index = sort.Search(index, func(index int) bool { return l.chunks[index].address > address }) - 1
	}
	if index < 0 || address+uint64(length) > l.chunks[index].getEnd() {
		return nil
	}
	return &l.chunks[index]
}

// Read returns length unverified bytes, within one entry, at address. The
// result is immutable and may be retained. Every error wraps ErrDamaged.
func (l *Log) Read(address uint64, length int) ([]byte, error) {
	if found := l.findChunk(address, length); found != nil {
		return found.data[address-found.address:][:length:length], nil
	}
	return l.readFromDisk(address, length)
}

func (l *Log) readFromDisk(address uint64, length int) ([]byte, error) {
	data := make([]byte, length)
	if err := l.segments.readAt(data, address); err != nil {
		return nil, fmt.Errorf("%w: read %d bytes at address %d: %w", ErrDamaged, length, address, err)
	}
	return data, nil
}

// ReadEntry returns the verified payload, of payloadLength bytes, of the entry
// at address. Every error wraps ErrDamaged.
func (l *Log) ReadEntry(address uint64, payloadLength int) ([]byte, error) {
	data, err := l.Read(address, HeaderBytes+payloadLength)
	if err != nil {
		return nil, err
	}
	return l.decodePayload(address, data)
}

func (l *Log) decodePayload(address uint64, data []byte) ([]byte, error) {
	entry, valid := l.codec.decodeEntry(address, data)
	if !valid || HeaderBytes+len(entry.Payload) != len(data) {
		return nil, fmt.Errorf("%w: the entry at address %d fails its checksum", ErrDamaged, address)
	}
	return entry.Payload, nil
}

// CloseIdleFiles bounds the files that reads have opened. The owner calls it periodically.
func (l *Log) CloseIdleFiles() error { return l.segments.closeReaders(maxOpenReaders) }

// Close closes the files without writing. No job may be running.
func (l *Log) Close() error {
	return errors.Join(l.writer.closeFile(), l.segments.closeReaders(0))
}

func isZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }
