package node

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/admin"
	"github.com/wildgate/tagstore/internal/storage/divergence"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

var testIdentity = identity{FormatVersion: formatVersion, Node: "a:1", ClusterID: 7, KnownPeers: []protocol.NodeID{"b:1"}}

func storeTestIdentity(t *testing.T, directory string) (content []byte) {
	require.NoError(t, writeIdentity(directory, testIdentity))
	content, err := os.ReadFile(filepath.Join(directory, identityNames[0]))
	require.NoError(t, err)
	return content
}

func TestNoFlippedBitChangesTheIdentity(t *testing.T) {
	content := storeTestIdentity(t, t.TempDir())
	for bit := range 8 * len(content) {
		damaged := bytes.Clone(content)
		damaged[bit/8] ^= 1 << (bit % 8)
		if extracted := extractIdentity(damaged); extracted != nil {
			require.Equal(t, extractIdentity(content), extracted, "bit %d", bit)
		}
	}
}

func TestDamagedIdentityIsRepaired(t *testing.T) {
	config := newTestConfig(t)
	content := storeTestIdentity(t, config.DataDirectory)
	openWithTornFiles := func(names ...string) identity {
		for _, name := range names {
			writeFile(t, config.DataDirectory, name, string(content[:len(content)/2]))
		}
		n := &Node{config: config, info: protocol.NodeInfo{ID: testIdentity.Node}}
		n.credentials.config = &n.config
		require.NoError(t, n.openDataDirectory())
		require.NoError(t, n.Stop())
		return n.identity.identity
	}
	for _, name := range identityNames {
		require.Equal(t, testIdentity, openWithTornFiles(name))
	}
	require.Equal(t, identity{FormatVersion: formatVersion, Node: testIdentity.Node}, openWithTornFiles(identityNames...))
}

func TestUnwritableIdentityFailsOnlyAnUpgrade(t *testing.T) {
	store := &identityStore{identity: testIdentity, directory: filepath.Join(t.TempDir(), "absent"), logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, store.rewriteIdentity())
	store.FormatVersion = oldestFormatVersion
	require.ErrorContains(t, store.rewriteIdentity(), "from format version 1")
}

func TestDivergentNodeDoesNotStart(t *testing.T) {
	config := newTestConfig(t)
	directory := filepath.Join(config.DataDirectory, "replica")
	require.NoError(t, os.MkdirAll(directory, 0o750))
	require.Error(t, divergence.Record(vfs.Default, directory, errors.New("history diverges at position 7")))
	_, err := Start(config)
	require.ErrorContains(t, err, "history diverges at position 7")
}

func TestUnreadableIdentityIsReplacedOnlyFromAnIntactCopy(t *testing.T) {
	for index, name := range identityNames {
		store := &identityStore{directory: t.TempDir(), logger: slog.New(slog.DiscardHandler)}
		storeTestIdentity(t, store.directory)
		fileSystem := &disk.UnreadableBlockFS{FS: vfs.Default, Path: filepath.Join(store.directory, name)}
		exists, needsWrite, err := store.readIdentity(fileSystem)
		require.NoError(t, err)
		require.True(t, exists && needsWrite)
		require.Equal(t, testIdentity, store.identity)

		require.NoError(t, os.Remove(filepath.Join(store.directory, identityNames[1-index])))
		_, _, err = store.readIdentity(fileSystem)
		require.ErrorIs(t, err, syscall.EIO)
	}
}

func TestIdentityRecordsSeveralInitialVoters(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		config := newTestConfig(t)
		first, _ := startTestNode(t, config)
		for range nodeCount - 1 {
			joined := newTestConfig(t)
			joined.Seeds = []string{string(first.Info().ID)}
			startTestNode(t, joined)
		}
		require.NoError(t, first.Initialize(t.Context(), admin.InitRequest{NodeCount: nodeCount, PartitionCount: 1}))
		reader := &identityStore{directory: config.DataDirectory, logger: config.Logger}
		require.Eventually(t, func() bool {
			_, _, err := reader.readIdentity(vfs.Default)
			return err == nil && reader.ClusterID != 0
		}, testTimeout, testPollInterval)
		require.Equal(t, nodeCount > 1, reader.HasSeveralInitialVoters)
	}
}
