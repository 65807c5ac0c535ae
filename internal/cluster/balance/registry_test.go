package balance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// newRegistry returns the registry of the gateway "a". The others are named "b", "c" and so on.
func newRegistry(loads ...protocol.GatewayLoad) *Registry {
	registry, gateways := &Registry{}, make([]Gateway, len(loads))
	for index, load := range loads {
		gateways[index] = Gateway{GatewayLoad: load, Address: string(rune('a' + index)), IsLocal: index == 0}
	}
	registry.setGateways(gateways)
	return registry
}

func TestNewClientsSpreadBeforeTheNextTable(t *testing.T) {
	registry := newRegistry([]protocol.GatewayLoad{{}, {}, {ClientCount: 1}, {IsSlow: true}, {Utilization: 700}}...)
	counts := map[string]int{}
	for range 8 {
		_, redirect := registry.AddClient(Unassigned)
		counts[redirect]++
	}
	require.Equal(t, map[string]int{"": 3, "b": 3, "c": 2}, counts)
	for _, mobility := range []Mobility{Pinned, Assigned, Assigned} {
		_, redirect := registry.AddClient(mobility)
		require.Empty(t, redirect)
	}
}

func TestSampleOffersNeitherTheHeaviestNorPinnedNorLeavingClients(t *testing.T) {
	registry := newRegistry([]protocol.GatewayLoad{{}, {Utilization: 300}, {Utilization: 100}, {IsSlow: true}}...)
	light, _ := registry.AddClient(Assigned)
	heavy, _ := registry.AddClient(Assigned)
	pinned, _ := registry.AddClient(Pinned)
	light.AddCalls(20)
	heavy.AddCalls(50)
	pinned.AddCalls(30)
	count, candidates := registry.sampleClients(800, time.Second)
	require.EqualValues(t, 2, count)
	require.Equal(t, []protocol.ClientLoad{{ID: light.id, Utilization: 160}}, candidates)
	require.Equal(t, []string{"c", "b", ""}, []string{heavy.GetFallback(), light.GetFallback(), pinned.GetFallback()})

	registry.moveClient(light.id, "b", time.Second)
	require.Equal(t, "b", <-light.Moves)
	count, candidates = registry.sampleClients(800, 2*time.Second)
	require.EqualValues(t, 1, count)
	require.Empty(t, candidates)

	_, candidates = registry.sampleClients(800, time.Second+moveTimeout)
	require.Len(t, candidates, 1, "a client that did not move is offered again")
}

func TestClientsOfAZoneFallBackToDistinctGatewaysOfOtherZones(t *testing.T) {
	const zoneCount, gatewayCount = 3, 12
	counts := map[string]int{}
	for localIndex := 0; localIndex < gatewayCount; localIndex += zoneCount {
		registry, gateways := &Registry{}, make([]Gateway, gatewayCount)
		for index := range gateways {
			gateways[index] = Gateway{Address: string(rune('a' + index)), IsLocal: index == localIndex, SharesZone: index%zoneCount == 0}
			gateways[index].Utilization, gateways[index].ClientCount = protocol.Utilization(10*index), 2
		}
		registry.setGateways(gateways)
		for range 2 {
			client, _ := registry.AddClient(Assigned)
			counts[client.GetFallback()]++
		}
	}
	require.Equal(t, map[string]int{"b": 1, "c": 1, "e": 1, "f": 1, "h": 1, "i": 1, "k": 1, "l": 1}, counts)
}
