package decide_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestMutexThatAnotherGoroutineHoldsDoesNotFailAFold(t *testing.T) {
	type venue struct {
		mutex       sync.RWMutex
		lookupCount int
	}
	type show struct {
		venue *venue
		seats seatCounts
	}
	shared := new(venue)
	fold := decide.NewFold(func(state show, event *dcb.Event) show { return show{shared, countSeat(state.seats, event)} })
	handle := registerRule(t, tagstoretest.Start(t).Client, fold, func(seat string, state show) ([]dcb.Event, int) {
		return newEvents(seat, nil), sumCounts(state.seats)
	})
	requireCount := func(expected int) {
		outcome, err := handle.Decide(t.Context(), "A1")
		require.NoError(t, err)
		require.Equal(t, expected, outcome.Result)
	}
	requireCount(0)
	shared.mutex.RLock()
	requireCount(1)
	shared.mutex.RUnlock()
	shared.mutex.Lock()
	shared.lookupCount++
	shared.mutex.Unlock()
	requireCount(2)
}
