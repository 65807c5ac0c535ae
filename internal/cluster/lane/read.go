package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/runtime/bulk"
)

// This file fetches the events of one page. An item with tags is one source, and one without is one source per replica
// set. Each gets a share of the page, in rounds, and the page ends where the first incomplete source has stopped.

const (
	// pageBytes ends a page after the append that reaches it.
	pageBytes = 2 << 20
	// maxDecodedPageBytes does the same for the memory of the events, which metadata and tags multiply.
	maxDecodedPageBytes = 4 * pageBytes
	// A page compacts its replies whenever they have grown by maxUncompactedBytes. Each of their events has locationBytes.
	maxUncompactedBytes, locationBytes = 4 * pageBytes, 24
	maxSlabBytes                       = 256 << 10
	// From minMergedItems on, the items of a query that differ only in their types share a source.
	minMergedItems = 32
	// minEventBytes is the least that an event counts toward pageBytes.
	minEventBytes = 128
	// From minBulkPageEvents or minBulkPageBytes on, a page is decoded outside the lane, where it would delay appends.
	minBulkPageEvents = 128
	minBulkPageBytes  = 256 << 10
	// A request that may visit more than maxShortSpan events is in longClass.
	maxShortSpan = 1 << 10
	// A reply may exceed its share by one append. With more than maxLenientItems it may not, so a read holds a few pages at most.
	maxLenientItems = 4
	// After maxPageRounds, only a page without progress goes on, and only with its maxLenientItems earliest sources.
	maxPageRounds = 6
	// maxPendingRequests of one read are outstanding, so that it does not stand before the lookups of others.
	maxPendingRequests = 128
	// maxHeadlessPages bounds reader.headlessPages in a lane without appends.
	maxHeadlessPages = 256
)

type readItem struct {
	protocol.Item
	after uint64
}

// pageQuery builds one page.
type pageQuery struct {
	queryCall[*dcb.ReadRequest, dcb.ReadPage]
	items []readItem
	// nameCount counts the tags and types of items.
	nameCount int
	// head bounds the page. knownHead is the latest one at the start, which is higher if the request names its own.
	head, knownHead uint64
	// draft is replaced when the query starts again, which voids the outstanding requests.
	draft *pageDraft
	// joined are identical reads that get a copy of the page.
	joined []*pageQuery
	// maxLatency is that of the slowest request.
	maxLatency time.Duration
	isInWindow bool
	// pendingPartCount belongs to startEmptinessProbe.
	pendingPartCount int
}

func newPageQuery(names *fingerprinter, call backend.ReadCall) query {
	q, request := new(pageQuery), call.Request
	q.call = call
	for index, queryItem := range translate.GetQueryItems(request.Query) {
		item := readItem{names.hashItem(queryItem), translate.GetItemAfter(request.After, request.ItemAfter, index)}
		if q.items = append(q.items, item); request.Query.IncludesErasures && len(request.Query.Items) > 0 {
			q.items = append(q.items, readItem{names.deriveErasureItem(item.Item), item.after})
		}
	}
	if len(q.items) > 1 {
		q.items = mergeItems(q.items)
	}
	for _, item := range q.items {
		q.nameCount += len(item.Tags) + len(item.Types)
	}
	return q
}

// mergeItems unites the types of items that have the same position and no tags. In a long query it does so
// for equal tags too, up to the types of a valid item. A short one keeps those items, which identify contended ones.
func mergeItems(items []readItem) []readItem {
	type mergeKey struct {
		tagSum   protocol.Fingerprint
		after    uint64
		hasTypes bool
	}
	merged, indexes, isLong := items[:0], map[mergeKey]int{}, len(items) >= minMergedItems
	var unitedIndexes []int
	for _, item := range items {
		if len(item.Tags) > 0 && !isLong {
			merged = append(merged, item)
			continue
		}
		key := mergeKey{translate.SumNames(protocol.Item{Tags: item.Tags}), item.after, len(item.Types) > 0}
		index, exists := indexes[key]
		if !exists || len(item.Tags) > 0 && (!slices.Equal(merged[index].Tags, item.Tags) || len(merged[index].Types)+len(item.Types) > dcb.MaxItemTypes) {
			item.Types = slices.Clip(item.Types)
			indexes[key], merged = len(merged), append(merged, item)
			continue
		}
		if len(item.Types) > 0 {
			merged[index].Types, unitedIndexes = append(merged[index].Types, item.Types...), append(unitedIndexes, index)
		}
	}
	slices.Sort(unitedIndexes)
	for _, index := range slices.Compact(unitedIndexes) {
		types := merged[index].Types
		slices.SortFunc(types, func(a, b protocol.Fingerprint) int {
			return cmp.Or(cmp.Compare(a.High, b.High), cmp.Compare(a.Low, b.Low))
		})
		merged[index].Types = slices.Compact(types)
	}
	return merged
}

