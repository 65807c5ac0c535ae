package localcluster

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/storage/jsonfile"
	"github.com/wildgate/tagstore/internal/testing/ports"
)

// With 300 nodes, some free port is almost surely the peer port of a later node unless those are reserved first.
func TestRestartedClusterChoosesNoPeerPortAsAFreePort(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux keeps a reservation")
	}
	cluster := &Cluster{config: Config{Directory: t.TempDir(), Binary: "/nonexistent"}}
	var stored layout
	var releases []func() error
	for range 300 {
		address, reservation, err := ports.Reserve(ports.AnyAddress)
		require.NoError(t, err)
		stored.PeerAddresses, releases = append(stored.PeerAddresses, address), append(releases, reservation.Close)
	}
	require.NoError(t, jsonfile.Write(cluster.getPath(layoutName), stored))
	for _, release := range releases {
		require.NoError(t, release())
	}
	defer cluster.Stop()
	// Another process may have taken a released port, which ends the start earlier.
	require.Regexp(t, "start node 0|is not available", cluster.startNodes())
	for _, node := range cluster.Nodes() {
		require.NotContains(t, stored.PeerAddresses, node.HTTPAddress)
		require.NotContains(t, stored.PeerAddresses, node.GRPCAddress)
	}
}
