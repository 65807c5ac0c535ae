package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/backend"
	"github.com/wildgate/tagstore/internal/protocol"
)

const (
	// pageBytes ends a page after the event that reaches it.
	pageBytes = 2 << 20
	// minEventBytes is the least that an event counts toward pageBytes. It bounds
	// the decoded size of a page of tiny events.
	minEventBytes = 128
	// maxConcurrentScans bounds the outstanding lookups of one read, which share
	// the page's bytes. maxOversizedScans bounds those that may return one event of any size.
	maxConcurrentScans = 1024
	maxOversizedScans  = 4
	// maxPageRounds bounds how often partial scans continue within one page.
	maxPageRounds = 4
)

type readItem struct {
	protocol.Item
	after uint64
}

// readOperation builds one page. It runs all scans in rounds, each with a share
// of the page's bytes. The page ends where the first unfinished scan stopped.
//
// A scan whose next event exceeds its share returns only that event's position.
// Such oversized scans end the round, a few at a time and in read order, so that
// the page fills before each of them has fetched a large event.
type readOperation struct {
	operation
	call  backend.ReadCall
	items []readItem
	head  uint64
	// The page covers (after, through]. The range shrinks, from the end at
	// which the read stops, when the page is full; truncated is then set.
	after, through uint64
	truncated      bool

	events    []protocol.StoredEvent
	byteCount int
	maxBytes  int
	// records, if set, makes the scans return whole appends, and receives them
	// in place of the page.
	records *[]protocol.StoredEvent

	round int
	// queued holds this round's unsent scans, and partial the next round's.
	queued, partial []*scan
	// oversized holds the scans that are queued again at the end of this round.
	oversized       []*scan
	maxPendingScans int
}

func newReadOperation(hasher protocol.Hasher, call backend.ReadCall) *readOperation {
	request := call.Request
	queryItems := getQueryItems(request.Query)
	r := &readOperation{call: call, items: make([]readItem, 0, len(queryItems))}
	r.weight, r.maxBytes = operationBytes, min(cmp.Or(call.MaxResultBytes, pageBytes), pageBytes)
	names := fingerprinter{hasher: hasher}
	for index, queryItem := range queryItems {
		item := readItem{names.hashItem(queryItem), getItemAfter(request.After, request.ItemAfter, index)}
		if !r.mergeTypeOnlyItem(item) {
			r.items = append(r.items, item)
			r.weight += estimateScanBytes(hasher, item.Item)
		}
	}
	return r
}

// mergeTypeOnlyItem folds item into an earlier item without tags, since each
// such item costs a lookup on every partition. It reports whether it did.
func (r *readOperation) mergeTypeOnlyItem(item readItem) bool {
	if len(item.Tags) > 0 {
		return false
	}
	index := slices.IndexFunc(r.items, func(other readItem) bool {
		return len(other.Tags) == 0 && other.after == item.after && len(other.Types) < dcb.MaxQueryItems
	})
	if index < 0 {
		return false
	}
	for _, eventType := range item.Types {
		if target := &r.items[index]; !slices.Contains(target.Types, eventType) {
			target.Types = append(target.Types, eventType)
		}
	}
	return true
}

func (r *readOperation) start(g *Gateway) {
	if head := r.call.Request.Head; head != 0 && head <= g.head {
		r.handleHead(g, head)
	} else {
		g.requestHead(r)
	}
}

func (r *readOperation) handleHead(g *Gateway, head uint64) {
	request := r.call.Request
	if request.Head > head {
		r.fail(g, newBeyondHeadError("head", request.Head, head))
		return
	}
	r.head = cmp.Or(request.Head, head)
	r.after, r.through = request.After, r.getUpperBound()
	lookup := protocol.Lookup{Kind: protocol.LookupForward, Through: r.through, MinApplied: r.through}
	if request.Backwards {
		lookup.Kind = protocol.LookupBackward
	} else if r.records != nil {
		lookup.Kind = protocol.LookupRecords
	}
	r.queued = make([]*scan, 0, len(r.items))
	for index, item := range r.items {
		lookup.Item, lookup.After = item.Item, item.after
		if item.after < r.through {
			g.createItemScans(r, index, lookup, func(s *scan) { r.queued = append(r.queued, s) })
		}
	}
	r.startRound(g)
}

// getUpperBound returns the highest position that the whole read selects.
func (r *readOperation) getUpperBound() uint64 {
	if before := r.call.Request.Before; before != 0 {
		return min(r.head, before-1)
	}
	return r.head
}

