package decide_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
	"github.com/wildgate/tagstore/tagstoretest"
)

// See journal/bug-decide-shared-memory-escapes-check.md.
func TestFoldThatModifiesSharedMemoryOfALaterEventFails(t *testing.T) {
	type show struct {
		artists []string
		seats   seatCounts
	}
	layout := seatCounts{}
	fold := decide.NewFold(func(state show, event *dcb.Event) show {
		switch string(event.Data) {
		case "announced":
			return show{artists: make([]string, 1)}
		case "opened":
			return show{state.artists, layout}
		}
		return show{state.artists, countSeat(state.seats, event)}
	})
	expectUnnoticedWrite(t, fold, layout, "announced", "opened", "A1")
}

func TestFoldThatModifiesASharedObjectWithAMutexFails(t *testing.T) {
	type venue struct {
		mutex sync.Mutex
		seats seatCounts
	}
	shared := &venue{seats: seatCounts{}}
	fold := decide.NewFold(func(_ *venue, event *dcb.Event) *venue {
		shared.mutex.Lock()
		defer shared.mutex.Unlock()
		countSeat(shared.seats, event)
		return shared
	})
	expectUnnoticedWrite(t, fold, shared.seats, "A1")
}

// expectUnnoticedWrite folds one event per element of payloads. fold modifies layout, so the command should fail.
func expectUnnoticedWrite[State any](t *testing.T, fold *decide.Fold[State], layout seatCounts, payloads ...string) {
	c := tagstoretest.Start(t).Client
	for _, data := range payloads {
		_, err := c.Append(t.Context(), dcb.AppendRequest{Events: newEvents(data, nil)})
		require.NoError(t, err)
	}
	_, err := registerRule(t, c, fold, func(string, State) ([]dcb.Event, bool) { return nil, true }).Decide(t.Context(), "")
	if err == nil {
		err = fmt.Errorf("no error, although the fold changed the shared layout to %v", layout)
	} else if dcb.GetCode(err) == dcb.CodeInvalidArgument {
		err = nil
	}
	knownbug.Expect(t, "changed the shared layout to map[A1:", err)
}
