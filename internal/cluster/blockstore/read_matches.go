package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// matchBounds tells how far the index was scanned.
type matchBounds struct {
	// Unless isComplete is set, the scan has stopped after the position resume, or if it is backward, before it. The
	// matches then go on, so that they include the rest of the append of the last one before that.
	resume     uint64
	isComplete bool
}

// isPassed reports whether position follows the end of the scan.
func (b matchBounds) isPassed(position uint64, isBackward bool) bool {
	return !b.isComplete && (position <= b.resume) == isBackward
}

// replyLimit counts the content of a reply.
type replyLimit struct{ maxEvents, maxBytes, byteCount int }

func newReplyLimit(request *protocol.EventRequest) replyLimit {
	return replyLimit{
		maxEvents: int(min(cmp.Or(request.MaxEvents, maxReplyEvents), maxReplyEvents)),
		maxBytes:  int(min(cmp.Or(request.MaxBytes, maxReplyBytes), maxReplyBytes)),
	}
}

func (l *replyLimit) isReached(reply *protocol.EventReply) bool {
	return len(reply.Events) >= l.maxEvents || l.byteCount >= l.maxBytes
}

const prefetchedMatches = 16

// prefetchItems overlaps the cache misses of those matches that are in the tail: first on the offsets of their items, and then on the items.
func prefetchItems(log *recordlog.Reader, matches []entryindex.Match) {
	var starts [prefetchedMatches]format.ChunkStart
	for index, match := range matches {
		source := locator(match.Locator)
		starts[index] = log.FindInTail(source.getChunkAddress(), format.MeasureChunkStart(source.getOrdinal()))
		starts[index].PrefetchOffsets()
	}
	for _, start := range starts[:len(matches)] {
		start.PrefetchItem()
	}
}

// errNeedsColumns reports an event of dcb.ErasureType, of which neither the index nor its payload tells whether it is a tombstone.
var errNeedsColumns = errors.New("the reply needs the columns of its events")

// readMatches adds the items of matches to reply, in new chunks that hold nothing else.
// isOrdinary has the positions of those with rangeReader.ordinaryType. It is nil if the caller has not read their columns.
func readMatches(
	log *recordlog.Reader, request *protocol.EventRequest, reply *protocol.EventReply, matches []entryindex.Match, bounds matchBounds, isOrdinary map[uint64]bool,
) error {
	items, limit := itemReaders.Get().(*itemReader), newReplyLimit(request)
	defer items.releaseBuffers()
	writer := &items.writer
	items.log, items.readsEvents = log, request.Key == nil
	finishChunk := func() { reply.Chunks = append(reply.Chunks, writer.AppendChunk(nil)) }
	var header protocol.EventHeader
	var appendStart uint64
	reply.Events = make([]protocol.EventLocation, 0, min(len(matches), limit.maxEvents))
	for index, match := range matches {
		if index%prefetchedMatches == 0 {
			prefetchItems(log, matches[index:min(index+prefetchedMatches, len(matches))])
		}
		item, err := items.readItem(locator(match.Locator))
		if err == nil && request.Group != nil {
			err = protocol.EncodedEvent(item.Data).DecodeHeader(&header)
		}
		if err != nil {
			return err
		}
		start := match.Position - uint64(item.IndexInAppend)
		if start != appendStart && bounds.isPassed(match.Position, request.IsBackward) {
			break
		}
		if start != appendStart && appendStart != 0 && (limit.isReached(reply) || items.byteCount > maxVisitedBytes) {
			if bounds = (matchBounds{resume: start - 1}); request.IsBackward {
				bounds.resume = appendStart - 1
			}
			break
		}
		if appendStart = start; !request.Group.Includes(header.Tags) {
			continue
		}
		// No query names dcb.ErasureType, so a request with types finds only its tombstones.
		if items.readsEvents && len(request.Types) == 0 && protocol.EncodedEvent(item.Data).HasErasureType() {
			if isOrdinary == nil {
				return errNeedsColumns
			} else if isOrdinary[match.Position] {
				if item.Data, err = protocol.MarkOrdinaryEvent(item.Data); err != nil {
					return &addressError{items.address, format.ErrCorrupt}
				}
			}
		}
		if request.IsStrict && limit.byteCount+len(item.Data) > limit.maxBytes {
			reply.Status, reply.Covered, reply.NextEventBytes, bounds.isComplete = protocol.LookupPartial, match.Position-1, uint32(len(item.Data)), true
			if request.IsBackward {
				reply.Covered = match.Position + 1
			}
			break
		}
		if writer.IsFull(len(item.Data)) {
			finishChunk()
		}
		event := protocol.EventLocation{Position: match.Position, Timestamp: match.Timestamp, Chunk: uint32(len(reply.Chunks)), Item: writer.AddItem(item)}
		reply.Events, limit.byteCount = append(reply.Events, event), limit.byteCount+len(item.Data)
	}
	if !writer.IsEmpty() {
		finishChunk()
	}
	if !bounds.isComplete {
		bounds.coverReply(request, reply)
	}
	return nil
}

