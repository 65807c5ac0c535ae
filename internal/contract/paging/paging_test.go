package paging_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestPagesCoverTheReadAtAnyDensity(t *testing.T) {
	var reader paging.Reader
	rapid.Check(t, func(t *rapid.T) {
		var store apitest.Store
		for i, runLength := range rapid.SliceOfN(rapid.IntRange(1, 900), 1, 20).Draw(t, "runLengths") {
			_, err := store.Append(apitest.NewAppend(runLength, []string{"selected", "other"}[i%2]))
			require.NoError(t, err)
		}
		head := uint64(len(store.GetEvents()))
		request := dcb.ReadRequest{
			Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"selected"}}}},
			After: rapid.Uint64Range(0, head).Draw(t, "after"),
		}
		last := head
		if rapid.Bool().Draw(t, "hasBefore") {
			last -= rapid.Uint64Range(0, head).Draw(t, "excludedCount")
			request.Before = last + 1
		}
		var expected, actual []uint64
		for _, event := range store.GetEvents()[:last] {
			if event.Position > request.After && request.Query.Matches(&event.Event) {
				expected = append(expected, event.Position)
			}
		}
		previous := dcb.ReadPage{HasMore: true}
		for page, err := range reader.IteratePages(request, paging.Source{ReadPage: store.Read}) {
			require.NoError(t, err)
			require.True(t, previous.HasMore)
			for _, event := range page.Events {
				require.True(t, previous.Position < event.Position && event.Position <= page.Position)
				actual = append(actual, event.Position)
			}
			previous = page
			_, err = store.Append(apitest.NewAppend(1, "selected")) // Beyond the head of the read.
			require.NoError(t, err)
		}
		require.True(t, slices.Equal(expected, actual))
		require.False(t, previous.HasMore)
		require.Equal(t, last, previous.Position)
	})
}

func TestFailedRangeEndsTheRead(t *testing.T) {
	var store apitest.Store
	_, err := store.Append(apitest.NewAppend(2000))
	require.NoError(t, err)
	pages := new(paging.Reader).IteratePages(dcb.ReadRequest{}, paging.Source{ReadPage: func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
		if request.After < 500 && 500 < request.Before {
			return dcb.ReadPage{}, dcb.Errorf(dcb.CodeUnavailable, "no replica")
		}
		return store.Read(request)
	}})
	var page dcb.ReadPage
	for page, err = range pages {
		require.Less(t, page.Position, uint64(500))
	}
	require.Equal(t, dcb.CodeUnavailable, dcb.GetCode(err))
}

func TestEveryPageIsReleasedWhenRangesAreTooLong(t *testing.T) {
	const head = 30_000
	var store apitest.Store
	_, err := store.Append(apitest.NewAppend(head))
	require.NoError(t, err)
	var events []dcb.SequencedEvent
	yieldedCount, releasedCount := 0, 0
	source := paging.Source{ReadPage: store.Read, ReleasePage: func(*dcb.ReadPage) { releasedCount++ }}
	for page, err := range new(paging.Reader).IteratePages(dcb.ReadRequest{Head: head}, source) {
		require.NoError(t, err)
		events, yieldedCount = append(events, page.Events...), yieldedCount+1
	}
	require.Equal(t, store.GetEvents(), events)
	require.Greater(t, releasedCount, yieldedCount)
	require.EqualValues(t, store.ReadCount.Load(), releasedCount)
}

func TestReadFollowsTheHeadWhileWholeRangesAreAvailable(t *testing.T) {
	const firstHead, lastHead = 1000, 5000
	var store apitest.Store
	_, err := store.Append(apitest.NewAppend(firstHead))
	require.NoError(t, err)
	source := paging.Source{ReadPage: store.Read, GetHead: func() uint64 { return uint64(len(store.GetEvents())) }}
	var events []dcb.SequencedEvent
	for page, err := range new(paging.Reader).IteratePages(dcb.ReadRequest{Head: firstHead}, source) {
		require.NoError(t, err)
		events = append(events, page.Events...)
		require.EqualValues(t, len(events), page.Position)
		if source.GetHead() < lastHead {
			_, err = store.Append(apitest.NewAppend(apitest.PageEventCount))
			require.NoError(t, err)
		}
	}
	require.Greater(t, len(events), lastHead/2)
	require.Equal(t, store.GetEvents()[:len(events)], events)
}

