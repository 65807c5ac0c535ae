package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"al.essio.dev/pkg/shellescape"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

func TestLeakedConnectionsLeaveDescriptorsForStorageAndNewClients(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 256
	wrapper := filepath.Join(t.TempDir(), "tagstore")
	script := fmt.Appendf(nil, "#!/bin/sh\nulimit -n %d\nexec %s \"$@\"\n", descriptorLimit, shellescape.Quote(clustertest.BuildBinary(t)))
	require.NoError(t, os.WriteFile(wrapper, script, 0o700))
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Binary: wrapper, Directory: t.TempDir(), NodeCount: 1, PartitionCount: 4})
	require.NoError(t, err)
	defer cluster.Stop()

	target := cluster.Nodes()[0]
	for _, leak := range []struct {
		address, request string
		count            int
	}{
		{target.HTTPAddress, "GET /v1/head HTTP/1.1\r\nHost: localhost\r\n\r\n", 2 * descriptorLimit},
		{target.GRPCAddress, "", descriptorLimit / 8},
		{target.PeerAddress, "", descriptorLimit},
	} {
		for range leak.count {
			connection, err := net.Dial("tcp", leak.address)
			require.NoError(t, err)
			defer connection.Close()
			if leak.request != "" {
				_, err = connection.Write([]byte(leak.request))
				require.NoError(t, err)
				_, err = connection.Read(make([]byte, 1))
				require.NoError(t, err)
			}
		}
	}
	require.Equal(t, 1, appendAndCountEvents(t, client.Config{Endpoints: cluster.GRPCEndpoints()}))
	require.NotContains(t, cluster.ReadLogTail(0), "too many open files")
}
