package sequencer

import (
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestReportFollowsTheWriteOfTheSupersededProcesses(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.registerClient()
	c.commitEvents(2)
	replaced := c.nodes[0]
	replacement := protocol.PeerProcesses{Node: replaced.id, LatestNonce: 22, LatestRank: 9, SupersededNonces: []uint64{11}}
	c.config.GetPeerProcesses = func(node protocol.NodeID) protocol.PeerProcesses {
		if node == replaced.id {
			return replacement
		}
		return protocol.PeerProcesses{Node: node, LatestNonce: 1}
	}
	for _, reporter := range c.nodes[1:] {
		reporter.config.GetPeerProcesses = c.config.GetPeerProcesses
	}
	c.startNode(replaced, vfs.NewCrashableMem())
	reporters := map[*testNode]bool{}
	c.isDeliverable = func(from, to *testNode, message protocol.Message) bool {
		if reply, isReply := message.(*protocol.RecoveryReply); isReply && to == replaced && replaced.isRoundReply(reply) && !reporters[from] {
			restarted := &testNode{id: from.id}
			c.startNode(restarted, from.copyDisk())
			require.True(t, slices.ContainsFunc(restarted.GetStoredPeers(), func(peer protocol.PeerProcesses) bool {
				return peer.LatestNonce == 22 && slices.Equal(peer.SupersededNonces, []uint64{11})
			}), "a restart of %s would forget the superseded process", from.id)
			reporters[from] = true
		}
		return true
	}
	c.requireConvergedHead(2)
	require.Len(t, reporters, 2)
}

func TestRankOfAPeerIsStoredOnceItHasRegistered(t *testing.T) {
	c := startCluster(t, 3, Config{})
	voter, rank := c.nodes[0], uint64(math.MaxUint64)
	c.config.GetPeerProcesses = func(node protocol.NodeID) protocol.PeerProcesses {
		return protocol.PeerProcesses{Node: node, LatestNonce: 11, LatestRank: rank}
	}
	c.startNode(voter, voter.copyDisk())
	c.runFor(3 * rosterQueryInterval)
	rank = 5
	c.runFor(3 * rosterQueryInterval)
	c.startNode(voter, voter.copyDisk())
	require.Len(t, voter.GetStoredPeers(), 2)
	for _, peer := range voter.GetStoredPeers() {
		require.Equal(t, rank, peer.LatestRank)
	}
}

func TestUnreadablePeersFileIsReplacedFromMemory(t *testing.T) {
	c := startCluster(t, 3, Config{})
	voter := c.nodes[0]
	c.config.GetPeerProcesses = func(node protocol.NodeID) protocol.PeerProcesses {
		return protocol.PeerProcesses{Node: node, LatestNonce: 11}
	}
	isUnreadable := false
	voter.injectFault = func(operation errorfs.Op) error {
		if !strings.Contains(operation.Path, "peers") {
			return nil
		}
		if isUnreadable = isUnreadable && operation.Kind != errorfs.OpRename; isUnreadable && operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}
	c.startNode(voter, voter.copyDisk())
	c.runFor(3 * rosterQueryInterval)
	c.registerClient()
	c.commitEvents(2)
	expected := voter.GetStoredPeers()
	require.Len(t, expected, 2)

	isUnreadable = true
	c.runFor(10 * time.Second)
	require.False(t, isUnreadable, "the file was not replaced")
	c.startNode(voter, voter.copyDisk())
	require.Equal(t, expected, voter.GetStoredPeers())
}

func TestStatusNamesAFailedWriteOfThePeersUntilItSucceeds(t *testing.T) {
	c := startCluster(t, 3, Config{})
	voter, writeError := c.nodes[0], error(syscall.ENOSPC)
	voter.injectFault = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, "peers") {
			return writeError
		}
		return nil
	}
	c.restartAfterPowerLoss()
	c.runFor(time.Second)
	require.NotEmpty(t, voter.Status().Warnings)
	require.Contains(t, voter.Status().Warnings[0].Description, syscall.ENOSPC.Error())
	writeError = nil
	c.waitUntil("the voter has no warning", func() bool { return len(voter.Status().Warnings) == 0 })
}
