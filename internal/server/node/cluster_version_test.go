package node

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestAdoptedVersionSurvivesAPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	var failures []error
	marker := &versionMarker{
		fileSystem: fileSystem, directory: "/", supported: protocol.VersionRange{Min: 6, Max: 7},
		onFailure: func(err error) { failures = append(failures, err) },
	}
	for _, version := range []protocol.ClusterVersion{6, 7, 6} {
		require.NoError(t, marker.AdoptVersion(version))
	}
	require.Equal(t, []error{marker.AdoptVersion(8)}, failures)

	loadVersion := func(supported protocol.VersionRange) error {
		loaded := &versionMarker{fileSystem: fileSystem.CrashClone(vfs.CrashCloneCfg{}), directory: "/", supported: supported}
		err := loaded.loadVersion()
		require.EqualValues(t, 7, loaded.GetVersion())
		return err
	}
	require.NoError(t, loadVersion(protocol.VersionRange{Min: 7, Max: 8}))
	require.ErrorContains(t, loadVersion(protocol.VersionRange{Min: 6, Max: 6}), "install a release that supports version 7")
	require.ErrorContains(t, loadVersion(protocol.VersionRange{Min: 8, Max: 9}), "first run a release that supports versions 7 and 8")
}

func TestDirectoryOfALaterClusterVersionIsRefused(t *testing.T) {
	config := newTestConfig(t)
	writeFile(t, config.DataDirectory, fmt.Sprintf(versionMarkerFormat, protocol.SupportedVersions.Max+1), "")
	_, err := Start(config)
	require.ErrorContains(t, err, "a raised version cannot be rolled back")
}
