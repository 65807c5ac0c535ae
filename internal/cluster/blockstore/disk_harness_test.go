package blockstore

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// faultCluster injects faults into the disk of its first node, a.
type faultCluster struct {
	*testCluster
	a *testNode
	// unreadable and failOperation apply to a.
	unreadable    disk.UnreadableBlockFS
	failOperation func(errorfs.Op) error
}

// newFaultCluster returns a cluster in which the first replicaCount nodes host the partitions.
func newFaultCluster(t *testing.T, seed uint64, replicaCount int) *faultCluster {
	c := &faultCluster{testCluster: newTestCluster(t, seed)}
	c.a, c.config.ScrubInterval = c.nodes[0], 8*time.Millisecond
	c.config.Sleep = func(time.Duration) {}
	c.a.wrapFS = func(fs vfs.FS) vfs.FS {
		c.unreadable.FS = faultyFS{fs, c}
		return &c.unreadable
	}
	for partition := range listPartitions(hostedPartitions) {
		c.setReplicas(partition, "", []protocol.NodeID{"a", "b", "c"}[:replicaCount]...)
	}
	for index := range c.nodes {
		c.restartAfterPowerLoss(index)
	}
	c.waitUntilCurrent()
	return c
}

// faultyFS fails the opening and creation of files. Unlike errorfs, it leaves them their simulated page cache.
type faultyFS struct {
	vfs.FS
	cluster *faultCluster
}

func (f faultyFS) injectError(kind errorfs.OpKind, path string) error {
	if f.cluster.failOperation == nil {
		return nil
	}
	return f.cluster.failOperation(errorfs.Op{Kind: kind, Path: path})
}

func (f faultyFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if err := f.injectError(errorfs.OpOpen, path); err != nil {
		return nil, err
	}
	return f.FS.Open(path, options...)
}

func (f faultyFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.injectError(errorfs.OpCreate, path); err != nil {
		return nil, err
	}
	return f.FS.Create(path, category)
}

// appendEpochs ends once their commits are durable on all nodes that are not isolated.
func (c *faultCluster) appendEpochs(count int) {
	for range count {
		c.runUntil("no epoch commits", func() bool { return len(c.epochs) < 4 })
		c.startEpoch()
		c.runRound()
	}
	c.runUntil("a node has not applied the head", func() bool {
		return len(c.epochs) == 0 && !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return !n.isIsolated && n.getDurablePosition() < c.head })
	})
}

func (c *faultCluster) runRounds(count int) {
	for range count {
		c.runRound()
	}
}

// trimFeed leaves the disks as the only source of the commits.
func (c *faultCluster) trimFeed() {
	for partition := range c.trimmed {
		c.trimmed[partition] = c.head
	}
}

func (c *faultCluster) isolatePeers(isIsolated bool) {
	c.nodes[1].isIsolated, c.nodes[2].isIsolated = isIsolated, isIsolated
}

// readFiles returns the content of the files below the directory name of n's store, by path.
func (c *faultCluster) readFiles(n *testNode, name string) map[string][]byte {
	files, directory := map[string][]byte{}, n.store.getPath(name)
	names, _ := n.mount.List(directory) // A missing directory has no files.
	for _, child := range names {
		path := n.mount.PathJoin(directory, child)
		if _, err := n.mount.List(path); err == nil && !strings.Contains(child, ".") && child != checkpointName && child != reserveName {
			maps.Copy(files, c.readFiles(n, n.mount.PathJoin(name, child)))
		} else if content, err := durablefs.ReadFile(n.mount, path, 1<<30); err == nil && len(content) > 0 {
			files[path] = content
		}
	}
	return files
}

func (c *faultCluster) listSegments(n *testNode) []string {
	return slices.Sorted(maps.Keys(c.readFiles(n, "log")))
}

// replaceFile gives path a new inode with content, or removes it if that is nil.
func (c *faultCluster) replaceFile(n *testNode, path string, content []byte) {
	require.NoError(c.t, n.mount.RemoveAll(path))
	if content != nil {
		require.NoError(c.t, durablefs.CreateDirectory(n.mount, n.mount.PathDir(path)))
		c.overwriteFile(n, path, 0, content)
	}
	require.NoError(c.t, durablefs.SyncParentDirectory(n.mount, path))
}

func (c *faultCluster) overwriteFile(n *testNode, path string, offset int, content []byte) {
	file, err := n.mount.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(c.t, err)
	_, err = file.WriteAt(slices.Clone(content), int64(offset))
	require.NoError(c.t, err)
	require.NoError(c.t, file.Sync())
	require.NoError(c.t, file.Close())
}

func (c *faultCluster) describeProblems() (text string) {
	for _, problem := range c.a.store.GetHealth().Problems {
		text += problem.Description + ": " + problem.Action + "\n"
	}
	return text
}

func (c *faultCluster) waitForProblem(text string) {
	c.runUntil("the status lacks "+text, func() bool { return strings.Contains(c.describeProblems(), text) })
	require.False(c.t, c.a.store.GetHealth().Ready)
}

// waitForScrub ends after a whole pass of a's scrub.
func (c *faultCluster) waitForScrub() {
	for range 2 {
		dueAt := c.a.store.scrubber.passDueAt
		c.runUntil("the scrub does not advance", func() bool { return c.a.store.scrubber.passDueAt > dueAt })
	}
	// The blocks that a stalled group retains keep their range suspect.
	c.runUntil("an audit does not end", func() bool {
		return !strings.Contains(c.describeProblems(), "verifying") || strings.Contains(c.describeProblems(), "need records")
	})
}

// readEverything compares all that a answers with the model, and reports whether it has refused nothing.
func (c *faultCluster) readEverything() (isComplete bool) {
	c.expectations, c.answeredCount = map[uint64]func(protocol.Message){}, 0
	c.startRead(0, protocol.EventRequest{Through: c.head, Homes: c.a.store.hosted})
	for id := range iteratePartitions(c.a.store.hosted) {
		for number := range uint64(3) {
			tag := format.Fingerprint{High: uint64(id), Low: (1 + uint64(id) + partitionCount*number) * 0x9e3779b97f4a7c15}
			c.startRead(0, protocol.EventRequest{Through: c.head, Tags: []format.Fingerprint{tag}, IsBackward: number == 0})
		}
	}
	for count := 0; count < 10 && areSetsEqual(c.a.store.hosted, hostedPartitions); count++ {
		c.startRandomLookups(0)
	}
	requestCount := len(c.expectations)
	c.runUntil("a request has no answer", func() bool { return len(c.expectations) == 0 })
	return c.answeredCount == requestCount
}

// requireComplete waits until a reports no problem and answers everything.
func (c *faultCluster) requireComplete() {
	for round := 0; !c.a.store.GetHealth().Ready || c.a.getDurablePosition() < c.head || !c.readEverything(); round++ {
		require.Less(c.t, round, 1500, c.describeProblems())
		c.runRound()
	}
}

// requireSelfSufficient also requires that after a restart a needs neither peers nor the feed.
func (c *faultCluster) requireSelfSufficient() {
	c.waitForScrub()
	c.requireComplete()
	c.trimFeed()
	c.isolatePeers(true)
	c.restartAfterPowerLoss(0)
	c.requireComplete()
	c.isolatePeers(false)
}
