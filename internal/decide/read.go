package decide

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// maxEntriesPerRead bounds the items that share a read. Each returned event is matched against all of them.
const maxEntriesPerRead = 32

// Read asks for one page of events.
type Read struct {
	Request dcb.ReadRequest
	// IsBulk is set for the reads of a route whose tag filter is incomplete. Together with its appends, they would saturate one gateway.
	IsBulk bool
	// Page and Err are the reply.
	Page dcb.ReadPage
	Err  error

	entries []*entry
	stamp   uint64
	// backfill is set if the events are only for the tag filter of the one entry.
	backfill *gap
	// review is set if the page is only for that review of decision.
	review   *ReplayReview
	decision *decision
	// isRange is set for a part of a readAhead, which has no entries.
	isRange, isAnswered bool
}

// reader collects the entries to read in this Flush, and the events that wait for a batch.
type reader struct {
	atHead, atSeenPosition []*entry
	folds                  []pendingFold
	// slicedFolds have been applied, and their pages have further events.
	slicedFolds []pendingFold
	aheads      []*readAhead
	// bulkUntil is shortly after the last page of a backfill that had more.
	bulkUntil time.Duration
}

// hasWork reports whether the next Flush can fold a page.
func (r *reader) hasWork() bool {
	return len(r.folds)+len(r.slicedFolds) > 0 || slices.ContainsFunc(r.aheads, (*readAhead).isReady)
}

// pendingFold is what one page adds to the version of an entry with baseID and state.
type pendingFold struct {
	entry  *entry
	baseID uint64
	state  any
	events []FoldEvent
	// tombstones name events that were already erased when the entry read them.
	tombstones []FoldEvent
	// The page is complete through position. stamp is that of its request.
	position, changedAt, stamp uint64
	hasMore                    bool
	// rest is nil unless the page continues after position.
	rest *dcb.ReadPage
	// slice is the part of the page that has events, and sizer has chosen its size.
	slice []dcb.SequencedEvent
	sizer sliceSizer
}

// requestRead reads item at a fresh head, or else at seenPosition. While the entry
// has tentative writes it does nothing, since their replies will advance it.
func (s *itemStore) requestRead(item *entry, needsHead bool) {
	if item.isReading || item.isReadingAhead || len(item.tentative) > 0 {
		return
	}
	item.isReading = true
	s.requestCount++
	switch {
	case item.incompleteReadCount > 0 || item.before != 0:
		s.sendRead([]*entry{item}, 0)
	case needsHead:
		s.reader.atHead = append(s.reader.atHead, item)
	default:
		s.reader.atSeenPosition = append(s.reader.atSeenPosition, item)
	}
}

func (s *itemStore) sendReads() {
	for entries := range slices.Chunk(s.reader.atHead, maxEntriesPerRead) {
		s.sendRead(entries, 0)
	}
	for entries := range slices.Chunk(s.reader.atSeenPosition, maxEntriesPerRead) {
		s.sendRead(entries, s.seenPosition)
	}
	s.reader.atHead, s.reader.atSeenPosition = nil, nil
}

// sendRead reads at head, or at a fresh head if that is 0.
func (s *itemStore) sendRead(entries []*entry, head uint64) {
	r := &Read{entries: entries, stamp: s.takeStamp(), IsBulk: len(entries) >= maxEntriesPerRead/4 && s.now < s.reader.bulkUntil, Request: dcb.ReadRequest{
		Query: dcb.Query{Items: make([]dcb.QueryItem, len(entries)), IncludesErasures: true}, ItemAfter: make([]uint64, len(entries)), Head: head, Before: entries[0].before,
	}}
	for i, item := range entries {
		r.Request.Query.Items[i], r.Request.ItemAfter[i] = item.toQueryItem(), item.position
	}
	s.sendRequest(r)
}

func (r *Read) applyReply(e *Executor) {
	if r.review != nil {
		e.completeReviewRead(r)
	} else {
		e.items.completeRead(r)
	}
}

func (s *itemStore) completeRead(r *Read) {
	if r.isAnswered = true; r.isRange {
		return
	}
	if r.backfill != nil {
		s.applyBackfill(r)
		return
	}
	s.requestCount -= len(r.entries)
	s.ObservePosition(r.Page.Head)
	if item := r.entries[0]; r.Page.HasMore && item.isFarBehind() && r.Page.Position > item.position && len(s.reader.aheads) < maxReadAheadCount {
		item.pinCount++
		item.isReadingAhead, s.reader.aheads = true, append(s.reader.aheads, newReadAhead(item, &r.Page))
	}
	for _, item := range r.entries {
		if r.Err == nil {
			s.applyPage(item, &r.Page, r.stamp)
		} else {
			s.failRead(item, r.Err, len(r.entries) == 1)
		}
	}
}

// failRead fails the waiters of item if err is known to concern that item. Otherwise they read it alone.
func (s *itemStore) failRead(item *entry, err error, concernsItem bool) {
	item.isReading, item.incompleteReadCount = false, max(item.incompleteReadCount, 1)
	if concernsItem {
		s.failWaiters(item, err)
	}
	s.wakeWaiters(item)
}

