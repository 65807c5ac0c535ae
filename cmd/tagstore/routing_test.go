package main

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
)

// Behind a load balancer, each process reaches one node and cannot choose it.
func TestProcessesWithOneAddressEachShareAnOwner(t *testing.T) {
	c := startSecuredCluster(t, 3)
	ctx, cancel := context.WithTimeout(t.Context(), operatorTestTimeout)
	defer cancel()
	count := decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 })
	var handles []*decide.Handle[int, int]
	for _, endpoint := range c.GRPCEndpoints() {
		store, err := client.Connect(ctx, client.Config{Endpoints: []string{endpoint}, DisableDiscovery: true, TLS: c.clientTLS, Token: c.tokens[0].Secret})
		require.NoError(t, err)
		defer store.Close()
		handle, err := decide.Register(store, decide.Decider[int, int]{
			Name:  "count",
			Query: func(int) []decide.Item { return []decide.Item{count.Select("hot")} },
			Decide: func(_ int, states []decide.State) ([]dcb.Event, int, error) {
				return []dcb.Event{{Type: "Counted", Tags: []string{"hot"}}}, count.Get(states[0]), nil
			},
		}, decide.Options{TrustsPeers: true})
		require.NoError(t, err)
		defer handle.Close()
		handles = append(handles, handle)
	}
	executionCounts := make([]uint64, len(handles))
	for commitCount, runners := 0, map[int]bool{}; len(runners) != 1; {
		clear(runners)
		for _, handle := range handles {
			outcome, err := handle.Decide(ctx, 0)
			require.NoError(t, err)
			require.Equal(t, commitCount, outcome.Result)
			commitCount++
			for index, runner := range handles {
				if count := runner.Stages().Execution.Count; count > executionCounts[index] {
					executionCounts[index], runners[index] = count, true
				}
			}
		}
	}
}
