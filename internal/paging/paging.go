// Package paging iterates over the pages of a read, for clients and servers.
//
// The cursor of a page is known only once the previous page has arrived, so a
// long read would leave storage, gateway and consumer idle in turn. But a read
// is evaluated at a fixed head, so any position range of it can be requested
// independently. A forward read without a limit therefore requests the next few
// ranges concurrently, each sized to fit in one page.
package paging

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// maxRangesAhead bounds the pages that one read has requested in advance.
	maxRangesAhead = 6
	// maxReadsAhead bounds the reads of one Reader that do so; others are sequential.
	maxReadsAhead = 8
	// MaxPagesAhead bounds the pages that all reads of one Reader have requested in advance.
	MaxPagesAhead = maxRangesAhead * maxReadsAhead
	// sparsePageBytes, a third of a full page, is the size up to which the next range is twice as long.
	sparsePageBytes = 700 << 10
	// EventOverheadBytes is the memory of a decoded event besides dcb.Event.GetSize.
	EventOverheadBytes = 128
)

// EstimateMemory returns the approximate bytes that events occupy.
func EstimateMemory(events []dcb.SequencedEvent) int {
	size := len(events) * EventOverheadBytes
	for index := range events {
		size += events[index].GetSize()
	}
	return size
}

// ReadPageFunc reads one page. It must be safe for concurrent use, and may retain its argument.
type ReadPageFunc func(*dcb.ReadRequest) (dcb.ReadPage, error)

// Reader bounds the memory of read-ahead. Its zero value is ready for concurrent use.
type Reader struct {
	readAheadCount atomic.Int64
}

// IteratePages yields the pages of request in order. The sequence ends with the
// page that has HasMore unset, or with the first error.
func (r *Reader) IteratePages(request dcb.ReadRequest, readPage ReadPageFunc) iter.Seq2[dcb.ReadPage, error] {
	return func(yield func(dcb.ReadPage, error) bool) {
		for remaining := request; ; {
			page, err := readPage(new(remaining))
			last := min(page.Head, request.Before-1) // Before 0 wraps around to no bound.
			if request.Backwards && !page.HasMore {
				// The page reports the bound of its own request, which ContinueAfter has lowered.
				page.Position = last
			}
			if !yield(page, err) || err != nil || !page.HasMore {
				return
			}
			fullSpan := page.Position - remaining.After
			remaining = remaining.ContinueAfter(&page)
			if request.Backwards || request.Limit != 0 || !r.acquireSlot() {
				continue
			}
			ahead := readAhead{request: remaining, readPage: readPage, last: last}
			ahead.fitSpan(fullSpan)
			ahead.yieldPages(yield, r.releaseSlot)
			return
		}
	}
}

func (r *Reader) acquireSlot() bool {
	if r.readAheadCount.Add(1) <= maxReadsAhead {
		return true
	}
	r.releaseSlot()
	return false
}

func (r *Reader) releaseSlot() { r.readAheadCount.Add(-1) }

// readAhead is the rest of one read. The pending ranges are contiguous and end
// at request.After; (request.After, last] has not been requested yet.
type readAhead struct {
	request  dcb.ReadRequest
	readPage ReadPageFunc
	last     uint64
	pending  []*rangeRead
	// span is the number of positions in the next range.
	span uint64
}

// rangeRead is the first page of a range. page and err are set once finished is closed.
type rangeRead struct {
	request  dcb.ReadRequest
	finished chan struct{}
	page     dcb.ReadPage
	err      error
}

func (a *readAhead) yieldPages(yield func(dcb.ReadPage, error) bool, release func()) {
	defer release()
	for {
		for len(a.pending) == 0 || (len(a.pending) < maxRangesAhead && a.request.After < a.last) {
			next := a.request
			a.request.After = min(a.request.After+a.span, a.last)
			next.Before = a.request.After + 1
			a.pending = append(a.pending, a.startRange(next))
		}
		page, err := a.takePage()
		if !yield(page, err) || !page.HasMore {
			return
		}
	}
}

func (a *readAhead) startRange(request dcb.ReadRequest) *rangeRead {
	started := &rangeRead{request: request, finished: make(chan struct{})}
	go func() {
		defer close(started.finished)
		started.page, started.err = a.readPage(&started.request)
	}()
	return started
}

// takePage waits for the oldest range and returns its page as a page of the whole read.
func (a *readAhead) takePage() (dcb.ReadPage, error) {
	oldest := a.pending[0]
	if <-oldest.finished; oldest.err != nil {
		return dcb.ReadPage{}, oldest.err
	}
	page := oldest.page
	span := page.Position - oldest.request.After
	if page.HasMore {
		a.pending[0] = a.startRange(oldest.request.ContinueAfter(&page))
		a.fitSpan(span)
		return page, nil
	}
	if EstimateMemory(page.Events) <= sparsePageBytes {
		a.span = max(a.span, 2*span)
	}
	a.pending = slices.Delete(a.pending, 0, 1)
	page.HasMore = page.Position < a.last
	return page, nil
}

// fitSpan leaves a margin below a full page, since an overflowing range needs a second, sequential request.
func (a *readAhead) fitSpan(fullSpan uint64) {
	a.span = max(fullSpan-fullSpan/4, 1)
}
