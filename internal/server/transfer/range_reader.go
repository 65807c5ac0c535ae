package transfer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// A range is sized from the latest page to have about rangeBytes on the link, so that it usually takes one request.
	rangeBytes = 1 << 20
	// rangeOverheadBytes is the least that a range takes of the window, which bounds their count.
	rangeOverheadBytes = 32 << 10
	// Until a page shows the size of the events, one range is read at a time. The first has firstRangePositions, and each next one twice as many.
	firstRangePositions = 64
	// MaxRangePositions bounds the length of a range.
	MaxRangePositions = 8192
	// The limit of the bytes that are requested at once starts at minRequestedBytes. It doubles with each round of pages that take less than
	// maxPageLatency, and halves with each other. On a full link, more would only delay the first range, which shares the link with all others.
	minRequestedBytes = 2 * rangeBytes
	maxPageLatency    = 2 * time.Second
)

// ErrPageNotReserved is the error of RangeReader.ReadPage after its reserve has returned false.
var ErrPageNotReserved = errors.New("the window has no memory for the page")

// RangeReader reads consecutive position ranges concurrently. It runs one ReadAppends at a time, and keeps the size of its ranges between them.
type RangeReader struct {
	// ReadPage is a PageReader. It may pass a bound of the page's EstimateDecodedBytes to reserve before it receives the page.
	// Otherwise a page that exceeds the expected size is charged when it has arrived.
	ReadPage func(ctx context.Context, after, through uint64, reserve func(decodedBytes int64) bool) (*tagstorev1.ReadAppendsResponse, error)
	// GetNextRange returns the positions in (after, through] with which the read continues after position. It may wait. An empty range ends the read.
	GetNextRange func(ctx context.Context, position uint64) (after, through uint64, err error)

	// The sizes of one position are those of the latest page, and 0 before the first. announcedBytes is the latest argument of reserve.
	encodedPositionBytes, decodedPositionBytes, announcedBytes int64
}

// rangeRead is one call of ReadAppends. The mutex of window guards its state, and that of RangeReader.
type rangeRead struct {
	*RangeReader
	window *Window
	// ranges have been requested and not yet visited.
	ranges       []*pendingRange
	hasAllRanges bool
	// blockedCount ranges wait for the memory of a page. No range starts meanwhile.
	blockedCount int
	// requestedBytes is the expected encoded size of the requests in flight.
	requestedBytes, peakRequestedBytes, maxRequestedBytes int64
}

type pendingRange struct {
	// The positions in (after, through] have not arrived.
	after, through uint64
	// pages starts with the one that is being visited, if there is one.
	pages []heldPage
	// reservedBytes of the window and requestedBytes belong to the request in flight.
	reservedBytes, requestedBytes int64
}

type heldPage struct {
	appends      []*storedAppend
	decodedBytes int64
}

// ReadAppends passes the appends that start in the ranges after position to visit, in order and in non-empty pages. It closes window,
// which has each page from before its arrival until visit has returned. Only the next page to visit may exceed the window.
func (r *RangeReader) ReadAppends(ctx context.Context, window *Window, position uint64, visit func([]*storedAppend) error) error {
	defer window.Close()
	read := &rangeRead{RangeReader: r, window: window, maxRequestedBytes: minRequestedBytes}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return read.startRanges(ctx, group, position) })
	group.Go(func() error { return read.visitPages(ctx, visit) })
	return group.Wait()
}

func (r *rangeRead) startRanges(ctx context.Context, group *errgroup.Group, position uint64) error {
	for probeLength := uint64(firstRangePositions); ; probeLength = min(2*probeLength, MaxRangePositions) {
		after, through, err := r.GetNextRange(ctx, position)
		if err != nil {
			return err
		}
		if through <= after {
			r.window.updateState(func() { r.hasAllRanges = true })
			return nil
		}
		pending, isProbe := &pendingRange{after: after}, false
		err = r.window.waitUntil(ctx, func() bool {
			length := probeLength
			if isProbe = r.encodedPositionBytes == 0; !isProbe {
				length = uint64(min(max(rangeBytes/r.encodedPositionBytes, 1), MaxRangePositions))
			}
			pending.through = min(through, after+length)
			return r.tryAddRange(pending)
		})
		if err != nil {
			return err
		}
		if position = pending.through; !isProbe {
			group.Go(func() error { return r.readRange(ctx, pending) })
		} else if err := r.readRange(ctx, pending); err != nil {
			return err
		}
	}
}

