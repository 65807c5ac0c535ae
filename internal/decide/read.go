package decide

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// maxEntriesPerRead bounds the items that share a read. Each returned event is matched against all of them.
const maxEntriesPerRead = 32

// Read asks for one page of events.
type Read struct {
	Request dcb.ReadRequest
	// Page and Err are the reply.
	Page dcb.ReadPage
	Err  error

	entries []*entry
	stamp   uint64
	// backfill is set if the events are only for the tag filter of the one entry.
	backfill *tracking
	// isRange is set for a part of a readAhead, which has no entries.
	isRange, isAnswered bool
}

// reader collects the entries to read in this Flush, and the events that wait for a batch.
type reader struct {
	atHead, atSeenPosition []*entry
	folds                  []pendingFold
	aheads                 []*readAhead
}

// pendingFold is what one page adds to the version of an entry with baseID and state.
type pendingFold struct {
	entry  *entry
	baseID uint64
	state  any
	events []*dcb.Event
	// The page is complete through position. stamp is that of its request.
	position, changedAt, stamp uint64
	hasMore                    bool
}

// requestRead reads item at a fresh head, or else at seenPosition. While the entry
// has tentative writes it does nothing, since their replies will advance it.
func (e *Executor) requestRead(item *entry, needsHead bool) {
	if item.isReading || item.isReadingAhead || len(item.tentative) > 0 {
		return
	}
	item.isReading = true
	e.scheduler.requestCount++
	switch {
	case item.incompleteReadCount > 0 || item.before != 0:
		e.sendRead([]*entry{item}, 0)
	case needsHead:
		e.reader.atHead = append(e.reader.atHead, item)
	default:
		e.reader.atSeenPosition = append(e.reader.atSeenPosition, item)
	}
}

func (e *Executor) sendReads() {
	for entries := range slices.Chunk(e.reader.atHead, maxEntriesPerRead) {
		e.sendRead(entries, 0)
	}
	for entries := range slices.Chunk(e.reader.atSeenPosition, maxEntriesPerRead) {
		e.sendRead(entries, e.seenPosition)
	}
	e.reader.atHead, e.reader.atSeenPosition = nil, nil
}

// sendRead reads at head, or at a fresh head if that is 0.
func (e *Executor) sendRead(entries []*entry, head uint64) {
	r := &Read{entries: entries, stamp: e.takeStamp(), Request: dcb.ReadRequest{
		Query: dcb.Query{Items: make([]dcb.QueryItem, len(entries))}, ItemAfter: make([]uint64, len(entries)), Head: head, Before: entries[0].before,
	}}
	for i, item := range entries {
		r.Request.Query.Items[i], r.Request.ItemAfter[i] = item.toQueryItem(), item.position
	}
	e.sendRequest(r)
}

func (r *Read) applyReply(e *Executor) {
	if r.isAnswered = true; r.isRange {
		return
	}
	if r.backfill != nil {
		e.applyBackfill(r)
		return
	}
	e.scheduler.requestCount -= len(r.entries)
	e.ObservePosition(r.Page.Head)
	if item := r.entries[0]; r.Page.HasMore && item.isFarBehind() && r.Page.Position > item.position && len(e.reader.aheads) < maxReadAheadCount {
		item.pinCount++
		item.isReadingAhead, e.reader.aheads = true, append(e.reader.aheads, newReadAhead(item, &r.Page))
	}
	for _, item := range r.entries {
		if r.Err == nil {
			e.applyPage(item, &r.Page, r.stamp)
		} else {
			e.failRead(item, r.Err, len(r.entries) == 1)
		}
	}
}

// failRead fails the waiters of item if err is known to concern that item. Otherwise they read it alone.
func (e *Executor) failRead(item *entry, err error, concernsItem bool) {
	item.isReading, item.incompleteReadCount = false, max(item.incompleteReadCount, 1)
	if concernsItem {
		e.failWaiters(item, err)
	}
	e.wakeWaiters(item)
}

func (e *Executor) failWaiters(item *entry, err error) {
	waiters := item.waiters
	item.waiters = nil
	for _, d := range waiters {
		if d.state != stateFinished {
			e.rejectDecision(d, err)
		}
	}
}

// applyPage takes a page that starts at or before the position of item.
func (e *Executor) applyPage(item *entry, page *dcb.ReadPage, stamp uint64) {
	fold := pendingFold{entry: item, baseID: item.committed.id, state: item.committed.state, position: page.Position, stamp: stamp, hasMore: page.HasMore}
	for i := range page.Events {
		if event := &page.Events[i]; event.Position > item.position && item.Matches(&event.Event) {
			fold.events, fold.changedAt = append(fold.events, &event.Event), event.Position
		}
	}
	if len(fold.events) == 0 || !hasState(item.committed.state) {
		e.completeFold(&fold, NoState)
		return
	}
	item.isReading = true
	e.reader.folds = append(e.reader.folds, fold)
}

// completeFold applies fold, whose events lead to state, or are left to the entry's copies. The waiters request another read if they need one.
func (e *Executor) completeFold(fold *pendingFold, state any) {
	item := fold.entry
	if item.isReading = false; !item.isReadingAhead {
		e.wakeWaiters(item)
	}
	if len(item.tentative) > 0 || item.committed.id != fold.baseID {
		return
	}
	if len(fold.events) > 0 {
		next := version{item.Fold.toVersionState(state), item.committed.eventCount + uint64(len(fold.events)), e.takeStamp()}
		if !hasState(item.committed.state) {
			e.runner.extendCopies(item, fold.events, next.id)
		} else if item.Fold.isMutable(state) {
			item.openCopies().committed = &stateCopy{state: state}
		}
		for _, event := range fold.events {
			e.filter.addEvent(item, event, next.id)
		}
		if item.isLoaded() {
			item.recordForeignWrite(e.now)
			item.readEventCount += len(fold.events)
		}
		item.replaceVersion(next, fold.changedAt)
	}
	if item.position = max(item.position, fold.position); fold.hasMore {
		// The position may lie inside an append, where no decision may observe the log.
		item.staleAt = e.clock
		item.incompleteReadCount++
		return
	}
	item.incompleteReadCount = 0
	item.loadedAt = max(item.loadedAt, fold.stamp)
}
