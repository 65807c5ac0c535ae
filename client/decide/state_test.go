package decide_test

import (
	"bytes"
	"log/slog"
	"maps"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

type seatCounts map[string]int

// countSeat updates its map in place. It panics after counting the seat "invalid".
func countSeat(seats seatCounts, event *dcb.Event) seatCounts {
	if seats == nil {
		seats = seatCounts{}
	}
	if seats[string(event.Data)]++; string(event.Data) == "invalid" {
		panic("invalid seat")
	}
	return seats
}

func sumCounts(seats seatCounts) (sum int) {
	for _, count := range seats {
		sum += count
	}
	return sum
}

// stateSource is a way in which a decision gets a state with references.
type stateSource struct {
	hasClone bool
	options  decide.Options
}

var stateSources = map[string]stateSource{
	"Clone":                {hasClone: true},
	"CachedEvents":         {},
	"FewCachedEvents":      {options: decide.Options{CacheEventBytes: 4 << 10}},
	"NoCachedEvents":       {options: decide.Options{CacheEventBytes: 1}},
	"TrustsDecide":         {options: decide.Options{TrustsDecide: true}},
	"TrustsDecideAndClone": {hasClone: true, options: decide.Options{TrustsDecide: true}},
	"TrustsDecideNoEvents": {options: decide.Options{TrustsDecide: true, CacheEventBytes: 1}},
}

func runWithEachSource(t *testing.T, test func(t *testing.T, c *client.Client, source stateSource)) {
	for name, source := range stateSources {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source.options.Logger = slog.New(slog.DiscardHandler)
			test(t, tagstoretest.Start(t).Client, source)
		})
	}
}

func newRuleDecider[Command, State, Result any](fold *decide.Fold[State], rule func(Command, State) ([]dcb.Event, Result)) decide.Decider[Command, Result] {
	return decide.Decider[Command, Result]{
		Name: "rule", Version: "1", CopiesPointers: true,
		Query: func(Command) []decide.Item { return []decide.Item{fold.Select("item")} },
		Decide: func(command Command, states []decide.State) ([]dcb.Event, Result, error) {
			events, result := rule(command, fold.Get(states[0]))
			return events, result, nil
		},
	}
}

func registerDecider[Command, Result any](t testing.TB, c *client.Client, decider decide.Decider[Command, Result], options decide.Options) *decide.Handle[Command, Result] {
	handle, err := decide.Register(c, decider, options)
	require.NoError(t, err)
	t.Cleanup(handle.Close)
	return handle
}

func (s stateSource) newFold(apply func(seatCounts, *dcb.Event) seatCounts) *decide.Fold[seatCounts] {
	if s.hasClone {
		return decide.NewFold(apply).WithClone(maps.Clone)
	}
	return decide.NewFold(apply)
}

// registerSale registers a rule that sells a seat and returns the number of earlier events. It clears its state if it may.
func (s stateSource) registerSale(t *testing.T, c *client.Client, apply func(seatCounts, *dcb.Event) seatCounts) *decide.Handle[string, int] {
	return registerDecider(t, c, newRuleDecider(s.newFold(apply), func(seat string, seats seatCounts) ([]dcb.Event, int) {
		if !s.options.TrustsDecide {
			defer clear(seats)
		}
		return newEvents(seat, nil), sumCounts(seats)
	}), s.options)
}

func appendSeat(t *testing.T, c *client.Client, seat string) (position uint64) {
	result, err := c.Append(t.Context(), dcb.AppendRequest{Events: newEvents(seat, nil)})
	require.NoError(t, err)
	return result.LastPosition
}

// sellAcrossConflicts requires that each of 30 decisions sees all earlier events, though another writer appends 5 between them.
func sellAcrossConflicts(t *testing.T, c *client.Client, handle *decide.Handle[string, int]) {
	for seat := range 35 {
		if seat%7 == 5 {
			appendSeat(t, c, "0")
			continue
		}
		outcome, err := handle.Decide(t.Context(), strconv.Itoa(seat))
		require.NoError(t, err)
		require.Equal(t, seat, outcome.Result)
	}
	require.NotZero(t, handle.Stats().ConflictCount)
}

