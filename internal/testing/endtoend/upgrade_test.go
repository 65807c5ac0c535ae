package endtoend

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/admin"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

// nextFields are the types to which the next release adds a field, after the text anchor in the file at path.
// The first two are peer messages, and the last is the sequencer's log entry.
var nextFields = []struct{ name, path, anchor string }{
	{"Heartbeat", "cluster/protocol/membership_codec.go", "func (m *Heartbeat) Code(c *Codec) {"},
	{"CommitBatch", "cluster/protocol/commit_codec.go", "func (m *CommitBatch) Code(c *Codec) {"},
	{"command", "cluster/sequencer/command.go", "c.CodeVersion()"},
}

// buildNextRelease builds cmd/tagstore with testdata/next_release.go and nextFields.
func buildNextRelease(t *testing.T) (binary string) {
	internalDirectory, err := filepath.Abs("../..")
	require.NoError(t, err)
	directory := t.TempDir()
	replacements := map[string]string{
		filepath.Join(internalDirectory, "cluster/protocol/next_release.go"): filepath.Join(internalDirectory, "testing/endtoend/testdata/next_release.go"),
	}
	for _, field := range nextFields {
		path := filepath.Join(internalDirectory, field.path)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(source), field.anchor)
		replacements[path] = filepath.Join(directory, field.name+".go")
		patched := strings.Replace(string(source), field.anchor, fmt.Sprintf("%s\nc.CodeNextField(%q)", field.anchor, field.name), 1)
		require.NoError(t, os.WriteFile(replacements[path], []byte(patched), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "tagstore")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlayPath, "-ldflags=-X main.releaseVersion=next", "-o", binary, "../../../cmd/tagstore").CombinedOutput()
	require.NoError(t, err, string(output))
	return binary
}

// upgradedCluster is a cluster whose writers fail the test at any failed call.
type upgradedCluster struct {
	*localcluster.Cluster
	t     *testing.T
	store *client.Client

	stopWriters                 func()
	startedCount, finishedCount atomic.Uint64
}

func startUpgradedCluster(t *testing.T, config localcluster.Config) *upgradedCluster {
	const writerCount, appendInterval = 8, 2 * time.Millisecond
	c := &upgradedCluster{Cluster: clustertest.Start(t, config), t: t}
	c.store = connectClient(t, client.Config{Endpoints: c.GRPCEndpoints()})
	var writers sync.WaitGroup
	var isStopped atomic.Bool
	c.stopWriters = func() { isStopped.Store(true); writers.Wait() }
	for range writerCount {
		writers.Go(func() {
			for ; !isStopped.Load(); time.Sleep(appendInterval) {
				if err := c.appendAndRead(formatName("order", int(c.startedCount.Add(1)))); err != nil {
					t.Error(err)
				}
				c.finishedCount.Add(1)
			}
		})
	}
	return c
}

func (c *upgradedCluster) appendAndRead(name string) error {
	request := newAppend(name, name)
	request.Condition = &dcb.AppendCondition{FailIfEventsMatch: newTagQuery(name)}
	result, err := c.store.Append(c.t.Context(), request)
	if err != nil {
		return fmt.Errorf("append %s: %w", name, err)
	}
	page, err := c.store.Read(c.t.Context(), dcb.ReadRequest{Query: newTagQuery(name)})
	if err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	if len(page.Events) != 1 || page.Events[0].Position != result.FirstPosition {
		return fmt.Errorf("the read of %s returned %+v; expected one event at position %d", name, page.Events, result.FirstPosition)
	}
	return nil
}

func (c *upgradedCluster) waitUntilWritersProgress() {
	target := c.finishedCount.Load() + 100
	waitUntil(c.t, "the writers make progress", func() bool { return c.finishedCount.Load() >= target })
}

// replaceBinary ends node with endNode, and returns once it serves with binary.
func (c *upgradedCluster) replaceBinary(node int, binary string, endNode func(int) error) {
	require.NoError(c.t, endNode(node))
	c.SetBinary(node, binary)
	restartNodes(c.t, c.Cluster, node)
	c.waitUntilWritersProgress()
}

