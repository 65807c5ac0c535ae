package replica

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// replaceFile gives path a new inode with content.
func (c *testCluster) replaceFile(node *testNode, path string, content []byte) {
	c.removeFile(node, path)
	c.overwriteFile(node, path, 0, content)
	require.NoError(c.t, durablefs.SyncParentDirectory(node.disk, path))
}

func (c *testCluster) overwriteFile(node *testNode, path string, offset int, content []byte) {
	file, err := node.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(c.t, err)
	_, err = file.WriteAt(content, int64(offset))
	require.NoError(c.t, err)
	require.NoError(c.t, file.Sync())
	require.NoError(c.t, file.Close())
}

func (c *testCluster) removeFile(node *testNode, path string) {
	require.NoError(c.t, node.disk.RemoveAll(path))
	require.NoError(c.t, durablefs.SyncParentDirectory(node.disk, path))
}

func (c *testCluster) readStore(node *testNode) map[string][]byte {
	contents := map[string][]byte{}
	for _, directory := range []string{"", "log", getIndexName(0), getIndexName(1)} {
		if _, err := node.disk.Stat(testStorePath + directory); err == nil {
			maps.Copy(contents, c.readFiles(node, directory))
		}
	}
	return contents
}

// requireSelfSufficient checks that node reports no problem, and that it then holds everything after a restart without peers.
func (c *testCluster) requireSelfSufficient(node *testNode) {
	c.t.Helper()
	c.requireCaughtUp(node)
	require.Empty(c.t, node.replica.Status().Problems)
	c.trimFeed(c.head)
	c.crashNodes(c.nodes...)
	c.startNodes(node)
	c.runFor(time.Second)
	require.True(c.t, node.replica.Status().Ready, "%v", node.replica.Status())
	for _, p := range node.replica.hosted {
		require.Equal(c.t, protocol.LookupComplete, c.readPartition(node, p.id))
	}
}

// fillStore leaves a with compacted and uncompacted segments, runs, a patch and unflushed records. It returns older versions of its files.
func (c *testCluster) fillStore(nodes ...*testNode) (oldContents map[string][]byte) {
	c.commitRecords(8+c.random.IntN(4), nodes...)
	if len(nodes) > 1 {
		c.damageRecord(c.a, c.commits[len(c.commits)-1])
	}
	c.skipTime(maxUnflushedAge)
	oldContents = c.readStore(c.a)
	c.commitRecords(8+c.random.IntN(4), nodes...)
	c.skipTime(maxUnflushedAge)
	c.commitRecords(2, nodes...)
	for path, content := range c.readStore(c.a) {
		if oldContents[path] == nil {
			oldContents[path] = content
		}
	}
	c.commitRecords(1, nodes...)
	c.trimFeed(c.head)
	return oldContents
}

// visitFileFaults calls test with a new, filled cluster for each fault of each file of a. The fault has occurred, and a is running.
func visitFileFaults(t *testing.T, start func(*testing.T, Config) *testCluster, test func(c *testCluster)) {
	prepareCluster := func(t *testing.T) (*testCluster, map[string][]byte) {
		c := start(t, Config{ScrubInterval: 50 * time.Millisecond})
		return c, c.fillStore(c.nodes[:len(c.clusterMap.Partitions[0].Replicas)]...)
	}
	c, oldContents := prepareCluster(t)
	contents, random := c.readStore(c.a), rand.New(rand.NewPCG(5, 6))
	for _, path := range slices.Sorted(maps.Keys(contents)) {
		replacements := map[string][]byte{"missing": nil, "truncated": contents[path][:random.IntN(len(contents[path]))]}
		if old := oldContents[path]; old != nil && !bytes.Equal(old, contents[path]) {
			replacements["old"] = old
		}
		for fault, replacement := range replacements {
			for _, state := range []string{"running", "stopped"} {
				t.Run(fmt.Sprint(strings.TrimPrefix(path, testStorePath), " ", fault, " ", state), func(t *testing.T) {
					t.Parallel()
					c, _ := prepareCluster(t)
					require.Contains(t, c.readStore(c.a), path)
					if state == "stopped" {
						c.crashNodes(c.a)
					}
					if replacement == nil {
						c.removeFile(c.a, path)
					} else {
						c.replaceFile(c.a, path, replacement)
					}
					if state == "stopped" {
						c.startNodes(c.a)
					}
					test(c)
				})
			}
		}
	}
}

func TestNodeRepairsEachMissingTruncatedOrOldFile(t *testing.T) {
	visitFileFaults(t, startCluster, func(c *testCluster) {
		// Any answer before the repair has to be correct.
		c.readPartition(c.a, 0)
		c.runFor(time.Second)
		c.commitRecords(2, c.a, c.b, c.c)
		c.requireSelfSufficient(c.a)
	})
}

