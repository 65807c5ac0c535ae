package decide_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestInvalidItemFailsOnlyItsCommand(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	store, count := tagstoretest.Start(t), decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 })
	var handles []*decide.Handle[[]string, int]
	for range 2 {
		handle, err := decide.Register(store.Connect(t), decide.Decider[[]string, int]{
			Name:  "items",
			Query: func(tags []string) []decide.Item { return []decide.Item{count.Select("item"), count.Select(tags...)} },
			Decide: func(_ []string, states []decide.State) ([]dcb.Event, int, error) {
				return newEvents("", nil), count.Get(states[0]), nil
			},
		}, trustingOptions)
		require.NoError(t, err)
		handles = append(handles, handle)
	}
	for handles[0].Stages().Transit.Count+handles[1].Stages().Transit.Count < 3 {
		for _, handle := range handles {
			_, err := handle.Decide(ctx, []string{"other"})
			require.NoError(t, err)
		}
	}
	// The last two lie inside the route, so no read would validate them.
	for _, tags := range [][]string{nil, {"item", ""}, {"item", strings.Repeat("x", dcb.MaxNameBytes+1)}} {
		for _, handle := range handles {
			_, err := handle.Decide(ctx, tags)
			require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(err), "%q: %v", tags, err)
			_, err = handle.Decide(ctx, []string{"other"})
			require.NoError(t, err)
		}
	}
	// This is no cleanup function, because Close would block behind an executor that hangs.
	for _, handle := range handles {
		handle.Close()
	}
}
