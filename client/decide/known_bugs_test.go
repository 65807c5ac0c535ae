package decide_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
	"github.com/wildgate/tagstore/tagstoretest"
)

// See journal/bug-decide-foreign-settings.md.
func TestKnownBugSettingThatVersionOmitsOversells(t *testing.T) {
	t.Parallel()
	store := tagstoretest.Start(t)
	sold := decide.NewFold(func(sum int64, event *dcb.Event) int64 { return sum + event.GetQuantity() })
	unbounded := registerBoxOffice(t, store.Connect(t), sold, unlimited, trustingOptions)
	bounded := registerBoxOffice(t, store.Connect(t), sold, 1, trustingOptions)
	var checkError error
	for show := 0; checkError == nil && bounded.Stages().Transit.Count < 5; show++ {
		command := sale{fmt.Sprint("show", show), "Sold", 1}
		_, err := unbounded.Decide(t.Context(), command)
		require.NoError(t, err)
		outcome, err := bounded.Decide(t.Context(), command)
		require.NoError(t, err)
		if outcome.Committed {
			checkError = fmt.Errorf("the process with the capacity 1 has sold a second seat of %s", command.Show)
		}
	}
	knownbug.Expect(t, "has sold a second seat", checkError)
}

// See journal/bug-decide-shared-memory-escapes-check.md.
func TestKnownBugImpureRuleChangesTheStateOfAnotherItem(t *testing.T) {
	t.Parallel()
	store := tagstoretest.Start(t).Client
	_, err := store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Opened", Tags: []string{"show:1", "show:2"}}}})
	require.NoError(t, err)
	sharedLayout := map[string]bool{}
	takenSeats := decide.NewFold(func(map[string]bool, *dcb.Event) map[string]bool { return sharedLayout }, "Opened")
	handle, err := decide.Register(store, decide.Decider[string, bool]{
		Name:  "take",
		Query: func(show string) []decide.Item { return []decide.Item{takenSeats.Select(show)} },
		Decide: func(show string, states []decide.State) (_ []dcb.Event, isTaken bool, _ error) {
			seats := takenSeats.Get(states[0])
			if show == "show:1" {
				seats["A1"] = true
			}
			return nil, seats["A1"], nil
		},
	}, decide.Options{})
	require.NoError(t, err)
	t.Cleanup(handle.Close)
	_, err = handle.Decide(t.Context(), "show:1")
	require.NoError(t, err)
	outcome, checkError := handle.Decide(t.Context(), "show:2")
	if checkError == nil && outcome.Result {
		checkError = errors.New("the rule of show:1 has taken a seat of show:2")
	}
	knownbug.Expect(t, "has taken a seat of show:2", checkError)
}
