package gateway

import (
	"cmp"
	"slices"
	"sort"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

const (
	// pageBytes ends a page after the event that reaches it. Only the page's first append may continue beyond it.
	pageBytes = 2 << 20
	// minEventBytes is the least that an event counts toward pageBytes. It bounds
	// the decoded size of a page of tiny events.
	minEventBytes = 128
	// maxPageRounds bounds how often partial scans continue within one page.
	maxPageRounds = 6
)

type readItem struct {
	protocol.Item
	after uint64
}

// readOperation builds one page. It runs all scans in rounds, each with a share
// of the page's bytes. The page ends where the first unfinished scan stopped.
//
// A lookup stops before an event that exceeds its share, and reports that event's
// position and length. The next round fetches only as many of those events, in
// read order, as fill a page. A read thus holds a few pages at most.
type readOperation struct {
	operation
	call  backend.ReadCall
	items []readItem
	head  uint64
	// The page covers (after, through]. The range shrinks, from the end at
	// which the read stops, when the page is full; truncated is then set.
	after, through uint64
	truncated      bool
	// nextEvent is the latest fetched event before which the page was truncated, without its content.
	nextEvent protocol.StoredEvent
	// spreadLimit is the limit that the scans have to apply, or 0.
	spreadLimit uint64

	events    []protocol.StoredEvent
	byteCount int
	maxBytes  int
	// records, if set, makes the scans return whole appends, and receives them
	// in place of the page.
	records *[]protocol.StoredEvent
	// joinedReads are identical reads that get a copy of the page; see shared_read.go.
	joinedReads []*readOperation

	round int
	// partial holds the scans of the next round.
	partial []partialScan
}

type partialScan struct {
	*scan
	nextEventBytes uint32
}

func newReadOperation(hasher protocol.Hasher, call backend.ReadCall) *readOperation {
	request := call.Request
	queryItems := translate.GetQueryItems(request.Query)
	r := &readOperation{call: call, items: make([]readItem, 0, len(queryItems))}
	r.maxBytes = min(cmp.Or(call.MaxResultBytes, pageBytes), pageBytes)
	names := fingerprinter{hasher: hasher}
	for index, queryItem := range queryItems {
		item := readItem{names.hashItem(queryItem), translate.GetItemAfter(request.After, request.ItemAfter, index)}
		if !r.mergeTypeOnlyItem(item) {
			r.items = append(r.items, item)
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

func (r *readOperation) startOperation(g *Gateway) {
	if head := r.call.Request.Head; head > r.call.BarePosition && translate.CheckReadPositions(r.call.Request, g.head) == nil {
		r.handleHead(g, g.head)
	} else if queue := g.runningReads.rereads.findQueue(r); queue != nil && !r.mayNeedLostPartition(&g.topology) {
		queue.addRead(g, r)
	} else {
		g.requestHead(r)
	}
}

func (r *readOperation) handleHead(g *Gateway, head uint64) {
	request := r.call.Request
	if err := translate.CheckReadPositions(r.call.Request, head); err != nil {
		r.failOperation(g, err)
		return
	}
	if r.head = cmp.Or(request.Head, head); g.runningReads.joinRead(r) {
		return
	}
	r.after, r.through = request.After, r.getUpperBound()
	isDense := len(request.Query.Items) == 0 && request.Group == nil && r.records == nil
	if r.spreadLimit = request.Limit; isDense && request.Limit != 0 {
		r.applyLimitToRange()
	}
	lookup := protocol.Lookup{Kind: protocol.LookupForward, Through: r.through, MinApplied: r.through, Group: request.Group}
	if request.Backwards {
		lookup.Kind = protocol.LookupBackward
	} else if r.records != nil {
		lookup.Kind = protocol.LookupRecords
	}
	r.partial = make([]partialScan, 0, len(r.items))
	if len(request.Query.Items) == 0 && r.spreadLimit == 0 && r.after < r.through {
		r.events = make([]protocol.StoredEvent, 0, min((r.through-r.after)/uint64(request.Group.GetMemberCount()), uint64(r.maxBytes/minEventBytes)))
	}
	scanCount := 0
	for index, item := range r.items {
		lookup.Item, lookup.After = item.Item, max(item.after, r.after)
		if lookup.After < r.through {
			s := g.lookups.newItemScan(r, index, lookup)
			r.partial, scanCount = append(r.partial, partialScan{scan: s}), scanCount+1+s.laterPartitionCount
		}
	}
	r.startRound(g, scanCount)
}

// applyLimitToRange takes a read that matches every position, so that one round fetches exactly its events.
func (r *readOperation) applyLimitToRange() {
	excess := r.through - min(r.after, r.through)
	if excess -= min(excess, r.spreadLimit); r.call.Request.Backwards {
		r.after += excess
	} else {
		r.through -= excess
	}
	r.spreadLimit = 0
}

// getUpperBound returns the highest position that the whole read selects.
func (r *readOperation) getUpperBound() uint64 {
	if before := r.call.Request.Before; before != 0 {
		return min(r.head, before-1)
	}
	return r.head
}

// startRound continues the partial scans whose next event it can afford. They stand for scanCount lookups.
func (r *readOperation) startRound(g *Gateway, scanCount int) {
	r.round++
	freeBytes, oversizedBytes := r.maxBytes-r.byteCount, 0
	if r.call.MaxResultBytes == 0 {
		// The events of this round may displace later ones from a full page.
		freeBytes, oversizedBytes = max(freeBytes, pageBytes/4), pageBytes
	}
	scans := r.partial
	share := uint32(max(1, freeBytes/max(1, scanCount)))
	maxEvents := r.getMaxScanEvents(share, scanCount)
	if r.call.MaxResultBytes != 0 && len(r.events) == 0 && len(scans) > 0 && scans[0].nextEventBytes > share && int(scans[0].nextEventBytes) <= freeBytes {
		// The first event fits into the page, although not into its scan's share.
		first := scans[0]
		r.partial = scans[1:]
		first.request.MaxBytes, first.request.MaxEvents, first.request.StrictMaxBytes = uint32(freeBytes), maxEvents, true
		g.lookups.startLookup(first.scan)
		return
	}
	r.partial = scans[:0]
	for _, s := range scans {
		if s.nextEventBytes > share {
			if oversizedBytes <= 0 {
				r.partial = append(r.partial, s)
				continue
			}
			oversizedBytes -= int(s.nextEventBytes)
		}
		s.request.MaxBytes, s.request.MaxEvents, s.request.StrictMaxBytes = max(share, s.nextEventBytes), maxEvents, true
		g.lookups.startLookup(s.scan)
	}
	r.advanceRead(g)
}

// getMaxScanEvents assumes in the first round that the events up to the limit
// are spread over the scans, so that not every scan returns that many.
func (r *readOperation) getMaxScanEvents(share uint32, scanCount int) uint32 {
	maxEvents := uint64(share/minEventBytes + 1)
	if limit := min(r.spreadLimit, pageBytes); limit != 0 {
		maxEvents = min(maxEvents, limit)
		if r.round == 1 {
			maxEvents = min(maxEvents, 2*limit/uint64(max(1, scanCount))+1)
		}
	}
	return uint32(maxEvents)
}

func (r *readOperation) advanceRead(g *Gateway) {
	if r.pendingScans > 0 {
		return
	}
	if len(r.partial) > 0 {
		r.mergeEvents()
		r.sortPartialScans()
	}
	if len(r.partial) > 0 && (r.round < maxPageRounds && r.hasPageCapacity() || r.needsProgress()) {
		r.startRound(g, len(r.partial))
		return
	}
	for _, s := range r.partial {
		r.truncatePage(s.request.After, s.request.Through)
	}
	r.finishRead(g)
}

// clampScan restricts s to the page's range, and reports whether any position remains.
func (r *readOperation) clampScan(s *scan) bool {
	s.request.After, s.request.Through = max(s.request.After, r.after), min(s.request.Through, r.through)
	return s.request.After < s.request.Through
}

// sortPartialScans keeps the scans that can add to the page, in read order.
func (r *readOperation) sortPartialScans() {
	for index := range r.partial {
		r.skipFetchedEvent(&r.partial[index])
	}
	r.partial = slices.DeleteFunc(r.partial, func(s partialScan) bool { return !r.clampScan(s.scan) })
	slices.SortStableFunc(r.partial, func(a, b partialScan) int {
		if r.call.Request.Backwards {
			return cmp.Compare(b.request.Through, a.request.Through)
		}
		return cmp.Compare(a.request.After, b.request.After)
	})
}

// skipFetchedEvent moves s past the event before which it stopped, if another
// scan has returned that event. The events must be merged.
func (r *readOperation) skipFetchedEvent(s *partialScan) {
	position, direction := s.request.After+1, 1
	if r.call.Request.Backwards {
		position, direction = s.request.Through, -1
	}
	compare := func(event protocol.StoredEvent, position uint64) int {
		return direction * cmp.Compare(event.Position, position)
	}
	if _, isFetched := slices.BinarySearchFunc(r.events, position, compare); isFetched {
		s.skipCovered(&protocol.LookupResult{Covered: position})
		s.nextEventBytes = 0
	}
}

// needsProgress reports whether the page covers no position yet, or only a part of its first append, so
// that the next page would repeat it for ever. A caller that sets MaxResultBytes handles that itself.
func (r *readOperation) needsProgress() bool {
	if r.call.MaxResultBytes != 0 {
		return false
	}
	unread := &r.partial[0].request
	after, through := r.after, unread.After
	if r.call.Request.Backwards {
		after, through = unread.Through, r.through
	}
	coveredCount := sort.Search(len(r.events), func(index int) bool { return r.events[index].Position <= after || r.events[index].Position > through })
	return after == through || coveredCount > 0 && r.countWholeAppendEvents(r.events[:coveredCount], after, through) == 0
}

// hasPageCapacity reports whether another round is worthwhile: the page is not nearly
// full, or less than half of it precedes the first partial scan.
func (r *readOperation) hasPageCapacity() bool {
	unread, usableBytes := &r.partial[0].request, 0
	for _, event := range r.events {
		if backwards := r.call.Request.Backwards; (backwards && event.Position > unread.Through) || (!backwards && event.Position <= unread.After) {
			usableBytes += getPageBytes(event)
		}
	}
	return r.byteCount < r.maxBytes-r.maxBytes/8 || usableBytes < r.maxBytes/2
}

func (r *readOperation) handleScanResult(g *Gateway, s *scan, result *protocol.LookupResult) {
	r.events = append(r.events, result.Events...)
	for index := range result.Events {
		r.byteCount += getPageBytes(result.Events[index])
	}
	if r.byteCount > 2*r.maxBytes {
		r.mergeEvents()
	}
	if result.Status == protocol.LookupPartial {
		s.skipCovered(result)
		r.partial = append(r.partial, partialScan{s, result.NextEventBytes})
	}
	r.advanceRead(g)
}

func (r *readOperation) failOperation(g *Gateway, err *dcb.Error) {
	r.answerCalls(g, dcb.ReadPage{}, err)
}
