package gateway

import (
	"slices"
	"sort"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/bulk"
)

// minBulkPageEvents is the length from which a page is decoded outside the lane, where it would delay appends.
const minBulkPageEvents = 512

func getPageBytes(event protocol.StoredEvent) int { return max(len(event.Event), minEventBytes) }

// truncatePage ends the page before the unread range (after, through].
func (r *readOperation) truncatePage(after, through uint64) {
	if max(after, r.after) >= min(through, r.through) {
		return
	}
	r.truncated = true
	if r.call.Request.Backwards {
		r.after = through
	} else {
		r.through = after
	}
}

// mergeEvents sorts the events in read order, removes repetitions, and cuts
// them to the page's range, size and limit.
func (r *readOperation) mergeEvents() {
	backwards := r.call.Request.Backwards
	r.events = sortEvents(r.events)
	if backwards {
		slices.Reverse(r.events)
	}
	r.byteCount = 0
	for index, event := range r.events {
		isFull := r.byteCount >= r.maxBytes && event.GetAppendPosition() != r.events[0].GetAppendPosition()
		if isFull || (index > 0 && uint64(index) == r.call.Request.Limit) {
			r.truncatePage(event.Position-1, event.Position)
			r.nextEvent = protocol.StoredEvent{Position: event.Position, IndexInAppend: event.IndexInAppend}
		}
		if event.Position <= r.after || event.Position > r.through {
			r.events = slices.Delete(r.events, index, len(r.events))
			return
		}
		r.byteCount += getPageBytes(event)
	}
}

// countWholeAppendEvents takes the events of (after, through] in read order. It omits
// those of the last append if the read may select more of them beyond that range.
func (r *readOperation) countWholeAppendEvents(events []protocol.StoredEvent, after, through uint64) int {
	if len(events) == 0 {
		return 0
	}
	last := &events[len(events)-1]
	start, nextStart := last.GetAppendPosition(), r.nextEvent.GetAppendPosition()
	isWhole := start > after
	if !r.call.Request.Backwards {
		isWhole = !last.MayContinueAppend || through+1 >= start+dcb.MaxAppendEvents || start < nextStart && nextStart <= through+1
	}
	if isWhole {
		return len(events)
	}
	return sort.Search(len(events), func(index int) bool { return events[index].GetAppendPosition() == start })
}

// removePartialAppend leaves the last append of a truncated page to the next page, unless it is whole.
func (r *readOperation) removePartialAppend() {
	count := r.countWholeAppendEvents(r.events, r.after, r.through)
	if count == len(r.events) {
		return
	}
	if first := &r.events[count]; r.call.Request.Backwards {
		r.after = first.Position
	} else {
		r.through = max(r.after, first.GetAppendPosition()-1)
	}
	r.events = slices.Delete(r.events, count, len(r.events))
}

func (r *readOperation) finishRead(g *Gateway) {
	r.mergeEvents()
	request := r.call.Request
	isAtLimit := request.Limit > 0 && uint64(len(r.events)) >= request.Limit
	if r.truncated && !isAtLimit {
		r.removePartialAppend()
	}
	page := dcb.ReadPage{Head: r.head, Position: r.getUpperBound()}
	switch {
	case isAtLimit:
		r.events = r.events[:request.Limit]
		if r.after > request.After || r.through < page.Position {
			page.PartialEventCount = len(r.events) - r.countWholeAppendEvents(r.events, r.after, r.through)
		}
		if !request.Backwards {
			page.Position = r.events[request.Limit-1].Position
		}
	case r.truncated && request.Backwards:
		page.HasMore, page.Position = true, r.after+1
	case r.truncated:
		page.HasMore, page.Position = true, r.through
	}
	if r.records != nil {
		*r.records, r.events = r.events, nil
	}
	g.detectRereads(r)
	var err error
	histories, clusterID := g.getLatestRestore().Histories, g.topology.historyID
	decodePage := func() { page.Events, err = decodeEvents(r.events, histories, clusterID) }
	answerPage := func() {
		switch {
		case r.finished:
		case err != nil:
			r.failOperation(g, dcb.ConvertError(err))
		default:
			r.answerCalls(g, page, nil)
		}
	}
	if len(r.events) < minBulkPageEvents {
		decodePage()
		answerPage()
	} else {
		g.env.RunInBackground(func() { bulk.Run(decodePage) }, answerPage)
	}
}

func decodeEvents(stored []protocol.StoredEvent, histories dcb.Histories, clusterID string) ([]dcb.SequencedEvent, error) {
	events := make([]dcb.SequencedEvent, len(stored))
	var decoder protocol.EventDecoder
	for index, next := range stored {
		event, err := decoder.DecodeEvent(next.Event)
		if err != nil {
			return nil, dcb.Errorf(dcb.CodeUnavailable, "event at position %d: %v", next.Position, err)
		}
		events[index] = dcb.SequencedEvent{
			Event: event, Position: next.Position, Timestamp: time.UnixMicro(next.Timestamp).UTC(), IndexInAppend: uint32(next.IndexInAppend),
			HistoryID: histories.FindHistoryID(next.Position, clusterID),
		}
	}
	return events, nil
}
