package backup

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// maxPrefetchedRanges and maxPrefetchedPages, per range, bound the memory of a read.
	maxPrefetchedRanges = 8
	maxPrefetchedPages  = 2
	// A range is sized from the latest page to hold about rangeBytes, so that
	// it usually takes one request.
	rangeBytes        = 1 << 20
	maxRangePositions = 8192
)

// rangeReader reads consecutive position ranges concurrently.
type rangeReader struct {
	store       *Store
	rangeLength atomic.Uint64
}

// readAppends passes the appends in (after, through] to visit, in order and in
// non-empty pages. Both positions must end an append. It fails unless every
// position is delivered exactly once.
func (s *Store) readAppends(ctx context.Context, after, through uint64, visit func([]*storedAppend) error) error {
	group, ctx := errgroup.WithContext(ctx)
	reader := &rangeReader{store: s}
	ranges := make(chan chan []*storedAppend, maxPrefetchedRanges)
	group.Go(func() error {
		defer close(ranges)
		for next := after; next < through; {
			start, end := next, min(through, next+max(1, reader.rangeLength.Load()))
			pages := make(chan []*storedAppend, maxPrefetchedPages)
			if err := sendValue(ctx, ranges, pages); err != nil {
				return err
			}
			group.Go(func() error { return reader.readRange(ctx, start, end, pages) })
			next = end
		}
		return nil
	})
	group.Go(func() error {
		position := after
		err := visitPages(ctx, ranges, func(page []*storedAppend) error {
			if err := advancePosition(&position, page); err != nil {
				return err
			}
			s.reportProgress(position-after, through-after)
			return visit(page)
		})
		if err == nil && position != through {
			return fmt.Errorf("the appends end at position %d; expected %d", position, through)
		}
		return err
	})
	return group.Wait()
}

func visitPages(ctx context.Context, ranges <-chan chan []*storedAppend, visit func([]*storedAppend) error) error {
	for pages := range ranges {
		for isOpen := true; isOpen; {
			var page []*storedAppend
			select {
			case page, isOpen = <-pages:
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
	}
	return context.Cause(ctx)
}

// readRange closes pages only on success, so a failed range never looks complete.
func (r *rangeReader) readRange(ctx context.Context, after, through uint64, pages chan<- []*storedAppend) error {
	for after < through {
		page, err := r.store.readPage(ctx, after, through)
		if err != nil {
			return err
		}
		if after = page.Covered; len(page.Appends) == 0 {
			continue
		}
		r.rangeLength.Store(min(maxRangePositions, rangeBytes*countEvents(page.Appends)/uint64(page.SizeVT())))
		if err := sendValue(ctx, pages, page.Appends); err != nil {
			return err
		}
	}
	close(pages)
	return nil
}

func (s *Store) readPage(ctx context.Context, after, through uint64) (page *tagstorev1.ReadAppendsResponse, err error) {
	err = s.retryOnGateways(ctx, func(ctx context.Context, service tagstorev1.BackupClient, _ func()) (err error) {
		page, err = service.ReadAppends(ctx, &tagstorev1.ReadAppendsRequest{After: after, Through: through})
		return err
	})
	return page, err
}

// readAppendAt returns the append that has the event at position, or nil if position is 0.
func (s *Store) readAppendAt(ctx context.Context, position uint64) (last *storedAppend, err error) {
	// A page has the appends that start in its range, so the search steps back until it reaches the start of the last one.
	for through, length := position, uint64(1); through > 0 && last == nil; length *= 2 {
		start := through - min(through, length)
		for after := start; after < through; {
			page, err := s.readPage(ctx, after, through)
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

// advancePosition moves position past appends, which must follow it without a gap.
func advancePosition(position *uint64, appends []*storedAppend) error {
	for _, stored := range appends {
		if stored.Position != *position+1 {
			return fmt.Errorf("no append starts at position %d; the next one starts at %d", *position+1, stored.Position)
		}
		*position = stored.GetLastPosition()
	}
	return nil
}
