package transfer

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/runtime/memory"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func newTestWindow(byteCount int64) *Window {
	return NewWindow(memory.NewFixedShare(byteCount), byteCount)
}

// A copier of a standby blocks at its first page until its turn.
func TestReadFillsItsWindowWhileTheFirstPageIsBlocked(t *testing.T) {
	const windowBytes = 16 << 20
	for _, dataBytes := range []int{300, 20_000} {
		synctest.Test(t, func(t *testing.T) {
			var readBytes atomic.Int64
			event, errStopped := &tagstorev1.Event{Data: make([]byte, dataBytes)}, errors.New("stopped")
			answers, unblocked := make(chan struct{}), make(chan struct{})
			reader := RangeReader{}
			reader.GetNextRange = func(_ context.Context, position uint64) (uint64, uint64, error) { return position, 1 << 40, nil }
			reader.ReadPage = func(_ context.Context, after, through uint64, _ func(int64) bool) (*tagstorev1.ReadAppendsResponse, error) {
				<-answers
				page := &tagstorev1.ReadAppendsResponse{Covered: through}
				for position := after + 1; position <= through; position++ {
					page.Appends = append(page.Appends, &storedAppend{Position: position, Events: []*tagstorev1.Event{event}})
				}
				readBytes.Add(EstimateDecodedBytes(page.Appends))
				return page, nil
			}
			var blockedBytes int64
			go func() {
				synctest.Wait()
				close(answers)
				synctest.Wait()
				blockedBytes = readBytes.Load()
				close(unblocked)
			}()
			require.ErrorIs(t, reader.ReadAppends(t.Context(), newTestWindow(windowBytes), 0, func([]*storedAppend) error {
				<-unblocked
				return errStopped
			}), errStopped)
			require.LessOrEqual(t, blockedBytes, int64(windowBytes))
			require.Greater(t, blockedBytes, int64(windowBytes-4*rangeBytes))
		})
	}
}

// Each request visits every replica set of the source, and the slowest one delays all later ranges.
func TestReadSizesItsRangesAfterOneRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastPosition = 4 * MaxRangePositions
		var requestCount atomic.Int64
		reader := RangeReader{}
		reader.GetNextRange = func(_ context.Context, position uint64) (uint64, uint64, error) { return position, lastPosition, nil }
		reader.ReadPage = func(_ context.Context, after, through uint64, _ func(int64) bool) (*tagstorev1.ReadAppendsResponse, error) {
			requestCount.Add(1)
			time.Sleep(time.Second)
			page := &tagstorev1.ReadAppendsResponse{Covered: through}
			for position := after + 1; position <= through; position++ {
				page.Appends = append(page.Appends, &storedAppend{Position: position, Events: []*tagstorev1.Event{{}}})
			}
			return page, nil
		}
		start, position := time.Now(), uint64(0)
		require.NoError(t, reader.ReadAppends(t.Context(), newTestWindow(64<<20), 0, func(page []*storedAppend) error { return AdvancePosition(&position, page) }))
		require.EqualValues(t, lastPosition, position)
		require.EqualValues(t, 5, requestCount.Load())
		require.Equal(t, 2*time.Second, time.Since(start))
	})
}

// buildPage ends the page at 2 MiB, as a source does. getEvent returns the only event of the append at a position.
func buildPage(after, through uint64, getEvent func(position uint64) *tagstorev1.Event) *tagstorev1.ReadAppendsResponse {
	page := &tagstorev1.ReadAppendsResponse{Covered: after}
	for byteCount := 0; page.Covered < through && byteCount < 2<<20; {
		page.Covered++
		event := getEvent(page.Covered)
		page.Appends, byteCount = append(page.Appends, &storedAppend{Position: page.Covered, Events: []*tagstorev1.Event{event}}), byteCount+len(event.Data)
	}
	return page
}

func TestLargeAppendsAmongSmallOnesStayWithinTheWindow(t *testing.T) {
	const windowBytes, lastPosition, maxPageBytes = 24 << 20, 200_000, 11 << 20
	small, large := &tagstorev1.Event{Type: "Sold"}, &tagstorev1.Event{Data: make([]byte, 8<<20)}
	synctest.Test(t, func(t *testing.T) {
		var heldBytes atomic.Int64
		share, reader := memory.NewFixedShare(windowBytes), RangeReader{}
		reader.GetNextRange = func(_ context.Context, position uint64) (uint64, uint64, error) { return position, lastPosition, nil }
		reader.ReadPage = func(_ context.Context, after, through uint64, reserve func(int64) bool) (*tagstorev1.ReadAppendsResponse, error) {
			time.Sleep(time.Millisecond)
			page := buildPage(after, through, func(position uint64) *tagstorev1.Event {
				if position > lastPosition/2 && position%2700 == 0 {
					return large
				}
				return small
			})
			if !reserve(EstimateDecodedBytes(page.Appends)) {
				return nil, ErrPageNotReserved
			}
			heldBytes.Add(EstimateDecodedBytes(page.Appends))
			return page, nil
		}
		position, peakBytes := uint64(0), int64(0)
		require.NoError(t, reader.ReadAppends(t.Context(), NewWindow(share, windowBytes), 0, func(page []*storedAppend) error {
			time.Sleep(time.Second)
			peakBytes = max(peakBytes, heldBytes.Load())
			heldBytes.Add(-EstimateDecodedBytes(page))
			return AdvancePosition(&position, page)
		}))
		require.EqualValues(t, lastPosition, position)
		require.LessOrEqual(t, peakBytes, int64(windowBytes+maxPageBytes))
		require.True(t, share.TryAddBytes(windowBytes), "the read has kept memory")
	})
}

// All requests share the link equally, so each further one delays the first.
func TestRequestsFillASlowLinkWithoutDelayingTheFirstRange(t *testing.T) {
	const bytesPerSecond, eventBytes, lastPosition, packetBytes = 2_500_000, 1000, 100_000, 64 << 10
	event := &tagstorev1.Event{Data: make([]byte, eventBytes)}
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var freeAt time.Time
		reader := RangeReader{}
		reader.GetNextRange = func(_ context.Context, position uint64) (uint64, uint64, error) { return position, lastPosition, nil }
		reader.ReadPage = func(_ context.Context, after, through uint64, _ func(int64) bool) (*tagstorev1.ReadAppendsResponse, error) {
			time.Sleep(80 * time.Millisecond)
			page := buildPage(after, through, func(uint64) *tagstorev1.Event { return event })
			for remaining := page.SizeVT(); remaining > 0; remaining -= packetBytes {
				mutex.Lock()
				delay := max(time.Until(freeAt), 0) + time.Duration(min(remaining, packetBytes))*time.Second/bytesPerSecond
				freeAt = time.Now().Add(delay)
				mutex.Unlock()
				time.Sleep(delay)
			}
			return page, nil
		}
		start, visitedAt, maxPause := time.Now(), time.Now(), time.Duration(0)
		require.NoError(t, reader.ReadAppends(t.Context(), newTestWindow(96<<20), 0, func([]*storedAppend) error {
			visitedAt, maxPause = time.Now(), max(maxPause, time.Since(visitedAt))
			return nil
		}))
		require.Less(t, time.Since(start), lastPosition*eventBytes*time.Second/bytesPerSecond*11/10)
		require.Less(t, maxPause, 2*maxPageLatency)
	})
}
