package decide

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestConcurrentBackfillsCoverEverySkippedPosition(t *testing.T) {
	const pageSize, skippedCount = 7, 1200
	random := rand.New(rand.NewPCG(1, 2))
	s := newItemStore(&environment{config: Config{Random: random, CacheItemCount: 1}}, nil, nil)
	route := &entry{Item: NewItem(&Fold{}, []string{"show"})}
	route.changedAt = 1000
	s.filter.trackRoute(route)
	readPositions, maxReadCount := map[uint64]bool{}, 0
	for pageIndex := 0; route.tracking.hasGap(); pageIndex++ {
		s.requestBackfills(route)
		if pageIndex == 20 {
			route.tracking.skipEvents(1000, skippedCount)
		}
		index := random.IntN(len(s.output.Requests))
		read := s.output.Requests[index].(*Read)
		maxReadCount, s.output.Requests = max(maxReadCount, len(s.output.Requests)), slices.Delete(s.output.Requests, index, index+1)
		end := min(read.Request.After+pageSize, read.Request.Head)
		for position := read.Request.After + 1; position <= end; position++ {
			readPositions[position] = true
		}
		read.Page = dcb.ReadPage{Position: end, HasMore: end < read.Request.Head}
		s.applyBackfill(read)
	}
	require.Len(t, readPositions, skippedCount)
	require.Equal(t, maxGapCount, maxReadCount)
}

func TestLateCommitOfACutMemberStoresNoOutdatedNarrowVersion(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show")
	h.submitSale(unlimited, "show", "second+show")
	members := takeRequests[*Append](h)
	h.failAppend(members[0], dcb.CodeOutcomeUnknown)
	cut := members[1]
	// cut has the positions 12 and 13, and only its first event matches. Another writer has position 14.
	cut.Result = dcb.AppendResult{FirstPosition: 12, LastPosition: 13}
	ownEvent, foreignEvent := newEvent(12, "second", "show"), newEvent(14, "second", "show")
	h.submitSale(0, "show")
	h.answerRead(14, newEvent(11, "show"), ownEvent, foreignEvent)
	h.commitAppend(takeRequest[*Append](h), 14)
	h.submitSale(unlimited, "show", "second+show")
	read := takeRequest[*Read](h)
	read.Page = dcb.ReadPage{Events: []dcb.SequencedEvent{ownEvent}, Head: 14, Position: 12, HasMore: true}
	h.completeRequest(read)
	h.completeRequest(cut)
	h.answerRead(14, foreignEvent)
	m := takeRequest[*Append](h)
	require.Equal(t, 3, getNarrowCount(m), "the condition starts after %v", getCondition(m).ItemAfter)
}

func TestBackfillOfALongHistoryIsPacedByTheNarrowItems(t *testing.T) {
	const eventCount = 200
	h := newHarness(t)
	h.ImportSnapshot(newItem("show"), Snapshot{Data: h.encodeCount("show", eventCount), Position: 1000})
	submitSales := func(count int) (backfills []*Read) {
		for range count {
			h.submitSale(unlimited, "show", strconv.Itoa(h.keyCount)+"+show")
		}
		return slices.DeleteFunc(takeRequests[*Read](h), func(read *Read) bool { return read.backfill == nil })
	}
	require.Empty(t, submitSales(eventCount/backfillEventsPerRequest-1))
	require.Len(t, submitSales(1), 1)
}
