// Package transfer reads whole appends from one cluster and commits them in another. Backup, restore, import and a standby share it.
package transfer

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/wildgate/tagstore/internal/cluster/backend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// maxPrefetchedPages, per range, bounds the memory of a read.
	maxPrefetchedPages = 2
	// A range is sized from the latest page to hold about rangeBytes, so that
	// it usually takes one request.
	rangeBytes = 1 << 20
	// minRangeBytes is the least that a range takes of the window, which bounds their count.
	minRangeBytes = rangeBytes / 32
	// Until a page shows the size of the events, one range is read at a time. The first has firstRangePositions, and each next one twice as many.
	firstRangePositions = 64
	// MaxRangePositions bounds the length of a range.
	MaxRangePositions = 8192
)

type storedAppend = tagstorev1.StoredAppend

// PageReader returns one page of the appends that start in (after, through].
type PageReader func(ctx context.Context, after, through uint64) (*tagstorev1.ReadAppendsResponse, error)

// ConvertPage returns page as the Backup service sends it.
func ConvertPage(page backend.RecordPage) *tagstorev1.ReadAppendsResponse {
	appends := make([]*storedAppend, len(page.Appends))
	for index, stored := range page.Appends {
		appends[index] = &storedAppend{
			IdempotencyKey: stored.Key, Events: tagstorev1.FromEvents(stored.Events), Position: stored.Position, TimestampUnixMicros: stored.Timestamp,
			Result: stored.Receipt.Result, CommandHash: stored.Receipt.CommandHash,
		}
	}
	return &tagstorev1.ReadAppendsResponse{Appends: appends, Covered: page.Covered}
}

// RangeReader reads consecutive position ranges concurrently.
type RangeReader struct {
	ReadPage PageReader
	// MaxRangeCount bounds the full ranges that are read ahead. A smaller one counts by its size once it
	// has been read, so that ranges that were sized for other events cannot fill the window.
	MaxRangeCount int
	// GetNextRange returns the positions in (after, through] with which the read continues after position. It may wait. An empty range ends the read.
	GetNextRange func(ctx context.Context, position uint64) (after, through uint64, err error)
	// rangeLength is 0 before the first page.
	rangeLength atomic.Uint64
}

// pendingRange has been requested and not yet visited.
type pendingRange struct {
	pages chan []*storedAppend
	// windowBytes is its share of the window, and is set before pages is closed.
	windowBytes int64
}

// ReadAppends passes the appends that start in the ranges after position to visit, in order and in non-empty pages.
func (r *RangeReader) ReadAppends(ctx context.Context, position uint64, visit func([]*storedAppend) error) error {
	group, ctx := errgroup.WithContext(ctx)
	windowBytes := int64(r.MaxRangeCount+1) * rangeBytes // One is being visited.
	window, ranges := semaphore.NewWeighted(windowBytes), make(chan *pendingRange, windowBytes/minRangeBytes)
	group.Go(func() error {
		defer close(ranges)
		for probeLength := uint64(firstRangePositions); ; {
			after, through, err := r.GetNextRange(ctx, position)
			if err != nil || through <= after {
				return err
			}
			if window.Acquire(ctx, rangeBytes) != nil {
				return context.Cause(ctx)
			}
			pending := &pendingRange{pages: make(chan []*storedAppend, maxPrefetchedPages)}
			ranges <- pending
			length := r.rangeLength.Load()
			through = min(through, after+cmp.Or(length, probeLength))
			if position = through; length != 0 {
				group.Go(func() error { return r.readRange(ctx, after, through, pending, window) })
			} else if err := r.readRange(ctx, after, through, pending, window); err != nil {
				return err
			}
			probeLength = min(2*probeLength, MaxRangePositions)
		}
	})
	group.Go(func() error { return visitPages(ctx, ranges, window, visit) })
	return group.Wait()
}

func visitPages(ctx context.Context, ranges <-chan *pendingRange, window *semaphore.Weighted, visit func([]*storedAppend) error) error {
	for pending := range ranges {
		for isOpen := true; isOpen; {
			var page []*storedAppend
			select {
			case page, isOpen = <-pending.pages:
			case <-ctx.Done():
			}
			err := context.Cause(ctx)
			if err == nil && isOpen {
				err = visit(page)
			}
			if err != nil {
				return err
			}
		}
		window.Release(pending.windowBytes)
	}
	return context.Cause(ctx)
}

// readRange closes pending.pages only on success, so a failed range never looks complete.
func (r *RangeReader) readRange(ctx context.Context, after, through uint64, pending *pendingRange, window *semaphore.Weighted) error {
	byteCount := 0
	for after < through {
		page, err := r.ReadPage(ctx, after, through)
		if err != nil {
			return err
		}
		if after = page.Covered; len(page.Appends) == 0 {
			continue
		}
		pageBytes := page.SizeVT()
		byteCount += max(pageBytes, int(CountEvents(page.Appends))*(rangeBytes/MaxRangePositions))
		r.rangeLength.Store(min(MaxRangePositions, max(1, rangeBytes*CountEvents(page.Appends)/uint64(pageBytes))))
		if err := SendValue(ctx, pending.pages, page.Appends); err != nil {
			return err
		}
	}
	pending.windowBytes = int64(min(max(byteCount, minRangeBytes), rangeBytes))
	window.Release(rangeBytes - pending.windowBytes)
	close(pending.pages)
	return nil
}

// ReadAppendAt returns the append that has the event at position, or nil if position is 0.
func (readPage PageReader) ReadAppendAt(ctx context.Context, position uint64) (last *storedAppend, err error) {
	// A page has the appends that start in its range, so the search steps back until it reaches the start of the last one.
	for through, length := position, uint64(1); through > 0 && last == nil; length *= 2 {
		start := through - min(through, length)
		for after := start; after < through; {
			page, err := readPage(ctx, after, through)
			if err != nil {
				return nil, err
			}
			if after = page.Covered; len(page.Appends) > 0 {
				last = page.Appends[len(page.Appends)-1]
			}
		}
		through = start
	}
	return last, nil
}

// AdvancePosition moves position past appends, which must follow it without a gap.
func AdvancePosition(position *uint64, appends []*storedAppend) error {
	for _, stored := range appends {
		if stored.Position != *position+1 {
			return fmt.Errorf("no append starts at position %d; the next one starts at %d", *position+1, stored.Position)
		}
		*position = stored.GetLastPosition()
	}
	return nil
}

// CountEvents sums the events of appends.
func CountEvents(appends []*storedAppend) (eventCount uint64) {
	for _, stored := range appends {
		eventCount += uint64(len(stored.Events))
	}
	return eventCount
}

// SendValue sends value on channel unless ctx ends first.
func SendValue[T any](ctx context.Context, channel chan<- T, value T) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
