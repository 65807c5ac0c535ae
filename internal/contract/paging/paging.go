// Package paging iterates over the pages of a read, for clients and servers.
//
// The cursor of a page is known only once the previous page has arrived, so a
// long read would leave storage, gateway and consumer idle in turn. But a read
// is evaluated at a fixed head, so any position range of it can be requested
// independently. A forward read without a limit therefore requests the next few
// ranges concurrently, each sized to fit in one page.
package paging

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"sort"
	"sync"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

const (
	// MaxPagesAhead bounds the pages that all reads of one Reader have requested
	// in advance. A read reserves MaxDepth of them while half are free, and then
	// minDepth. Further reads are sequential.
	MaxPagesAhead = 48
	MaxDepth      = 12
	minDepth      = 4
	// maxExtraPages bounds what all reads with a Source.Depth request beyond those reservations.
	maxExtraPages = 52
	// targetPageBytes, three quarters of a full page, is the size up to which ranges grow.
	targetPageBytes = 1536 << 10
	// matchAllSpan fits in one page if events have up to 500 bytes.
	matchAllSpan = 4096
	// A member of a group multiplies that by the number of members, up to maxSpanFactor. Each range costs
	// a request to every replica set, so the requests of a group would otherwise grow with its members.
	maxSpanFactor = 16
	// sequentialPageCount pages follow ErrNoReadAhead, before a read tries again.
	sequentialPageCount = 4
)

// ErrNoReadAhead is the result of a Source.ReadRange that would have to wait for memory or admission. It must not wait,
// since its own read may hold the memory that it, or the admitted reads, need. The read releases them, and continues with Source.ReadPage.
var ErrNoReadAhead = errors.New("no memory is free for a page that is read ahead")

// ReadPageFunc reads one page. It must be safe for concurrent use, and may retain its argument.
type ReadPageFunc func(*dcb.ReadRequest) (dcb.ReadPage, error)

// Source supplies the pages of a read. Only ReadPage is required.
type Source struct {
	ReadPage ReadPageFunc
	// ReadFirstPage, if set, gets the unchanged request, and must succeed before any other page is requested.
	ReadFirstPage ReadPageFunc
	// ReadRange replaces ReadPage for the pages that are requested concurrently.
	ReadRange ReadPageFunc
	// ReleasePage receives each page of the source once it has been yielded, or has to be read again.
	ReleasePage func(*dcb.ReadPage)
	// GetHead returns a recent head without blocking. A read without Before then
	// continues beyond its own head for as long as whole ranges are available, so
	// a fast subscriber always has requests in flight.
	GetHead func() uint64
	// Depth, if above MaxDepth, is the number of concurrent ranges that the source
	// can serve. Pages are yielded in order, so one late range idles a shallow read.
	Depth int
}

// Reader bounds the memory of read-ahead. Its zero value is ready for concurrent use.
type Reader struct {
	// MaxPageCount, if not 0, replaces MaxPagesAhead.
	MaxPageCount int

	mutex         sync.Mutex
	reservedCount int
	extraCount    int
}

// IteratePages yields the pages of request in order. The sequence ends with the
// page that has HasMore unset, or with the first error. Like the pages of source, none ends inside an append.
func (r *Reader) IteratePages(request dcb.ReadRequest, source Source) iter.Seq2[dcb.ReadPage, error] {
	if source.ReadRange == nil {
		source.ReadRange = source.ReadPage
	}
	if source.ReleasePage == nil {
		source.ReleasePage = func(*dcb.ReadPage) {}
	}
	return func(yield func(dcb.ReadPage, error) bool) {
		remaining, span, readPage := request, estimateSpan(&request), source.ReadPage
		if source.ReadFirstPage != nil {
			span, readPage = 0, source.ReadFirstPage
		}
		for sequentialCount := 0; ; readPage, sequentialCount = source.ReadPage, sequentialCount-1 {
			if span != 0 && sequentialCount <= 0 && !request.Backwards && request.Limit == 0 {
				if depth := r.reserveDepth(); depth > 0 {
					ahead := readAhead{request: remaining, source: source, last: getLastPosition(&request, remaining.Head), span: span, depth: depth}
					position, isFinished := r.readAhead(&ahead, yield)
					if isFinished {
						return
					}
					remaining.After, remaining.Head, sequentialCount = position, ahead.request.Head, sequentialPageCount
				}
			}
			page, err := readPage(new(remaining))
			if request.Backwards && !page.HasMore {
				// The page reports the bound of its own request, which ContinueAfter has lowered.
				page.Position = getLastPosition(&request, page.Head)
			}
			continues := yield(page, err)
			if source.ReleasePage(&page); !continues || err != nil || !page.HasMore {
				return
			}
			span = fitSpan(page.Position - remaining.After)
			remaining = remaining.ContinueAfter(&page)
		}
	}
}

