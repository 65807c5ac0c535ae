package sequencer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

func TestClusterFormsIfAVoterLosesItsDiskBeforeAnotherHasJoined(t *testing.T) {
	c := startCluster(t, 3, Config{})
	require.EqualValues(t, placement.InitialMapVersion, c.getLeaderMap().Version)
	emptied, unjoined := c.nodes[0], c.nodes[2]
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

	c.startNode(emptied, vfs.NewCrashableMem())
	c.isDeliverable = nil
	c.runFor(10 * time.Second)
	var err error
	if !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.leader != nil }) {
		err = errors.New("no voter leads")
	}
	knownbug.Expect(t, "no voter leads", err)
}
