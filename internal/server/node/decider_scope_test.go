package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
)

type saleRunner func(ctx context.Context, key, show string) (decide.Outcome[string], error)

// runSaleDeciders calls test for each way to run a rule that prices an unpriced show, which the token "sales" may not do.
func runSaleDeciders(t *testing.T, test func(t *testing.T, n *scopedNode, runSale saleRunner)) {
	priceCount, prices := decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 }, "Priced"), decide.NewTotal("Priced")
	for _, kind := range []string{"total", "registered total", "fold", "registered fold"} {
		t.Run(kind, func(t *testing.T) {
			hasFold := kind == "fold" || kind == "registered fold"
			decider := decide.Decider[string, string]{
				Name: "sell",
				Query: func(show string) []decide.Item {
					if hasFold {
						return []decide.Item{priceCount.Select(show)}
					}
					return []decide.Item{prices.Select(show)}
				},
				Decide: func(show string, states []decide.State) ([]dcb.Event, string, error) {
					events := []dcb.Event{{Type: "Sold", Tags: []string{show}}}
					if hasFold && priceCount.Get(states[0]) == 0 || !hasFold && !prices.CountExceeds(states[0], 0) {
						events = append(events, dcb.Event{Type: "Priced", Tags: []string{show}})
					}
					return events, "sold", nil
				},
			}
			n := startScopedNode(t)
			store := n.connectAs("sales")
			runSale := func(ctx context.Context, key, show string) (decide.Outcome[string], error) {
				return decide.RunCommand(ctx, store, decider, key, show)
			}
			if kind != "total" && kind != "fold" {
				handle, err := decide.Register(store, decider, decide.Options{})
				require.NoError(t, err)
				t.Cleanup(handle.Close)
				runSale = handle.DecideWithKey
			}
			test(t, n, runSale)
		})
	}
}

func (n *scopedNode) priceShow(show string) {
	_, err := n.connectAs("operator").Append(n.t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Priced", Tags: []string{show}}}})
	require.NoError(n.t, err)
}

func TestDeniedAppendFromOldStateIsNoAnswer(t *testing.T) {
	runSaleDeciders(t, func(t *testing.T, n *scopedNode, runSale saleRunner) {
		_, err := runSale(t.Context(), "order", "show:1")
		require.Equal(t, dcb.CodePermissionDenied, dcb.GetCode(err), err)
		n.priceShow("show:1")

		outcome, err := runSale(t.Context(), "order", "show:1")
		require.NoError(t, err)
		require.Equal(t, []uint64{2, 2}, []uint64{outcome.FirstPosition, outcome.LastPosition})
	})
}

func TestDeniedCommandWithUsedKeyHasDefiniteError(t *testing.T) {
	runSaleDeciders(t, func(t *testing.T, n *scopedNode, runSale saleRunner) {
		n.priceShow("show:1")
		_, err := runSale(t.Context(), "order", "show:1")
		require.NoError(t, err)
		for _, show := range []string{"unreadable:1", "show:unpriced"} {
			_, err = runSale(t.Context(), "order", show)
			require.Contains(t, []dcb.Code{dcb.CodeIdempotencyKeyReused, dcb.CodePermissionDenied}, dcb.GetCode(err), "%s: %v", show, err)
		}
	})
}
