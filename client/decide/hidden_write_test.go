package decide_test

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

// Each decision writes the entry that the fold of the next event overwrites, so the state is right again at the end of most batches.
func TestOverwrittenWriteToLargeMapAffectsNoAnswer(t *testing.T) {
	sellSeatsInBurst(t, func(seats seatCounts, event *dcb.Event) seatCounts {
		seats = countSeat(seats, event)
		seat, _ := strconv.Atoi(string(event.Data))
		delete(seats, "held for "+strconv.Itoa(seat))
		return seats
	}, func(seat int, seats seatCounts) int {
		if seat == rareSeat {
			defer func() { seats["held for "+strconv.Itoa(seat+1)] = 1 }()
		}
		return len(seats)
	}, requireEventCount(t))
}

// requireExactCounts runs a Decide that reads a count with incrementCount, which also modifies the state.
func requireExactCounts[S any](t *testing.T, apply func(S, *dcb.Event) S, incrementCount func(S) int) decide.Stats {
	handle := registerRule(t, tagstoretest.Start(t).Client, decide.NewFold(apply), func(isFirst bool, state S) ([]dcb.Event, int) {
		if isFirst {
			return newEvents("", nil), 0
		}
		return newEvents("", nil), incrementCount(state)
	})
	for expected := range 8 {
		outcome, err := handle.Decide(t.Context(), expected == 0)
		require.NoError(t, err)
		require.Equal(t, expected, outcome.Result)
	}
	return handle.Stats()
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

func TestWriteToUnscannedMemoryAffectsNoAnswer(t *testing.T) {
	t.Run("Mutex", func(t *testing.T) {
		requireExactCounts(t, func(counter *lockedCounter, _ *dcb.Event) *lockedCounter {
			if counter == nil {
				counter = new(lockedCounter)
			}
			counter.incrementCount()
			return counter
		}, (*lockedCounter).incrementCount)
	})
	t.Run("Closure", func(t *testing.T) {
		requireExactCounts(t, func(incrementCount func() int, _ *dcb.Event) func() int {
			if incrementCount == nil {
				incrementCount = new(lockedCounter).incrementCount
			}
			incrementCount()
			return incrementCount
		}, func(incrementCount func() int) int { return incrementCount() })
	})
	t.Run("Channel", func(t *testing.T) {
		requireExactCounts(t, func(tokens chan bool, _ *dcb.Event) chan bool {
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
}

func TestPlainFunctionsAndMessagesInAStateNeedNoRefold(t *testing.T) {
	type state struct {
		format func(int) string
		count  *wrapperspb.Int64Value
	}
	stats := requireExactCounts(t, func(previous state, _ *dcb.Event) state {
		return state{strconv.Itoa, proto.CloneOf(wrapperspb.Int64(previous.count.GetValue() + 1))}
	}, func(current state) int { return int(current.count.GetValue()) })
	require.Zero(t, stats.RebuiltStateCount)
}

// The state has no map before its second event, so the check for shared memory cannot start from the first.
func TestCheckOfSharedMemoryFoldsOnlyInTheOrderOfTheLog(t *testing.T) {
	type show struct {
		isOpen bool
		seats  seatCounts
	}
	var earlySaleCount atomic.Int64
	fold := decide.NewFold(func(state show, event *dcb.Event) show {
		if string(event.Data) == "open" {
			return show{isOpen: true}
		}
		if !state.isOpen {
			earlySaleCount.Add(1)
		}
		return show{state.isOpen, countSeat(state.seats, event)}
	})
	handle := registerRule(t, tagstoretest.Start(t).Client, fold, func(data string, _ show) ([]dcb.Event, bool) { return newEvents(data, nil), true })
	for _, data := range []string{"open", "A1", "A2"} {
		_, err := handle.Decide(t.Context(), data)
		require.NoError(t, err)
	}
	require.Zero(t, earlySaleCount.Load())
}

func TestStateWithAMutexIsScannedUnderItsLock(t *testing.T) {
	stats := requireExactCounts(t, func(counter *lockedCounter, _ *dcb.Event) *lockedCounter {
		if counter == nil {
			counter = new(lockedCounter)
		}
		counter.incrementCount()
		return counter
	}, func(counter *lockedCounter) int {
		counter.mutex.Lock()
		defer counter.mutex.Unlock()
		return counter.count
	})
	require.Zero(t, stats.RebuiltStateCount)
}