// applyPage takes a page that starts at or before the position of item.
func (s *itemStore) applyPage(item *entry, page *dcb.ReadPage, stamp uint64) {
	if item.position == 0 || page.Head < item.erasedThrough {
		item.erasedThrough = page.Head
	}
	s.applySlice(item, page, stamp, sliceSizer{eventCount: maxFoldEventCount})
}

func (item *entry) lacksEvent(event *dcb.SequencedEvent) bool {
	return event.Position > item.position && (item.Matches(&event.Event) || event.Type == dcb.ErasureType && item.toQueryItem().MatchesErasure(&event.Event))
}

func (s *itemStore) applySlice(item *entry, page *dcb.ReadPage, stamp uint64, sizer sliceSizer) {
	if item.needsDiscard() {
		s.discardState(item)
		return
	}
	fold := pendingFold{
		entry: item, baseID: item.committed.id, state: item.committed.state, position: page.Position, stamp: stamp, hasMore: page.HasMore,
		slice: page.Events, sizer: sizer,
	}
	for i := range page.Events {
		if event := &page.Events[i]; item.lacksEvent(event) {
			if len(fold.events) == sizer.eventCount {
				fold.slice = page.Events[:i]
				fold.position, fold.rest = fold.changedAt, &dcb.ReadPage{Events: page.Events[i:], Position: page.Position, HasMore: page.HasMore}
				break
			}
			switch fold.changedAt = event.Position; {
			case !event.IsTombstone():
				fold.events = append(fold.events, FoldEvent{&event.Event, event.Position})
			case event.Position > item.erasedThrough:
				s.discardState(item)
				return
			default:
				fold.tombstones = append(fold.tombstones, FoldEvent{&event.Event, event.Position})
			}
		}
	}
	if len(fold.events) == 0 || !hasState(item.committed.state) {
		s.completeFold(&fold, item.committed.state)
		return
	}
	item.isReading = true
	s.reader.folds = append(s.reader.folds, fold)
}

// continueFolds applies the next slice of each page. The last batch had stepCount events and runs.
func (s *itemStore) continueFolds(batchDuration time.Duration, stepCount, runCount int) {
	folds := s.reader.slicedFolds
	s.reader.slicedFolds = nil
	for _, fold := range folds {
		if stepCount > 0 && batchDuration/time.Duration(stepCount)*time.Duration(len(fold.rest.Events)) > dcb.LockYieldTimeout {
			fold.sizer.isPageSlow = true
			s.markFarBehind(fold.entry)
		}
		if s.config.HasRemoteHost {
			fold.sizer.recordSlice(batchDuration)
		} else {
			fold.sizer.recordLocalSlice(batchDuration, stepCount, runCount)
		}
		s.applySlice(fold.entry, fold.rest, fold.stamp, fold.sizer)
	}
}

// markFarBehind makes the waiters of item leave their locks, unless that has not let it catch up with the other writers.
func (s *itemStore) markFarBehind(item *entry) {
	if !item.isFarBehind() && !item.wasLastReadSlow {
		item.incompleteReadCount = maxLockedPageCount + 1
		s.wakeWaiters(item)
	}
}

// endFolding lets the waiters of item request another read if they need one.
func (s *itemStore) endFolding(item *entry) {
	if item.isReading, item.isInsidePage = false, false; !item.isReadingAhead {
		s.wakeWaiters(item)
	}
}

// completeFold applies fold, whose events lead to state, or are left to the entry's copies.
func (s *itemStore) completeFold(fold *pendingFold, state any) {
	item := fold.entry
	if len(item.tentative) > 0 || item.committed.id != fold.baseID {
		if item.isInsidePage {
			item.staleAt = s.clock
		}
		s.endFolding(item)
		return
	}
	if fold.rest == nil {
		s.endFolding(item)
	}
	if addedCount := len(fold.events) + len(fold.tombstones); addedCount > 0 {
		next := version{item.Fold.toVersionState(state), item.committed.eventCount + uint64(addedCount), s.takeStamp()}
		if !hasState(item.committed.state) {
			s.extendCopies(item, fold.events, next.id)
		} else if item.Fold.isMutable(state) {
			item.openCopies().committed = &stateCopy{state: state}
		}
		for _, event := range fold.events {
			s.filter.addEvent(item, event.Event, next.id)
		}
		s.recordTombstones(item, fold.tombstones, next.id)
		if item.isLoaded() {
			if fold.rest == nil {
				item.recordForeignWrite(s.now)
			}
			item.readEventCount += len(fold.events)
		}
		item.watchPage(fold.slice)
		item.replaceVersion(next, fold.changedAt)
	}
	if item.position = max(item.position, fold.position); fold.rest != nil {
		item.isReading, item.isInsidePage, s.reader.slicedFolds = true, true, append(s.reader.slicedFolds, *fold)
		return
	}
	if fold.hasMore {
		// The position may lie inside an append, where no decision may observe the log.
		item.staleAt = s.clock
		item.incompleteReadCount++
		return
	}
	item.incompleteReadCount = 0
	item.loadedAt = max(item.loadedAt, fold.stamp)
	if fold.sizer.isPageSlow && !item.wasLastReadSlow && item.before == 0 {
		// A run on so old a page would probably conflict, which can cost a refold.
		item.staleAt = s.clock
	}
	item.wasLastReadSlow = fold.sizer.isPageSlow
}
