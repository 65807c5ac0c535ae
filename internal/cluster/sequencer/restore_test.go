package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestBatchWithAMapFromBeforeARestoreIsRetried(t *testing.T) {
	c := startCluster(t, 1, Config{})
	lease := c.grantLease()
	leader, _ := c.waitForLeader()
	stale := buildBatch(lease, 1, 0)
	stale.MapVersion = leader.state.clusterMap.Version
	leader.Step(clientAddress, &protocol.RestoreChange{Histories: &dcb.Histories{{ClusterID: "source", ForkPosition: 9}}})
	c.runFor(100 * time.Millisecond)
	reply := requireVerdict(c, stale, protocol.VerdictRetry)
	require.Equal(t, dcb.Histories{{ClusterID: "source"}}, reply.Map.Restore.Histories)

	current := buildBatch(lease, 2, 0)
	current.MapVersion = reply.Map.Version
	requireVerdict(c, current, protocol.VerdictCommitted)
}