func (q *pageQuery) startQuery(r *reader) {
	q.openCall(r)
	// A request that names its head also needs a fresh one, since any later tombstone may erase its events.
	switch {
	case q.isFirstReadAtKnownHead():
		q.startEmptinessProbe()
	case !q.joinRereads():
		q.awaitHead(q.handleHead)
	}
}

// isFirstReadAtKnownHead reports whether q reads whole items with tags up to a head that has committed, as a decider does for an item that it has not cached.
func (q *pageQuery) isFirstReadAtKnownHead() bool {
	request := q.call.Request
	return request.Query.IncludesErasures && request.Head != 0 && request.Head <= q.history.head && request.After == 0 && q.call.BarePosition == 0 &&
		!q.history.restore.IsInProgress() && !slices.ContainsFunc(q.items, func(item readItem) bool { return item.after != 0 || len(item.Tags) == 0 })
}

// startEmptinessProbe reads one event without a fresh head. An empty page has no data to erase, so it answers q one epoch and one round trip earlier.
// In case it is not empty, the next commit batch takes the request for a head along, which costs the leader no frame.
func (q *pageQuery) startEmptinessProbe() {
	if len(q.headlessPages) >= maxHeadlessPages {
		q.requestDeferredHeads()
	}
	q.headlessPages, q.pendingPartCount = append(q.headlessPages, q), 2
	request := *q.call.Request
	probe := &pageQuery{queryCall: q.queryCall, items: q.items, head: request.Head, knownHead: request.Head}
	request.Limit, probe.call.Request = 1, &request
	probe.call.Done = func(page dcb.ReadPage, err error) {
		switch {
		case err != nil:
			q.finishCall(page, dcb.ConvertError(err))
		case len(page.Events) == 0 && !page.HasMore:
			q.finishCall(page, nil)
		case slices.Contains(q.headlessPages, q):
			q.requestDeferredHeads()
		}
		q.completePart()
	}
	probe.startDraft()
}

func (r *reader) requestDeferredHeads() {
	for _, q := range r.headlessPages {
		if !q.isFinished {
			q.awaitHead(func(head uint64) {
				q.knownHead = head
				q.completePart()
			})
		}
	}
	r.headlessPages = nil
}

// completePart follows the probe of q, and its fresh head.
func (q *pageQuery) completePart() {
	if q.pendingPartCount--; q.pendingPartCount == 0 {
		q.handleHead(q.knownHead)
	}
}

func (q *pageQuery) handleHead(head uint64) {
	if q.continueCall(translate.CheckReadPositions(q.call.Request, head)) {
		if q.head, q.knownHead = cmp.Or(q.call.Request.Head, head), head; !q.joinRunningRead() {
			q.admitPage()
		}
	}
}

func (q *pageQuery) startDraft() {
	request := q.call.Request
	// Before 0 wraps around to no bound.
	d := &pageDraft{request: request, head: q.head, after: request.After, through: min(q.head, request.Before-1), strictBytes: q.call.MaxResultBytes, reserveMemory: q.call.ReserveMemory}
	q.draft, d.layoutVersion, d.maySplitAppend, d.sources = d, q.topology.layoutVersion, len(q.items) > 1, make([]source, 0, len(q.items))
	for index := range q.items {
		item := &q.items[index]
		next := source{item: item, request: protocol.EventRequest{
			MinApplied: q.knownHead, After: max(item.after, d.after), Through: d.through, IsBackward: request.Backwards, Types: convertNames(item.Types), Group: request.Group,
		}}
		switch {
		case next.isComplete():
		case len(item.Tags) > 0:
			q.selectTag(&next, q.frequencies.findRarestTag(item.Tags))
			d.sources = append(d.sources, next)
		default:
			for _, set := range q.topology.sets {
				next.set, next.request.Homes = set, set.partitions
				d.sources = append(d.sources, next)
			}
		}
	}
	q.startRound()
}

