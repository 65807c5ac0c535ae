package decide_test

import (
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

const (
	initialSeatCount, saleCount = 2000, 600
	// rareSeat selects the rare path of a rule, late in a burst.
	rareSeat = initialSeatCount + saleCount - 50
)

// sellSeatsInBurst passes each outcome of a burst on a large state to checkOutcome, after the last has arrived.
func sellSeatsInBurst[S, Result any](
	t *testing.T, apply func(S, *dcb.Event) S, getResult func(seat int, state S) Result, checkOutcome func(seat int, outcome decide.Outcome[Result], err error),
) decide.Stats {
	t.Parallel()
	c := tagstoretest.Start(t).Client
	appendSeats(t, c, initialSeatCount)
	handle := registerRule(t, c, decide.NewFold(apply), func(seat int, state S) ([]dcb.Event, Result) {
		return newEvents(strconv.Itoa(seat), nil), getResult(seat, state)
	})
	var calls sync.WaitGroup
	calls.Add(saleCount)
	outcomes, errs := make([]decide.Outcome[Result], saleCount), make([]error, saleCount)
	for i := range saleCount {
		handle.DecideAsync(t.Context(), "", initialSeatCount+i, func(outcome decide.Outcome[Result], err error) {
			outcomes[i], errs[i] = outcome, err
			calls.Done()
		})
	}
	calls.Wait()
	for i := range saleCount {
		checkOutcome(initialSeatCount+i, outcomes[i], errs[i])
	}
	return handle.Stats()
}

func requireEventCount(t *testing.T) func(int, decide.Outcome[int], error) {
	return func(_ int, outcome decide.Outcome[int], err error) {
		require.NoError(t, err)
		require.EqualValues(t, outcome.DecidedAt, outcome.Result)
	}
}

func TestRareWriteToLargeMapAffectsNoAnswer(t *testing.T) {
	stats := sellSeatsInBurst(t, countSeat, func(seat int, seats seatCounts) int {
		if seat == rareSeat {
			defer func() { seats["7"]++ }()
		}
		return len(seats) + seats["7"] - 1
	}, requireEventCount(t))
	require.NotZero(t, stats.RebuiltStateCount)
}

// seatGraph has pointers and cycles, and so no exact copy.
type seatGraph struct {
	seats map[string]*linkedSeat
	first *linkedSeat
}

type linkedSeat struct {
	graph      *seatGraph
	eventCount int
}

func linkSeat(graph *seatGraph, event *dcb.Event) *seatGraph {
	if graph == nil {
		graph = &seatGraph{seats: map[string]*linkedSeat{}}
	}
	graph.seats[string(event.Data)] = &linkedSeat{graph: graph}
	graph.first = graph.seats["0"]
	graph.first.eventCount++
	return graph
}

func TestRareWriteToLargeGraphAffectsNoAnswer(t *testing.T) {
	sellSeatsInBurst(t, linkSeat, func(seat int, graph *seatGraph) int {
		if seat == rareSeat {
			defer func() { graph.seats["0"].eventCount = 0 }()
		}
		return graph.first.eventCount
	}, requireEventCount(t))
}

func TestUnmodifiedLargeGraphIsNotRebuilt(t *testing.T) {
	stats := sellSeatsInBurst(t, linkSeat, func(_ int, graph *seatGraph) int { return graph.first.eventCount }, requireEventCount(t))
	require.Zero(t, stats.RebuiltStateCount)
}

func TestReturnedLargeStateIsNotModifiedLater(t *testing.T) {
	sellSeatsInBurst(t, countSeat, func(seat int, seats seatCounts) *seatsError {
		if seat == rareSeat {
			return &seatsError{seats}
		}
		return nil
	}, func(seat int, outcome decide.Outcome[*seatsError], err error) {
		require.NoError(t, err)
		if seat == rareSeat {
			require.EqualValues(t, outcome.DecidedAt, sumCounts(outcome.Result.seats))
		}
	})
}

func TestFoldPanicOnLargeStateIsNoFinding(t *testing.T) {
	stats := sellSeatsInBurst(t, func(seats seatCounts, event *dcb.Event) seatCounts {
		if seats = countSeat(seats, event); string(event.Data) == strconv.Itoa(rareSeat) {
			panic("invalid seat")
		}
		return seats
	}, func(_ int, seats seatCounts) int { return len(seats) }, func(seat int, outcome decide.Outcome[int], err error) {
		if seat == rareSeat {
			assert.ErrorAs(t, err, new(*decide.PanicError))
		} else {
			requireEventCount(t)(seat, outcome, err)
		}
	})
	require.Zero(t, stats.RebuiltStateCount)
}
