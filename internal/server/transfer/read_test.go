package transfer

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A copier of a standby blocks at its first page until its turn.
func TestReadFillsItsWindowWhileTheFirstPageIsBlocked(t *testing.T) {
	const rangeCount = 16
	for _, dataBytes := range []int{300, 20_000} {
		synctest.Test(t, func(t *testing.T) {
			var readBytes atomic.Int64
			event, errStopped := &tagstorev1.Event{Data: make([]byte, dataBytes)}, errors.New("stopped")
			answers, unblocked := make(chan struct{}), make(chan struct{})
			reader := RangeReader{MaxRangeCount: rangeCount}
			reader.GetNextRange = func(_ context.Context, position uint64) (uint64, uint64, error) { return position, 1 << 40, nil }
			reader.ReadPage = func(_ context.Context, after, through uint64) (*tagstorev1.ReadAppendsResponse, error) {
				<-answers
				page := &tagstorev1.ReadAppendsResponse{Covered: through}
				for position := after + 1; position <= through; position++ {
					page.Appends = append(page.Appends, &storedAppend{Position: position, Events: []*tagstorev1.Event{event}})
				}
				readBytes.Add(int64(page.SizeVT()))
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
			require.ErrorIs(t, reader.ReadAppends(t.Context(), 0, func([]*storedAppend) error {
				<-unblocked
				return errStopped
			}), errStopped)
			require.InDelta(t, rangeCount*rangeBytes, blockedBytes, 1.5*rangeBytes)
		})
	}
}

// Each request visits every replica set of the source, and the slowest one delays all later ranges.
func TestReadSizesItsRangesAfterOneRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastPosition = 4 * MaxRangePositions
		var requestCount atomic.Int64
		reader := RangeReader{MaxRangeCount: 64}
		reader.GetNextRange = func(_ context.Context, position uint64) (uint64, uint64, error) { return position, lastPosition, nil }
		reader.ReadPage = func(_ context.Context, after, through uint64) (*tagstorev1.ReadAppendsResponse, error) {
			requestCount.Add(1)
			time.Sleep(time.Second)
			page := &tagstorev1.ReadAppendsResponse{Covered: through}
			for position := after + 1; position <= through; position++ {
				page.Appends = append(page.Appends, &storedAppend{Position: position, Events: []*tagstorev1.Event{{}}})
			}
			return page, nil
		}
		start, position := time.Now(), uint64(0)
		require.NoError(t, reader.ReadAppends(t.Context(), 0, func(page []*storedAppend) error { return AdvancePosition(&position, page) }))
		require.EqualValues(t, lastPosition, position)
		require.EqualValues(t, 5, requestCount.Load())
		require.Equal(t, 2*time.Second, time.Since(start))
	})
}