// coverReply sets the status of a reply that has every match up to the end of the scan, and the rest of its last append.
func (b matchBounds) coverReply(request *protocol.EventRequest, reply *protocol.EventReply) {
	resume := b.resume
	if last := len(reply.Events) - 1; last >= 0 && request.IsBackward {
		resume = min(resume, reply.Events[last].Position-1)
	} else if last >= 0 {
		resume = max(resume, reply.Events[last].Position)
	}
	if request.IsBackward && resume > request.After {
		reply.Status, reply.Covered = protocol.LookupPartial, resume+1
	} else if !request.IsBackward && resume < request.Through {
		reply.Status, reply.Covered = protocol.LookupPartial, resume
	}
}

// itemReader reads items by their locators, and keeps the latest chunk.
type itemReader struct {
	log         *recordlog.Reader
	readsEvents bool
	address     uint64
	// byteCount sums the chunks that were copied.
	byteCount       int
	stored, decoded []byte
	chunk           format.ChunkReader
	// writer is only kept for its buffer.
	writer format.ChunkWriter
}

var itemReaders = sync.Pool{New: func() any { return new(itemReader) }}

func (r *itemReader) releaseBuffers() {
	if r.writer.IsEmpty() {
		*r = itemReader{stored: r.stored, decoded: r.decoded, writer: r.writer}
		itemReaders.Put(r)
	}
}

// readItem returns an item that is valid until the next call.
func (r *itemReader) readItem(source locator) (format.Item, error) {
	if address := source.getChunkAddress(); address != r.address {
		if err := r.openChunk(address); err != nil {
			return format.Item{}, &addressError{address, err}
		}
		r.address = address
	}
	decoded, item, err := r.chunk.ReadItem(r.decoded[:0], source.getOrdinal())
	if r.decoded = decoded; err != nil || len(item.Data) == 0 {
		return format.Item{}, &addressError{r.address, fmt.Errorf("the chunk lacks item %d: %w", source.getOrdinal(), format.ErrCorrupt)}
	}
	return item, nil
}

func (r *itemReader) openChunk(address uint64) error {
	var header [format.ChunkHeaderBytes]byte
	if err := r.log.Read(address, header[:]); err != nil {
		return err
	}
	length, err := format.MeasureChunk(header[:])
	if err != nil {
		return err
	}
	if chunk := r.log.FindInOwnTail(address, length); chunk != nil && r.readsEvents {
		// The gateway verifies each event's own checksum. That of the chunk would cost more than the rest of a scattered read.
		r.chunk.OpenUnverified(chunk)
		return nil
	}
	r.stored, r.byteCount = slices.Grow(r.stored[:0], length)[:length], r.byteCount+length
	if err := r.log.Read(address, r.stored); err != nil {
		return err
	}
	return r.chunk.Open(r.stored)
}