// tryAddRange admits the first request of pending.
func (r *rangeRead) tryAddRange(pending *pendingRange) bool {
	encodedBytes, decodedBytes := r.estimatePage(pending)
	isLinkFull := r.requestedBytes > 0 && r.requestedBytes+encodedBytes > r.maxRequestedBytes
	if isLinkFull || r.blockedCount > 0 || !r.window.tryAddBytes(rangeOverheadBytes+decodedBytes, len(r.ranges) == 0) {
		return false
	}
	r.ranges, r.requestedBytes = append(r.ranges, pending), r.requestedBytes+encodedBytes
	r.peakRequestedBytes = max(r.peakRequestedBytes, r.requestedBytes)
	pending.requestedBytes, pending.reservedBytes = encodedBytes, decodedBytes
	return true
}

// estimatePage returns the expected sizes of the next page of pending. decodedBytes has a margin, so that few requests are repeated.
func (r *rangeRead) estimatePage(pending *pendingRange) (encodedBytes, decodedBytes int64) {
	length := min(int64(pending.through-pending.after), max(rangeBytes/cmp.Or(r.encodedPositionBytes, 1), 1))
	return length * r.encodedPositionBytes, max(length*r.decodedPositionBytes, r.announcedBytes) * 9 / 8
}

// tryReserve raises the reservation of pending to decodedBytes. The next page to visit always gets it, so a read cannot deadlock.
func (r *rangeRead) tryReserve(pending *pendingRange, decodedBytes int64) bool {
	if decodedBytes <= pending.reservedBytes {
		return true
	}
	if !r.window.tryAddBytes(decodedBytes-pending.reservedBytes, r.ranges[0] == pending && len(pending.pages) == 0) {
		return false
	}
	pending.reservedBytes = decodedBytes
	return true
}

// readRange ends a request whose page does not fit, since the source would hold its own memory for it meanwhile.
func (r *rangeRead) readRange(ctx context.Context, pending *pendingRange) error {
	for {
		neededBytes, startTime := int64(0), time.Now()
		page, err := r.ReadPage(ctx, pending.after, pending.through, func(decodedBytes int64) (isReserved bool) {
			r.window.updateState(func() {
				r.announcedBytes, neededBytes = decodedBytes, decodedBytes
				isReserved = r.tryReserve(pending, decodedBytes)
			})
			return isReserved
		})
		if err == nil {
			if neededBytes = r.addPage(pending, page, time.Since(startTime)); pending.after >= pending.through {
				return nil
			}
		} else if !errors.Is(err, ErrPageNotReserved) {
			return err
		}
		r.window.updateState(func() { r.blockedCount++ })
		if err := r.window.waitUntil(ctx, func() bool { return r.tryReserve(pending, neededBytes) }); err != nil {
			return err
		}
		r.window.updateState(func() { r.blockedCount-- })
	}
}

// addPage returns the expected memory of the next page of pending.
func (r *rangeRead) addPage(pending *pendingRange, page *tagstorev1.ReadAppendsResponse, latency time.Duration) (nextBytes int64) {
	encodedBytes, decodedBytes, eventCount := int64(page.SizeVT()), EstimateDecodedBytes(page.Appends), int64(CountEvents(page.Appends))
	r.window.updateState(func() {
		r.window.addBytes(decodedBytes - pending.reservedBytes)
		if pending.after, pending.reservedBytes = page.Covered, 0; eventCount > 0 {
			r.encodedPositionBytes, r.decodedPositionBytes = max(encodedBytes/eventCount, 1), decodedBytes/eventCount
		}
		if latency >= maxPageLatency {
			r.maxRequestedBytes = max(r.maxRequestedBytes-encodedBytes/2, minRequestedBytes)
		} else {
			// A limit that is not in use proves nothing about the link.
			r.maxRequestedBytes = max(r.maxRequestedBytes, min(r.maxRequestedBytes+encodedBytes, 2*r.peakRequestedBytes))
		}
		if len(page.Appends) > 0 {
			pending.pages = append(pending.pages, heldPage{page.Appends, decodedBytes})
		}
		if pending.after >= pending.through {
			r.requestedBytes -= pending.requestedBytes
		} else {
			_, nextBytes = r.estimatePage(pending)
		}
	})
	return max(nextBytes, 1)
}

func (r *rangeRead) visitPages(ctx context.Context, visit func([]*storedAppend) error) error {
	for {
		var first *pendingRange
		var page heldPage
		err := r.window.waitUntil(ctx, func() bool {
			if len(r.ranges) == 0 {
				return r.hasAllRanges
			}
			if first = r.ranges[0]; len(first.pages) > 0 {
				page = first.pages[0]
			}
			return page.appends != nil || first.after >= first.through
		})
		if err == nil && page.appends != nil {
			err = visit(page.appends)
		}
		if err != nil || first == nil {
			return err
		}
		r.window.updateState(func() {
			if page.appends != nil {
				first.pages[0], first.pages = heldPage{}, first.pages[1:]
				r.window.addBytes(-page.decodedBytes)
			} else {
				r.ranges[0], r.ranges = nil, r.ranges[1:]
				r.window.addBytes(-rangeOverheadBytes)
			}
		})
	}
}
