package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestVoterOfTheLostHistoryCannotReplaceTheNewOne(t *testing.T) {
	for _, snapshotInterval := range []int{0, 4} {
		t.Run(fmt.Sprint("SnapshotInterval=", snapshotInterval), func(t *testing.T) {
			c := startCluster(t, 3, Config{SnapshotInterval: snapshotInterval})
			survivor, emptied, lost := c.nodes[0], c.nodes[1], c.nodes[2]
			c.registerClient()
			c.commitEvents(3)
			c.waitUntilConverged()
			survivor.cutPower()
			for range 8 {
				leader, others := c.waitForLeader()
				c.commitEvents(5)
				c.waitUntilConverged()
				leader.member.node.TransferLeader(others[1].memberID)
				c.runFor(100 * time.Millisecond)
			}
			lost.cutPower()
			c.startNode(survivor, survivor.fs)
			c.startNode(emptied, vfs.NewCrashableMem())
			c.requireNoLeaderFor(2 * time.Second)
			require.True(t, survivor.ForceRecovery())
			require.True(t, emptied.ForceRecovery())
			c.registerClient()
			c.commitEvents(2)
			history := c.getLeaderMap().History

			c.startNode(lost, lost.fs)
			for end := c.now + 5*time.Second; c.now < end; {
				if c.runRound(); lost.Sequencer != nil && lost.env.Failure != nil {
					requireStaysStopped(t, lost)
					lost.cutPower()
				}
			}
			require.Equal(t, history, c.getLeaderMap().History)
			require.EqualValues(t, 5, c.readHead())
			require.True(t, lost.Sequencer == nil || lost.state.head == 5, "the lost voter has stopped, or has installed a snapshot of the new history")
		})
	}
}
