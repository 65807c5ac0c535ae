package replica

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// failIndexOperations fails every operation on the directory of an index.
func failIndexOperations(err error) func(errorfs.Op) error {
	return func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, "partition-") {
			return err
		}
		return nil
	}
}

func TestIndexIsOpenedAndRemovedOnceFileDescriptorsReturn(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(30, c.a, c.b, c.c)
	c.runFor(settleDuration)
	c.c.injectFault, c.d.injectFault = failIndexOperations(syscall.EMFILE), failIndexOperations(syscall.EMFILE)
	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Replicas = []protocol.NodeID{"a", "b", "d"} })
	c.runFor(settleDuration)
	require.False(t, c.d.replica.Status().Ready)
	require.Contains(t, c.d.replica.Status().Problems[0].Description, syscall.EMFILE.Error())

	c.c.injectFault, c.d.injectFault = nil, nil
	c.requireCaughtUp(c.c, c.d)
	require.Len(t, c.d.replica.hosted, 1)
	require.Empty(t, c.c.replica.retired)
	requireNoDamage(t, c.c, c.d)
}

func TestRebuildIsRepeatedOnceFileDescriptorsReturn(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(30, c.a, c.b, c.c)
	c.crashNodes(c.b, c.c)
	c.flipBit(c.a, getIndexName(0), func([]byte) int { return 10 })
	c.runFor(settleDuration)
	c.a.injectFault = failIndexOperations(syscall.EMFILE)
	c.startNodes(c.b, c.c)
	c.runFor(settleDuration)
	require.True(t, c.a.replica.partitions[0].canRebuild)
	c.a.injectFault = nil
	c.requireSelfSufficient(c.a)
}

func TestFlushIntoDeletedIndexDirectoryCausesARebuild(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: time.Hour})
	c.commitRecords(30, c.a, c.b, c.c)
	c.removeFile(c.a, testStorePath+getIndexName(0))
	c.commitRecords(30, c.a, c.b, c.c)
	require.Equal(t, 1, c.a.env.Probes["replica.partition_rebuilt"])
	c.requireSelfSufficient(c.a)
}

func TestNodeWithoutInodesRefusesPreparesAndReadsWhatItAcknowledged(t *testing.T) {
	c := startSingleNode(t, Config{})
	c.a.injectFault = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "partition-") {
			return syscall.ENOSPC
		}
		return nil
	}
	// These are acknowledged before the first flush fails, and exceed both memtables.
	var attempts []*testAttempt
	for range 100 {
		attempts = append(attempts, c.newAttempt(0, 1))
		require.Equal(t, protocol.PrepareStored, c.prepareAttempt(attempts[len(attempts)-1], c.a).Status)
	}
	for _, attempt := range attempts {
		c.commitAttempt(attempt)
	}
	c.requireCaughtUp(c.a)
	require.Equal(t, protocol.PrepareDiskFull, c.prepareAttempt(c.newAttempt(0), c.a).Status)
	require.Contains(t, c.a.replica.Status().Warnings[0].Action, "inodes")

	c.a.injectFault = nil
	c.runFor(settleDuration)
	c.commitRecords(1, c.a)
	c.requireSelfSufficient(c.a)
}
