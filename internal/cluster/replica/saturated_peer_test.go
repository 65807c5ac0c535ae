package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopyFromSaturatedPeersEndsUnderLoad(t *testing.T) {
	const commitInterval, timeout = 20 * time.Millisecond, 20 * time.Second
	c := startClusterWithLaggingNode(t)
	c.trimFeed(c.head)
	for deadline := c.now + timeout; c.c.replica == nil || !c.c.replica.Status().Ready; {
		require.Less(t, c.now, deadline, "the returning node has not caught up")
		for _, peer := range []*testNode{c.a, c.b} {
			// This lookup waits until its timeout.
			peer.sendRead(0, 1<<40)
		}
		c.commitAttempt(c.newAttempt(0, 1), c.a, c.b)
		c.fenceAttempts()
		c.runFor(commitInterval)
		c.trimFeedAtMajority()
		if c.c.replica == nil && c.a.replica.copyServer.hasLookupBacklog() && c.b.replica.copyServer.hasLookupBacklog() {
			c.startNodes(c.c)
		}
	}
}
