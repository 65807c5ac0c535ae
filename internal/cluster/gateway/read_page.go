package gateway

import (
	"slices"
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
		if r.byteCount >= r.maxBytes || (index > 0 && uint64(index) == r.call.Request.Limit) {
			r.truncatePage(event.Position-1, event.Position)
		}
		if event.Position <= r.after || event.Position > r.through {
			r.events = slices.Delete(r.events, index, len(r.events))
			return
		}
		r.byteCount += getPageBytes(event)
	}
}

func (r *readOperation) finishRead(g *Gateway) {
	r.mergeEvents()
	request := r.call.Request
	page := dcb.ReadPage{Head: r.head, Position: r.getUpperBound()}
	switch {
	case request.Limit > 0 && uint64(len(r.events)) >= request.Limit:
		r.events = r.events[:request.Limit]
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
	decodePage := func() { page.Events, err = decodeEvents(r.events) }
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

func decodeEvents(stored []protocol.StoredEvent) ([]dcb.SequencedEvent, error) {
	events := make([]dcb.SequencedEvent, len(stored))
	var decoder protocol.EventDecoder
	for index, next := range stored {
		event, err := decoder.DecodeEvent(next.Event)
		if err != nil {
			return nil, dcb.Errorf(dcb.CodeUnavailable, "event at position %d: %v", next.Position, err)
		}
		events[index] = dcb.SequencedEvent{Event: event, Position: next.Position, Timestamp: time.UnixMicro(next.Timestamp).UTC()}
	}
	return events, nil
}