func TestMapThatIsUpdatedInPlaceIsExactAfterConflicts(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, c *client.Client, source stateSource) {
		var callCount atomic.Int64
		handle := source.registerSale(t, c, func(seats seatCounts, event *dcb.Event) seatCounts {
			callCount.Add(1)
			return countSeat(seats, event)
		})
		sellAcrossConflicts(t, c, handle)
		switch refoldCount := handle.Stats().RebuiltStateCount; {
		case source.hasClone:
			require.Zero(t, refoldCount)
			require.Less(t, callCount.Load(), int64(3*35), "each event is folded into two copies")
		case source.options.TrustsDecide:
			require.Less(t, refoldCount, uint64(15), "only a failed append needs a refold")
		default:
			require.Greater(t, refoldCount, uint64(25))
		}
	})
}

func TestChainedDecisionsSeeExactStates(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, c *client.Client, source stateSource) {
		const saleCount = 100
		handle := source.registerSale(t, c, countSeat)
		var calls sync.WaitGroup
		calls.Add(saleCount)
		outcomes, errs := make([]decide.Outcome[int], saleCount), make([]error, saleCount)
		for i := range saleCount {
			handle.DecideAsync(t.Context(), "", strconv.Itoa(i), func(outcome decide.Outcome[int], err error) {
				outcomes[i], errs[i] = outcome, err
				calls.Done()
			})
			if i%25 == 20 {
				appendSeat(t, c, "foreign")
			}
		}
		calls.Wait()
		for i, outcome := range outcomes {
			require.NoError(t, errs[i])
			require.EqualValues(t, outcome.DecidedAt, outcome.Result)
		}
	})
}

type lockedCounter struct {
	mutex sync.Mutex
	count int
}

func (c *lockedCounter) incrementCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.count++
	return c.count - 1
}

// sellWithState runs sellAcrossConflicts with a rule that gets the number of events from a state that is not the initial one.
func sellWithState[S any](t *testing.T, apply func(S, *dcb.Event) S, countEvents func(S) int) {
	c := tagstoretest.Start(t).Client
	sellAcrossConflicts(t, c, registerDecider(t, c, newRuleDecider(decide.NewFold(apply), func(seat string, state S) ([]dcb.Event, int) {
		if seat == "0" {
			return newEvents(seat, nil), 0
		}
		return newEvents(seat, nil), countEvents(state)
	}), decide.Options{}))
}

func TestDecideMayModifyAnyState(t *testing.T) {
	t.Run("Closure", func(t *testing.T) {
		sellWithState(t, func(incrementCount func() int, _ *dcb.Event) func() int {
			if incrementCount == nil {
				incrementCount = new(lockedCounter).incrementCount
			}
			incrementCount()
			return incrementCount
		}, func(incrementCount func() int) int { return incrementCount() })
	})
	t.Run("Channel", func(t *testing.T) {
		sellWithState(t, func(tokens chan bool, _ *dcb.Event) chan bool {
			if tokens == nil {
				tokens = make(chan bool, 100)
			}
			tokens <- true
			return tokens
		}, func(tokens chan bool) int {
			tokens <- true
			return len(tokens) - 1
		})
	})
	t.Run("RetainedEventData", func(t *testing.T) {
		sellWithState(t, func(counter []byte, event *dcb.Event) []byte {
			if counter == nil {
				counter = event.Data
			}
			counter[0]++
			return counter
		}, func(counter []byte) int {
			counter[0]++
			return int(counter[0]-'0') - 1
		})
	})
}

type seatsError struct{ seats seatCounts }

func (*seatsError) Error() string { return "refused" }

func TestReturnedStateIsNotModifiedLater(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, c *client.Client, source stateSource) {
		fold := source.newFold(countSeat)
		handle := registerDecider(t, c, decide.Decider[bool, seatCounts]{
			Name:  "report",
			Query: func(bool) []decide.Item { return []decide.Item{fold.Select("item")} },
			Decide: func(sells bool, states []decide.State) ([]dcb.Event, seatCounts, error) {
				if sells {
					return newEvents("A1", nil), fold.Get(states[0]), nil
				}
				return nil, nil, &seatsError{fold.Get(states[0])}
			},
		}, source.options)
		var results []seatCounts
		var refusal *seatsError
		for _, sells := range []bool{true, true, false, true, true} {
			if outcome, err := handle.Decide(t.Context(), sells); sells {
				require.NoError(t, err)
				results = append(results, outcome.Result)
			} else {
				require.ErrorAs(t, err, &refusal)
			}
		}
		require.Equal(t, []seatCounts{nil, {"A1": 1}, {"A1": 2}, {"A1": 3}}, results)
		if !source.options.TrustsDecide {
			require.Equal(t, seatCounts{"A1": 2}, refusal.seats)
		}
	})
}

