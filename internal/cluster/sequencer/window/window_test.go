package window

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

var hasher = protocol.Hasher{PartitionCount: 1}

func hashTags(tags ...string) (fingerprints []protocol.Fingerprint) {
	for _, tag := range tags {
		fingerprints = append(fingerprints, hasher.HashTag(tag))
	}
	return fingerprints
}

func newRequest(w *Window, key string, tags ...string) *protocol.CommitRequest {
	return &protocol.CommitRequest{
		Partitions: []protocol.PartitionID{0}, Key: hasher.HashKey(key), KeyChecked: w.Start(),
		Events: []protocol.EventSummary{{Type: hasher.HashType("T"), Tags: hashTags(tags...), Quantity: 1}},
	}
}

func TestConjunctionDoesNotMatchAcrossEvents(t *testing.T) {
	w := New(0, 16)
	split := newRequest(w, "split", "a")
	split.Events = append(split.Events, newRequest(w, "", "b").Events...)
	require.Equal(t, protocol.Verdict{Position: 1}, w.Decide(split, true))

	guarded := newRequest(w, "first", "a", "b")
	guarded.Guards = []protocol.Guard{{Item: protocol.Item{Tags: hashTags("a", "b")}}}
	require.Equal(t, protocol.Verdict{Position: 3}, w.Decide(guarded, true))
	guarded.Key = hasher.HashKey("second")
	require.Equal(t, protocol.Verdict{Code: protocol.VerdictGuardFailed, Position: 3, Total: protocol.NewTotal(1)}, w.Decide(guarded, true))
}

func TestDuplicatePrecedesEveryRefusal(t *testing.T) {
	w := New(10, 16)
	request := newRequest(w, "key", "a")
	request.Guards = []protocol.Guard{{Item: protocol.Item{Tags: hashTags("a")}, Checked: 10}}
	require.Equal(t, protocol.Verdict{Position: 11}, w.Decide(request, true))
	request.Guards = append(request.Guards, protocol.Guard{Checked: 99}, protocol.Guard{Checked: 1})
	require.Equal(t, protocol.Verdict{Code: protocol.VerdictDuplicate, Position: 11}, w.Decide(request, false))
}

func TestLargestAppendCommitsAtAnyCapacity(t *testing.T) {
	var tags []string
	for index := range dcb.MaxEventTags {
		tags = append(tags, fmt.Sprint(index))
	}
	for _, capacity := range []int{0, 1, 100, 61_000, 1 << 17} {
		w := New(0, capacity)
		for round := range uint64(5) {
			request := newRequest(w, fmt.Sprint(round), tags...)
			for len(request.Events) < dcb.MaxAppendEvents {
				request.Events = append(request.Events, request.Events[0])
			}
			w.Prefetch(0, make([]protocol.Identity, 1), make([]protocol.EncodedName, len(tags)))
			require.Equal(t, protocol.Verdict{Position: round*dcb.MaxAppendEvents + 1}, w.Decide(request, true))
			require.Equal(t, w.Head()-w.Start(), w.matchItem(&protocol.Item{Tags: hashTags("0", "63")}, w.Start()).total.Count)
		}
	}
}

func TestMemoryFollowsTheLivePostings(t *testing.T) {
	require.EqualValues(t, 32, unsafe.Sizeof(posting{}))
	w := New(0, 1000)
	for index := range 100_000 {
		w.Decide(newRequest(w, fmt.Sprint(index), "hot", fmt.Sprint(index)), true)
	}
	require.EqualValues(t, 99_000, w.Start())
	pageCount := 0
	for _, page := range w.postings.pages {
		if page != nil {
			pageCount++
		}
	}
	require.LessOrEqual(t, pageCount, 3*1000/pageLength+2)
}

func TestGrowthKeepsEventsAndRaisesCapacity(t *testing.T) {
	w, env := New(0, 2*initialCapacity), machinetest.NewEnvironment(protocol.Address{}, 1)
	commitEvents := func(count int) {
		for range count {
			w.Decide(newRequest(w, fmt.Sprint(w.Head()+1), "hot", fmt.Sprint(w.Head()+1)), true)
			w.GrowIfDue(env.RunInBackground)
		}
	}
	commitEvents(initialCapacity + 10)
	const evictedCount = 1 + initialCapacity/evictionDivisor
	require.EqualValues(t, evictedCount, w.Start())
	require.Len(t, env.Tasks, 4, "one task for the hash tables and one per ring")
	env.CompleteTasks()
	commitEvents(initialCapacity + evictedCount - 10)
	require.EqualValues(t, evictedCount, w.Start())
	commitEvents(1)
	require.EqualValues(t, evictedCount+1+2*initialCapacity/evictionDivisor, w.Start())
	require.False(t, w.isGrowing)
	for position := w.Start() + 1; position <= w.Head(); position++ {
		require.Equal(t, protocol.Verdict{Code: protocol.VerdictDuplicate, Position: position}, w.Decide(newRequest(w, fmt.Sprint(position)), true))
		w.scanCost = 0
		require.Equal(t, position, w.matchItem(&protocol.Item{Tags: hashTags("hot", fmt.Sprint(position))}, w.Start()).latestPosition)
	}
}

