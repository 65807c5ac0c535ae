package decide_test

import (
	"fmt"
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
	c := tagstoretest.Start(t).Client
	for _, data := range []string{"announced", "opened", "A1"} {
		_, err := c.Append(t.Context(), dcb.AppendRequest{Events: newEvents(data, nil)})
		require.NoError(t, err)
	}
	_, err := registerRule(t, c, fold, func(string, show) ([]dcb.Event, bool) { return nil, true }).Decide(t.Context(), "")
	if err == nil {
		err = fmt.Errorf("no error, although the fold changed the shared layout to %v", layout)
	} else if dcb.GetCode(err) == dcb.CodeInvalidArgument {
		err = nil
	}
	knownbug.Expect(t, "changed the shared layout to map[A1:1]", err)
}
