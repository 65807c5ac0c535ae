package client_test

import (
	"fmt"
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

// Each case fills the client's backlog in the rule's second run, after another kind of first answer.
func TestOverloadedClientSendsEveryKindOfFollowUp(t *testing.T) {
	purchase := []dcb.Event{{Type: "Sold", Tags: []string{"show"}}}
	// ConflictCount runs are made outdated by another client. Those of a warm-up send the next command to the executor.
	type command struct {
		IsRefusedAtFirst, IsWarmUp bool
		ConflictCount              int
	}
	for name, commands := range map[string][]command{
		"append after a check":         {{IsRefusedAtFirst: true}},
		"shared read after a conflict": {{ConflictCount: 1}},
		"fence after the executor":     {{IsWarmUp: true, ConflictCount: 4}, {}},
	} {
		t.Run(name, func(t *testing.T) {
			store := tagstoretest.Start(t)
			c, other := store.Client, store.Connect(t)
			sold, prices := decide.NewTotal("Sold"), decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 }, "Priced")
			_, err := other.Append(t.Context(), dcb.AppendRequest{Events: purchase})
			require.NoError(t, err)
			handle, err := decide.Register(c, decide.Decider[command, string]{
				Name: "sell",
				Query: func(current command) []decide.Item {
					if current.IsWarmUp {
						return []decide.Item{sold.Select("other show"), prices.Select("show")}
					}
					return []decide.Item{sold.Select("show"), prices.Select("show")}
				},
				Decide: func(current command, states []decide.State) ([]dcb.Event, string, error) {
					switch isFirstRun := !current.IsWarmUp && !sold.Exceeds(states[0], 0); {
					case isFirstRun && current.IsRefusedAtFirst:
						return nil, "first run", nil
					case isFirstRun:
						return purchase, "first run", nil
					case !current.IsWarmUp:
						c.FillBacklog()
					}
					if prices.Get(states[1]) < current.ConflictCount {
						_, err := other.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Priced", Tags: []string{"show"}}}})
						return purchase, "outdated run", err
					}
					return purchase, "last run", nil
				},
			}, decide.Options{})
			require.NoError(t, err)
			defer handle.Close()
			for _, current := range commands {
				outcome, err := handle.DecideWithKey(t.Context(), fmt.Sprint(current), current)
				if current == (command{}) && err != nil {
					// While the item counts as contended, the executor's own request is refused. Only the fence that follows makes that definite.
					require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(err), "error: %v", err)
					continue
				}
				require.NoError(t, err)
				require.Equal(t, "last run", outcome.Result)
			}
		})
	}
}
