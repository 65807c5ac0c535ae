package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

func TestRestartOfANewVoterDoesNotAwaitTheDeadOneThatItReplaces(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitEvents(1)
	leader, followers := c.waitForLeader()
	dead := followers[0]
	dead.cutPower()
	successor := c.replaceVoter(dead)
	c.waitUntil("there are four voters", func() bool { return leader.state.countVoters() == 4 })
	c.runFor(10 * roundDuration)
	require.Zero(t, leader.findPendingRoster().Version, "the restart must precede the removal")
	c.startNode(successor, successor.copyDisk())
	c.runFor(10 * time.Second)

	var stallError error
	if leader.leader == nil && followers[1].leader == nil && successor.leader == nil {
		stallError = fmt.Errorf("no leader after 10 s: the new voter awaits %v", successor.listBlockingVoters())
	}
	knownbug.Expect(t, fmt.Sprintf("the new voter awaits [%s]", dead.id), stallError)

	c.startNode(dead, dead.fs)
	c.requireConvergedHead(1)
}
