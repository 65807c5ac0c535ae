package decide_test

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

// Two processes have equal queries, and a setting that changes one part of the outcome.
func TestCommandKeepsTheSettingOfItsOwnProcess(t *testing.T) {
	t.Parallel()
	store := tagstoretest.Start(t).Client
	orders := decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 })
	for _, part := range []string{"tag", "result", "limit"} {
		var handles []*decide.Handle[int, uint64]
		for index := range uint64(2) {
			connection, err := client.Connect(t.Context(), client.Config{Endpoints: store.Gateways()})
			require.NoError(t, err)
			defer connection.Close()
			settings := map[string]uint64{part: index}
			handle, err := decide.Register(connection, decide.Decider[int, uint64]{
				Name:  part,
				Query: func(product int) []decide.Item { return []decide.Item{orders.Select(fmt.Sprint(part, product))} },
				Decide: func(product int, _ []decide.State) ([]dcb.Event, uint64, error) {
					return []dcb.Event{{Type: "Ordered", Tags: []string{fmt.Sprint(part, product), fmt.Sprint("tenant", settings["tag"])}}}, settings["result"], nil
				},
				Limits: func(product int) []dcb.Limit {
					return []dcb.Limit{{Item: dcb.QueryItem{Tags: []string{fmt.Sprint(part, product)}}, MaxCount: new(100 * (1 - settings["limit"]))}}
				},
			}, decide.Options{TrustsPeers: true, Logger: slog.New(slog.DiscardHandler)})
			require.NoError(t, err)
			defer handle.Close()
			handles = append(handles, handle)
		}
		for product := range 20 {
			for index, handle := range handles {
				outcome, err := handle.Decide(t.Context(), product)
				require.Equal(t, part == "limit" && index == 1, !outcome.Committed, "%s: %v", part, err)
				require.Equal(t, part == "result" && index == 1, outcome.Result == 1, part)
			}
		}
		require.Positive(t, handles[0].Stats().UnencodedCommandCount+handles[1].Stats().UnencodedCommandCount, part)
	}
	counts, err := store.Count(t.Context(), dcb.CountRequest{Items: []dcb.QueryItem{{Tags: []string{"tenant1"}}}})
	require.NoError(t, err)
	require.EqualValues(t, 20, counts.Totals[0].Count)
}

// Two processes differ in a capacity, which no initial state reaches. Each answer follows from the caller's own capacity, or is an error.
func TestDifferentThresholdGivesNoSilentAnswer(t *testing.T) {
	t.Parallel()
	store := tagstoretest.Start(t)
	counter := decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 })
	list := decide.NewFold(func(types []string, event *dcb.Event) []string { return append(types, event.Type) })
	const productCount = 24
	for _, isRefusalFirst := range []bool{true, false} {
		name, capacities := fmt.Sprint("threshold", isRefusalFirst), []int{2, 4}
		var handles []*decide.Handle[string, int]
		for _, capacity := range capacities {
			handle, err := decide.Register(store.Connect(t), decide.Decider[string, int]{
				Name: name,
				Query: func(product string) []decide.Item {
					return []decide.Item{counter.Select(product), list.Select(product)}
				},
				Decide: func(product string, states []decide.State) (events []dcb.Event, count int, _ error) {
					if len(list.Get(states[1])) < capacity {
						events = []dcb.Event{{Type: "Sold", Tags: []string{product}}}
					}
					return events, counter.Get(states[0]), nil
				},
			}, decide.Options{TrustsPeers: true, Logger: slog.New(slog.DiscardHandler)})
			require.NoError(t, err)
			defer handle.Close()
			handles = append(handles, handle)
		}
		for index := 0; min(handles[0].Stages().Transit.Count, handles[1].Stages().Transit.Count) == 0; index++ {
			_, err := handles[index%2].Decide(t.Context(), fmt.Sprint(name, "warmup", index/2))
			require.NoError(t, err)
		}
		errorCount, callerIndex := 0, 0
		if isRefusalFirst {
			callerIndex = 1
		}
		for product := range productCount {
			for _, index := range []int{0, 1, callerIndex} {
				outcome, err := handles[index].Decide(t.Context(), fmt.Sprint(name, product))
				if err != nil {
					require.ErrorIs(t, err, decide.ErrDifferentRules)
					require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(err), "any other code says that the call did not commit")
					errorCount++
				}
				require.Equal(t, err != nil || outcome.Result < capacities[index], outcome.Committed)
			}
		}
		require.Equal(t, 1-callerIndex, errorCount, "the processes must stop sharing after the first difference")
		require.Positive(t, handles[callerIndex].Stats().UnencodedCommandCount)
	}
}
