package decide_test

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/decidetest"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
	"github.com/wildgate/tagstore/tagstoretest"
)

var soldTotal = decide.NewTotal("Sold")

const totalCapacity, customerCapacity = 60, 4

type ticketOrder struct {
	Customer string
	Quantity int64
}

func (o ticketOrder) toEvents() []dcb.Event {
	return []dcb.Event{{Type: "Sold", Tags: []string{o.Customer, "show"}, Quantity: &o.Quantity}}
}

// decideOrder takes functions that compare the show's and the customer's quantity.
func decideOrder(o ticketOrder, showExceeds, customerExceeds func(int64) bool) ([]dcb.Event, string) {
	switch {
	case !customerExceeds(-o.Quantity - 1):
		return nil, "nothing to refund"
	case showExceeds(totalCapacity - o.Quantity):
		return nil, "sold out"
	case customerExceeds(customerCapacity - o.Quantity):
		return nil, "customer limit"
	}
	return o.toEvents(), "ok"
}

// newOrderDecider also returns the number of earlier sales, unless fold is nil.
func newOrderDecider(fold *decide.Fold[seatCounts]) decide.Decider[ticketOrder, string] {
	return decide.Decider[ticketOrder, string]{
		Name: "order",
		Query: func(o ticketOrder) []decide.Item {
			items := []decide.Item{soldTotal.Select("show"), soldTotal.Select(o.Customer, "show")}
			if fold != nil {
				items = append(items, fold.Select("show"))
			}
			return items
		},
		Decide: func(o ticketOrder, states []decide.State) ([]dcb.Event, string, error) {
			events, result := decideOrder(o, func(n int64) bool { return soldTotal.Exceeds(states[0], n) }, func(n int64) bool { return soldTotal.Exceeds(states[1], n) })
			if fold != nil {
				result += strconv.Itoa(sumCounts(fold.Get(states[2])))
			}
			return events, result, nil
		},
	}
}

// runOrders sends purchases and refunds through handles at once, and compares each answer with the rule on the exact log.
func runOrders(t *testing.T, c *client.Client, hasFold bool, handles ...*decide.Handle[ticketOrder, string]) {
	const callerCount, ordersPerCaller = 24, 12
	orders, outcomes := make([]ticketOrder, callerCount*ordersPerCaller), make([]decide.Outcome[string], callerCount*ordersPerCaller)
	errs := make([]error, len(orders))
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for i := caller * ordersPerCaller; i < (caller+1)*ordersPerCaller; i++ {
				orders[i] = ticketOrder{"customer:" + strconv.Itoa(rand.N(25)), []int64{1, 2, 3, -1}[rand.N(4)]}
				outcomes[i], errs[i] = handles[caller%len(handles)].DecideWithKey(t.Context(), []string{"", strconv.Itoa(i)}[i%2], orders[i])
			}
		})
	}
	callers.Wait()
	require.NoError(t, errors.Join(errs...))
	log, err := c.Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	commitCount := 0
	for i, outcome := range outcomes {
		compareTag := func(tag string) func(int64) bool {
			return func(threshold int64) bool {
				var sum int64
				for _, event := range log.Events[:outcome.DecidedAt] {
					if slices.Contains(event.Tags, tag) {
						sum += event.GetQuantity()
					}
				}
				return sum > threshold
			}
		}
		events, expected := decideOrder(orders[i], compareTag("show"), compareTag(orders[i].Customer))
		if hasFold {
			expected += strconv.FormatUint(outcome.DecidedAt, 10)
		}
		require.Equal(t, expected, outcome.Result)
		require.Equal(t, len(events) > 0, outcome.Committed)
		if outcome.Committed {
			commitCount++
			stored := log.Events[outcome.DecidedAt]
			require.Equal(t, orders[i], ticketOrder{stored.Tags[0], stored.GetQuantity()})
		}
	}
	require.Len(t, log.Events, commitCount)
	require.Less(t, commitCount, len(orders))
}

func TestTotalsGiveTheAnswersOfTheExactLog(t *testing.T) {
	store := tagstoretest.Start(t)
	var handles []*decide.Handle[ticketOrder, string]
	for range 3 {
		handles = append(handles, registerDecider(t, store.Connect(t), newOrderDecider(nil), trustingOptions))
	}
	runOrders(t, store.Client, false, handles...)
	for _, handle := range handles {
		require.Zero(t, handle.Stages().Intake.Count, "a decision on totals has entered the executor")
	}
}

func TestTotalsWithAContendedFoldEnterTheExecutor(t *testing.T) {
	for name, fold := range map[string]*decide.Fold[seatCounts]{"Clone": decide.NewFold(countSeat).WithClone(maps.Clone), "CachedEvents": decide.NewFold(countSeat)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := tagstoretest.Start(t)
			first, second := registerDecider(t, store.Client, newOrderDecider(fold), decide.Options{}), registerDecider(t, store.Connect(t), newOrderDecider(fold), trustingOptions)
			runOrders(t, store.Client, true, first, second)
			require.NotZero(t, first.Stages().Execution.Count+second.Stages().Execution.Count)
		})
	}
}

