package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestEveryBusyRoleOfALargeClusterHasItsOwnMachine(t *testing.T) {
	const groupCount = 22
	m := newDividedMap(t, 3000, 1000)
	busy := ChoosePreferredGateways(m, m.Voters[0].Node)
	for _, voter := range m.Voters {
		busy = append(busy, voter.Node)
	}
	for id := range getLayout(m).countReplicas() {
		busy = append(busy, id)
	}
	groups := ChooseEpochRouters(m, groupCount)
	for _, routers := range groups {
		zones := map[string]bool{}
		for _, router := range routers {
			busy, zones[router.Zone] = append(busy, router.ID), true
		}
		require.Len(t, zones, 3)
	}
	machines := machineSet{}
	for _, id := range busy {
		machines.addNode(m, id)
	}
	require.Len(t, machines, MaxPreferredGatewayCount+largeVoterCount+64*ReplicaCount+groupCount*maxEpochRouterCount)

	changeMachine := func(change func(*protocol.Node)) {
		for index := range m.Nodes {
			if m.Nodes[index].Machine == groups[0][0].Machine {
				change(&m.Nodes[index])
			}
		}
	}
	changeMachine(func(node *protocol.Node) { node.Down = true })
	require.Equal(t, groups, ChooseEpochRouters(m, groupCount))
	changeMachine(func(node *protocol.Node) { node.Dead = true })
	changed := slices.Concat(ChooseEpochRouters(m, groupCount)...)
	kept := slices.DeleteFunc(slices.Concat(groups...), func(router *protocol.Node) bool { return !slices.Contains(changed, router) })
	require.Len(t, kept, len(changed)-1)
}

func TestEpochRoutersNeedEnoughIdleMachines(t *testing.T) {
	const idleCount = 10
	count := MaxPreferredGatewayCount + largeVoterCount + 64*ReplicaCount + idleCount
	m := newDividedMap(t, count, count)
	require.Len(t, slices.Concat(ChooseEpochRouters(m, idleCount/minEpochRouterCount)...), idleCount)
	require.Nil(t, ChooseEpochRouters(m, idleCount/minEpochRouterCount+1))
}