func TestSingleNodeWithAMissingTruncatedOrOldFileIsCompleteOrReportsIt(t *testing.T) {
	visitFileFaults(t, startSingleNode, func(c *testCluster) {
		if c.a.env.Failure != nil {
			require.ErrorContains(c.t, c.a.env.Failure, "index is damaged")
			return
		}
		c.readPartition(c.a, 0)
		c.runFor(settleDuration)
		if status := c.a.replica.Status(); status.Ready {
			c.requireSelfSufficient(c.a)
		} else {
			require.NotEmpty(c.t, status.Problems)
			c.readPartition(c.a, 1)
		}
	})
}

func TestDamageToAnyBlockOfTheReplayedLogIsRepaired(t *testing.T) {
	// Records and applied batches alternate.
	for block := range 4 {
		t.Run(fmt.Sprint("block ", block), func(t *testing.T) {
			c := startCluster(t, Config{})
			for range 3 {
				c.commitRecords(1, c.a, c.b, c.c)
			}
			c.overwriteFile(c.a, c.listPaths(c.a, "log")[0], block*durablefs.BlockBytes, bytes.Repeat([]byte{0xff}, durablefs.BlockBytes))
			for c.a.replica.Status().Ready && c.now < time.Minute {
				c.runFor(machine.TickInterval)
			}
			require.NotEmpty(t, c.a.replica.Status().Problems)
			c.requireSelfSufficient(c.a)
		})
	}
}

func TestScrubRewritesDamagedMissingOrOldCheckpoint(t *testing.T) {
	const path = testStorePath + checkpointFileName
	c := startSingleNode(t, Config{})
	c.commitRecords(2, c.a)
	old := c.readStore(c.a)[path]
	c.skipTime(maxUnflushedAge)
	expected := c.readStore(c.a)[path]
	require.NotEqual(t, expected, old)
	for _, damage := range []func(){
		func() { c.overwriteFile(c.a, path, len(expected)/2, []byte{^expected[len(expected)/2]}) },
		func() { c.removeFile(c.a, path) },
		func() { c.replaceFile(c.a, path, old) },
	} {
		damage()
		c.runFor(settleDuration)
		require.Equal(t, expected, c.readStore(c.a)[path])
	}
}

func TestDeletedActiveSegmentIsRestoredBeforeTheNextAcknowledgment(t *testing.T) {
	for name, choosePath := range map[string]func(*testCluster) string{
		"file":      func(c *testCluster) string { return c.listPaths(c.a, "log")[0] },
		"directory": func(*testCluster) string { return testStorePath + "log" },
	} {
		t.Run(name, func(t *testing.T) {
			c := startSingleNode(t, Config{ScrubInterval: time.Hour})
			c.commitRecords(1, c.a)
			c.removeFile(c.a, choosePath(c))
			c.commitAttempt(c.newAttempt(0, 1), c.a)
			c.restartNodes(c.a)
			c.requireCaughtUp(c.a)
		})
	}
}

func TestDeletedActiveSegmentIsRebuiltOnce(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(1, c.a, c.b, c.c)
	c.removeFile(c.a, c.listPaths(c.a, "log")[0])
	c.runFor(settleDuration)
	require.LessOrEqual(t, c.a.env.Probes["replica.partition_rebuilt"], testPartitionCount)
	c.requireSelfSufficient(c.a)
}

func TestNodeWithoutItsDataDirectoryAcknowledgesNothing(t *testing.T) {
	c := startSingleNode(t, Config{ScrubInterval: time.Hour})
	c.commitRecords(1, c.a)
	c.removeFile(c.a, "/data")
	c.a.env.Sent = nil
	c.a.sendPrepare(c.newAttempt(0))
	c.a.replica.Flush()
	c.a.env.CompleteTasks()
	require.Empty(t, machinetest.TakeMessages[*protocol.PrepareReply](c.a.env))
	require.ErrorIs(t, c.a.env.Failure, fs.ErrNotExist)
}

func TestNodeIsNotReadyWhileNoPeerSuppliesADamagedRecord(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(20, c.a, c.b, c.c)
	c.crashNodes(c.b, c.c)
	c.damageRecord(c.a, c.commits[3])
	c.runFor(settleDuration)
	require.False(t, c.a.replica.Status().Ready)
	require.Contains(t, c.a.replica.Status().Problems[0].Description, "have damaged data")
	c.startNodes(c.b)
	c.requireSelfSufficient(c.a)
}

func TestScrubOfIdlePartitionContinuesAfterAnInspection(t *testing.T) {
	c := startCluster(t, Config{})
	idle := c.commitAttempt(c.newAttempt(0), c.a, c.b, c.c)
	for range 20 {
		c.commitAttempt(c.newAttempt(1), c.a, c.b, c.c)
		c.fenceAttempts()
		c.runFor(appliedInterval)
	}
	c.skipTime(maxUnflushedAge)
	paths := c.listPaths(c.a, "log")
	c.removeFile(c.a, paths[len(paths)/2])
	c.requireCaughtUp(c.a)
	require.Equal(t, 1, c.a.env.Probes["replica.partition_rebuilt"])

	c.damageRecord(c.a, idle)
	c.runFor(settleDuration)
	require.Equal(t, 1, c.countCopies(c.a, idle))
}