func TestTotalsWithAQuietFoldUseItsCachedState(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, c *client.Client, source stateSource) {
		fold := source.newFold(countSeat)
		handle := registerDecider(t, c, decide.Decider[string, int]{
			Name: "mixed",
			Query: func(string) []decide.Item {
				return []decide.Item{fold.Select("item"), soldTotal.Select("show"), fold.Select("item")}
			},
			Decide: func(seat string, states []decide.State) ([]dcb.Event, int, error) {
				count := sumCounts(fold.Get(states[2]))
				if !source.options.TrustsDecide {
					clear(fold.Get(states[0]))
					count += sumCounts(fold.Get(states[2]))
				}
				if soldTotal.CountExceeds(states[1], 0) {
					return nil, 0, nil
				}
				return newEvents(seat, nil), count, nil
			},
		}, source.options)
		if source.options.CacheEventBytes == 0 {
			sellAcrossConflicts(t, c, handle)
			require.EqualValues(t, 5, handle.Stats().ConflictCount)
		}
		_, err := handle.Decide(t.Context(), "invalid")
		requireFoldPanic(t, err, 0)
		position := appendSeat(t, c, "invalid")
		_, err = handle.DecideWithKey(t.Context(), "key", "A1")
		requireFoldPanic(t, err, position)
		require.Zero(t, handle.Stages().Intake.Count)
	})
}

func TestRepeatedKeyWithTotals(t *testing.T) {
	for _, fold := range []*decide.Fold[seatCounts]{nil, decide.NewFold(countSeat)} {
		c, decider := tagstoretest.Start(t).Client, newOrderDecider(fold)
		runCommand := func(key string, o ticketOrder) (decide.Outcome[string], error) {
			outcome, err := decide.RunCommand(t.Context(), c, decider, key, o)
			outcome.ExecutionCount = 0
			return outcome, err
		}
		// A plain append has no result, which a replay then computes on the totals before it.
		_, err := c.Append(t.Context(), dcb.AppendRequest{Events: ticketOrder{"bob", 4}.toEvents(), IdempotencyKey: "plain"})
		require.NoError(t, err)
		expected, err := runCommand("first", ticketOrder{"ann", 4})
		require.NoError(t, err)
		outcome, err := runCommand("first", ticketOrder{"ann", 4})
		require.NoError(t, err)
		require.Equal(t, expected, outcome)
		outcome, err = runCommand("first", ticketOrder{"ann", 1})
		require.Equal(t, dcb.CodeIdempotencyKeyReused, dcb.GetCode(err))
		require.Equal(t, expected, outcome)
		outcome, err = runCommand("plain", ticketOrder{"bob", 4})
		require.NoError(t, err)
		require.EqualValues(t, 1, outcome.FirstPosition)
		require.Regexp(t, "^ok0?$", outcome.Result)
	}
}

func TestRefusalOnTotalsStopsARunningCallWithItsKey(t *testing.T) {
	c, decider := tagstoretest.Start(t).Client, newOrderDecider(nil)
	_, err := decide.RunCommand(t.Context(), c, decider, "", ticketOrder{"ann", 4})
	require.NoError(t, err)
	interrupted := decider
	interrupted.Decide = func(o ticketOrder, states []decide.State) ([]dcb.Event, string, error) {
		refusal, err := decide.RunCommand(t.Context(), c, decider, "key", o)
		require.NoError(t, err)
		require.Equal(t, "customer limit", refusal.Result)
		_, err = decide.RunCommand(t.Context(), c, decider, "", ticketOrder{"ann", -4})
		require.NoError(t, err)
		return decider.Decide(o, states)
	}
	_, err = decide.RunCommand(t.Context(), c, interrupted, "key", ticketOrder{"ann", 1})
	require.Equal(t, dcb.CodeFenced, dcb.GetCode(err))
	outcome, err := decide.RunCommand(t.Context(), c, decider, "key", ticketOrder{"ann", 1})
	require.NoError(t, err)
	require.True(t, outcome.Committed)
}