// requireRefusedStart starts node with binary, which must exit with a message that names the step.
func (c *upgradedCluster) requireRefusedStart(node int, binary string, version int) {
	require.NoError(c.t, c.StopNode(node))
	require.NoError(c.t, os.Truncate(c.Nodes()[node].LogPath, 0))
	c.SetBinary(node, binary)
	require.NoError(c.t, c.RestartNode(node))
	waitUntil(c.t, "the refused node exits", func() bool { return !c.IsRunning(node) })
	require.Contains(c.t, c.ReadLogTail(node), fmt.Sprint("install a release that supports version ", version))
}

func (c *upgradedCluster) raiseVersion(node, version int) error {
	return c.NewAdminClient(node).RaiseVersion(c.t.Context(), admin.RaiseVersionRequest{Version: uint16(version)})
}

// listUsedFields returns the nextFields that any node has decoded.
func (c *upgradedCluster) listUsedFields() (names []string) {
	for _, field := range nextFields {
		if slices.ContainsFunc(c.Nodes(), func(node localcluster.Node) bool { return containsText(c.t, node.LogPath, "next field of "+field.name) }) {
			names = append(names, field.name)
		}
	}
	return names
}

func (c *upgradedCluster) hasStoredNextField(node int) bool {
	paths, err := filepath.Glob(filepath.Join(c.Nodes()[node].DataDirectory, "sequencer", "*"))
	require.NoError(c.t, err)
	return slices.ContainsFunc(paths, func(path string) bool { return containsText(c.t, path, "next field of command") })
}

// containsText searches the first 8 MiB of a file. The rest of a sequencer's log is only preallocated in these tests.
func containsText(t *testing.T, path, text string) bool {
	file, err := os.Open(path)
	if os.IsNotExist(err) {
		return false
	}
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, 8<<20))
	require.NoError(t, err)
	return bytes.Contains(content, []byte(text))
}

// requireAllAppends reads every append once, through each node.
func (c *upgradedCluster) requireAllAppends() {
	c.stopWriters()
	for node := range c.Nodes() {
		store, types := connectToNode(c.t, c.Cluster, node), map[string]bool{}
		for after := uint64(0); after < c.startedCount.Load(); {
			page, err := store.Read(c.t.Context(), dcb.ReadRequest{After: after})
			require.NoError(c.t, err)
			require.NotEmpty(c.t, page.Events)
			for _, event := range page.Events {
				after, types[event.Type] = event.Position, true
			}
		}
		head, err := store.Head(c.t.Context())
		require.NoError(c.t, err)
		require.Equal(c.t, c.startedCount.Load(), head)
		require.EqualValues(c.t, head, len(types))
	}
}

func runCommand(t *testing.T, expectsSuccess bool, binary string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), binary, arguments...).CombinedOutput()
	require.Equal(t, expectsSuccess, err == nil, "%v: %s", arguments, output)
	return string(output)
}

// runStatusCommand accepts any health, and requires the exit status that belongs to it.
func runStatusCommand(t *testing.T, binary, endpointsFlag string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), binary, "status", endpointsFlag).CombinedOutput()
	require.Equal(t, strings.Contains(string(output), "tagstore: the cluster is unavailable"), err != nil, "%s", output)
	return string(output)
}