func TestRepeatedItemHasOneState(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, c *client.Client, source stateSource) {
		fold := source.newFold(countSeat)
		sellAcrossConflicts(t, c, registerDecider(t, c, decide.Decider[string, int]{
			Name:  "repeated",
			Query: func(string) []decide.Item { return []decide.Item{fold.Select("item"), fold.Select("item")} },
			Decide: func(seat string, states []decide.State) ([]dcb.Event, int, error) {
				count := sumCounts(fold.Get(states[1]))
				if !source.options.TrustsDecide {
					clear(fold.Get(states[0]))
					count += sumCounts(fold.Get(states[1]))
				}
				return newEvents(seat, nil), count, nil
			},
		}, source.options))
	})
}

func TestSlowRefoldIsLoggedOnceWithBothRecommendations(t *testing.T) {
	c := tagstoretest.Start(t).Client
	appendSeats(t, c, 2000)
	for name, source := range stateSources {
		var log bytes.Buffer
		source.options.Logger = slog.New(slog.NewTextHandler(&log, nil))
		handle := source.registerSale(t, c, countSeat)
		for range 3 {
			_, err := handle.Decide(t.Context(), "A1")
			require.NoError(t, err)
		}
		handle.Close()
		if source.hasClone {
			require.Empty(t, log.String(), name)
		} else if !source.options.TrustsDecide {
			require.Equal(t, 1, strings.Count(log.String(), "\n"), name)
			require.Regexp(t, "Fold.WithClone.*Options.TrustsDecide", log.String(), name)
		}
	}
}

func requireFoldPanic(t *testing.T, err error, position uint64) {
	t.Helper()
	var failure *decide.PanicError
	require.ErrorAs(t, err, &failure)
	require.Equal(t, dcb.CodeDeciderFailed, dcb.GetCode(err))
	require.Equal(t, "invalid seat", failure.Value)
	require.Equal(t, position, dcb.ConvertError(err).Position)
	if position != 0 {
		require.ErrorContains(t, err, "the Changed event at position "+strconv.FormatUint(position, 10))
	}
}

func TestFoldPanicNamesThePositionOfAStoredEvent(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, c *client.Client, source stateSource) {
		warm := source.registerSale(t, c, countSeat)
		for range 3 {
			_, err := warm.Decide(t.Context(), "A1")
			require.NoError(t, err)
		}
		position := appendSeat(t, c, "invalid")
		appendSeat(t, c, "A2")
		counts := decide.NewFold(func(count int, event *dcb.Event) int { return count + len(countSeat(nil, event)) })
		byValue := registerRule(t, c, counts, func(seat string, count int) ([]dcb.Event, int) { return newEvents(seat, nil), count })
		for _, handle := range []*decide.Handle[string, int]{warm, source.registerSale(t, c, countSeat), byValue} {
			for _, key := range []string{"", "order", "", "order"} {
				outcome, err := handle.DecideWithKey(t.Context(), key, "A3")
				requireFoldPanic(t, err, position)
				require.False(t, outcome.Committed)
			}
		}
	})
}

func TestFoldPanicOnAnEventOfTheCommandLeavesNoTrace(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, c *client.Client, source stateSource) {
		handle := source.registerSale(t, c, countSeat)
		for expected := range 4 {
			outcome, err := handle.Decide(t.Context(), "A1")
			require.NoError(t, err)
			require.Equal(t, expected, outcome.Result)
			_, err = handle.Decide(t.Context(), "invalid")
			requireFoldPanic(t, err, 0)
		}
	})
}

