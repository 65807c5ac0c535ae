package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// This file merges and decodes the replies of a read. A large page is built outside the lane.

// pageDraft collects the replies for one page.
type pageDraft struct {
	request *dcb.ReadRequest
	head    uint64
	// strictBytes is backend.Call.MaxResultBytes.
	strictBytes int
	// The page covers (after, through]. The range shrinks from the end at which the read stops, and isTruncated is then set.
	after, through uint64
	isTruncated    bool

	// sources has the incomplete ones, whose sets belong to the topology with layoutVersion. unsent waits for the window.
	sources       []source
	unsent        []*source
	layoutVersion uint64
	// maySplitAppend is set if a source can stop inside an append that has further matches.
	maySplitAppend      bool
	round, pendingCount int
	// deferredError is that of a source. It ends the read after the round, unless the others have returned every position.
	deferredError *dcb.Error
	// cutPosition is where the append starts, in read order, that buildPage has found incomplete. isScan is set by startScan.
	cutPosition uint64
	isScan      bool
	// eventCount and byteCount sum the replies.
	replies               []*protocol.EventReply
	eventCount, byteCount int
	// frameBytes is the memory of the replies. compactedBytes and fetched are the memory and the positions of what compactReplies has kept.
	frameBytes, compactedBytes int
	fetched                    map[uint64]bool

	// reserveMemory is backend.Call.ReserveMemory, which has granted reservedBytes for decoded events. decodedBytes belongs to the built page.
	reserveMemory               func(frameBytes, decodedBytes int) bool
	reservedBytes, decodedBytes int
}

// reserveEvents reports whether the decoded events may grow to byteCount. It asks for more, so that it asks rarely.
func (d *pageDraft) reserveEvents(byteCount int) bool {
	if d.reserveMemory == nil || byteCount <= d.reservedBytes {
		return true
	}
	if byteCount += byteCount/8 + 1<<10; !d.reserveMemory(d.frameBytes, byteCount) {
		return false
	}
	d.reservedBytes = byteCount
	return true
}

func (d *pageDraft) getMaxBytes() int { return min(cmp.Or(d.strictBytes, pageBytes), pageBytes) }

func (d *pageDraft) containsPosition(position uint64) bool {
	return d.after < position && position <= d.through
}

// cutToSources returns a copy of d whose range all sources have covered.
func (d *pageDraft) cutToSources() *pageDraft {
	covered := *d
	covered.isTruncated = false
	if len(d.sources) > 0 && d.request.Backwards {
		covered.truncateAt(d.sources[0].request.Through + 1)
	} else if len(d.sources) > 0 {
		covered.truncateAt(d.sources[0].request.After)
	}
	// compactReplies truncates only between appends.
	covered.maySplitAppend, covered.isTruncated = d.maySplitAppend && covered.isTruncated, d.isTruncated || covered.isTruncated
	return &covered
}

// truncateAt makes position the last one that the page covers, in read order.
func (d *pageDraft) truncateAt(position uint64) {
	if d.request.Backwards && position-1 > d.after {
		d.after, d.isTruncated = min(position-1, d.through), true
	} else if !d.request.Backwards && position < d.through {
		d.through, d.isTruncated = max(position, d.after), true
	}
}

// match is replies[replyIndex].Events[eventIndex].
type match struct {
	position               uint64
	replyIndex, eventIndex int32
}

// mergeMatches returns the events of the page's range in read order, without repetitions.
func (d *pageDraft) mergeMatches() []match {
	// The matches of a dense range are placed by their positions, and need no sort.
	span := d.through - min(d.after, d.through)
	isDense := len(d.replies) > 1 && span <= uint64(2*d.eventCount)
	matches := make([]match, 0, d.eventCount)
	if isDense {
		matches = make([]match, span)
	}
	for replyIndex, reply := range d.replies {
		for eventIndex := range reply.Events {
			event := &reply.Events[eventIndex]
			switch next := (match{event.Position, int32(replyIndex), int32(eventIndex)}); {
			case !d.containsPosition(next.position):
			case !isDense:
				matches = append(matches, next)
			default:
				matches[next.position-d.after-1] = next
			}
		}
	}
	if len(d.replies) <= 1 {
		return matches
	}
	if isDense {
		matches = slices.DeleteFunc(matches, func(m match) bool { return m.position == 0 })
	} else {
		slices.SortFunc(matches, func(a, b match) int { return cmp.Compare(a.position, b.position) })
		matches = slices.CompactFunc(matches, func(a, b match) bool { return a.position == b.position })
	}
	if d.request.Backwards {
		slices.Reverse(matches)
	}
	return matches
}

