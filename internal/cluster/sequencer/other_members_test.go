package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// startClusterWithGateway commits 2 events. The test cluster has no membership agents, so a sequencer outside the
// roster answers for gateway. A dial by a restarted node succeeds if its target has a process, even a suspended one.
func startClusterWithGateway(t *testing.T) (c *testCluster, gateway *testNode) {
	c = startCluster(t, 3, Config{})
	leader, _ := c.waitForLeader()
	gateway = c.addNode()
	info := buildNodeInfo(gateway.id)
	info.Roles = protocol.RoleGateway
	leader.Step(protocol.Address{Node: gateway.id}, &protocol.Register{Info: info, Nonce: 1, MapVersion: leader.roster.Version})
	c.runFor(time.Second)
	c.commitEvents(2)
	c.config.IdentifySeed = func(id protocol.NodeID, _ protocol.SeedScope, done func([]protocol.NodeID)) {
		var identified []protocol.NodeID
		if slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.id == id && node.Sequencer != nil }) {
			identified = append(identified, id)
		}
		done(identified)
	}
	return c, gateway
}

// No disk and no seed of the former voters names a successor, but their logs name a gateway that knows them.
func TestFormerVotersAskARunningMemberWithoutTheSequencerRole(t *testing.T) {
	for _, answerDelay := range []time.Duration{0, 5 * time.Second} {
		c, gateway := startClusterWithGateway(t)
		first, followers := c.waitForLeader()
		oldDisk := first.copyDisk()
		var successors []*testNode
		for _, former := range followers[:2] {
			former.cutPower()
			successors = append(successors, c.replaceVoter(former))
			c.waitForRemoval(former)
		}
		c.commitEvents(3)
		view := &protocol.View{Map: first.state.clusterMap}
		for _, node := range c.listRunningNodes() {
			node.cutPower()
		}

		// The gateway starts long after the first two voters.
		c.startNode(first, oldDisk)
		c.startNode(followers[1], vfs.NewCrashableMem())
		c.requireNoLeaderFor(3 * time.Second)
		c.startNode(gateway, gateway.fs)
		gateway.Step(clientAddress, view)
		gateway.suspended = true
		c.startNode(followers[0], followers[0].fs)
		c.requireNoLeaderFor(answerDelay)
		gateway.suspended = false
		c.requireNoLeaderFor(5 * time.Second)
		for _, successor := range successors {
			c.startNode(successor, successor.fs)
		}
		c.requireConvergedHead(5)
	}
}

func TestMemberWithoutTheSequencerRoleIsAwaitedOnlyUntilADialFails(t *testing.T) {
	c, gateway := startClusterWithGateway(t)
	c.nodes[0].fs = vfs.NewCrashableMem()
	c.restartAfterPowerLoss()
	gateway.suspended = true
	c.requireVotersAwait(gateway.id)
	gateway.cutPower()
	c.requireConvergedHead(2)
}

// The gateway was down during the drain, and its agent has no map after the restart.
func TestGatewayIdentityThatPredatesADrainDelaysNoRestart(t *testing.T) {
	c, gateway := startClusterWithGateway(t)
	leader, followers := c.waitForLeader()
	drained, oldRoster := followers[0], leader.roster
	drained.cutPower()
	c.replaceVoter(drained)
	c.waitForRemoval(drained)
	c.commitEvents(3)
	// The test cluster moves no replicas, so drained stays a member. The identity names a node that has left the map.
	oldRoster.Voters = []protocol.Voter{{Node: "removed"}}

	var identityVoters []protocol.Voter
	c.isDeliverable = func(from, to *testNode, message protocol.Message) bool {
		if request, ok := message.(*protocol.RecoveryRequest); ok && to == gateway && oldRoster.IsNewerThan(&request.KnownVersion) {
			identityVoters = oldRoster.Voters
		}
		if reply, ok := message.(*protocol.RecoveryReply); ok && from == gateway {
			reply.Roster = protocol.Roster{ClusterID: oldRoster.ClusterID, Voters: identityVoters}
		}
		return true
	}
	leader.fs = vfs.NewCrashableMem()
	c.restartAfterPowerLoss()
	c.requireConvergedHead(5)
}
