package blockstore

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// interceptOperations restarts a, and then passes each of its file operations to failOperation, not only Open and Create.
func (c *faultCluster) interceptOperations() {
	c.a.wrapFS = func(fs vfs.FS) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			return faultyFS{cluster: c}.injectError(operation.Kind, operation.Path)
		}))
	}
	c.restartAfterPowerLoss(0)
	c.requireComplete()
}

// failOperations makes those of kinds return err, if their path contains pathPart.
func (c *faultCluster) failOperations(err error, pathPart string, kinds ...errorfs.OpKind) {
	c.failOperation = func(operation errorfs.Op) error {
		if slices.Contains(kinds, operation.Kind) && strings.Contains(operation.Path, pathPart) {
			return err
		}
		return nil
	}
}

func (c *faultCluster) requireNoDamageProbes() {
	for _, probe := range []string{"log_repair_started", "index_damaged", "checkpoint_damaged", "segment_changed"} {
		require.Zero(c.t, c.probes["blockstore."+probe], probe)
	}
}

func TestOnlyCopyOfAnUnappliedBlockSurvivesFailedReads(t *testing.T) {
	for _, injected := range []syscall.Errno{syscall.ENOMEM, syscall.EIO} {
		c := newFaultCluster(t, 1, 1)
		c.startEpoch()
		inDoubt := c.epochs[0]
		c.sendToNode(0, laneAddress, inDoubt.requests[0])
		c.filterMessage = func(next testMessage) bool {
			reply, isReply := next.message.(*protocol.EpochReply)
			return !isReply || reply.ID != inDoubt.requests[0].ID
		}
		c.runLoad(100, func() {})
		c.runUntil("a later epoch does not commit", func() bool { return len(c.epochs) == 1 })
		c.waitForCheckpoint(c.a)
		// After the restart the block is only in a file. The lane does not send it again.
		inDoubt.requests[0] = &protocol.EpochRequest{ID: inDoubt.requests[0].ID}
		c.network = nil
		c.restartAfterPowerLoss(0)
		c.requireComplete()

		c.a.disk.TransientError, c.a.disk.TransientErrorPercent = injected, 100
		previousHead := c.head
		inDoubt.acknowledged[0] = hostedPartitions
		c.advanceEpochs()
		require.Greater(t, c.head, previousHead)
		c.runRounds(500)
		require.False(t, c.readEverything())
		c.a.disk.TransientError = 0
		c.requireSelfSufficient()
	}
}

func TestOnlyCopySurvivesAStartThatCouldNotReadIt(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.interceptOperations()
	c.appendEpochs(5)
	c.trimFeed()
	c.isolatePeers(true)
	c.failOperations(syscall.EIO, ".frames", errorfs.OpFileReadAt)
	c.restartAfterPowerLoss(0)
	for range 3 {
		c.runRounds(200)
		c.now += deviceFailureTimeout
	}
	require.False(t, c.readEverything())
	c.failOperation = nil
	c.restartAfterPowerLoss(0)
	c.requireComplete()
}

func TestFailedReadsOnAllReplicasAreNoDamage(t *testing.T) {
	for _, injected := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EINTR, syscall.EAGAIN, syscall.EACCES, syscall.EIO} {
		t.Run(injected.Error(), func(t *testing.T) {
			t.Parallel()
			c := newFaultCluster(t, 1, 3)
			c.fillStore()
			replicas := slices.Clone(c.nodes)
			for _, n := range replicas {
				n.disk.TransientError, n.disk.TransientErrorPercent = injected, 100
			}
			c.startMove(0, "c", c.addNode("e").id)
			require.False(t, c.readEverything())
			c.runRounds(200)
			require.Contains(t, c.describeProblems(), injected.Error())
			for _, n := range replicas {
				n.disk.TransientError = 0
			}
			c.runUntil("the move does not end", func() bool { return c.advanceMove(0) })
			c.requireReplicasAnswer()
			require.Empty(t, c.describeProblems())
			require.Zero(t, c.probes["blockstore.index_damaged"])
			// EIO may start a repair of the log, which must end and discard nothing.
			if injected == syscall.EIO {
				require.Equal(t, c.probes["blockstore.log_repair_started"], c.probes["blockstore.log_repaired"])
				delete(c.probes, "blockstore.log_repair_started")
			}
			c.requireNoDamageProbes()
			c.requireSelfSufficient()
		})
	}
}

