package lane

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

func newRandomData(seed uint64, byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data) // It cannot fail.
	return data
}

// Each item matches most events of each append, and no two can share a source.
func TestRepliesOfOverlappingItemsStayWithinAFewPages(t *testing.T) {
	skipUnderRaceDetector(t)
	for seed := range uint64(2) {
		c := startCluster(t, seed, 3, Config{})
		var request dcb.ReadRequest
		for index := range 16 {
			request.Query.Items = append(request.Query.Items, dcb.QueryItem{Tags: []string{strconv.Itoa(index)}})
		}
		for _, eventCount := range []int{56, 3, 1, 25, 2, 56} {
			events := make([]dcb.Event, eventCount)
			for index := range events {
				events[index] = dcb.Event{Type: "T", Data: newRandomData(c.random.Uint64(), 50_000+c.random.IntN(150_000))}
				for _, item := range request.Query.Items {
					if index%2 == 0 && c.random.IntN(4) > 0 || c.random.IntN(40) == 0 {
						events[index].Tags = append(events[index].Tags, item.Tags[0])
					}
				}
			}
			c.runAppend(&dcb.AppendRequest{Events: events})
		}
		log := c.readLog()
		for _, request.Backwards = range []bool{false, true} {
			checkRead(c, log, request, 0)
			peakBytes := 0
			_, err := startCall(c, c.gateways[0].backend.SubmitReads, backend.ReadCall{Request: &request, ReserveMemory: func(frameBytes, _ int) bool {
				peakBytes = max(peakBytes, frameBytes)
				return true
			}}).awaitAnswer(c)
			require.NoError(t, err)
			require.Greater(t, peakBytes, pageBytes)
			require.Less(t, peakBytes, maxUncompactedBytes+pageBytes+dcb.MaxAppendTotalBytes)
		}
	}
}

func TestAppendThatManyItemsShareIsFetchedOnce(t *testing.T) {
	skipUnderRaceDetector(t)
	for seed := range uint64(4) {
		c := startCluster(t, seed, 3+3*int(seed%2), Config{})
		const tagCount, itemCount = 20, 190
		for _, eventCount := range []int{3, 200, 1, 150, 2} {
			events := make([]dcb.Event, eventCount)
			for index := range events {
				events[index] = dcb.Event{Type: fmt.Sprint(c.random.IntN(4)), Data: make([]byte, c.random.IntN(20_000))}
				for tag := 0; tag < tagCount && c.random.IntN(tagCount) > 0; tag++ {
					events[index].Tags = append(events[index].Tags, strconv.Itoa(tag))
				}
			}
			c.runAppend(&dcb.AppendRequest{Events: events})
		}
		log := c.readLog()
		for number := range 6 {
			request := dcb.ReadRequest{After: c.random.Uint64N(50), Before: 300 + c.random.Uint64N(100), Backwards: number%2 == 0, Limit: uint64(number / 4 * 120)}
			for index := range itemCount {
				tags := []string{strconv.Itoa(c.random.IntN(tagCount / 2)), strconv.Itoa(tagCount/2 + index%(tagCount/2))}
				request.Query.Items = append(request.Query.Items, dcb.QueryItem{Tags: tags, Types: []string{"0", "1", fmt.Sprint(c.random.IntN(3))}})
				request.ItemAfter = append(request.ItemAfter, 30+c.random.Uint64N(100))
			}
			fetchedCount := c.countFetchedEvents()
			checkRead(c, log, request, number/2%2*100_000*int(seed/2))
			require.True(t, seed >= 2 || *fetchedCount < itemCount*len(log)/12, "%d events were fetched", *fetchedCount)
		}
		require.NotZero(t, c.probes["gateway.page_scanned"])
	}
}

// The sources read ahead to different appends, so a compaction must end the page.
func TestCompactedPagesOfDisjointItemsEqualTheModel(t *testing.T) {
	skipUnderRaceDetector(t)
	for seed := range uint64(3) {
		c := startCluster(t, seed, 3, Config{})
		var request dcb.ReadRequest
		for index := range 2 + 2*int(seed) {
			request.Query.Items = append(request.Query.Items, dcb.QueryItem{Tags: []string{strconv.Itoa(index)}})
		}
		for range 12 {
			events := make([]dcb.Event, 1+c.random.IntN(12))
			usualItem := c.random.IntN(len(request.Query.Items))
			for index := range events {
				item := request.Query.Items[[]int{usualItem, usualItem, c.random.IntN(len(request.Query.Items))}[c.random.IntN(3)]]
				events[index] = dcb.Event{Type: "T", Tags: item.Tags, Data: newRandomData(c.random.Uint64(), 650_000)}
			}
			c.runAppend(&dcb.AppendRequest{Events: events})
		}
		log := c.readLog()
		for _, request.Backwards = range []bool{false, true} {
			checkRead(c, log, request, 0)
		}
	}
}

func TestItemsThatDifferInTypesShareSources(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	var request dcb.ReadRequest
	for index := range dcb.MaxQueryItems {
		request.Query.Items = append(request.Query.Items, dcb.QueryItem{Tags: []string{fmt.Sprint(index % 2)}, Types: []string{"0", fmt.Sprint(index)}})
		request.ItemAfter = append(request.ItemAfter, uint64(index%3*20))
	}
	var events []dcb.Event
	for index := range 100 {
		events = append(events, dcb.Event{Type: fmt.Sprint(index % 7), Tags: []string{fmt.Sprint(index % 3)}})
	}
	c.runAppend(&dcb.AppendRequest{Events: events})
	log, fetchedCount := c.readLog(), c.countFetchedEvents()
	checkRead(c, log, request, 0)
	require.Less(t, *fetchedCount, 2*len(events))
}

func TestPageIsDecodedOnlyWithinItsReservation(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	event := dcb.Event{Type: "T", Metadata: map[string]string{}}
	for index := range dcb.MaxMetadataEntries {
		event.Metadata[strconv.Itoa(index)] = ""
	}
	for range 3 {
		c.runAppend(&dcb.AppendRequest{Events: []dcb.Event{event, event, event, event}})
	}
	appendBytes := 4 * memory.EstimateEventBytes(&event)
	readWithin := func(maxBytes int) (page dcb.ReadPage, latestBytes int, err error) {
		page, err = startCall(c, c.gateways[0].backend.SubmitReads, backend.ReadCall{Request: new(dcb.ReadRequest), ReserveMemory: func(_, decodedBytes int) bool {
			latestBytes = decodedBytes
			return decodedBytes <= maxBytes
		}}).awaitAnswer(c)
		return page, latestBytes, err
	}
	_, neededBytes, err := readWithin(appendBytes / 2)
	require.ErrorIs(t, err, backend.ErrNoMemory)
	require.InEpsilon(t, appendBytes, neededBytes, 0.25)

	page, heldBytes, err := readWithin(neededBytes)
	require.NoError(t, err)
	require.True(t, len(page.Events) == 4 && page.HasMore && page.Position == 4)
	require.InEpsilon(t, appendBytes, heldBytes, 0.05)
}
