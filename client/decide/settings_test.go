package decide_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

type sale struct {
	Show, EventType string
	Quantity        int64
}

// registerBoxOffice registers a decider that appends unless the state has reached capacity. Its result is that state.
func registerBoxOffice(t *testing.T, c *client.Client, fold *decide.Fold[int64], capacity int64, options decide.Options) *decide.Handle[sale, int64] {
	handle, err := decide.Register(c, decide.Decider[sale, int64]{
		Name:  "sell",
		Query: func(s sale) []decide.Item { return []decide.Item{fold.Select(s.Show)} },
		Decide: func(s sale, states []decide.State) (events []dcb.Event, total int64, _ error) {
			if total = fold.Get(states[0]); total < capacity {
				events = []dcb.Event{{Type: s.EventType, Tags: []string{s.Show}, Quantity: &s.Quantity}}
			}
			return events, total, nil
		},
	}, options)
	require.NoError(t, err)
	t.Cleanup(handle.Close)
	return handle
}

// runSalesInTurn makes each handle sell once for each of count shows, which lets the members of a group find each other.
func runSalesInTurn(t *testing.T, handles []*decide.Handle[sale, int64], count int) {
	for index := range count {
		for _, handle := range handles {
			_, err := handle.Decide(t.Context(), sale{fmt.Sprint("other", index), "Opened", 0})
			require.NoError(t, err)
		}
	}
}

// No decision on the initial states reveals the difference, and a burst is in flight before the first answer could.
func TestEveryAnswerFollowsTheCapacityOfItsCaller(t *testing.T) {
	t.Parallel()
	const showCount, salesPerShow = 24, 12
	store, capacities := tagstoretest.Start(t), []int64{2, 9}
	sold := decide.NewFold(func(sum int64, event *dcb.Event) int64 { return sum + event.GetQuantity() })
	var handles []*decide.Handle[sale, int64]
	for _, capacity := range capacities {
		handles = append(handles, registerBoxOffice(t, store.Connect(t), sold, capacity, decide.Options{}))
	}
	runSalesInTurn(t, handles, 50)
	var calls sync.WaitGroup
	for index := range showCount * salesPerShow {
		calls.Go(func() {
			outcome, err := handles[index%2].Decide(t.Context(), sale{fmt.Sprint("show", index/salesPerShow), "Sold", 1})
			assert.NoError(t, err)
			assert.Equal(t, outcome.Result < capacities[index%2], outcome.Committed, "capacity %d: %+v", capacities[index%2], outcome)
		})
	}
	calls.Wait()
}

// maxCountedQuantity stands for a flag that a fold reads without capturing it.
var maxCountedQuantity atomic.Int64

func addCountedQuantity(sum int64, event *dcb.Event) int64 {
	return sum + min(event.GetQuantity(), maxCountedQuantity.Load())
}

// The setting changes the fold of one event, which differs from the others only in its quantity.
func TestStateFromAnotherSettingIsNotUsed(t *testing.T) {
	t.Parallel()
	const showCount = 24
	store := tagstoretest.Start(t)
	maxCountedQuantity.Store(10)
	previous := registerBoxOffice(t, store.Connect(t), decide.NewFold(addCountedQuantity), unlimited, decide.Options{})
	for show := range showCount {
		for _, quantity := range []int64{1, 1000, 1} {
			_, err := previous.Decide(t.Context(), sale{fmt.Sprint("show", show), "Sold", quantity})
			require.NoError(t, err)
		}
	}
	maxCountedQuantity.Store(unlimited)
	next := registerBoxOffice(t, store.Connect(t), decide.NewFold(addCountedQuantity), 1000, decide.Options{})
	for show := range showCount {
		if show == showCount/2 {
			previous.Close()
		}
		outcome, err := next.Decide(t.Context(), sale{fmt.Sprint("show", show), "Sold", 1})
		require.NoError(t, err)
		require.Equal(t, []any{int64(1002), false}, []any{outcome.Result, outcome.Committed})
	}
}

// misorderedEventCount counts the events that foldInOrder has received in an order that no log has.
var misorderedEventCount atomic.Int64

func foldInOrder(eventCount int64, event *dcb.Event) int64 {
	if (event.Type == "Opened") != (eventCount == 0) {
		misorderedEventCount.Add(1)
	}
	return eventCount + 1
}

// registerOrderedSale returns a decider whose events are in order on any state. A run on an outdated one is folded before it conflicts.
func registerOrderedSale(t *testing.T, c *client.Client) *decide.Handle[sale, int64] {
	fold := decide.NewFold(foldInOrder)
	handle, err := decide.Register(c, decide.Decider[sale, int64]{
		Name:  "sell",
		Query: func(s sale) []decide.Item { return []decide.Item{fold.Select(s.Show)} },
		Decide: func(s sale, states []decide.State) (events []dcb.Event, eventCount int64, _ error) {
			if eventCount = fold.Get(states[0]); (s.EventType == "Opened") == (eventCount == 0) {
				events = []dcb.Event{{Type: s.EventType, Tags: []string{s.Show}, Quantity: &s.Quantity}}
			}
			return events, eventCount, nil
		},
	}, trustingOptions)
	require.NoError(t, err)
	t.Cleanup(handle.Close)
	return handle
}

func TestFoldOfTrustingProcessesSeesOnlyTheOrderOfTheLog(t *testing.T) {
	t.Parallel()
	store := tagstoretest.Start(t)
	var handles []*decide.Handle[sale, int64]
	for range 2 {
		handles = append(handles, registerOrderedSale(t, store.Connect(t)))
	}
	for show := 0; min(handles[0].Stages().Transit.Count, handles[1].Stages().Transit.Count) < 5; show++ {
		for index, eventType := range []string{"Opened", "Sold", "Sold"} {
			outcome, err := handles[index%2].Decide(t.Context(), sale{fmt.Sprint("show", show), eventType, 1})
			require.NoError(t, err)
			require.True(t, outcome.Committed)
		}
	}
	require.Zero(t, misorderedEventCount.Load())
}