// startScan reports whether it has replaced a draft whose many sources do not get through its first append. Each may
// return most of that append, so the new draft reads all events from there on, once, and selects the matches itself.
func (q *pageQuery) startScan() bool {
	previous := q.draft
	// The sources of one item share no append, and a scan would only exceed the reservation.
	if len(q.items) == 1 || previous.round < maxPageRounds && previous.byteCount < pageBytes || len(previous.sources) <= maxLenientItems || slices.ContainsFunc(q.topology.sets, q.lookups.isLost) {
		return false
	}
	d := &pageDraft{
		request: previous.request, head: q.head, after: previous.cutPosition - 1, through: min(q.head, previous.request.Before-1), isScan: true,
		strictBytes: previous.strictBytes, reserveMemory: previous.reserveMemory, layoutVersion: q.topology.layoutVersion,
	}
	if d.request.Backwards {
		d.after, d.through = d.request.After, previous.cutPosition
	}
	for _, set := range q.topology.sets {
		d.sources = append(d.sources, source{item: new(readItem), set: set, request: protocol.EventRequest{
			MinApplied: q.knownHead, After: d.after, Through: d.through, IsBackward: d.request.Backwards, Homes: set.partitions, Group: d.request.Group,
		}})
	}
	q.env.Probe("gateway.page_scanned")
	q.draft = d
	q.startRound()
	return true
}

func (q *pageQuery) selectTag(s *source, serving tagChoice) {
	tags := serving.orderTags(s.item.Tags)
	s.set, s.request.Tags, s.request.MayDecline = q.topology.findSet(tags[0]), convertNames(tags), serving.isPresumed
}

// needsStrictReplies reports whether no reply may exceed its share by an append. A reservation covers that only for one item with tags
// in a full page, of which a node has few. Such an item would otherwise take several rounds for each large append.
func (q *pageQuery) needsStrictReplies() bool {
	d := q.draft
	return !d.isScan && (len(q.items) > maxLenientItems || d.strictBytes != 0 || d.reserveMemory != nil && (len(q.items) > 1 || len(q.items[0].Tags) == 0))
}

// startRound continues the incomplete sources, which are in read order after the first round.
func (q *pageQuery) startRound() {
	d := q.draft
	sources, isStrict := d.sources, q.needsStrictReplies()
	if d.round++; d.round > maxPageRounds {
		sources = sources[:min(len(sources), maxLenientItems)]
	}
	// Several sources get more than their share, since they are rarely even.
	share := max(1, min(d.getMaxBytes(), d.getMaxBytes()*3/2/max(1, len(sources))))
	maxEvents := uint64(share/minEventBytes + 1)
	if limit := d.request.Limit; limit != 0 && d.round == 1 {
		maxEvents = min(maxEvents, limit, min(limit, pageBytes)*2/uint64(max(1, len(sources)))+8)
	} else if limit != 0 {
		maxEvents = min(maxEvents, limit)
	}
	oversizedBytes, expectedBytes := 0, 0
	for index := range sources {
		s := &sources[index]
		if s.nextEventBytes > share && (oversizedBytes >= d.getMaxBytes() || index > 0 && d.strictBytes != 0 && s.nextEventBytes > d.strictBytes) {
			continue
		}
		// A source that has stopped before an event will probably fill its reply.
		if s.nextEventBytes > 0 && d.reserveMemory != nil {
			byteCount := expectedBytes + max(share, s.nextEventBytes)
			if d.reserveMemory(d.frameBytes+byteCount, s.nextEventBytes) {
				expectedBytes = byteCount
			} else if index > 0 {
				continue
			} else {
				q.finishRead(dcb.ReadPage{}, backend.ErrNoMemory)
				return
			}
		}
		if s.nextEventBytes > share {
			oversizedBytes += s.nextEventBytes
		}
		s.request.MaxEvents, s.request.MaxBytes, s.request.IsStrict = uint32(maxEvents), uint32(max(share, s.nextEventBytes)), isStrict
		d.unsent = append(d.unsent, s)
	}
	q.advanceRead()
}

// advanceRead sends what the window allows, and ends the round once it has all replies.
func (q *pageQuery) advanceRead() {
	d := q.draft
	if d.layoutVersion != q.topology.layoutVersion && len(d.unsent) > 0 {
		q.startDraft()
		return
	}
	for ; len(d.unsent) > 0 && d.pendingCount < maxPendingRequests; d.unsent = d.unsent[1:] {
		q.sendRequest(d.unsent[0])
	}
	if d.pendingCount > 0 || d.deferredError != nil && !q.continueRead(d, d.deferredError) {
		return
	}
	if d.sortSources(); d.needsRound() {
		q.startRound()
		return
	}
	var page *dcb.ReadPage
	var err *dcb.Error
	histories, historyID := q.history.restore.Histories, q.topology.historyID
	buildPage := func() { page, err = d.buildPage(histories, historyID) }
	answerPage := func() {
		if q.now = q.env.Now(); page != nil {
			q.detectRereads(page)
			q.finishRead(*page, nil)
		} else if q.continueRead(d, err) && !q.startScan() {
			q.startRound()
		}
	}
	if d.eventCount < minBulkPageEvents && d.byteCount < minBulkPageBytes {
		buildPage()
		answerPage()
	} else {
		q.env.RunInBackground(func() { bulk.Run(buildPage) }, answerPage)
	}
}