func TestIndexIsRemovedAndCreatedOnceFileDescriptorsReturn(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.interceptOperations()
	c.fillStore()
	kinds := []errorfs.OpKind{errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpCreate, errorfs.OpList, errorfs.OpRemoveAll}
	c.failOperations(syscall.EMFILE, "/index", kinds...)
	c.dropPartitions(0)
	c.runRounds(200)
	require.Contains(t, c.describeProblems(), syscall.EMFILE.Error())
	c.failOperation = nil
	c.runUntil("the index of the partition remains", func() bool { return len(c.readFiles(c.a, "index/0")) == 0 })

	c.failOperations(syscall.EMFILE, "/index", kinds...)
	c.setReplicas(0, "", "a", "b", "c")
	c.runRounds(500)
	require.Contains(t, c.describeProblems(), syscall.EMFILE.Error())
	c.failOperation = nil
	c.requireSelfSufficient()
	c.requireNoDamageProbes()
}

func TestRebuildOfTheIndexContinuesOnceFileDescriptorsReturn(t *testing.T) {
	for _, pathPart := range []string{"/index/0", "/log/"} {
		c := newFaultCluster(t, 1, 1)
		c.fillStore()
		c.replaceFile(c.a, c.a.store.getPath("index"), nil)
		c.restartAfterPowerLoss(0)
		c.a.store.log.CloseIdleFiles()
		c.failOperations(syscall.EMFILE, pathPart, errorfs.OpOpen, errorfs.OpCreate)
		c.runRounds(300)
		require.Contains(t, c.describeProblems(), syscall.EMFILE.Error(), pathPart)
		c.failOperation = nil
		c.requireSelfSufficient()
		require.Zero(t, c.probes["blockstore.log_repair_started"]+c.probes["blockstore.index_hole"])
	}
}

func TestCheckpointThatTheDeviceCannotReadIsWrittenAgainByAReadyNode(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.fillStore()
	c.interceptOperations()
	c.waitForScrub()
	isUnreadable := true
	c.failOperation = func(operation errorfs.Op) error {
		isCheckpoint := strings.Contains(operation.Path, "/"+checkpointName)
		if isCheckpoint && operation.Kind == errorfs.OpCreate {
			isUnreadable = false
		} else if isCheckpoint && isUnreadable && operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}
	c.runUntil("the checkpoint is not written", func() bool {
		require.True(t, c.a.store.GetHealth().Ready)
		return !isUnreadable
	})
	c.requireSelfSufficient()
	require.Equal(t, 1, c.probes["blockstore.checkpoint_rewritten"])
	c.requireNoDamageProbes()
}

// An unreadable checkpoint is written again instead.
func TestNodeIsNotReadyBetweenTwoAttemptsOfAnUnreadableFile(t *testing.T) {
	for _, pathPart := range []string{"/log/", ".run"} {
		c := newFaultCluster(t, 1, 1)
		c.fillStore()
		c.config.ScrubInterval = 2 * diskErrorReportDuration
		c.interceptOperations()
		c.failOperations(syscall.EIO, pathPart, errorfs.OpFileRead, errorfs.OpFileReadAt)
		c.runUntil("no error is reported for "+pathPart, func() bool {
			c.now += 100 * time.Millisecond
			return strings.Contains(c.describeProblems(), syscall.EIO.Error())
		})
		for end := c.now + 2*c.config.ScrubInterval; c.now < end; c.now += 20 * time.Millisecond {
			c.runRound()
			require.False(t, c.a.store.GetHealth().Ready, pathPart)
			require.Contains(t, c.describeProblems(), syscall.EIO.Error(), pathPart)
		}
		c.failOperation = nil
		c.runUntil("the problem remains", func() bool {
			c.now += 20 * time.Millisecond
			return c.describeProblems() == ""
		})
		c.requireComplete()
		require.Zero(t, c.probes["blockstore.index_damaged"])
	}
}

func TestFailedStatOfOneSegmentHidesNoMissingOne(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.fillStore()
	c.interceptOperations()
	c.a.store.scrubber.stepDueAt = time.Hour
	paths := c.listSegments(c.a)
	c.failOperations(syscall.EIO, paths[0], errorfs.OpStat)
	c.replaceFile(c.a, paths[1], nil)
	c.waitForProblem(c.a.mount.PathBase(paths[1])[:16])
}