func TestReadsShareABoundedExtraDepth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reader paging.Reader
		for range 2 { // The second pass needs the reservations of the first to be released.
			var requestCount atomic.Int64
			unblocked := make(chan struct{})
			source := paging.Source{Depth: 1000, ReadPage: func(*dcb.ReadRequest) (dcb.ReadPage, error) {
				requestCount.Add(1)
				<-unblocked
				return dcb.ReadPage{}, dcb.Errorf(dcb.CodeUnavailable, "no replica")
			}}
			for _, expectedDepth := range []int64{64, paging.MaxDepth} {
				go reader.IteratePages(dcb.ReadRequest{Head: 1 << 30}, source)(func(dcb.ReadPage, error) bool { return true })
				synctest.Wait()
				require.Equal(t, expectedDepth, requestCount.Swap(0))
			}
			close(unblocked)
			synctest.Wait()
		}
	})
}

func TestRangesAreJoinedAtTheEndsOfAppends(t *testing.T) {
	store := apitest.Store{TracksAppends: true}
	appendEvents := func(eventCount int) {
		_, err := store.Append(apitest.NewAppend(eventCount))
		require.NoError(t, err)
	}
	for index := range 600 {
		if appendEvents(7); index%200 == 100 {
			appendEvents(dcb.MaxAppendEvents)
		}
	}
	source := paging.Source{ReadPage: store.Read, GetHead: func() uint64 { return uint64(len(store.GetEvents())) }}
	var events []dcb.SequencedEvent
	for page, err := range new(paging.Reader).IteratePages(dcb.ReadRequest{Head: 700}, source) {
		require.NoError(t, err)
		events = append(events, page.Events...)
		require.EqualValues(t, len(events), page.Position)
		require.True(t, dcb.EndsAppend(store.GetEvents(), len(events)-1), "position %d lies inside an append", page.Position)
	}
	require.Equal(t, store.GetEvents(), events)
}

// A consumer that takes one page at a time, as for pagination, starts a new read after each.
func TestEveryPageAdvancesWhenARangeHasOnlyOneAppend(t *testing.T) {
	store := apitest.Store{TracksAppends: true}
	for range 6 {
		_, err := store.Append(apitest.NewAppend(dcb.MaxAppendEvents - 1))
		require.NoError(t, err)
	}
	var position uint64
	for page, err := range new(paging.Reader).IteratePages(dcb.ReadRequest{Head: uint64(len(store.GetEvents()))}, paging.Source{ReadPage: store.Read}) {
		require.NoError(t, err)
		require.True(t, page.Position > position || !page.HasMore, "a page stays at position %d", position)
		position = page.Position
	}
	require.Len(t, store.GetEvents(), int(position))
}

func TestGroupRequestsAsManyRangesAsOneReader(t *testing.T) {
	const head = 1 << 17
	countRanges := func(group *dcb.Group) int {
		var rangeCount atomic.Int64
		source := paging.Source{Depth: 64, ReadPage: func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
			rangeCount.Add(1)
			return dcb.ReadPage{Head: head, Position: request.Before - 1}, nil
		}}
		for _, err := range new(paging.Reader).IteratePages(dcb.ReadRequest{Group: group, Head: head}, source) {
			require.NoError(t, err)
		}
		return int(rangeCount.Load())
	}
	require.Equal(t, countRanges(nil), 8*countRanges(&dcb.Group{TagPrefix: "x", MemberCount: 8}))
}

func TestReadWithoutMemoryForRangesHoldsNoPageWhileItWaits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := apitest.Store{TracksAppends: true}
		for _, eventCount := range rapid.SliceOfN(rapid.IntRange(1, 400), 1, 30).Draw(t, "eventCounts") {
			_, err := store.Append(apitest.NewAppend(eventCount))
			require.NoError(t, err)
		}
		refusalPeriod := rapid.Uint64Range(1, 9).Draw(t, "refusalPeriod")
		var heldCount atomic.Int64
		readRange := func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
			heldCount.Add(1)
			return store.Read(request)
		}
		source := paging.Source{
			ReadPage: func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
				require.Zero(t, heldCount.Load())
				return readRange(request)
			},
			ReadRange: func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
				if request.After%refusalPeriod == 0 {
					return dcb.ReadPage{}, paging.ErrNoReadAhead
				}
				return readRange(request)
			},
			ReleasePage: func(page *dcb.ReadPage) { heldCount.Add(-int64(min(page.Head, 1))) },
		}
		var events []dcb.SequencedEvent
		for page, err := range new(paging.Reader).IteratePages(dcb.ReadRequest{}, source) {
			require.NoError(t, err)
			events = append(events, page.Events...)
			require.True(t, dcb.EndsAppend(store.GetEvents(), len(events)-1))
		}
		require.Zero(t, heldCount.Load())
		require.True(t, slices.EqualFunc(store.GetEvents(), events, func(a, b dcb.SequencedEvent) bool { return a.Position == b.Position }))
	})
}
