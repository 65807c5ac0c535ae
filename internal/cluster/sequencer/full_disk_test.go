package sequencer

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// restartWithFillableDisk returns a function after which all writes of node fail with ENOSPC.
func (c *testCluster) restartWithFillableDisk(node *testNode) (fillDisk func()) {
	var writeError, err error
	c.startNode(node, node.copyDisk())
	config := c.config
	config.FS = errorfs.Wrap(node.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt {
			return writeError
		}
		return nil
	}))
	node.Sequencer, err = New(node.env, config)
	require.NoError(c.t, err)
	return func() { writeError = syscall.ENOSPC }
}

func TestVotersChangeWhileTheLeadersDiskIsFull(t *testing.T) {
	// Index 0 is the leader.
	for _, drainedIndexes := range [][]int{{0}, {1}, {1, 2}, {0, 1, 2}} {
		t.Run(fmt.Sprint(drainedIndexes), func(t *testing.T) {
			c := startCluster(t, 3, Config{})
			c.registerClient()
			fillDisk := map[*testNode]func(){}
			for _, node := range c.nodes {
				fillDisk[node] = c.restartWithFillableDisk(node)
			}
			c.waitUntilConverged()
			leader, followers := c.waitForLeader()
			voters := append([]*testNode{leader}, followers...)
			for range drainedIndexes {
				c.registerSpareNode(c.addNode())
			}
			fillDisk[leader]()
			c.commitEvents(1)
			for _, index := range drainedIndexes {
				leader.Step(clientAddress, &protocol.Drain{Node: voters[index].id})
			}
			// No successor catches up before the leader's write counts as stalled.
			c.partitionNetwork(voters)
			c.runFor(2 * time.Second)
			c.isDeliverable = nil
			c.runFor(20 * time.Second)
			leader, _ = c.waitForLeader()
			for _, index := range drainedIndexes {
				require.Zero(t, findMemberID(leader.state.clusterMap.Voters, voters[index].id), "%s is still a voter", voters[index].id)
			}
			c.commitEvents(1)
		})
	}
}

func (c *testCluster) registerSpareNode(node *testNode) {
	leader, _ := c.waitForLeader()
	info := buildNodeInfo(node.id)
	// A further machine could raise the number of voters.
	info.Machine = string(c.nodes[len(c.nodes)%3].id)
	leader.Step(protocol.Address{Node: node.id}, &protocol.Register{Info: info, Nonce: 1, MapVersion: leader.roster.Version})
	c.runFor(100 * time.Millisecond)
}

// No replica reports the full disk, as on a node without partitions.
func TestLearnerWithAFullDiskIsReplaced(t *testing.T) {
	for fullIndex := range 2 {
		c := startCluster(t, 3, Config{})
		leader, followers := c.waitForLeader()
		for index := range 2 {
			spare := c.addNode()
			if index == fullIndex {
				c.restartWithFillableDisk(spare)()
			}
			c.registerSpareNode(spare)
		}
		leader.Step(clientAddress, &protocol.Drain{Node: followers[0].id})
		c.waitForRemoval(followers[0])
	}
}
