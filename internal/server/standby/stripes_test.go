package standby_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/standby"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

// Each phase spans the stripes of all copiers, and appends span their boundaries.
func TestCopiersShareTheWorkAndReplaceEachOther(t *testing.T) {
	const nodeCount, phaseAppendCount, eventsPerAppend = 3, 110, 997
	source, ctx := startCluster(t), t.Context()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: nodeCount, PartitionCount: 5})
	config := client.Config{Endpoints: cluster.GRPCEndpoints(), RetryTimeout: waitTimeout}
	require.NoError(t, getError(standby.Start(ctx, config, source.getLink())))
	follower, err := client.Connect(ctx, config)
	require.NoError(t, err)
	defer follower.Close()
	runPhase := func(injectFault func() error) {
		var writer sync.WaitGroup
		writer.Go(func() {
			for index := range phaseAppendCount {
				events := slices.Repeat([]dcb.Event{{Type: "Sold", Tags: []string{fmt.Sprint("show:", index)}}}, eventsPerAppend)
				assert.NoError(t, getError(source.Append(ctx, dcb.AppendRequest{Events: events})))
				if index == phaseAppendCount/10 {
					assert.NoError(t, injectFault())
				}
			}
		})
		writer.Wait()
		waitUntil(t, "the standby has caught up", func() bool {
			callContext, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			head, _ := follower.Head(callContext)
			return head == source.getState().Head
		})
	}
	runPhase(func() error { return nil })
	runPhase(func() error { return cluster.PauseNode(0) })
	require.NoError(t, cluster.ResumeNode(0))
	require.NoError(t, cluster.WaitUntilReady(ctx))
	runPhase(func() error { return cluster.KillNode(1) })

	promotion, err := standby.Promote(ctx, config, standby.PromoteOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 3*phaseAppendCount*eventsPerAppend, promotion.ForkPosition)
	page, err := follower.Read(ctx, dcb.ReadRequest{})
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(source.readLog(), page.Events, func(expected, actual dcb.SequencedEvent) bool {
		return expected.Timestamp.Equal(actual.Timestamp) && expected.IndexInAppend == actual.IndexInAppend && slices.Equal(expected.Tags, actual.Tags)
	}))
}

func TestRegisteredDeciderGetsReadOnly(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	follower := startStandby(t, source.clientConfig.Endpoints)
	total, fold := decide.NewTotal(), decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 })
	for index, item := range []decide.Item{total.Select("show:1"), fold.Select("show:1")} {
		handle, err := decide.Register(follower.Client, decide.Decider[int, string]{
			Name: fmt.Sprint("selling", index), Version: "1", Query: func(int) []decide.Item { return []decide.Item{item} },
			Decide: func(eventCount int, _ []decide.State) ([]dcb.Event, string, error) {
				return newPurchase("key").Events[:eventCount], "answer", nil
			},
		}, decide.Options{})
		require.NoError(t, err)
		for eventCount := range 2 {
			assertCode(t, dcb.CodeReadOnly, getError(handle.Decide(t.Context(), eventCount)))
		}
		handle.Close()
	}
}