func TestExpensiveIntersectionsAreLeftToPartitions(t *testing.T) {
	w := New(0, 1<<16)
	history := newRequest(w, "history", "a", "b")
	history.Events = slices.Repeat(history.Events, dcb.MaxAppendEvents)
	require.Equal(t, protocol.Verdict{Position: 1}, w.Decide(history, true))

	request := newRequest(w, "guarded")
	guard := protocol.Guard{Item: protocol.Item{Tags: hashTags("a", "b")}, MaxCount: math.MaxUint64}
	request.Guards = slices.Repeat([]protocol.Guard{guard}, dcb.MaxQueryItems)
	require.Equal(t, protocol.Verdict{Code: protocol.VerdictRetry, Position: dcb.MaxAppendEvents}, w.Decide(request, true))

	for index := range request.Guards[1:] {
		request.Guards[index].Checked = w.Head()
	}
	require.Equal(t, protocol.Verdict{Position: dcb.MaxAppendEvents + 1}, w.Decide(request, true))
}

func TestAbandonedSumOfAHotTagResumesInTheNextRequest(t *testing.T) {
	const eventCount = 1000
	w := New(0, 2*eventCount)
	for index := range eventCount {
		w.Decide(newRequest(w, fmt.Sprint(index), "hot"), true)
	}
	// Each link of the chain has length 2.
	w.ScanLimit = eventCount + 100
	request := newRequest(w, "guarded")
	request.Guards = []protocol.Guard{{Item: protocol.Item{Tags: hashTags("hot")}}}
	require.Equal(t, protocol.Verdict{Code: protocol.VerdictRetry, Position: eventCount}, w.Decide(request, true))
	for range 2 {
		require.EqualValues(t, eventCount, w.Decide(request, true).Total.Count)
	}
	require.Zero(t, w.scanCost)
}

func TestRunCountsAHotTagInItsCacheOnce(t *testing.T) {
	w, item := New(0, 1000), protocol.Item{Tags: hashTags("hot")}
	for _, count := range []int{2 * maxUncachedCount, minExtendedCount} {
		for range count {
			w.Decide(newRequest(w, fmt.Sprint(w.Head()), "hot"), true)
		}
		w.matchItem(&item, 0)
	}
	requests, reader := make([]protocol.CommitRequest, 10), new(protocol.RequestReader)
	for index := range requests {
		requests[index] = *newRequest(w, fmt.Sprint("run", index), "hot")
		requests[index].Guards = []protocol.Guard{{Item: item, MaxCount: 64}}
	}
	reader.Reset(protocol.EncodeRequests(requests...))
	w.Decide(reader.ReadRequest(), true)
	require.Equal(t, len(requests)-1, w.CommitRun(reader.PeekRun(), len(requests)-1))
	require.Equal(t, w.Head(), w.matchItem(&item, 0).total.Count)
}

func TestExpensiveIntersectionsShareOneBudget(t *testing.T) {
	const eventCount = 1000
	w := New(0, 4*eventCount)
	w.ScanLimit = 15 * eventCount
	for range 2 {
		request := newRequest(w, fmt.Sprint("guarded", w.Head()))
		request.Guards = []protocol.Guard{{Item: protocol.Item{Tags: hashTags("a", "b")}, Checked: w.Head()}}
		for range eventCount {
			w.Decide(newRequest(w, fmt.Sprint(w.Head()), "a", "b"), true)
		}
		require.EqualValues(t, eventCount, w.Decide(request, true).Total.Count)
		w.Decide(request, true)
		require.Equal(t, protocol.VerdictRetry, w.Decide(request, true).Code)
		request.Guards[0].Checked = w.Head() - 10
		require.EqualValues(t, 10, w.Decide(request, true).Total.Count, "a short intersection still runs")
	}
}

// Decide commits request if it passes its checks.
func (w *Window) Decide(request *protocol.CommitRequest, dependenciesCommitted bool) (verdict protocol.Verdict) {
	if w.Check(request, dependenciesCommitted, &verdict) {
		verdict.Position = w.Commit(request)
	}
	return verdict
}