func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	current, next := clustertest.BuildBinary(t), buildNextRelease(t)
	currentVersion := int(protocol.SupportedVersions.Max)
	nextVersion := currentVersion + 1

	t.Run("RollbackAndRaise", func(t *testing.T) {
		t.Parallel()
		c := startUpgradedCluster(t, localcluster.Config{})
		defer c.stopWriters()
		for _, binary := range []string{next, current, next} {
			for node := range c.Nodes() {
				c.replaceBinary(node, binary, c.StopNode)
				if node == 1 {
					require.ErrorContains(t, c.raiseVersion(node, nextVersion), "with a release that supports version")
				}
			}
		}
		status := getStatus(t, c.Cluster, 2)
		require.Equal(t, currentVersion, status.ClusterVersion)
		for node, described := range status.Nodes {
			require.Equal(t, []any{"next", currentVersion, nextVersion}, []any{described.Version, described.MinClusterVersion, described.MaxClusterVersion})
			require.False(t, c.hasStoredNextField(node))
		}
		require.Empty(t, c.listUsedFields())
		// Until the raise, either release extends the other's backup.
		backupDirectory, endpoints := t.TempDir(), "--endpoints="+c.GRPCEndpoints()[2]
		runCommand(t, true, next, "backup", backupDirectory, endpoints)
		runCommand(t, true, current, "backup", backupDirectory, endpoints)

		runCommand(t, true, next, "raise-version", fmt.Sprint(nextVersion), "--http-address", c.Nodes()[2].HTTPAddress)
		require.Regexp(t, fmt.Sprintf(`(?s)Cluster version +%[2]d\n.* next +%[1]d-%[2]d\n`, currentVersion, nextVersion), runStatusCommand(t, current, endpoints))
		require.Contains(t, runCommand(t, false, current, "backup", backupDirectory, endpoints), "the store has cluster version")
		runCommand(t, true, next, "backup", backupDirectory, endpoints)
		target := clustertest.Start(t, localcluster.Config{NodeCount: 1})
		require.Contains(t, runCommand(t, false, next, "restore", backupDirectory, "--endpoints", target.GRPCEndpoints()[0]), "upgrade the store")
		require.ErrorContains(t, c.raiseVersion(2, currentVersion), "cannot be lowered")
		// A leader's own gateway sends it no encoded message.
		for node := range c.Nodes() {
			name := formatName("order", int(c.startedCount.Add(1)))
			requireFirstCommit(t, c.GRPCEndpoints()[node], newAppend(name, name))
		}
		waitUntil(t, "the new encodings are in use", func() bool {
			return len(c.listUsedFields()) == len(nextFields) && c.hasStoredNextField(0) && c.hasStoredNextField(1) && c.hasStoredNextField(2)
		})
		c.requireRefusedStart(0, current, nextVersion)
		c.replaceBinary(0, next, c.StopNode)
		c.requireAllAppends()
	})

	t.Run("Crashes", func(t *testing.T) {
		t.Parallel()
		c := startUpgradedCluster(t, localcluster.Config{})
		defer c.stopWriters()
		c.replaceBinary(0, next, c.KillNode)
		c.replaceBinary(0, current, c.KillNode)
		for node := range c.Nodes() {
			c.replaceBinary(node, next, c.KillNode)
		}
		directory, oldCopy := c.Nodes()[0].DataDirectory, t.TempDir()
		require.NoError(t, c.KillNode(0))
		require.NoError(t, os.CopyFS(oldCopy, os.DirFS(directory)))
		c.replaceBinary(0, next, c.KillNode)

		// The leader dies during the raise, which is repeated until it has an outcome.
		leader := -1
		waitUntil(t, "a node leads", func() bool { leader = findNode(c.Cluster, getStatus(t, c.Cluster, 0).Leader); return leader >= 0 })
		survivor := (leader + 1) % 3
		var interrupted sync.WaitGroup
		interrupted.Go(func() { _ = c.raiseVersion(leader, nextVersion) })
		c.waitUntilWritersProgress()
		require.NoError(t, c.KillNode(leader))
		interrupted.Wait()
		waitUntil(t, "the raise succeeds", func() bool { return c.raiseVersion(survivor, nextVersion) == nil })
		c.waitUntilWritersProgress()
		c.requireRefusedStart(leader, current, nextVersion)
		c.replaceBinary(leader, next, c.KillNode)

		// Only its peers can tell a node with an old disk of the raise.
		require.NoError(t, c.KillNode(0))
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(oldCopy, directory))
		c.requireRefusedStart(0, current, nextVersion)
		require.False(t, c.hasStoredNextField(0))
		c.replaceBinary(0, next, c.KillNode)
		require.Equal(t, nextVersion, getStatus(t, c.Cluster, 0).ClusterVersion)
		c.requireAllAppends()
	})
}
