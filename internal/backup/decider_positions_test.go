package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
)

func TestLimitOfADeciderRefusesAPositionOfALostHistory(t *testing.T) {
	forked := startForkedNode(t, RestoreOptions{})
	eventCount := decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 })
	sellAfter := func(store *client.Client, after uint64, clusterID string) error {
		handle, err := decide.Register(store, decide.Decider[uint64, bool]{
			Name:   "quota",
			Query:  func(uint64) []decide.Item { return []decide.Item{eventCount.Select("show")} },
			Decide: func(uint64, []decide.State) ([]dcb.Event, bool, error) { return newSale(0, "").Events, true, nil },
			Limits: func(after uint64) []dcb.Limit {
				return []dcb.Limit{{Item: showQuery.Items[0], After: after, ClusterID: clusterID, MaxCount: new(uint64(10))}}
			},
		}, decide.Options{})
		require.NoError(t, err)
		defer handle.Close()
		_, err = handle.Decide(t.Context(), after)
		return err
	}
	store := forked.Client
	require.ErrorContains(t, sellAfter(store, keptPosition, ""), "the after of a limit is the bare position 9")
	require.ErrorContains(t, sellAfter(store, keptPosition, forked.sourceID), "only through position 8")
	require.NoError(t, sellAfter(store, 0, ""))
	require.NoError(t, sellAfter(store, forkPosition, forked.sourceID))
	require.NoError(t, sellAfter(store, keptPosition, forked.clusterID))
	require.NoError(t, sellAfter(forked.connectClient(t, client.Config{ClusterID: forked.clusterID}), keptPosition, ""))
}
