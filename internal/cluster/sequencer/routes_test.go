package sequencer

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

func TestLeaderWithoutAFreeSlotEndsTheRelayingByFollowers(t *testing.T) {
	env := machinetest.NewEnvironment(getSequencerAddress("leader"), 1)
	routes := newGatewayRoutes(env, &Config{MaxDirectGateways: 5})
	var lanes []protocol.Address
	for index := range 5 {
		lanes = append(lanes, protocol.Address{Node: protocol.NodeID(fmt.Sprint("gateway", index)), Actor: protocol.ActorGateway})
	}
	requireAssignment := func(expected protocol.NodeID) {
		t.Helper()
		require.Len(t, env.Sent, 1)
		require.Equal(t, lanes[0], env.Sent[0].To)
		require.Equal(t, &protocol.UseRelay{Follower: expected}, env.Sent[0].Message)
		env.Sent = nil
	}
	for _, lane := range lanes[:4] {
		routes.recordDirectRequest(lane)
	}
	routes.batchCount = minRelayedRate
	routes.setFollowers([]protocol.NodeID{"follower0", "follower1"})
	routes.recordDirectRequest(lanes[0])
	requireAssignment("follower0")

	routes.recordDirectRequest(lanes[4])
	requireAssignment("leader")
	// That message may be lost.
	routes.recordRelayedRequest(lanes[0], "follower0")
	requireAssignment("leader")
	routes.recordDirectRequest(lanes[0])
	routes.recordRelayedRequest(lanes[0], "fallback")
	require.Empty(t, env.Sent)
}

func TestFollowerForwardsRequestsWhenAnEntryArrives(t *testing.T) {
	c := startCluster(t, 3, Config{})
	lease := c.grantLease()
	c.waitUntilConverged()
	leader, followers := c.waitForLeader()
	relayBatch := func(number uint64) {
		followers[0].Step(clientAddress, &protocol.RelayRequests{
			Sequencer: leader.id, Messages: []protocol.RelayedMessage{{Gateway: clientAddress, Message: buildBatch(lease, number, 0)}},
		})
	}
	followers[0].diskStalled = true
	relayBatch(1)
	c.runRound()
	relayBatch(2)
	c.runRound()
	require.True(t, slices.ContainsFunc(followers[0].env.Sent, func(sent machinetest.Envelope[protocol.Message]) bool {
		requests, isRelayed := sent.Message.(*protocol.RelayRequests)
		return isRelayed && requests.Messages[0].Message.(*protocol.CommitBatch).Number == 2
	}))
}
