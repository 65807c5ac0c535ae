package decide_test

import (
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

type seatCounts map[string]int

func countSeat(seats seatCounts, event *dcb.Event) seatCounts {
	if seats == nil {
		seats = seatCounts{}
	}
	seats[string(event.Data)]++
	return seats
}

func sumCounts(seats seatCounts) (sum int) {
	for _, count := range seats {
		sum += count
	}
	return sum
}

// sellAcrossConflicts requires that each of 30 decisions sees all earlier events, though another writer makes 5 of them conflict.
func sellAcrossConflicts[S any](t *testing.T, apply func(S, *dcb.Event) S, countEvents func(S) int) decide.Stats {
	c := tagstoretest.Start(t).Client
	handle := registerRule(t, c, decide.NewFold(apply), func(seat int, state S) ([]dcb.Event, int) {
		return newEvents(strconv.Itoa(seat), nil), countEvents(state)
	})
	for seat := range 35 {
		if seat%7 == 5 {
			_, err := c.Append(t.Context(), dcb.AppendRequest{Events: newEvents("0", nil)})
			require.NoError(t, err)
			continue
		}
		outcome, err := handle.Decide(t.Context(), seat)
		require.NoError(t, err)
		require.Equal(t, seat, outcome.Result)
	}
	require.NotZero(t, handle.Stats().ConflictCount)
	return handle.Stats()
}

func TestFoldModifiesStateInPlace(t *testing.T) {
	var callCount atomic.Int64
	stats := sellAcrossConflicts(t, func(seats seatCounts, event *dcb.Event) seatCounts {
		callCount.Add(1)
		return countSeat(seats, event)
	}, sumCounts)
	require.Zero(t, stats.RebuiltStateCount)
	require.Less(t, callCount.Load(), int64(3*35), "each event is folded into two copies")
}

func TestStateWithoutExactCopyIsRefolded(t *testing.T) {
	type aliased struct{ written, read seatCounts }
	stats := sellAcrossConflicts(t, func(state aliased, event *dcb.Event) aliased {
		if state.written == nil {
			state.written = seatCounts{}
			state.read = state.written
		}
		countSeat(state.written, event)
		return state
	}, func(state aliased) int { return sumCounts(state.read) })
	require.NotZero(t, stats.RebuiltStateCount)
}

func TestStateThatDecideModifiesIsReplaced(t *testing.T) {
	stats := sellAcrossConflicts(t, countSeat, func(seats seatCounts) int {
		defer clear(seats)
		return sumCounts(seats)
	})
	require.NotZero(t, stats.RebuiltStateCount)
}

func TestFoldModifiesRetainedEventData(t *testing.T) {
	sellAcrossConflicts(t, func(counter []byte, event *dcb.Event) []byte {
		if counter == nil {
			counter = event.Data
		}
		counter[0]++
		return counter
	}, func(counter []byte) int {
		if counter == nil {
			return 0
		}
		return int(counter[0] - '0')
	})
}

type seatsError struct{ seats seatCounts }

func (*seatsError) Error() string { return "refused" }

func TestReturnedStateIsNotModifiedLater(t *testing.T) {
	handle := registerRule(t, tagstoretest.Start(t).Client, decide.NewFold(countSeat), func(sells bool, seats seatCounts) ([]dcb.Event, error) {
		if sells {
			return newEvents("A1", nil), nil
		}
		return nil, &seatsError{seats}
	})
	var refusal *seatsError
	for _, sells := range []bool{true, true, false, true} {
		outcome, err := handle.Decide(t.Context(), sells)
		require.NoError(t, err)
		if !sells {
			require.ErrorAs(t, outcome.Result, &refusal)
		}
	}
	require.Equal(t, seatCounts{"A1": 2}, refusal.seats)
}

func TestFoldThatModifiesSharedInitialStateFails(t *testing.T) {
	initial := seatCounts{}
	fold := decide.NewFold(func(seats seatCounts, event *dcb.Event) seatCounts {
		if seats == nil {
			seats = initial
		}
		return countSeat(seats, event)
	})
	c := tagstoretest.Start(t).Client
	handle := registerRule(t, c, fold, func(seat string, _ seatCounts) ([]dcb.Event, bool) { return newEvents(seat, nil), true })
	_, err := handle.Decide(t.Context(), "A1")
	require.ErrorContains(t, err, "modifies memory that the states of different items share")
	page, err := c.Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	require.Empty(t, page.Events)
}

func TestFoldPanicAfterModificationLeavesNoTrace(t *testing.T) {
	fold := decide.NewFold(func(seats seatCounts, event *dcb.Event) seatCounts {
		if seats = countSeat(seats, event); string(event.Data) == "invalid" {
			panic("invalid seat")
		}
		return seats
	})
	handle := registerRule(t, tagstoretest.Start(t).Client, fold, func(seat string, seats seatCounts) ([]dcb.Event, int) {
		return newEvents(seat, nil), sumCounts(seats)
	})
	for expected := range 4 {
		outcome, err := handle.Decide(t.Context(), "A1")
		require.NoError(t, err)
		require.Equal(t, expected, outcome.Result)
		_, err = handle.Decide(t.Context(), "invalid")
		require.ErrorAs(t, err, new(*decide.PanicError))
	}
}
