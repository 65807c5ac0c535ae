package lane

import (
	"cmp"
	"slices"
	"sort"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// source is a series of requests. The range of request is what no reply has covered yet.
type source struct {
	item    *readItem
	request protocol.EventRequest
	set     *replicaSet
	// nextEventBytes, unless 0, is the size of the event at getNextPosition.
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

func (d *pageDraft) addReply(s *source, reply *protocol.EventReply) {
	if d.pendingCount--; len(reply.Events) > 0 {
		d.replies, d.eventCount, d.byteCount = append(d.replies, reply), d.eventCount+len(reply.Events), d.byteCount+measureReply(reply)
	}
	if reply.Status == protocol.LookupPartial {
		s.skipThrough(reply.Covered)
		s.nextEventBytes = int(reply.NextEventBytes)
	} else {
		s.request.After = s.request.Through
	}
}

// sortSources keeps the incomplete ones, in read order. One that has stopped before an event passes it, if another has returned it.
func (d *pageDraft) sortSources() {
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
