package sequencer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// outage is a cluster at head 3 in which lost, the first leader among them, has been suspended since head 1.
type outage struct {
	*testCluster
	lost, survivors []*testNode
	// oldDisks has a copy of each disk at head 1.
	oldDisks map[*testNode]*vfs.MemFS
}

// runOutages calls check 2 s after the lost voters have been marked down.
func runOutages(t *testing.T, check func(outage)) {
	for _, test := range []struct{ voterCount, lostCount, spareCount int }{{3, 1, 1}, {5, 2, 0}, {5, 2, 1}, {5, 2, 4}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := startCluster(t, test.voterCount, Config{DownTimeout: placement.DefaultDownTimeout})
			leader, followers := c.waitForLeader()
			voters := slices.Insert(followers, 0, leader)
			for range test.spareCount {
				c.addNode()
			}
			c.registerNodes()
			c.commitEvents(1)
			o := outage{testCluster: c, lost: voters[:test.lostCount], survivors: voters[test.lostCount:], oldDisks: map[*testNode]*vfs.MemFS{}}
			for _, voter := range voters {
				o.oldDisks[voter], voter.suspended = voter.copyDisk(), slices.Contains(o.lost, voter)
			}
			leader.isolated = true
			c.runWithHeartbeats(placement.DefaultDownTimeout + 2*time.Second)
			c.commitEvents(2)
			check(o)
		})
	}
}

func TestEachVoterRestartsWhileTheLostOnesStayDown(t *testing.T) {
	runOutages(t, func(o outage) {
		for _, voter := range o.survivors {
			for _, disk := range []*vfs.MemFS{voter.copyDisk(), o.oldDisks[voter], vfs.NewCrashableMem()} {
				o.startNode(voter, disk)
				o.runWithHeartbeats(2 * time.Second)
				require.True(o.t, voter.member != nil && voter.Status().Ready, "%s is not ready", voter.id)
				o.requireConvergedHead(3)
			}
		}
	})
}

// According to its disk and their memory, the old copy and the lost voters are a majority.
func TestOldDiskFormsNoMajorityWithTheVotersThatWereLost(t *testing.T) {
	runOutages(t, func(o outage) {
		rolledBack := o.survivors[0]
		group := append(slices.Clone(o.lost), rolledBack)
		o.partitionNetwork(group)
		o.startNode(rolledBack, o.oldDisks[rolledBack])
		for _, voter := range o.lost {
			voter.suspended, voter.isolated = false, false
		}
		o.runWithHeartbeats(5 * time.Second)
		require.Nil(o.t, rolledBack.member)
		o.isDeliverable = nil
		o.runWithHeartbeats(5 * time.Second)
		require.EqualValues(o.t, 3, o.readHead())
	})
}

func TestVoterRestartsWhileOneOfThreeNodesIsDown(t *testing.T) {
	c := startCluster(t, 3, Config{DownTimeout: placement.DefaultDownTimeout})
	c.commitEvents(1)
	_, followers := c.waitForLeader()
	lost, restarted := followers[0], followers[1]
	lost.cutPower()
	c.runWithHeartbeats(10 * time.Second)
	c.startNode(restarted, restarted.copyDisk())
	c.runWithHeartbeats(10 * time.Second)

	var stallError error
	if restarted.member == nil {
		stallError = fmt.Errorf("the restarted voter awaits %v", restarted.listBlockingVoters())
	}
	knownbug.Expect(t, fmt.Sprintf("awaits [%s]", lost.id), stallError)

	c.startNode(lost, lost.fs)
	c.requireConvergedHead(1)
}

// This is the counterexample of journal/voters-and-zones.md. The peer has seen exactly the final state that the
// old copy holds, and no start since. Config.IsLogCurrent stands for a design in which that peer's word suffices.
func TestPeerThatSawTheFinalStateOfAVoterCannotConfirmItsDisk(t *testing.T) {
	for _, trustsPeer := range []bool{false, true} {
		t.Run(fmt.Sprint("trustsPeer=", trustsPeer), func(t *testing.T) {
			c := startCluster(t, 3, Config{})
			c.commitEvents(1)
			c.waitUntilConverged()
			peer, followers := c.waitForLeader()
			stopped := followers[0]
			finalDisk := stopped.copyDisk()

			peer.isolated = true
			c.replaceProcess(peer, vfs.NewCrashableMem())
			c.startNode(stopped, stopped.copyDisk())
			c.waitUntilConverged()
			c.commitEvents(2)

			c.config.IsLogCurrent = trustsPeer
			c.startNode(stopped, finalDisk)
			c.partitionNetwork([]*testNode{stopped, peer})
			peer.suspended, peer.isolated = false, false
			c.runFor(5 * time.Second)
			hasStaleLeader := slices.ContainsFunc([]*testNode{stopped, peer}, func(node *testNode) bool { return node.leader != nil && node.state.head == 1 })
			require.Equal(t, trustsPeer, hasStaleLeader)
		})
	}
}

// This fails if the two running voters remove the lost one, and then confirm each other. See journal/bug-restart-awaits-lost-voter.md.
func TestReplacedProcessDoesNotConfirmAnOldDiskAfterAnOutage(t *testing.T) {
	c := startCluster(t, 3, Config{DownTimeout: placement.DefaultDownTimeout})
	c.commitEvents(1)
	peer, followers := c.waitForLeader()
	lost, restarted := followers[0], followers[1]
	lost.cutPower()
	c.runWithHeartbeats(10 * time.Second)
	oldDisk := restarted.copyDisk()

	peer.isolated = true
	c.replaceProcess(peer, vfs.NewCrashableMem())
	c.startNode(lost, lost.fs)
	c.runWithHeartbeats(10 * time.Second)
	c.commitEvents(2)

	c.startNode(restarted, oldDisk)
	c.partitionNetwork([]*testNode{restarted, peer})
	peer.suspended, peer.isolated = false, false
	c.runFor(5 * time.Second)
	require.False(t, slices.ContainsFunc([]*testNode{restarted, peer}, func(node *testNode) bool { return node.leader != nil && node.state.head == 1 }))
}
