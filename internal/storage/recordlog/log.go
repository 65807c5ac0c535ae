// Package recordlog is a node's append-only log of checksummed entries.
//
// An entry keeps its byte address for ever. Appends go to memory; one group
// write at a time makes them durable. The most recent bytes, the tail, stay in
// memory, because direct writes leave nothing in the page cache.
//
// A Log has one owner, which runs the jobs that it returns in the background.
// Its reads may run concurrently with each other and with jobs, but not with
// its other methods. NewSnapshot and NewDiskReader lift that restriction.
package recordlog

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxChunkBytes is the unit in which the tail is allocated and evicted.
const maxChunkBytes = 4 << 20

// skippedSegmentCount sizes the address range that each start leaves unused.
// If the end of the log was lost, an index that refers to it then reads
// nothing, instead of a newer entry.
const skippedSegmentCount = 16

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
	// CacheableBytes is the length of the end of the log that is worth keeping in the page cache.
	CacheableBytes int64
	// MaxOpenFiles, unless 0, lowers the number of files that CloseIdleFiles leaves open.
	MaxOpenFiles int
	// HasCompressedEntries spares writes the attempt to compress them again.
	HasCompressedEntries bool
	// ExtraSkippedBytes enlarges the range of addresses that Open leaves unused. If it is random, a directory
	// that was rolled back does not assign the names of its lost segments again.
	ExtraSkippedBytes uint64
	// IsForeign, if set, reports the segments that belong to another history of the directory. Their files are neither used nor removed.
	IsForeign func(base uint64) bool
	// ConfirmDeviceFailure calls read until it ends without a device error, or until that error counts as permanent,
	// and returns the last result. Replay skips a permanently unreadable block. If it is nil, Replay fails instead.
	ConfirmDeviceFailure func(read func() error) (isPermanent bool, err error)
}

// admitsSegment reports whether the log uses a file of the segment base. previous is the used segment before it, or nil.
func (c *Config) admitsSegment(base uint64, previous *segment) bool {
	return (previous == nil || !previous.supersedes(base)) && (c.IsForeign == nil || !c.IsForeign(base))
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
	// Reader's tail covers at least [durable, end).
	Reader
	config Config
	// writer belongs to the outstanding Write, if there is one.
	writer    *segmentWriter
	tailBytes int
	// activeSegment is the base address of the segment that receives appends.
	activeSegment uint64
	durable, end  uint64
	writing       bool
	// spareBuffer, if not nil, becomes the next chunk.
	spareBuffer []byte
	allocating  bool
	// replayGaps is sorted, and constant after Replay.
	replayGaps        []Gap
	restoredFileCount int
	// isRestoreRequested makes the next Write start even without entries.
	isRestoreRequested bool
	// abandonedSegment is the base of the latest active segment that receives no further appends.
	abandonedSegment uint64
}

// Open opens the log. Appends go to a new segment, at or above minimumEnd, so
// that a torn tail is never overwritten and a lost file's addresses are not reused.
func Open(config Config, minimumEnd uint64) (*Log, error) {
	segments, end, err := openSegmentSet(config.FS, config.Directory, entryCodec{salt: config.Salt})
	if err != nil {
		return nil, fmt.Errorf("open record log %s: %w", config.Directory, err)
	}
	var previous *segment
	segments.list = slices.DeleteFunc(segments.list, func(listed *segment) bool {
		if config.admitsSegment(listed.base, previous) {
			previous = listed
			return false
		}
		segments.unusedNames = append(segments.unusedNames, config.FS.PathBase(segments.getPath(listed.base, listed.suffix)))
		return true
	})
	segments.recentSegmentCount = int(config.CacheableBytes / int64(config.SegmentBytes))
	log := &Log{config: config, Reader: Reader{codec: segments.codec, segments: segments}, writer: &segmentWriter{segments: segments, hasCompressedEntries: config.HasCompressedEntries}}
	log.continueAbove(max(end, minimumEnd))
	return log, nil
}

// continueAbove makes the next entry start a segment, well above address. All entries must be durable.
func (l *Log) continueAbove(address uint64) {
	l.end = alignToBlock(address + skippedSegmentCount*uint64(l.config.SegmentBytes) + l.config.ExtraSkippedBytes)
	l.startAddress, l.durable, l.activeSegment = l.end, l.end, l.end
}

// GetEnd returns an address above all entries and at or below the next one.
func (l *Log) GetEnd() uint64 { return l.end }

// GetStartAddress returns an address above all segments that Open or AdoptSegments has found.
func (l *Log) GetStartAddress() uint64 { return l.startAddress }

// GetDurableEnd returns the address below which all entries are durable.
func (l *Log) GetDurableEnd() uint64 { return l.durable }

// Append adds the entry whose payload is prefix followed by body, and returns
// its address, which is never 0. The caller bounds the bytes not yet durable.
func (l *Log) Append(kind Kind, prefix, body []byte) uint64 {
	active := l.reserveBytes(HeaderBytes + len(prefix) + len(body))
	address := l.end
	active.data = l.codec.appendEntry(active.data, address, kind, prefix, body)
	l.end = active.getEnd()
	l.segments.list[len(l.segments.list)-1].end = l.end
	return address
}

// AppendDamaged is Append for an entry that fails its checksum, once the log is opened again.
func (l *Log) AppendDamaged(kind Kind, payload []byte) uint64 {
	address := l.Append(kind, nil, payload)
	l.FindInTail(address, checksumBytes)[0] ^= 1
	return address
}

// reserveBytes returns a chunk that ends at l.end and has size bytes free.
func (l *Log) reserveBytes(size int) *chunk {
	startsSegment := l.end == l.activeSegment || l.activeSegment == l.abandonedSegment
	if count := len(l.chunks); count > 0 && !startsSegment && cap(l.chunks[count-1].data)-len(l.chunks[count-1].data) >= size {
		return &l.chunks[count-1]
	}
	l.padToBlock()
	capacity := max(alignToBlock(size), l.getChunkBytes())
	if startsSegment || int(l.end-l.activeSegment)+capacity > l.config.SegmentBytes {
		l.activeSegment = l.end
		l.segments.addSegment(l.end)
	}
	l.addChunk(chunk{address: l.end, segment: l.activeSegment, data: l.takeBuffer(capacity)})
	return &l.chunks[len(l.chunks)-1]
}

// padToBlock extends the last chunk over its zeroed capacity to a block boundary.
func (l *Log) padToBlock() {
	if padding := int(alignToBlock(l.end) - l.end); padding > 0 {
		active := &l.chunks[len(l.chunks)-1]
		active.data = active.data[:len(active.data)+padding]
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

// CloseIdleFiles bounds the files that reads have opened. The owner calls it periodically.
func (l *Log) CloseIdleFiles() {
	l.segments.closeReaders(min(cmp.Or(l.config.MaxOpenFiles, maxOpenReaders), maxOpenReaders))
}

// Close closes the files without writing. No job may be running.
func (l *Log) Close() error {
	l.segments.closeReaders(0)
	return l.writer.closeFile()
}

// isPadding reports whether data, at address, is zero and ends at the next block boundary.
func isPadding(address uint64, data []byte) bool {
	return address+uint64(len(data)) == alignToBlock(address) && bytes.Count(data, []byte{0}) == len(data)
}
