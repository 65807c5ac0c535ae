package replica

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Another program takes the space of the reserve too.
func TestReplicasWithoutAnySpaceServeTheRecordsThatEachMissed(t *testing.T) {
	c := startCluster(t, Config{MinFreeBytes: 1 << 20})
	replicas := c.nodes[:3]
	c.commitAttempt(c.newAttempt(0), replicas...)
	c.frameLimit = c.head
	for index := range replicas {
		c.commitAttempt(c.newAttempt(0), replicas[index], replicas[(index+1)%len(replicas)])
	}
	for _, node := range replicas {
		node.replica.config.FS = measuredFS{FS: node.replica.config.FS}
		node.injectFault = failOperations(syscall.ENOSPC, errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt)
		require.Equal(t, protocol.PrepareDiskFull, c.prepareAttempt(c.newAttempt(0), node).Status)
	}
	c.runFor(time.Second)
	c.frameLimit = 0
	c.runFor(5 * time.Second)
	for _, node := range replicas {
		require.Equal(t, protocol.LookupComplete, c.readPartition(node, 0))
		require.Less(t, node.replica.partitions[0].durable, c.head)
	}
}
