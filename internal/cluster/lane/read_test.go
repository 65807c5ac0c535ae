package lane

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestCountsOfItemsWithoutTagsEqualTheModel(t *testing.T) {
	for _, storeCount := range []int{3, 5} {
		w := &workload{testCluster: startCluster(t, 1, storeCount, Config{})}
		w.runLoad(500 * time.Millisecond)
		w.awaitAnswers()
		log := serialLog(w.readLog())
		head := uint64(len(log))
		for range 20 {
			request := &dcb.CountRequest{Items: []dcb.QueryItem{{}, {Types: []string{"Type0"}}, {Types: []string{"Type1", "Type2", "Absent"}}}}
			request.After, request.Before = w.random.Uint64N(2)*w.random.Uint64N(head), w.random.Uint64N(2)*w.random.Uint64N(head)
			expected := dcb.CountResult{Position: min(head, request.Before-1)}
			for _, item := range request.Items {
				expected.Totals = append(expected.Totals, log.sumItem(item, request.After, expected.Position))
			}
			require.Equal(t, expected, runCall(w.testCluster, w.gateways[0].backend.SubmitCounts, request))
		}
	}
}

func TestReadDoesNotShareEarlierHeadRequest(t *testing.T) {
	h := newHarness(t)
	first, second := h.startRead(dcb.ReadRequest{After: 1001}, 0), h.startRead(dcb.ReadRequest{After: 1002}, 0)
	h.answerHeads(1001)
	require.Equal(t, uint64(1001), first.result.Position)
	require.False(t, second.isDone())
	h.answerHeads(1002)
	require.Equal(t, uint64(1002), second.result.Position)
}

func TestPositionsBeyondTheHeadAreRefused(t *testing.T) {
	query := newTagQuery("x")
	for _, request := range []dcb.ReadRequest{
		{After: 1002}, {After: 1002, Backwards: true}, {After: 1002, Head: 5}, {Head: 1002}, {Query: query, ItemAfter: []uint64{1002}},
	} {
		h := newHarness(t)
		result := h.startRead(request, 0)
		require.False(t, result.isDone(), "only a fresh head justifies a refusal")
		h.answerHeads(1001)
		require.ErrorContains(t, result.err, "position 1002 is beyond the head, 1001")
	}
	h := newHarness(t)
	count := h.startCount(dcb.CountRequest{Items: query.Items, After: 1002})
	h.answerHeads(1001)
	require.ErrorContains(t, count.err, "invalid_argument: after: position 1002 is beyond the head, 1001")
}

func TestItemWithSeveralTagsMovesToRareTag(t *testing.T) {
	query := newTagQuery("common", "rare")
	for name, runQuery := range map[string]func(*testCluster){
		"Read": func(c *testCluster) {
			require.Len(c.t, runCall(c, c.gateways[0].backend.SubmitReads, &dcb.ReadRequest{Query: query}).Events, 1)
		},
		"Count": func(c *testCluster) {
			require.EqualValues(c.t, 1, runCall(c, c.gateways[0].backend.SubmitCounts, &dcb.CountRequest{Items: query.Items}).Totals[0].Count)
		},
		"Limit": func(c *testCluster) {
			_, err := c.startAppend(&dcb.AppendRequest{Events: []dcb.Event{{Type: "T"}}, Limits: []dcb.Limit{{Item: query.Items[0], MaxCount: new(uint64(0))}}}).awaitAnswer(c)
			require.Equal(c.t, dcb.CodeLimitExceeded, dcb.GetCode(err))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 6, Config{})
			c.runAppend(&dcb.AppendRequest{Events: []dcb.Event{{Type: "T", Tags: query.Items[0].Tags}}})
			c.runAppend(&dcb.AppendRequest{Events: slices.Repeat([]dcb.Event{{Type: "T", Tags: []string{"common"}}}, 500)})
			c.runAppend(&dcb.AppendRequest{Events: slices.Repeat([]dcb.Event{{Type: "T"}}, 2*testWindowCapacity)})
			for range 2 {
				runQuery(c)
				require.Equal(t, 1, c.probes["gateway.tags_counted"])
			}
		})
	}
}

// countFetchedEvents makes the result count the events that replicas return.
func (c *testCluster) countFetchedEvents() *int {
	count := new(int)
	c.filterPacket = func(sent *packet) bool {
		if reply, isReply := sent.message.(*protocol.EventReply); isReply {
			*count += len(reply.Events)
		}
		return true
	}
	return count
}

func TestPageOfManyItemsFetchesFewLargeEvents(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	var request dcb.ReadRequest
	for index := range 200 {
		tags := []string{fmt.Sprint(index)}
		request.Query.Items = append(request.Query.Items, dcb.QueryItem{Tags: tags})
		c.runAppend(&dcb.AppendRequest{Events: []dcb.Event{{Type: "T", Tags: tags, Data: make([]byte, dcb.MaxEventDataBytes)}}})
	}
	for _, request.Backwards = range []bool{false, true} {
		fetchedCount := c.countFetchedEvents()
		require.Len(t, runCall(c, c.gateways[0].backend.SubmitReads, &request).Events, 2)
		require.Equal(t, 2, *fetchedCount)
	}
}

