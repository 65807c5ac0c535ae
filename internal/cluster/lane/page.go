package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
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
	// maySplitAppend is set if a source can stop inside an append of which another has further matches.
	maySplitAppend      bool
	round, pendingCount int
	// eventCount and byteCount sum the replies.
	replies               []*protocol.EventReply
	eventCount, byteCount int
}

func (d *pageDraft) getMaxBytes() int { return min(cmp.Or(d.strictBytes, pageBytes), pageBytes) }

func (d *pageDraft) containsPosition(position uint64) bool {
	return d.after < position && position <= d.through
}

// cutToSources returns a copy of d whose range all sources have covered.
func (d *pageDraft) cutToSources() *pageDraft {
	covered := *d
	if len(d.sources) > 0 && d.request.Backwards {
		covered.truncateAt(d.sources[0].request.Through + 1)
	} else if len(d.sources) > 0 {
		covered.truncateAt(d.sources[0].request.After)
	}
	covered.maySplitAppend = d.maySplitAppend && covered.isTruncated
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
	d = d.cutToSources()
	page := &dcb.ReadPage{Head: d.head, Position: min(d.head, d.request.Before-1)}
	events, isCut, err := d.decodeEvents(d.mergeMatches())
	if err != nil || isCut && len(events) == 0 {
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
	for index := range events {
		events[index].HistoryID = histories.FindHistoryID(events[index].Position, historyID)
	}
	page.Events = events
	return page, nil
}

// decodeEvents stops between two appends when it has reached the request's limit, or else truncates the page when that is full.
// isCut is set if it has left the last append to the next page, because a source may have stopped inside it.
func (d *pageDraft) decodeEvents(matches []match) (events []dcb.SequencedEvent, isCut bool, _ *dcb.Error) {
	readers := make([]*itemReader, len(d.replies))
	for index, reply := range d.replies {
		readers[index] = newItemReader(reply)
	}
	events = make([]dcb.SequencedEvent, 0, len(matches))
	var decoder protocol.EventDecoder
	// The latest append starts at events[appendIndex] and appendPosition. Its first match in read order is at firstMatch.
	var appendPosition, firstMatch uint64
	byteCount, appendIndex, endsAppend := 0, 0, true
	for _, next := range matches {
		location := &d.replies[next.replyIndex].Events[next.eventIndex]
		item, err := readers[next.replyIndex].readItem(location)
		if start := next.position - uint64(item.IndexInAppend); err == nil && start != appendPosition {
			appendPosition, firstMatch, appendIndex = start, next.position, len(events)
			if d.request.Limit != 0 && uint64(len(events)) >= d.request.Limit {
				return events, false, nil
			} else if byteCount >= d.getMaxBytes() {
				d.truncateBefore(appendPosition, firstMatch)
				return events, false, nil
			}
		}
		var event dcb.Event
		if err == nil {
			event, err = decoder.DecodeEvent(item.Data)
		}
		if err != nil {
			return nil, false, dcb.Errorf(dcb.CodeUnavailable, "event at position %d: %v", next.position, err)
		}
		if endsAppend = item.EndsAppend; !d.request.Group.Includes(event.Tags) {
			continue
		}
		if byteCount += max(len(item.Data), minEventBytes); d.strictBytes != 0 && byteCount > d.strictBytes {
			d.truncateBefore(appendPosition, firstMatch)
			return events[:appendIndex], false, nil
		}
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
	d.truncateBefore(appendPosition, firstMatch)
	return events[:appendIndex], true, nil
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
	// buffer is allocated with bufferBytes when the first item needs it.
	buffer      []byte
	bufferBytes int
}

func newItemReader(reply *protocol.EventReply) *itemReader {
	r := &itemReader{chunks: reply.Chunks}
	for _, chunk := range reply.Chunks {
		if decodedBytes := chunk.GetDecodedBytes(); decodedBytes > len(chunk)-format.ChunkHeaderBytes {
			r.bufferBytes = max(r.bufferBytes, format.DecodeSlackBytes) + decodedBytes
		}
	}
	return r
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
	if r.buffer == nil {
		r.buffer = make([]byte, 0, min(r.bufferBytes, pageBytes*9/8))
	}
	r.buffer, item, err = r.chunk.ReadItem(r.buffer, location.Item)
	return item, err
}
