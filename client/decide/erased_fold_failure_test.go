package decide_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

// addAmount panics on the second event with the amount 1.
func addAmount(sum int, event *dcb.Event) int {
	if sum += parseAmount(event); sum > 1 {
		panic("the sum exceeds 1")
	}
	return sum
}

func newSaleOnFoldDecider[State any](fold *decide.Fold[State], hasTotal bool) decide.Decider[string, string] {
	total := decide.NewTotal("Sold")
	return decide.Decider[string, string]{
		Name: "invite",
		Query: func(show string) []decide.Item {
			if hasTotal {
				return []decide.Item{fold.Select(show), total.Select(show)}
			}
			return []decide.Item{fold.Select(show)}
		},
		Decide: func(show string, _ []decide.State) ([]dcb.Event, string, error) {
			return []dcb.Event{{Type: "Sold", Tags: []string{show}}}, "sold", nil
		},
	}
}

func TestFoldFailsOnlyOnDataThatIsNotErased(t *testing.T) {
	sum := decide.NewFold(addAmount, "Invited")
	sums := decide.NewFold(func(sums []int, event *dcb.Event) []int {
		return []int{addAmount(slices.Concat(sums, []int{0})[0], event)}
	}, "Invited").WithClone(slices.Clone)
	store := tagstoretest.Start(t).Client
	for name, decider := range map[string]decide.Decider[string, string]{
		"value": newSaleOnFoldDecider(sum, false), "state with references": newSaleOnFoldDecider(sums, false), "beside a total": newSaleOnFoldDecider(sum, true),
	} {
		for _, laterEventCount := range []int{0, 600} {
			for _, failsFirst := range []bool{false, true} {
				show := fmt.Sprint(name, ", ", laterEventCount, " later events, fails first: ", failsFirst)
				t.Run(show, func(t *testing.T) {
					appendEvents := func(count int, data string, tags ...string) {
						_, err := store.Append(t.Context(), dcb.AppendRequest{Events: slices.Repeat([]dcb.Event{{Type: "Invited", Tags: tags, Data: []byte(data)}}, count)})
						require.NoError(t, err)
					}
					handle, err := decide.Register(store, decider, decide.Options{})
					require.NoError(t, err)
					defer handle.Close()
					appendEvents(1, "1", show, "first:"+show)
					_, err = handle.Decide(t.Context(), show)
					require.NoError(t, err)
					appendEvents(1, "1", show)
					appendEvents(1+laterEventCount, "0", show)
					if failsFirst {
						_, err = handle.Decide(t.Context(), show)
						require.ErrorContains(t, err, "the sum exceeds 1")
					}
					_, err = store.Erase(t.Context(), dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"first:" + show}}}}, Confirm: true})
					require.NoError(t, err)
					outcome, err := handle.Decide(t.Context(), show)
					require.NoError(t, err)
					require.True(t, outcome.Committed)
				})
			}
		}
	}
}

func TestFoldThatFailsLateInALongHistoryAnswersEveryCommand(t *testing.T) {
	store := tagstoretest.Start(t).Client
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	appendEvents := func(count int, data string, tags ...string) {
		_, err := store.Append(ctx, dcb.AppendRequest{Events: slices.Repeat([]dcb.Event{{Type: "Invited", Tags: tags, Data: []byte(data)}}, count)})
		require.NoError(t, err)
	}
	appendEvents(1, "1", "show", "first")
	for range 8 {
		appendEvents(4000, "0", "show")
	}
	appendEvents(1, "1", "show")
	handle, err := decide.Register(store, newSaleOnFoldDecider(decide.NewFold(addAmount, "Invited"), false), decide.Options{})
	require.NoError(t, err)
	defer handle.Close()
	for range 3 {
		_, err = handle.Decide(ctx, "show")
		require.ErrorContains(t, err, "the sum exceeds 1")
	}
	_, err = store.Erase(ctx, dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"first"}}}}, Confirm: true})
	require.NoError(t, err)
	outcome, err := handle.Decide(ctx, "show")
	require.NoError(t, err)
	require.True(t, outcome.Committed)
}