func TestPagePassesLargeEventThatManyItemsShare(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	var request dcb.ReadRequest
	event := dcb.Event{Type: "T", Data: make([]byte, dcb.MaxEventDataBytes)}
	for index := range dcb.MaxEventTags {
		event.Tags = append(event.Tags, fmt.Sprint(index))
		request.Query.Items = append(request.Query.Items, dcb.QueryItem{Tags: event.Tags[index:]})
	}
	c.runAppend(&dcb.AppendRequest{Events: []dcb.Event{event}})
	for _, request.Backwards = range []bool{false, true} {
		fetchedCount := c.countFetchedEvents()
		page := runCall(c, c.gateways[0].backend.SubmitReads, &request)
		require.True(t, len(page.Events) == 1 && !page.HasMore)
		require.LessOrEqual(t, *fetchedCount, 2)
	}
}

// Tag "n" and type "n" are on the positions that n divides, so the items stop at different events of one append.
func TestPagesOfManyItemsEqualTheModelAndEndBetweenAppends(t *testing.T) {
	skipUnderRaceDetector(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		c := startCluster(t, seed, 3+3*int(seed%2), Config{})
		random := c.random
		for position := 0; position < 150; {
			events := make([]dcb.Event, []int{1, 3, 24}[random.IntN(3)])
			for index := range events {
				position++
				events[index] = dcb.Event{Type: fmt.Sprint(position % 5), Data: make([]byte, []int{10, 10, 2000, 150_000}[random.IntN(4)])}
				for divisor := 1; divisor < 10; divisor++ {
					if position%divisor == 0 {
						events[index].Tags = append(events[index].Tags, fmt.Sprint(divisor))
					}
				}
			}
			c.runAppend(&dcb.AppendRequest{Events: events})
		}
		log := c.readLog()
		for range 30 {
			request := dcb.ReadRequest{After: random.Uint64N(40), Limit: random.Uint64N(2) * random.Uint64N(60), Backwards: random.IntN(2) == 0}
			for range 1 + random.IntN(9) {
				item := dcb.QueryItem{Tags: []string{fmt.Sprint(2 + random.IntN(8))}}
				if random.IntN(4) == 0 {
					item = dcb.QueryItem{Types: []string{fmt.Sprint(random.IntN(5))}}
				}
				request.Query.Items, request.ItemAfter = append(request.Query.Items, item), append(request.ItemAfter, random.Uint64N(2)*random.Uint64N(150))
			}
			checkRead(c, log, request, []int{0, 0, 500, 700_000}[random.IntN(4)])
		}
	}
}

func TestLargestCountAndReadAreSentInSmallParts(t *testing.T) {
	h := newHarness(t)
	var typed dcb.QueryItem
	var tagged dcb.Query
	for index := range dcb.MaxQueryItems {
		typed.Types, tagged.Items = append(typed.Types, fmt.Sprint(index)), append(tagged.Items, dcb.QueryItem{Tags: []string{fmt.Sprint(index)}})
	}
	typed.Types = typed.Types[:dcb.MaxItemTypes]
	count, read := h.startCount(dcb.CountRequest{Items: slices.Repeat([]dcb.QueryItem{typed}, dcb.MaxQueryItems)}), h.startRead(dcb.ReadRequest{Query: tagged}, 0)
	h.answerHeads(initialHead)
	h.answerHeads(initialHead)
	totalCount, requestCount := 0, 0
	for !count.isDone() {
		partCount := h.answerChecks(initialHead)
		require.True(t, partCount > 0 && partCount < 100, "%d totals were outstanding", partCount)
		totalCount += partCount
	}
	for !read.isDone() {
		partCount := h.answerHistory(0)
		require.True(t, partCount > 0 && partCount <= maxPendingRequests, "%d requests were outstanding", partCount)
		requestCount += partCount
	}
	require.Equal(t, [2]int{dcb.MaxQueryItems, dcb.MaxQueryItems}, [2]int{totalCount, requestCount})
}

func TestLongCountContinuesBehindShortLookups(t *testing.T) {
	h := newHarness(t)
	count, longCount := h.startCount(dcb.CountRequest{Items: newTagQuery("a", "b").Items}), 0
	for h.answerHeads(initialHead); !count.isDone(); {
		require.NotZero(t, h.fillChecks(initialHead, func(request *protocol.EpochRequest, reply *protocol.EpochReply) {
			if request.IsLong {
				longCount++
			}
			for index, total := range request.Totals {
				result, end := &reply.Totals[index], min(total.After+100, initialHead)
				if result.Total.Count = end - total.After; end < initialHead && total.TagCount > 1 {
					result.Resume = end
				}
			}
		}))
	}
	require.Equal(t, []dcb.Total{{Count: initialHead}}, count.result.Totals)
	require.Equal(t, 8, longCount, "two short requests precede the long ones")
}

// A replica that has not applied the head may lack the tombstone of an earlier event.
func TestReplicaBehindTheHeadAnswersNoBoundedRead(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	c.runAppend(&dcb.AppendRequest{Events: []dcb.Event{{Type: "T", Tags: []string{"x"}}}})
	c.runFor(time.Second)
	c.filterPacket = func(sent *packet) bool {
		_, isFrame := sent.message.(*protocol.FeedFrame)
		return !isFrame
	}
	c.runAppend(&dcb.AppendRequest{Events: []dcb.Event{{Type: "T"}}})
	for _, query := range []dcb.Query{{}, newTagQuery("x")} {
		_, err := startCall(c, c.gateways[1].backend.SubmitReads, backend.ReadCall{Request: &dcb.ReadRequest{Query: query, Before: 2}}).awaitAnswer(c)
		require.Equal(t, dcb.CodeUnavailable, dcb.GetCode(err))
	}
}
