package node

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/conversion"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/divergence"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// openDataDirectory locks the directory and loads or creates its identity.
func (n *Node) openDataDirectory() error {
	directory := n.config.DataDirectory
	if err := durablefs.CreateRootDirectory(vfs.Default, directory); err != nil {
		return fmt.Errorf("data-dir: %w", err)
	}
	lock, err := vfs.Default.Lock(n.getPath("LOCK"))
	if err != nil {
		return fmt.Errorf("data-dir: cannot lock %s, which another node may be using: %w", directory, err)
	}
	n.closers = append(n.closers, lock.Close)

	n.versionMarker = &versionMarker{fileSystem: vfs.Default, directory: directory, supported: protocol.SupportedVersions, onFailure: n.reportFailure}
	if err := n.versionMarker.loadVersion(); err != nil {
		return fmt.Errorf("data-dir: %s: %w", directory, err)
	}
	// The replica checks this only after the node has registered, which would disturb the cluster at each restart.
	if err := divergence.Check(vfs.Default, n.getPath("replica")); err != nil {
		return fmt.Errorf("data-dir: %w", err)
	}
	// This precedes loadIdentity, so that the previous release can still open a directory whose first start is refused.
	if err := checkConversionSpace(vfs.Default, directory); err != nil {
		return fmt.Errorf("data-dir: %w", err)
	}
	n.identity = identityStore{directory: directory, logger: n.config.Logger, view: &n.view}
	if err := n.identity.loadIdentity(n.info.ID); err != nil {
		return err
	}
	return n.credentials.bindInitialTokens(n.getPath(tokenNamespacesName), n.versionMarker.GetVersion)
}

// checkConversionSpace identifies the first start of an upgrade by the stored format version, which loadIdentity raises.
func checkConversionSpace(fileSystem vfs.FS, dataDirectory string) error {
	// loadIdentity logs any damage.
	stored := identityStore{directory: dataDirectory, logger: slog.New(slog.DiscardHandler)}
	if _, _, err := stored.readIdentity(fileSystem); err != nil {
		return err
	}
	return conversion.CheckSpace(fileSystem, filepath.Join(dataDirectory, "replica"), stored.FormatVersion < formatVersion)
}

func hasReplicaFiles(dataDirectory string) bool {
	names, _ := vfs.Default.List(filepath.Join(dataDirectory, "replica")) // openDataDirectory reports an unreadable directory.
	return len(names) > 0
}

func (n *Node) getPath(name string) string { return filepath.Join(n.config.DataDirectory, name) }
