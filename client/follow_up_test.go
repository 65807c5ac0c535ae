package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestOverloadedClientFinishesAStartedCommandAndRefusesANewOne(t *testing.T) {
	for name, commitsSecondRun := range map[string]bool{"check follows": false, "append follows": true} {
		t.Run(name, func(t *testing.T) {
			c, sold := tagstoretest.Start(t).Client, decide.NewTotal("Sold")
			events := []dcb.Event{{Type: "Sold", Tags: []string{"show"}, Quantity: new(int64(1))}}
			_, err := c.Append(t.Context(), dcb.AppendRequest{Events: events})
			require.NoError(t, err)
			handle, err := decide.Register(c, decide.Decider[string, string]{
				Name:  "sell",
				Query: func(show string) []decide.Item { return []decide.Item{sold.Select(show)} },
				Decide: func(_ string, states []decide.State) ([]dcb.Event, string, error) {
					// The first run has the estimate 0, so its append fails.
					if !sold.Exceeds(states[0], 0) {
						return events, "first run", nil
					}
					if c.FillBacklog(); commitsSecondRun {
						return events, "second run", nil
					}
					return nil, "second run", nil
				},
			}, decide.Options{})
			require.NoError(t, err)
			defer handle.Close()

			outcome, err := handle.DecideWithKey(t.Context(), "started", "show")
			require.NoError(t, err)
			require.Equal(t, "second run", outcome.Result)
			require.Equal(t, commitsSecondRun, outcome.Committed)

			_, err = handle.DecideWithKey(t.Context(), "new", "show")
			require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(err))
		})
	}
}
