package node

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// versionMarkerFormat names an empty file, which needs no data block and cannot be torn.
const versionMarkerFormat = "cluster-version-%d"

// versionMarker implements transport.VersionStore. No encoding in the data directory is newer than its highest marker file.
type versionMarker struct {
	fileSystem vfs.FS
	directory  string
	supported  protocol.VersionRange
	onFailure  func(error)

	version atomic.Uint32
	mutex   sync.Mutex // serializes the writes
}

// loadVersion fails if the binary does not support the stored version.
func (m *versionMarker) loadVersion() error {
	names, err := m.fileSystem.List(m.directory)
	for _, name := range names {
		var version protocol.ClusterVersion
		if _, err := fmt.Sscanf(name, versionMarkerFormat, &version); err == nil && version > m.GetVersion() {
			m.version.Store(uint32(version))
		}
	}
	if err != nil || m.GetVersion() == 0 {
		return err
	}
	// The previous process may have ended before its own sync.
	return errors.Join(m.supported.CheckVersion(m.GetVersion()), durablefs.SyncDirectory(m.fileSystem, m.directory))
}

func (m *versionMarker) GetVersion() protocol.ClusterVersion {
	return protocol.ClusterVersion(m.version.Load()) //nolint:gosec // Only a ClusterVersion is stored.
}

func (m *versionMarker) AdoptVersion(version protocol.ClusterVersion) error {
	if version <= m.GetVersion() {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if version <= m.GetVersion() {
		return nil
	}
	err := m.supported.CheckVersion(version)
	if err == nil {
		err = m.createMarkerFile(version)
	}
	if err != nil {
		m.onFailure(err)
		return err
	}
	m.version.Store(uint32(version))
	return nil
}

func (m *versionMarker) createMarkerFile(version protocol.ClusterVersion) error {
	file, err := m.fileSystem.Create(m.fileSystem.PathJoin(m.directory, fmt.Sprintf(versionMarkerFormat, version)), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close(), durablefs.SyncDirectory(m.fileSystem, m.directory))
	}
	if err != nil {
		return fmt.Errorf("store cluster version %d: %w", version, err)
	}
	return nil
}