// readAhead returns the result of yieldPages, and releases the depth of ahead.
func (r *Reader) readAhead(ahead *readAhead, yield func(dcb.ReadPage, error) bool) (position uint64, isFinished bool) {
	extraDepth := r.reserveExtraDepth(ahead.source.Depth - MaxDepth)
	defer r.releaseDepth(ahead.depth, extraDepth)
	ahead.depth += extraDepth
	return ahead.yieldPages(yield)
}

func getLastPosition(request *dcb.ReadRequest, head uint64) uint64 {
	return min(head, request.Before-1) // Before 0 wraps around to no bound.
}

// estimateSpan returns 0 if a first page must measure the density or take the
// head. A match-all subscriber needs neither, which halves its lag when it is behind.
func estimateSpan(request *dcb.ReadRequest) uint64 {
	span := matchAllSpan * uint64(min(request.Group.GetMemberCount(), maxSpanFactor))
	if last := getLastPosition(request, request.Head); len(request.Query.Items) == 0 && last > span && last-span > request.After {
		return span
	}
	return 0
}

// reserveDepth returns the number of pages that a read may request in advance, or 0.
func (r *Reader) reserveDepth() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	depth, maxCount := minDepth, cmp.Or(r.MaxPageCount, MaxPagesAhead)
	if r.reservedCount < maxCount/2 {
		depth = MaxDepth
	}
	depth = min(depth, maxCount-r.reservedCount)
	r.reservedCount += depth
	return depth
}

// reserveExtraDepth returns the part of requestedDepth that maxExtraPages allows.
func (r *Reader) reserveExtraDepth(requestedDepth int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	extraDepth := min(max(requestedDepth, 0), maxExtraPages-r.extraCount)
	r.extraCount += extraDepth
	return extraDepth
}

func (r *Reader) releaseDepth(depth, extraDepth int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reservedCount -= depth
	r.extraCount -= extraDepth
}

// readAhead is the rest of one read. The pending ranges are contiguous and end
// at request.After; (request.After, last] has not been requested yet.
type readAhead struct {
	request dcb.ReadRequest
	source  Source
	last    uint64
	pending []*rangeRead
	// depth bounds pending.
	depth int
	// span is the number of positions in the next range.
	span uint64
	// held are the events of an append that may continue in the next range. The next page starts with them.
	held []dcb.SequencedEvent
	// unreleased has the pages that held refers to.
	unreleased []dcb.ReadPage
}

// rangeRead is the first page of a range. page and err are set once finished is closed.
type rangeRead struct {
	request  dcb.ReadRequest
	finished chan struct{}
	page     dcb.ReadPage
	err      error
}

// yieldPages finishes the read, or returns the position after which it must continue sequentially.
func (a *readAhead) yieldPages(yield func(dcb.ReadPage, error) bool) (position uint64, isFinished bool) {
	defer a.releasePages(0)
	for position = a.request.After; ; {
		for len(a.pending) == 0 || (len(a.pending) < a.depth && a.request.After < a.last) {
			next := a.request
			a.request.After = min(a.request.After+a.span, a.last)
			next.Before = a.request.After + 1
			a.pending = append(a.pending, a.startRange(next))
		}
		page, err := a.takePage()
		if errors.Is(err, ErrNoReadAhead) {
			a.dropLaterRanges()
			return position, false
		} else if err != nil {
			yield(page, err)
			return position, true
		}
		a.unreleased = append(a.unreleased, page)
		if large, exists := a.cutLargeHeldAppend(&page); exists {
			if position = large.Position; !yield(large, nil) {
				return position, true
			}
		}
		aligned := a.alignPage(page, position)
		// A consumer that starts a new read after each page would never pass a page that holds back its only append.
		continues := len(a.held) > 0 && aligned.Position == position || yield(aligned, nil)
		if !continues || !page.HasMore {
			return position, true
		}
		if position = aligned.Position; len(a.held) == 0 {
			a.releasePages(0)
		} else if len(aligned.Events) > 0 {
			a.releasePages(1)
		}
	}
}

