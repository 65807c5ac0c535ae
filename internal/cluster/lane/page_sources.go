package lane

import (
	"cmp"
	"slices"
	"sort"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// source is a series of requests. The range of request is what no reply has covered yet.
type source struct {
	item    *readItem
	request protocol.EventRequest
	set     *replicaSet
	// nextEventBytes, unless 0, is the size of the event at getNextPosition, or of the rest of its append.
	nextEventBytes int
}

func (s *source) isComplete() bool { return s.request.After >= s.request.Through }

func (s *source) getNextPosition() uint64 {
	if s.request.IsBackward {
		return s.request.Through
	}
	return s.request.After + 1
}

// skipThrough removes position, and all that precedes it in read order, from the range.
func (s *source) skipThrough(position uint64) {
	if s.nextEventBytes = 0; s.request.IsBackward {
		s.request.Through = position - 1
	} else {
		s.request.After = position
	}
}

func measureReply(reply *protocol.EventReply) (byteCount int) {
	for _, chunk := range reply.Chunks {
		byteCount += max(len(chunk), chunk.GetDecodedBytes())
	}
	return max(byteCount, minEventBytes*len(reply.Events))
}

// addReply returns an error if the page cannot be completed.
func (d *pageDraft) addReply(s *source, reply *protocol.EventReply) *dcb.Error {
	d.pendingCount--
	if reply.Status == protocol.LookupPartial {
		s.skipThrough(reply.Covered)
		s.nextEventBytes, d.maySplitAppend = int(reply.NextEventBytes), d.maySplitAppend || reply.NextEventBytes > 0
	} else {
		s.request.After = s.request.Through
	}
	if !slices.ContainsFunc(reply.Events, func(event protocol.EventLocation) bool {
		return d.containsPosition(event.Position) && !d.fetched[event.Position]
	}) {
		return nil
	}
	if d.keepReply(reply); len(d.replies) > 1 && d.frameBytes > d.compactedBytes+maxUncompactedBytes {
		if err := d.compactReplies(); err != nil {
			return dcb.Errorf(dcb.CodeUnavailable, "events after position %d: %v", d.after, err)
		}
	}
	if d.reserveMemory != nil && !d.reserveMemory(d.frameBytes, 0) {
		return backend.ErrNoMemory
	}
	return nil
}

func (d *pageDraft) keepReply(reply *protocol.EventReply) {
	d.replies, d.eventCount, d.byteCount = append(d.replies, reply), d.eventCount+len(reply.Events), d.byteCount+measureReply(reply)
	d.frameBytes += len(reply.Events) * locationBytes
	for _, chunk := range reply.Chunks {
		d.frameBytes += len(chunk)
	}
}

// compactReplies replaces the replies by one that has each event once, and nothing else. It ends the page after the append that
// fills it. Replies repeat the events that several items match, and their chunks hold further ones, so nothing else bounds them.
func (d *pageDraft) compactReplies() error {
	matches, readers, compacted := d.mergeMatches(), d.newItemReaders(), new(protocol.EventReply)
	var writer format.ChunkWriter
	var appendPosition uint64
	byteCount, isCompacted := 0, d.fetched != nil
	d.fetched = make(map[uint64]bool, len(d.fetched))
	for _, next := range matches {
		reply := d.replies[next.replyIndex]
		location := reply.Events[next.eventIndex]
		item, err := readers[next.replyIndex].readItem(&location)
		if err != nil {
			return err
		}
		start := next.position - uint64(item.IndexInAppend)
		if start != appendPosition && byteCount >= d.getMaxBytes() {
			// Incomplete sources may have further matches in either append, so the boundary is the start of the later one.
			if d.request.Backwards {
				d.truncateAt(appendPosition)
			} else {
				d.truncateAt(start - 1)
			}
			break
		}
		chunk := reply.Chunks[location.Chunk]
		if !isCompacted || next.replyIndex > 0 {
			writer.AddItem(item)
			chunk = writer.AppendChunk(nil)
		}
		location.Chunk, location.Item = uint32(len(compacted.Chunks)), 0
		compacted.Chunks, compacted.Events = append(compacted.Chunks, chunk), append(compacted.Events, location)
		appendPosition, byteCount, d.fetched[next.position] = start, byteCount+max(len(item.Data), minEventBytes), true
	}
	d.replies, d.eventCount, d.byteCount, d.frameBytes = nil, 0, 0, 0
	d.keepReply(compacted)
	d.compactedBytes = d.frameBytes
	return nil
}

// sortSources keeps the incomplete ones, in read order. One that has stopped before an event passes it, if another has returned it.
func (d *pageDraft) sortSources() {
	for index := range d.sources {
		// Only the end of the range moves, so nextEventBytes stays valid.
		request := &d.sources[index].request
		request.After, request.Through = max(request.After, d.after), min(request.Through, d.through)
	}
	if slices.ContainsFunc(d.sources, func(s source) bool { return s.nextEventBytes > 0 }) {
		isFetched := make(map[uint64]bool, d.eventCount)
		for _, reply := range d.replies {
			for index := range reply.Events {
				isFetched[reply.Events[index].Position] = true
			}
		}
		for index := range d.sources {
			for s := &d.sources[index]; !s.isComplete() && isFetched[s.getNextPosition()]; {
				s.skipThrough(s.getNextPosition())
			}
		}
	}
	d.sources = slices.DeleteFunc(d.sources, func(s source) bool { return s.isComplete() })
	slices.SortStableFunc(d.sources, func(a, b source) int {
		if d.request.Backwards {
			a, b = b, a
		}
		return cmp.Compare(a.getNextPosition(), b.getNextPosition())
	})
}

// needsRound reports whether the sorted sources have covered nothing, or so little that they should continue within this page.
func (d *pageDraft) needsRound() bool {
	if len(d.sources) == 0 || d.strictBytes != 0 && d.sources[0].nextEventBytes > d.strictBytes {
		return false
	}
	covered := d.cutToSources()
	eventCount, byteCount := 0, 0
	for _, reply := range d.replies {
		count := sort.Search(len(reply.Events), func(index int) bool { return !covered.containsPosition(reply.Events[index].Position) })
		eventCount, byteCount = eventCount+count, byteCount+measureReply(reply)*count/len(reply.Events)
	}
	if covered.after >= covered.through || d.strictBytes != 0 && eventCount == 0 && d.sources[0].nextEventBytes > 0 {
		return true
	}
	return d.round < maxPageRounds && byteCount < d.getMaxBytes()/2 && (d.request.Limit == 0 || uint64(eventCount) < d.request.Limit)
}
