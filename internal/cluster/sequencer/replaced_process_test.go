package sequencer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// The test cluster delivers the messages of every process of a node, like a transport that has met none of them.

// replaceProcess suspends original, and starts another process of its node on disk.
func (c *testCluster) replaceProcess(original *testNode, disk *vfs.MemFS) *testNode {
	replacement := &testNode{id: original.id}
	original.suspended, c.nodes = true, append(c.nodes, replacement)
	c.startNode(replacement, disk)
	return replacement
}

func (c *testCluster) removeProcess(process *testNode) {
	c.nodes = slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == process })
}

func TestUnknownProcessIsExcludedByItsReplacement(t *testing.T) {
	for leaderIndex, leaderRole := range []string{"original", "absent", "reporter"} {
		for _, restartsReporter := range []bool{false, true} {
			t.Run(fmt.Sprintf("leader=%s,restartsReporter=%t", leaderRole, restartsReporter), func(t *testing.T) {
				c := startCluster(t, 5, Config{LeaseTimeout: time.Hour})
				run := faultRun{testCluster: c, lease: c.grantLease(), acknowledged: map[uint64]uint64{}}
				leader, followers := c.waitForLeader()
				nodes := slices.Insert(followers, leaderIndex, leader)
				original, absent, reporter := nodes[0], nodes[1], nodes[2]

				absent.suspended = true
				replacement := c.replaceProcess(original, vfs.NewCrashableMem())
				c.recoverWithoutElection(replacement, replacement.fs)
				if restartsReporter {
					c.recoverWithoutElection(reporter, reporter.copyDisk())
				}

				original.suspended, absent.suspended = false, false
				c.partitionNetwork(nodes[:3], []*testNode{replacement, nodes[3], nodes[4]})
				run.sendBatches(5 * time.Second)
				c.removeProcess(original)
				run.healFaults()
				run.verifyFeeds()
			})
		}
	}
}

func TestReplacedProcessConfirmsNoHeadOfAnotherLeader(t *testing.T) {
	c := startCluster(t, 5, Config{LeaseTimeout: time.Hour})
	leader, followers := c.waitForLeader()
	original, reporter := followers[0], followers[1]
	leader.suspended, leader.isolated = true, true
	replacement := c.replaceProcess(original, original.copyDisk())
	c.recoverWithoutElection(replacement, replacement.fs)
	c.partitionNetwork([]*testNode{replacement, followers[2], followers[3]})
	c.commitEvents(1)

	leader.suspended, leader.isolated, original.suspended = false, false, false
	leader.Step(clientAddress, &protocol.HeadRequest{})
	for _, follower := range []*testNode{original, reporter} {
		c.partitionNetwork([]*testNode{leader, follower})
		c.runFor(120 * time.Millisecond)
	}
	require.Empty(t, takeReplies[*protocol.HeadReply](c))
}

func TestVoterWithALostDiskDoesNotRecoverFromAReplacedProcess(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		t.Run(fmt.Sprintf("isEmpty=%t", isEmpty), func(t *testing.T) {
			c := startCluster(t, 3, Config{LeaseTimeout: time.Hour})
			c.registerClient()
			original, rolledBack, lagging, disk := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[1].copyDisk()
			if isEmpty {
				disk = vfs.NewCrashableMem()
			}
			original.isolated = true
			replacement := c.replaceProcess(original, vfs.NewCrashableMem())
			c.waitUntilConverged()
			lagging.isolated = true
			c.commitEvents(2)

			original.suspended, original.isolated, lagging.isolated, replacement.isolated = false, false, false, true
			c.startNode(rolledBack, disk)
			for _, peer := range []*testNode{original, lagging, original, lagging, original, lagging} {
				c.partitionNetwork([]*testNode{rolledBack, peer})
				c.runFor(2 * time.Second)
				require.Nil(t, rolledBack.member, "only the replacement has the commits")
			}

			c.removeProcess(original)
			c.isDeliverable, replacement.isolated = nil, false
			c.requireConvergedHead(2)
		})
	}
}

func TestRandomReplacementsOfRunningProcessesLoseNoCommit(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			voterCount := 3 + 2*int(seed%2)
			c := startVersionedCluster(t, selectClusterVersion(seed), voterCount, Config{SnapshotInterval: 8 << (seed % 7), LeaseTimeout: time.Hour})
			run := faultRun{testCluster: c, lease: c.grantLease(), acknowledged: map[uint64]uint64{}}
			c.random, c.lossRate, c.delayRate = rand.New(rand.NewPCG(seed, 0)), 0.02, 0.3*float64(seed%3)
			processes := []*testNode{c.nodes[0], c.replaceProcess(c.nodes[0], c.nodes[0].copyDisk())}
			for range 40 {
				switch node := c.nodes[c.random.IntN(len(c.nodes))]; c.random.IntN(8) {
				case 0:
					c.startNode(processes[c.random.IntN(2)], processes[c.random.IntN(2)].copyDisk())
				case 1:
					c.startNode(node, node.copyDisk())
				case 2:
					node.suspended = true
				case 3:
					run.cutRandomLinks()
				default:
					run.healFaults()
					groups := [][]*testNode{{processes[0]}, {processes[1]}}
					for _, other := range c.nodes[1:voterCount] {
						index := c.random.IntN(2)
						groups[index] = append(groups[index], other)
					}
					c.partitionNetwork(groups...)
				}
				run.sendBatches(time.Duration(c.random.IntN(1500)) * time.Millisecond)
			}
			c.removeProcess(processes[c.random.IntN(2)])
			run.healFaults()
			c.lossRate = 0
			c.waitUntilConverged()
			run.sendBatches(2 * time.Second)
			run.verifyFeeds()
		})
	}
}
