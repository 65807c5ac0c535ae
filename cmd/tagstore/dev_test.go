package main

import (
	"context"
	"crypto/tls"
	"net"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/server/admin"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

func TestDevNamesBasePortWhenPortIsBusy(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	port := strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
	require.ErrorContains(t, runOperatorCommand(t, "dev", "--data-dir", t.TempDir(), "--base-port", port), "--base-port")
}

func TestLocalClusterReportsTLSMismatchWithoutWaiting(t *testing.T) {
	credentials := createTestCredentials(t, t.TempDir())
	directory := credentials.directory
	for _, config := range []localcluster.Config{
		{TLS: &tls.Config{RootCAs: credentials.authorities}},
		{ServeArguments: []string{"--tls-ca", directory + "/ca.crt", "--tls-cert", directory + "/localhost.crt", "--tls-key", directory + "/localhost.key"}},
	} {
		config.Binary, config.Directory, config.NodeCount = clustertest.BuildBinary(t), t.TempDir(), 1
		ctx, cancel := context.WithTimeout(t.Context(), operatorTestTimeout)
		defer cancel()
		_, err := localcluster.Start(ctx, config)
		require.ErrorIs(t, err, admin.ErrTLSMismatch)
		require.NoError(t, ctx.Err())
	}
}