func TestFoldPanicOnAnUncommittedEventFailsNoOtherCommand(t *testing.T) {
	c := tagstoretest.Start(t).Client
	decider := newRuleDecider(decide.NewFold(countSeat), func(seat string, seats seatCounts) ([]dcb.Event, int) {
		return newEvents(seat, nil), sumCounts(seats)
	})
	decider.Limits = func(seat string) []dcb.Limit {
		if seat != "invalid" {
			return nil
		}
		return []dcb.Limit{{Item: dcb.QueryItem{Tags: []string{"item"}}, MaxCount: new(uint64(0))}}
	}
	handle := registerDecider(t, c, decider, decide.Options{CacheEventBytes: 1, Logger: slog.New(slog.DiscardHandler)})
	seats := []string{"A1", "invalid", "A2", "A3"}
	errs := make([]error, len(seats))
	var calls sync.WaitGroup
	calls.Add(len(seats))
	for i, seat := range seats {
		handle.DecideAsync(t.Context(), "", seat, func(_ decide.Outcome[int], err error) {
			errs[i] = err
			calls.Done()
		})
	}
	calls.Wait()
	for i, seat := range seats {
		require.Equal(t, seat == "invalid", errs[i] != nil, "seat %s: %v", seat, errs[i])
	}
}

// The events of each item fit into the cache, but not those of both.
func TestItemsThatEvictEachOtherAreDecided(t *testing.T) {
	c, fold := tagstoretest.Start(t).Client, decide.NewFold(countSeat)
	handle := registerDecider(t, c, decide.Decider[string, int]{
		Name:  "pair",
		Query: func(string) []decide.Item { return []decide.Item{fold.Select("first"), fold.Select("second")} },
		Decide: func(seat string, states []decide.State) ([]dcb.Event, int, error) {
			defer clear(fold.Get(states[0]))
			event := dcb.Event{Type: "Changed", Tags: []string{"first", "second"}, Data: []byte(seat)}
			return []dcb.Event{event}, sumCounts(fold.Get(states[0])) + sumCounts(fold.Get(states[1])), nil
		},
	}, decide.Options{CacheEventBytes: 4 << 10, Logger: slog.New(slog.DiscardHandler)})
	for index := range 16 {
		outcome, err := handle.Decide(t.Context(), "A1")
		require.NoError(t, err)
		require.Equal(t, 2*index, outcome.Result)
	}
}

func modifyEvent(event *dcb.Event) {
	event.Data[0], event.Tags[0], event.Metadata["trace"], *event.Quantity = 'X', "other", "other", 9
	event.Type, event.Data = "Other", event.Data[1:]
}

func requireUnchangedEvents[S any](t *testing.T, apply func(S, *dcb.Event) S) {
	c := tagstoretest.Start(t).Client
	expected := dcb.Event{Type: "Changed", Tags: []string{"item"}, Data: []byte("A1"), Metadata: map[string]string{"trace": "1"}, Quantity: new(int64(2))}
	handle := registerRule(t, c, decide.NewFold(apply), func(string, S) ([]dcb.Event, bool) { return []dcb.Event{expected}, true })
	_, err := handle.Decide(t.Context(), "")
	require.NoError(t, err)
	page, err := c.Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	require.Equal(t, expected, page.Events[0].Event)
}

func TestFoldThatModifiesItsEventChangesNoStoredEvent(t *testing.T) {
	requireUnchangedEvents(t, func(count int, event *dcb.Event) int { modifyEvent(event); return count + 1 })
	requireUnchangedEvents(t, func(_ string, event *dcb.Event) string { modifyEvent(event); return event.Type })
}

func TestPanicOfACloneFunctionFailsTheCommand(t *testing.T) {
	c := tagstoretest.Start(t).Client
	appendSeat(t, c, "A1")
	fold := decide.NewFold(countSeat).WithClone(func(seatCounts) seatCounts { panic("invalid clone") })
	handle := registerRule(t, c, fold, func(seat string, _ seatCounts) ([]dcb.Event, bool) { return newEvents(seat, nil), true })
	_, err := handle.Decide(t.Context(), "A2")
	require.Equal(t, dcb.CodeDeciderFailed, dcb.GetCode(err))
	require.ErrorContains(t, err, "invalid clone")
}