func TestFaultyRuleOnTotalsGetsAClearErrorAndWritesNothing(t *testing.T) {
	c := tagstoretest.Start(t).Client
	appendQuantity := func(tag string, quantity int64) {
		_, err := c.Append(t.Context(), dcb.AppendRequest{Events: ticketOrder{tag, quantity}.toEvents()[:1]})
		require.NoError(t, err)
	}
	for _, test := range []struct {
		rule     func(state decide.State) int64
		code     dcb.Code
		expected string
	}{
		{func(decide.State) int64 { panic("invalid rule") }, dcb.CodeDeciderFailed, "invalid rule"},
		{func(state decide.State) int64 {
			for !soldTotal.IsBelow(state, -1) { //nolint:revive // The rule never ends.
			}
			return 1
		}, dcb.CodeDeciderFailed, "more than 1000000 times"},
		{func(state decide.State) (count int64) {
			for soldTotal.CountExceeds(state, count) {
				count++
			}
			appendQuantity("other", 1)
			return count
		}, dcb.CodeOverloaded, "has run 32 times"},
		{func(state decide.State) int64 {
			if soldTotal.IsBelow(state, 0) {
				return 1
			}
			return math.MaxInt64
		}, dcb.CodeInvalidArgument, "overflow the 64-bit quantity"},
	} {
		_, err := decide.RunCommand(t.Context(), c, decide.Decider[int, int]{
			Name:  "faulty",
			Query: func(int) []decide.Item { return []decide.Item{soldTotal.Select("show")} },
			Decide: func(_ int, states []decide.State) ([]dcb.Event, int, error) {
				return ticketOrder{"faulty", test.rule(states[0])}.toEvents(), 0, nil
			},
		}, "key", 0)
		require.Equal(t, test.code, dcb.GetCode(err), err)
		require.ErrorContains(t, err, test.expected)
	}
	page, err := c.Read(t.Context(), dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"faulty"}}}}})
	require.NoError(t, err)
	require.Empty(t, page.Events)
}

func TestStateOfATotalEndsWithItsRun(t *testing.T) {
	var retained decide.State
	decider := newOrderDecider(nil)
	decider.Decide = func(_ ticketOrder, states []decide.State) ([]dcb.Event, string, error) {
		retained = states[0]
		return nil, "", nil
	}
	_, err := decide.RunCommand(t.Context(), tagstoretest.Start(t).Client, decider, "", ticketOrder{"ann", 1})
	require.NoError(t, err)
	require.PanicsWithValue(t, "a total was compared after Decider.Decide had returned", func() { soldTotal.Exceeds(retained, 0) })
}

func TestCloseWaitsForAsynchronousDecisionsOnTotals(t *testing.T) {
	handle := registerDecider(t, tagstoretest.Start(t).Client, newOrderDecider(nil), decide.Options{})
	var answerCount atomic.Int64
	for customer := range 50 {
		handle.DecideAsync(t.Context(), "", ticketOrder{strconv.Itoa(customer), 2}, func(_ decide.Outcome[string], err error) {
			if err == nil || errors.Is(err, decide.ErrClosed) {
				answerCount.Add(1)
			}
		})
	}
	handle.Close()
	require.EqualValues(t, 50, answerCount.Load())
	_, err := handle.Decide(t.Context(), ticketOrder{"ann", 1})
	require.ErrorIs(t, err, decide.ErrClosed)
}

func TestCloseEndsDecisionsOnTotalsDuringAnOutage(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	c, err := client.Connect(t.Context(), client.Config{Endpoints: cluster.GRPCEndpoints(), RetryTimeout: time.Hour})
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.Close() })
	require.NoError(t, cluster.KillNode(0))
	var closings sync.WaitGroup
	errs := make([]error, 2)
	for i, fold := range []*decide.Fold[seatCounts]{nil, decide.NewFold(countSeat)} {
		handle := registerDecider(t, c, newOrderDecider(fold), decide.Options{})
		handle.DecideAsync(t.Context(), "", ticketOrder{"ann", 1}, func(_ decide.Outcome[string], err error) { errs[i] = err })
		closings.Go(handle.Close)
	}
	closings.Wait()
	for _, err := range errs {
		require.ErrorIs(t, err, decide.ErrClosed)
	}
}

func TestCanceledDecisionOnTotalsWritesNothing(t *testing.T) {
	c := tagstoretest.Start(t).Client
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, fold := range []*decide.Fold[seatCounts]{nil, decide.NewFold(countSeat)} {
		_, err := decide.RunCommand(ctx, c, newOrderDecider(fold), "key", ticketOrder{"ann", 1})
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, dcb.CodeUnavailable, dcb.GetCode(err))
	}
}

func TestCheckRulesComparesExactTotals(t *testing.T) {
	decider := newOrderDecider(nil)
	var results []string
	recording := decider
	recording.Decide = func(o ticketOrder, states []decide.State) ([]dcb.Event, string, error) {
		events, result, err := decider.Decide(o, states)
		results = append(results, result)
		return events, result, err
	}
	require.NoError(t, decidetest.CheckRules(recording, decide.Options{}, ticketOrder{"bob", 55}.toEvents(), ticketOrder{"ann", 4}, ticketOrder{"ann", 1}, ticketOrder{"eve", 2}))
	require.Equal(t, []string{"ok", "customer limit", "sold out"}, results[:3])
}