// buildPage returns whole appends, unless the request's limit cuts the last one. It
// returns nil without an error if the sources may have covered only a part of the first.
func (d *pageDraft) buildPage(histories dcb.Histories, historyID string) (*dcb.ReadPage, *dcb.Error) {
	whole := d
	d = d.cutToSources()
	page := &dcb.ReadPage{Head: d.head, Position: min(d.head, d.request.Before-1)}
	events, isCut, err := d.decodeEvents(d.mergeMatches())
	if err != nil || isCut && len(events) == 0 {
		if whole.cutPosition = d.through + 1; d.request.Backwards {
			whole.cutPosition = d.after
		}
		return nil, err
	}
	switch limit := d.request.Limit; {
	case limit != 0 && uint64(len(events)) >= limit:
		if last := int(limit) - 1; !dcb.EndsAppend(events, last) {
			page.PartialEventCount = last + 1 - slices.IndexFunc(events, func(event dcb.SequencedEvent) bool {
				return event.GetAppendPosition() == events[last].GetAppendPosition()
			})
		}
		if events = events[:limit]; !d.request.Backwards {
			page.Position = events[limit-1].Position
		}
	case d.isTruncated && d.request.Backwards:
		page.HasMore, page.Position = true, d.after+1
	case d.isTruncated:
		page.HasMore, page.Position = true, d.through
	}
	whole.decodedBytes = d.decodedBytes
	for index := range events {
		events[index].HistoryID = histories.FindHistoryID(events[index].Position, historyID)
	}
	page.Events = events
	return page, nil
}

// decodeEvents stops between two appends when it has reached the request's limit, or else truncates the page when that is full.
// isCut is set if it has left the last append to the next page, because a source may have stopped inside it.
func (d *pageDraft) decodeEvents(matches []match) (events []dcb.SequencedEvent, isCut bool, _ *dcb.Error) {
	readers := d.newItemReaders()
	events = make([]dcb.SequencedEvent, 0, min(len(matches), d.getMaxBytes()/minEventBytes))
	var decoder protocol.EventDecoder
	// The latest append starts at events[appendIndex] and appendPosition. Its first match in read order is at firstMatch.
	var appendPosition, firstMatch uint64
	byteCount, skippedBytes, appendIndex, appendBytes, endsAppend := 0, 0, 0, 0, true
	dropAppend := func() []dcb.SequencedEvent {
		d.truncateBefore(appendPosition, firstMatch)
		d.decodedBytes -= appendBytes
		clear(events[appendIndex:])
		return events[:appendIndex]
	}
	for matchIndex, next := range matches {
		location := &d.replies[next.replyIndex].Events[next.eventIndex]
		item, err := readers[next.replyIndex].readItem(location)
		if start := next.position - uint64(item.IndexInAppend); err == nil && start != appendPosition {
			appendPosition, firstMatch, appendIndex, appendBytes = start, next.position, len(events), 0
			if d.request.Limit != 0 && uint64(len(events)) >= d.request.Limit {
				return events, false, nil
			} else if byteCount+skippedBytes >= d.getMaxBytes() || d.decodedBytes >= maxDecodedPageBytes {
				d.truncateBefore(appendPosition, firstMatch)
				return events, false, nil
			}
		}
		var event dcb.Event
		eventBytes := protocol.EncodedEvent(item.Data).EstimateDecodedBytes()
		if err == nil && !d.reserveEvents(d.decodedBytes+eventBytes) {
			if appendIndex > 0 {
				return dropAppend(), false, nil
			}
			// A caller that must wait for memory learns how much the whole append needs.
			if !d.reserveEvents(d.decodedBytes + d.measureAppend(matches[matchIndex:], appendPosition)) {
				return nil, false, backend.ErrNoMemory
			}
		}
		if err == nil {
			event, err = decoder.DecodeEvent(item.Data)
		}
		if err != nil {
			return nil, false, dcb.Errorf(dcb.CodeUnavailable, "event at position %d: %v", next.position, err)
		}
		if endsAppend = item.EndsAppend; !d.request.Group.Includes(event.Tags) {
			continue
		} else if d.isScan && !matchesRead(d.request, &event, next.position) {
			skippedBytes += max(len(item.Data), minEventBytes)
			continue
		}
		if byteCount += max(len(item.Data), minEventBytes); d.strictBytes != 0 && byteCount > d.strictBytes {
			return dropAppend(), false, nil
		}
		d.decodedBytes, appendBytes = d.decodedBytes+eventBytes, appendBytes+eventBytes
		events = append(events, dcb.SequencedEvent{
			Event: event, Position: next.position, Timestamp: time.UnixMicro(location.Timestamp).UTC(), IndexInAppend: uint32(item.IndexInAppend),
		})
	}
	isWhole := appendPosition > d.after
	if !d.request.Backwards {
		isWhole = endsAppend || d.through+1 >= appendPosition+dcb.MaxAppendEvents
	}
	if !d.maySplitAppend || len(matches) == 0 || isWhole {
		return events, false, nil
	}
	return dropAppend(), true, nil
}

