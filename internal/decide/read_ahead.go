package decide

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// At most maxReadAheadCount entries have readAheadDepth pages each in flight or in memory.
const maxReadAheadCount, readAheadDepth = 4, 8

// readAhead reads a long history as consecutive ranges of positions, several at a time.
type readAhead struct {
	entry *entry
	// next is the request for the range after those in ranges.
	next   dcb.ReadRequest
	ranges []*Read
	// A range has span positions. A page of fullEventCount events was full.
	span           uint64
	fullEventCount int
}

// newReadAhead continues after a full page of item, which has not been applied yet.
func newReadAhead(item *entry, page *dcb.ReadPage) *readAhead {
	return &readAhead{
		entry: item, span: max((page.Position-item.position)*3/4, 1), fullEventCount: len(page.Events),
		// A before of 0 wraps around to no bound.
		next: dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{item.toQueryItem()}, IncludesErasures: true}, After: page.Position, Head: min(page.Head, item.before-1)},
	}
}

// startRange returns nil if no further range may be requested now.
func (a *readAhead) startRange() *Read {
	if len(a.ranges) == readAheadDepth || a.next.After >= a.next.Head {
		return nil
	}
	r := &Read{Request: a.next, isRange: true}
	a.next.After = min(a.next.After+a.span, a.next.Head)
	r.Request.Before, a.ranges = a.next.After+1, append(a.ranges, r)
	return r
}

func (a *readAhead) isReady() bool {
	return !a.entry.isReading && (len(a.ranges) == 0 || a.ranges[0].isAnswered)
}

// takePage requires isReady. It returns nil at the end, after an error, and after a range that did not fit into its page.
func (a *readAhead) takePage() *dcb.ReadPage {
	if len(a.ranges) == 0 || a.ranges[0].Err != nil || a.ranges[0].Request.After != a.entry.position {
		return nil
	}
	r := a.ranges[0]
	if a.ranges = slices.Delete(a.ranges, 0, 1); len(r.Page.Events) < a.fullEventCount/3 {
		a.span = max(a.span, 2*(r.Page.Position-r.Request.After))
	}
	// An ordinary read at a fresh head follows the last range.
	r.Page.HasMore = true
	return &r.Page
}

func (s *itemStore) continueReadAheads() {
	s.reader.aheads = slices.DeleteFunc(s.reader.aheads, func(a *readAhead) bool {
		for r := a.startRange(); r != nil; r = a.startRange() {
			s.sendRequest(r)
		}
		if !a.isReady() {
			return false
		}
		if page := a.takePage(); page != nil {
			s.applyPage(a.entry, page, 0)
			return false
		}
		a.entry.isReadingAhead = false
		s.wakeWaiters(a.entry)
		s.cache.unpinEntry(a.entry)
		return true
	})
}
