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
			}, decide.Options{Logger: slog.New(slog.DiscardHandler)})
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