func (r *readOperation) startRound(g *Gateway) {
	r.round++
	share := uint32(max(1, (r.maxBytes-r.byteCount)/max(1, len(r.queued))))
	r.maxPendingScans = maxConcurrentScans
	maxEvents := uint64(share/minEventBytes + 1)
	maxEvents = min(maxEvents, cmp.Or(r.call.Request.Limit, maxEvents))
	for _, s := range r.queued {
		s.request.MaxBytes, s.request.MaxEvents, s.request.StrictMaxBytes = share, uint32(maxEvents), r.records == nil
	}
	r.advance(g)
}

func (r *readOperation) startOversizedScans(g *Gateway) {
	slices.SortStableFunc(r.oversized, func(a, b *scan) int {
		if r.call.Request.Backwards {
			return cmp.Compare(b.request.Through, a.request.Through)
		}
		return cmp.Compare(a.request.After, b.request.After)
	})
	r.queued, r.oversized, r.maxPendingScans = r.oversized, nil, maxOversizedScans
	r.advance(g)
}

func (r *readOperation) advance(g *Gateway) {
	for len(r.queued) > 0 && r.pendingScans < r.maxPendingScans {
		s := r.queued[0]
		r.queued = r.queued[1:]
		s.request.After, s.request.Through = max(s.request.After, r.after), min(s.request.Through, r.through)
		if s.request.After < s.request.Through {
			g.startLookup(s)
		}
	}
	if r.pendingScans > 0 {
		return
	}
	if len(r.oversized) > 0 {
		r.startOversizedScans(g)
		return
	}
	limit := r.call.Request.Limit
	hasRoom := r.byteCount < r.maxBytes/2 && (limit == 0 || uint64(len(r.events)) < limit)
	if len(r.partial) > 0 && hasRoom && r.round < maxPageRounds {
		r.queued, r.partial = r.partial, nil
		r.startRound(g)
		return
	}
	for _, s := range r.partial {
		r.truncate(s.request.After, s.request.Through)
	}
	r.finish(g)
}

// truncate ends the page before the unread range (after, through].
func (r *readOperation) truncate(after, through uint64) {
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

func (r *readOperation) handleScanResult(g *Gateway, s *scan, result *protocol.LookupResult) {
	r.events = append(r.events, result.Events...)
	for index := range result.Events {
		r.byteCount += max(len(result.Events[index].Event), minEventBytes)
	}
	if r.byteCount > 2*r.maxBytes {
		r.mergeEvents()
	}
	if result.Status == protocol.LookupPartial {
		s.skipCovered(result)
		if s.request.StrictMaxBytes && len(result.Events) == 0 && r.call.MaxResultBytes == 0 {
			s.request.StrictMaxBytes = false
			r.oversized = append(r.oversized, s)
		} else {
			r.partial = append(r.partial, s)
		}
	}
	r.advance(g)
}

// mergeEvents sorts the events in read order, removes repetitions, and cuts
// them to the page's range and size.
func (r *readOperation) mergeEvents() {
	backwards := r.call.Request.Backwards
	slices.SortFunc(r.events, func(a, b protocol.StoredEvent) int { return cmp.Compare(a.Position, b.Position) })
	r.events = slices.CompactFunc(r.events, func(a, b protocol.StoredEvent) bool { return a.Position == b.Position })
	if backwards {
		slices.Reverse(r.events)
	}
	r.byteCount = 0
	for index, event := range r.events {
		if r.byteCount >= r.maxBytes {
			r.truncate(event.Position-1, event.Position)
		}
		if event.Position <= r.after || event.Position > r.through {
			r.events = slices.Delete(r.events, index, len(r.events))
			return
		}
		r.byteCount += max(len(event.Event), minEventBytes)
	}
}

func (r *readOperation) finish(g *Gateway) {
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
	page.Events = make([]dcb.SequencedEvent, len(r.events))
	for index, stored := range r.events {
		event, err := stored.Event.Decode()
		if err != nil {
			r.fail(g, dcb.Errorf(dcb.CodeUnavailable, "event at position %d: %v", stored.Position, err))
			return
		}
		page.Events[index] = dcb.SequencedEvent{Event: event, Position: stored.Position, Timestamp: time.UnixMicro(stored.Timestamp).UTC()}
	}
	g.readQuota.recordSuccess(g.now - r.startedAt)
	r.close(&g.readQuota)
	r.call.Done(page, nil)
}

func (r *readOperation) fail(g *Gateway, err *dcb.Error) {
	r.close(&g.readQuota)
	r.call.Done(dcb.ReadPage{}, err)
}

func newBeyondHeadError(field string, position, head uint64) *dcb.Error {
	return dcb.Errorf(dcb.CodeInvalidArgument, "%s: position %d is beyond the head, %d", field, position, head)
}
