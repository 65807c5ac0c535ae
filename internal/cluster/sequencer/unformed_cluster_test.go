package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// startClusterWithoutLastVoter elects a leader while the last of three voters receives no report.
func startClusterWithoutLastVoter(t *testing.T) *testCluster {
	c := startCluster(t, 3, Config{})
	require.EqualValues(t, placement.InitialMapVersion, c.getLeaderMap().Version)
	unjoined := c.nodes[2]
	c.isDeliverable = func(_, to *testNode, message protocol.Message) bool {
		_, isReport := message.(*protocol.RecoveryReply)
		return to != unjoined || !isReport
	}
	for _, node := range c.nodes {
		c.startNode(node, vfs.NewCrashableMem())
		node.Step(clientAddress, &protocol.Bootstrap{Map: c.initialMap, Nonce: node.startNonce})
	}
	c.waitForLeader()
	require.Equal(t, PhaseVerifying, unjoined.Status().Phase)
	return c
}

func TestClusterFormsIfAVoterLosesItsDiskBeforeAnotherHasJoined(t *testing.T) {
	for _, eventCount := range []uint64{0, 3} {
		for emptiedIndex := range 2 {
			t.Run(fmt.Sprintf("%d events, voter %d", eventCount, emptiedIndex), func(t *testing.T) {
				c := startClusterWithoutLastVoter(t)
				if eventCount > 0 {
					c.registerClient()
					c.commitEvents(eventCount)
				}
				c.startNode(c.nodes[emptiedIndex], vfs.NewCrashableMem())
				c.isDeliverable = nil
				c.requireConvergedHead(eventCount)
			})
		}
	}
}

func TestUnjoinedAndEmptiedVoterWaitForTheOnlyCopy(t *testing.T) {
	c := startClusterWithoutLastVoter(t)
	c.registerClient()
	c.commitEvents(3)
	c.nodes[1].suspended = true
	c.startNode(c.nodes[0], vfs.NewCrashableMem())
	c.isDeliverable = nil
	c.runFor(10 * time.Second)
	require.Nil(t, c.nodes[0].member)
	require.Nil(t, c.nodes[2].member)
	c.nodes[1].suspended = false
	c.requireConvergedHead(3)
}

// The identities prove a registration, so the voter with only the first map has lost its log.
func TestEmptiedVotersOfAFormedClusterAreNotAtTheirFirstStart(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.config.ClusterID = testClusterID
	for _, node := range c.nodes {
		c.startNode(node, vfs.NewCrashableMem())
	}
	c.nodes[0].Step(clientAddress, &protocol.Bootstrap{Map: c.initialMap, Nonce: c.nodes[0].startNonce})
	c.requireNoLeaderFor(5 * time.Second)
}

// A roster has version 0 until its map is durable, and a crash could still erase that cluster.
func TestUnformedClusterYieldsOnlyToADurableOne(t *testing.T) {
	c := startClusterWithoutLastVoter(t)
	voter := c.nodes[2]
	receiveForeignRoster := func(version uint64) {
		voter.Step(protocol.GetSequencerAddress(c.nodes[0].id), &protocol.RecoveryReply{
			Nonce: voter.recovery.round.nonce, Roster: protocol.Roster{ClusterID: testClusterID + 1, Version: version},
		})
	}
	receiveForeignRoster(0)
	require.Equal(t, PhaseVerifying, voter.Status().Phase)
	receiveForeignRoster(placement.InitialMapVersion)
	require.Equal(t, PhaseDormant, voter.Status().Phase)
}
