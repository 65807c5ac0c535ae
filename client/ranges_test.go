package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func readWholeStore(t *testing.T, store *apitest.Store, c *client.Client) {
	_, err := store.Append(apitest.NewAppend(3000))
	require.NoError(t, err)
	page, err := c.Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	require.Equal(t, store.GetEvents(), page.Events)
}

func TestLongReadUsesTheWorkingGatewaysOfItsCluster(t *testing.T) {
	faults := map[string]func(*testGateway){
		"crash":           func(g *testGateway) { g.server.GRPCServer().Stop() },
		"silent":          func(g *testGateway) { g.isSilent.Store(true) },
		"another cluster": func(g *testGateway) { g.isForeign.Store(true) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			var store apitest.Store
			gateways, addresses := startGateways(t, &store)
			injectFault(gateways[2])
			readWholeStore(t, &store, apitest.Connect(t, client.Config{}, addresses...))
			require.Positive(t, gateways[1].readCount.Load())
			require.Zero(t, gateways[2].readCount.Load())
		})
	}
}

func TestLongReadIgnoresFailuresOfMostGateways(t *testing.T) {
	var store apitest.Store
	gateways, addresses := startGateways(t, &store)
	c := apitest.Connect(t, client.Config{}, addresses...)
	c.AvoidRangeGateways(addresses[1:])
	readWholeStore(t, &store, c)
	require.Positive(t, gateways[1].readCount.Load())
}

func TestLongReadWithoutDiscoveryUsesOneGateway(t *testing.T) {
	var store apitest.Store
	gateways, addresses := startGateways(t, &store)
	readWholeStore(t, &store, apitest.Connect(t, client.Config{DisableDiscovery: true}, addresses...))
	require.Equal(t, store.ReadCount.Load(), gateways[0].readCount.Load())
}

func TestSubscriptionSwitchesToRangesAndBackWithoutGapOrRepetition(t *testing.T) {
	client.SetRateSampleBytes(t, 1)
	var store apitest.Store
	appendEvents := func(eventCount int, tag string) {
		_, err := store.Append(apitest.NewAppend(eventCount, tag))
		require.NoError(t, err)
	}
	const storedCount, liveCount = 2000, 1000
	appendEvents(storedCount, "selected")
	gateways, addresses := startGateways(t, &store)
	request := client.SubscribeRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"selected"}}}}}
	var events []dcb.SequencedEvent
	for update, err := range apitest.Connect(t, client.Config{}, addresses...).Subscribe(t.Context(), request) {
		require.NoError(t, err)
		events = append(events, update.Events...)
		switch {
		case update.CaughtUp:
			require.Len(t, events, storedCount)
			gateways[2].server.GRPCServer().Stop()
			appendEvents(liveCount, "selected")
		case len(update.Events) > 0 && len(events) == storedCount+liveCount:
			appendEvents(1, "other")
		case update.Position > storedCount+liveCount:
			// Only a stream sends checkpoints.
			require.Equal(t, store.GetEvents()[:storedCount+liveCount], events)
			require.Positive(t, gateways[1].readCount.Load())
			return
		}
	}
}

// The race detector reports a subscription that still reads the events.
func TestFastSubscriptionLeavesYieldedEventsToTheCaller(t *testing.T) {
	client.SetRateSampleBytes(t, 1)
	var store apitest.Store
	_, err := store.Append(apitest.NewAppend(2000))
	require.NoError(t, err)
	gateways, addresses := startGateways(t, &store)
	var consumers sync.WaitGroup
	defer consumers.Wait()
	for update, err := range apitest.Connect(t, client.Config{}, addresses...).Subscribe(t.Context(), client.SubscribeRequest{}) {
		require.NoError(t, err)
		consumers.Go(func() {
			for index := range update.Events {
				update.Events[index].Data = nil
			}
		})
		if update.CaughtUp {
			break
		}
	}
	require.Positive(t, gateways[1].readCount.Load(), "the subscription must have used ranges")
}

func TestGatewaysServeRangesAgainAfterAClusterWideStall(t *testing.T) {
	var store apitest.Store
	gateways, addresses := startGateways(t, &store)
	c := apitest.Connect(t, client.Config{}, addresses...)
	for _, gateway := range gateways {
		gateway.readMutex.Lock()
	}
	var reads sync.WaitGroup
	for range gateways {
		reads.Go(func() {
			_, err := c.ReadRange(t.Context(), &dcb.ReadRequest{})
			assert.NoError(t, err)
		})
	}
	assert.Eventually(t, func() bool { return c.CountAvoidedRangeGateways() >= 2 }, time.Minute, time.Millisecond)
	for _, gateway := range gateways {
		gateway.readMutex.Unlock()
	}
	reads.Wait()
	require.Eventually(t, func() bool { return c.CountAvoidedRangeGateways() == 0 }, time.Minute, time.Millisecond)
}