// continueRead reports whether d goes on after a step that ended with err, which may be nil.
func (q *pageQuery) continueRead(d *pageDraft, err *dcb.Error) bool {
	switch {
	case q.draft != d:
	case len(q.joined) == 0 && q.hasCallEnded():
		q.finishRead(dcb.ReadPage{}, backend.ErrCallEnded)
	case err == errMapChanged && q.now-q.startedAt < replicaTimeout:
		q.startDraft()
	case err != nil:
		q.finishRead(dcb.ReadPage{}, err)
	default:
		return true
	}
	return false
}

// countCalls implements lookupOwner.
func (q *pageQuery) countCalls() int {
	if q.isFinished || len(q.joined) == 0 && q.hasCallEnded() {
		return 0
	}
	return 1 + len(q.joined)
}

// readsShortRange reports whether q selects all events of a range that one append can fill.
func (q *pageQuery) readsShortRange() bool {
	return len(q.items) == 1 && q.nameCount == 0 && q.draft.request.Before != 0 && q.draft.through-q.draft.after <= dcb.MaxAppendEvents
}

// dropNeedlessSources ends the draft once it has an event at every position, so that the read of an append needs only its home.
func (q *pageQuery) dropNeedlessSources() {
	d := q.draft
	if span := int(d.through - d.after); (d.pendingCount > 0 || d.deferredError != nil) && q.readsShortRange() && d.eventCount >= span && len(d.mergeMatches()) == span {
		q.draft = new(*d)
		q.draft.sources, q.draft.unsent, q.draft.pendingCount, q.draft.deferredError = nil, nil, 0, nil
	}
}

// estimateVisitedEvents returns the work of request for its replica.
func (q *pageQuery) estimateVisitedEvents(request *protocol.EventRequest) uint64 {
	span, eventCount := request.Through-request.After, uint64(request.MaxEvents)
	if len(request.Tags) > 0 {
		return min(span, eventCount, q.frequencies.getMinCount(protocol.Fingerprint(request.Tags[0])))
	}
	// The replica also visits the events of the other sets, and of the other members of a group.
	return min(span, eventCount*uint64(len(q.topology.sets)*request.Group.GetMemberCount()))
}

func (q *pageQuery) sendRequest(s *source) {
	d, request, class, sentAt := q.draft, s.request, readClass, q.now
	if q.estimateVisitedEvents(&request) > maxShortSpan || q.nameCount > maxShortNames {
		class = longClass
	}
	d.pendingCount++
	l := q.requestEvents(&request, s.set, class, func(reply *protocol.EventReply, err *dcb.Error) {
		switch q.maxLatency = max(q.maxLatency, q.now-sentAt); {
		case err != nil && err != errMapChanged && q.draft == d && d.pendingCount > 1 && q.readsShortRange():
			// Another replica set may return every position.
			d.deferredError, d.pendingCount = err, d.pendingCount-1
		case !q.continueRead(d, err):
		case reply.Status == protocol.LookupTooCommon:
			q.chooseRarerTag(s)
		default:
			q.recordMatches(s, reply)
			if q.continueRead(d, d.addReply(s, reply)) {
				q.dropNeedlessSources()
				q.advanceRead()
			}
		}
	})
	// A replica finds the slot of each event once for all members that it serves.
	if l.owner = q; request.Group != nil && len(request.Tags) == 0 {
		l.affinity = xxhash.Sum64String(request.Group.TagPrefix) | 1
	}
}

func (q *pageQuery) chooseRarerTag(s *source) {
	d := q.draft
	q.countTags([]protocol.Item{s.item.Item}, d.head, func() bool { return q.continueRead(d, nil) }, func(choices []tagChoice, err *dcb.Error) {
		if q.continueRead(d, err) {
			q.selectTag(s, choices[0])
			d.unsent, d.pendingCount = append(d.unsent, s), d.pendingCount-1
			q.advanceRead()
		}
	})
}

// recordMatches tells the other stages what reply shows of its item.
func (q *pageQuery) recordMatches(s *source, reply *protocol.EventReply) {
	events := reply.Events
	if len(events) > 0 && len(q.contended.items) > 0 {
		q.contended.recordReadMatch(s.item.Item, max(events[0].Position, events[len(events)-1].Position))
	}
	if tags := s.item.Tags; len(tags) == 1 && len(events) > maxShortSpan && uint64(len(events)) > q.frequencies.getMinCount(tags[0]) {
		q.frequencies.recordCount(tags[0], uint64(len(events)))
	}
}