func matchesRead(request *dcb.ReadRequest, event *dcb.Event, position uint64) bool {
	query := request.Query
	for index := range request.Query.Items {
		if query.Items = request.Query.Items[index : index+1]; position > translate.GetItemAfter(request.After, request.ItemAfter, index) && query.Matches(event) {
			return true
		}
	}
	return len(request.Query.Items) == 0
}

// measureAppend returns the decoded size of the leading matches that belong to the append at appendPosition.
func (d *pageDraft) measureAppend(matches []match, appendPosition uint64) (byteCount int) {
	readers := d.newItemReaders()
	for _, next := range matches {
		item, err := readers[next.replyIndex].readItem(&d.replies[next.replyIndex].Events[next.eventIndex])
		if err != nil || next.position-uint64(item.IndexInAppend) != appendPosition {
			break
		}
		byteCount += protocol.EncodedEvent(item.Data).EstimateDecodedBytes()
	}
	return byteCount
}

// truncateBefore leaves the append that starts at appendPosition to the next page. Its first match in read order is at firstMatch.
func (d *pageDraft) truncateBefore(appendPosition, firstMatch uint64) {
	if d.request.Backwards {
		d.truncateAt(firstMatch + 1)
	} else {
		d.truncateAt(appendPosition - 1)
	}
}

// itemReader decodes the items of a reply. They stay valid.
type itemReader struct {
	chunks []format.Chunk
	// chunk has the one before openEnd, unless that is 0.
	chunk   format.ChunkReader
	openEnd uint32
	buffer  *itemBuffer
}

// itemBuffer holds decompressed items in slabs, so that no growth copies them and leaves both copies in use.
type itemBuffer struct {
	// free is the empty rest of the latest slab. remainingBytes bounds the items that have no slab yet.
	free           []byte
	remainingBytes int
}

func (b *itemBuffer) newReader(reply *protocol.EventReply) itemReader {
	for _, chunk := range reply.Chunks {
		if decodedBytes := chunk.GetDecodedBytes(); decodedBytes > len(chunk)-format.ChunkHeaderBytes {
			b.remainingBytes += decodedBytes
		}
	}
	return itemReader{chunks: reply.Chunks, buffer: b}
}

func newItemReader(reply *protocol.EventReply) *itemReader {
	return new(new(itemBuffer).newReader(reply))
}

// newItemReaders returns a reader for each reply.
func (d *pageDraft) newItemReaders() []itemReader {
	readers, buffer := make([]itemReader, len(d.replies)), new(itemBuffer)
	for index, reply := range d.replies {
		readers[index] = buffer.newReader(reply)
	}
	return readers
}

func (r *itemReader) readItem(location *protocol.EventLocation) (item format.Item, err error) {
	if int(location.Chunk) >= len(r.chunks) {
		return item, format.ErrCorrupt
	}
	if location.Chunk+1 != r.openEnd {
		if err := r.chunk.Open(r.chunks[location.Chunk]); err != nil {
			return item, err
		}
		r.openEnd = location.Chunk + 1
	}
	b := r.buffer
	if cap(b.free) < format.DecodeSlackBytes && b.remainingBytes > 0 {
		b.free = make([]byte, 0, min(b.remainingBytes, maxSlabBytes)+format.DecodeSlackBytes)
	}
	// An item that does not fit gets an allocation of its own.
	filled, item, err := r.chunk.ReadItem(b.free, location.Item)
	if b.remainingBytes -= len(filled); cap(filled) == cap(b.free) {
		b.free = filled[len(filled):]
	}
	return item, err
}