// releasePages releases all of unreleased but the latest keptCount pages.
func (a *readAhead) releasePages(keptCount int) {
	releasedCount := len(a.unreleased) - keptCount
	for index := range releasedCount {
		a.source.ReleasePage(&a.unreleased[index])
	}
	a.unreleased = slices.Delete(a.unreleased, 0, releasedCount)
}

func (a *readAhead) dropLaterRanges() {
	for _, later := range a.pending[1:] {
		<-later.finished
		a.source.ReleasePage(&later.page)
	}
	a.pending = nil
}

// cutLargeHeldAppend completes a large held append from page, and returns it as a page of its own
// if another append follows. Both may have the maximum size, which would exceed the limit of a message.
func (a *readAhead) cutLargeHeldAppend(page *dcb.ReadPage) (large dcb.ReadPage, exists bool) {
	if len(a.held) == 0 || memory.EstimatePageBytes(a.held) <= targetPageBytes {
		return large, false
	}
	start := a.held[0].GetAppendPosition()
	count := slices.IndexFunc(page.Events, func(event dcb.SequencedEvent) bool { return event.GetAppendPosition() != start })
	if count < 0 {
		return large, false
	}
	large = *page
	large.Events, large.Position, large.HasMore = slices.Concat(a.held, page.Events[:count]), page.Events[count].GetAppendPosition()-1, true
	page.Events, a.held = page.Events[count:], nil
	return large, true
}

// alignPage moves the end of page, which follows position, out of any append. The end of a range is arbitrary.
func (a *readAhead) alignPage(page dcb.ReadPage, position uint64) dcb.ReadPage {
	if len(a.held) > 0 {
		page.Events, a.held = slices.Concat(a.held, page.Events), nil
	}
	if len(page.Events) == 0 || !page.HasMore || page.Position == page.Head {
		return page
	}
	if last := &page.Events[len(page.Events)-1]; page.Position+1 < last.GetAppendPosition()+dcb.MaxAppendEvents {
		a.held = slices.Clone(CutLastAppend(&page, position))
	}
	return page
}

// CutLastAppend ends page, which has events of a forward read, before its last append, but not
// before the read's position after, which may lie inside that append. It returns the removed events.
func CutLastAppend(page *dcb.ReadPage, after uint64) []dcb.SequencedEvent {
	events := page.Events
	start := events[len(events)-1].GetAppendPosition()
	count := sort.Search(len(events), func(index int) bool { return events[index].Position >= start })
	page.Events, page.Position = events[:count:count], max(start-1, after)
	return events[count:]
}

func (a *readAhead) startRange(request dcb.ReadRequest) *rangeRead {
	started := &rangeRead{request: request, finished: make(chan struct{})}
	go func() {
		defer close(started.finished)
		started.page, started.err = a.source.ReadRange(&started.request)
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
		a.span = fitSpan(span)
		a.continueOldestRange(oldest.request.ContinueAfter(&page))
		return page, nil
	}
	growth := min(2, targetPageBytes/float64(1+memory.EstimatePageBytes(page.Events)))
	a.span = max(a.span, uint64(growth*float64(span)))
	a.pending = slices.Delete(a.pending, 0, 1)
	if a.extendRead(); a.source.GetHead != nil && page.Position == a.last {
		// Only a head is certain to end an append.
		a.last = a.request.Head
	}
	page.HasMore = page.Position < a.last
	return page, nil
}

// extendRead adds the whole ranges by which the head has advanced.
func (a *readAhead) extendRead() {
	if a.source.GetHead == nil {
		return
	}
	if head := a.source.GetHead(); head >= a.last+a.span {
		a.request.Head, a.last = head, head-(head-a.request.After)%a.span
	}
}

// continueOldestRange requests the rest of a range that overflowed. A rest of
// many pages would be read sequentially, so the read is divided again from there.
func (a *readAhead) continueOldestRange(rest dcb.ReadRequest) {
	if rest.Before-rest.After <= uint64(a.depth)*a.span {
		a.pending[0] = a.startRange(rest)
		return
	}
	a.dropLaterRanges()
	a.request.After = rest.After
}

// fitSpan leaves a margin below a full page, since an overflowing range needs a second, sequential request.
func fitSpan(fullSpan uint64) uint64 {
	return max(fullSpan-fullSpan/4, 1)
}
