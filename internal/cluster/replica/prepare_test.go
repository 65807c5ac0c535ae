package replica

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

func failOperations(err error, kinds ...errorfs.OpKind) func(errorfs.Op) error {
	return func(operation errorfs.Op) error {
		if slices.Contains(kinds, operation.Kind) {
			return err
		}
		return nil
	}
}

func TestPrepareAndItsResendWaitForFsync(t *testing.T) {
	c := startCluster(t, Config{})
	attempt := c.newAttempt(0, 1)
	c.a.isDiskStalled = true
	for range 2 {
		c.a.sendPrepare(attempt)
		c.runFor(time.Second)
	}
	require.Empty(t, machinetest.TakeMessages[*protocol.PrepareReply](c.a.env))

	c.a.env.CompleteTasks()
	replies := machinetest.TakeMessages[*protocol.PrepareReply](c.a.env)
	require.Len(t, replies, 2)
	require.Equal(t, &protocol.PrepareReply{ID: 1, Incarnation: 1, Ready: protocol.PartitionSet{0b11}}, replies[1].Message)
	require.Equal(t, 1, c.countCopies(c.a, attempt))
}

func TestRequestsBeforeFirstViewAreRefused(t *testing.T) {
	node := &testNode{env: machinetest.NewEnvironment(protocol.Address{}, 1)}
	var err error
	node.replica, err = New(node.env, Config{FS: vfs.NewMem(), Directory: "replica"})
	require.NoError(t, err)
	node.sendPrepare(&testAttempt{})
	node.sendRead(0, 0)
	node.replica.Flush()
	require.Equal(t, protocol.PrepareNotReady, machinetest.TakeMessages[*protocol.PrepareReply](node.env)[0].Message.Status)
	require.Equal(t, protocol.LookupUnavailable, machinetest.TakeMessages[*protocol.LookupReply](node.env)[0].Message.Results[0].Status)
	require.False(t, node.replica.Status().Ready)
	require.NoError(t, node.replica.Close())
}

func TestFenceSettlesRecordsAndRejectsLatePrepares(t *testing.T) {
	for name, fence := range map[string]func(*testCluster){
		"watermark":    (*testCluster).fenceAttempts,
		"lease expiry": func(c *testCluster) { c.leases = nil },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			c.commitAttempt(c.newAttempt(0), c.a, c.b)
			abandoned, late := c.newAttempt(0), c.newAttempt(0)
			c.prepareAttempt(abandoned, c.a)
			c.runFor(time.Second)
			require.Equal(t, 1, c.a.replica.Status().InDoubtCount)
			require.Equal(t, c.a.env.Time, c.a.replica.Status().OldestInDoubt)

			fence(c)
			c.runFor(time.Second)
			require.Equal(t, protocol.PrepareStored, c.prepareAttempt(late, c.a).Status)
			require.Zero(t, c.a.replica.Status().InDoubtCount)
			require.Zero(t, c.countCopies(c.a, late))
			c.requireCaughtUp(c.a)
		})
	}
}

func TestSpaceOfDroppedRecordsIsReclaimed(t *testing.T) {
	c := startCluster(t, Config{})
	abandoned := c.newAttempt(0)
	c.prepareAttempt(abandoned, c.a)
	require.Equal(t, 1, c.countCopies(c.a, abandoned))
	c.commitRecords(100, c.a, c.b)
	require.Zero(t, c.countCopies(c.a, abandoned))

	c.crashNodes(c.a, c.b, c.c)
	c.startNodes(c.a)
	c.requireCaughtUp(c.a)
}

func TestFailedFsyncStopsNodeWithoutAcknowledging(t *testing.T) {
	c := startCluster(t, Config{})
	c.a.injectFault = failOperations(syscall.ENOSPC, errorfs.OpFileSync, errorfs.OpFileSyncData)
	c.a.sendPrepare(c.newAttempt(0))
	c.a.replica.Flush()
	c.a.env.CompleteTasks()
	require.ErrorIs(t, c.a.env.Failure, syscall.ENOSPC)
	require.Empty(t, machinetest.TakeMessages[*protocol.PrepareReply](c.a.env))
}

func TestFullDiskRefusesPreparesServesReadsAndRecovers(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(20, c.a, c.b)
	c.commitAttempt(c.newAttempt(0), c.a, c.b)
	c.a.injectFault = failOperations(syscall.ENOSPC, errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt)
	for range 2 {
		require.Equal(t, protocol.PrepareDiskFull, c.prepareAttempt(c.newAttempt(0), c.a).Status)
		c.runFor(settleDuration)
	}
	require.True(t, c.a.replica.Status().DiskFull)
	require.Equal(t, protocol.LookupComplete, c.readPartition(c.a, 0))

	c.a.injectFault = nil
	c.runFor(time.Second)
	c.commitRecords(20, c.a, c.b)
	c.crashNodes(c.a, c.b, c.c)
	c.startNodes(c.a)
	c.requireCaughtUp(c.a)
}

func TestPreparesAreThrottled(t *testing.T) {
	for name, causeLag := range map[string]func(*testCluster){
		"replica.prepare_refused_write_backlog": func(c *testCluster) {
			for range 4 {
				c.a.sendPrepare(c.newAttempt(0))
			}
		},
		"replica.prepare_refused_feed_lag": func(c *testCluster) {
			for range 10 {
				c.commitAttempt(c.newAttempt(0), c.b, c.c)
			}
			c.frameLimit = 2
			c.runNode(c.a)
			c.frameLimit = 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{MaxUnsyncedBytes: 1000, MaxFeedLag: 10})
			causeLag(c)
			c.a.sendPrepare(c.newAttempt(0))
			c.requireCaughtUp(c.a)
			require.Equal(t, protocol.PrepareOverloaded, machinetest.TakeMessages[*protocol.PrepareReply](c.a.env)[0].Message.Status)
			require.Equal(t, 1, c.a.env.Probes[name])
			require.Equal(t, protocol.PrepareStored, c.prepareAttempt(c.newAttempt(0), c.a).Status)
		})
	}
}
