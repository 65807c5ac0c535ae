package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestFollowerWithAStalledDiskSendsNoIdleFrame(t *testing.T) {
	c := startCluster(t, 3, Config{LeaseTimeout: time.Hour})
	c.registerClient()
	_, followers := c.waitForLeader()
	stalled := followers[0]
	stalled.diskStalled = true
	c.commitEvents(2)
	c.runFor(time.Second)
	require.EqualValues(t, 2, callNode[*protocol.FeedFrame](c, stalled, buildFeedRequest(0)).To)
	callNode[*protocol.NotLeader](c, stalled, buildFeedRequest(2))
	stalled.diskStalled = false
	c.runFor(time.Second)
	callNode[*protocol.FeedFrame](c, stalled, buildFeedRequest(2))
}
