package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/transport/handshake"
	"github.com/wildgate/tagstore/internal/server/admin"
	"github.com/wildgate/tagstore/internal/server/node"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

const operatorTestTimeout = time.Minute

func runOperatorCommand(t *testing.T, arguments ...string) error {
	ctx, cancel := context.WithTimeout(t.Context(), operatorTestTimeout)
	defer cancel()
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(t.Output())
	return root.ExecuteContext(ctx)
}

// appendAndCountEvents appends one event and reads the whole log.
func appendAndCountEvents(t *testing.T, config client.Config) int {
	config.RetryTimeout = operatorTestTimeout
	store, err := client.Connect(t.Context(), config)
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Created", Tags: []string{"a"}}}})
	require.NoError(t, err)
	page, err := store.Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	return len(page.Events)
}

type testCredentials struct {
	directory   string
	authorities *x509.CertPool
	certificate tls.Certificate
	tokens      []node.TokenEntry
}

func createTestCredentials(t *testing.T, directory string) (created testCredentials) {
	require.NoError(t, runOperatorCommand(t, "certs", "--output-dir", directory, "localhost,127.0.0.1"))
	readFile := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		return content
	}
	certificate, err := tls.X509KeyPair(readFile("localhost.crt"), readFile("localhost.key"))
	require.NoError(t, err)
	created = testCredentials{directory: directory, authorities: x509.NewCertPool(), certificate: certificate}
	require.True(t, created.authorities.AppendCertsFromPEM(readFile("ca.crt")))
	require.NoError(t, yaml.Unmarshal(readFile("tokens.yaml"), &created.tokens))
	return created
}

func TestCertsKeepsExistingFilesAndRefusesInvalidHosts(t *testing.T) {
	first := createTestCredentials(t, t.TempDir())
	second := createTestCredentials(t, first.directory)
	require.True(t, first.authorities.Equal(second.authorities))
	require.Equal(t, first.certificate.Certificate, second.certificate.Certificate)
	require.Equal(t, first.tokens, second.tokens)
	for _, host := range []string{"a/b", "db1:7402", "ca", ",db1"} {
		require.ErrorContains(t, runOperatorCommand(t, "certs", "--output-dir", first.directory, host), "must be an IP address or a DNS name")
	}
}

func TestSecuredClusterRequiresTokensAndPeerCertificates(t *testing.T) {
	cluster, foreign := startSecuredCluster(t, 3), createTestCredentials(t, t.TempDir())
	own, directory, clientTLS := cluster.testCredentials, cluster.directory, cluster.clientTLS
	operatorToken, applicationToken := own.tokens[0].Secret, own.tokens[1].Secret
	require.Equal(t, 1, appendAndCountEvents(t, client.Config{Endpoints: cluster.GRPCEndpoints(), TLS: clientTLS, Token: applicationToken}))

	target := cluster.Nodes()[0]
	runInit := func(token string) error {
		return runOperatorCommand(t, "init", "--http-address", target.HTTPAddress, "--tls-ca", directory+"/ca.crt", "--token", token)
	}
	require.ErrorContains(t, runInit(""), "401 Unauthorized: a token is required")
	require.ErrorContains(t, runInit(applicationToken), "403")
	require.ErrorIs(t, runInit(operatorToken), admin.ErrAlreadyInitialized)
	require.ErrorIs(t, runOperatorCommand(t, "init", "--http-address", target.HTTPAddress, "--tls-ca", foreign.directory+"/ca.crt"), admin.ErrTLSMismatch)
	require.ErrorContains(t, runOperatorCommand(t, "read", "--endpoints", target.GRPCAddress), "--tls or --tls-ca")

	readPeerHello := func(certificates ...tls.Certificate) error {
		config := &tls.Config{RootCAs: own.authorities, Certificates: certificates}
		connection, err := tls.DialWithDialer(&net.Dialer{Timeout: operatorTestTimeout}, "tcp", target.PeerAddress, config)
		require.NoError(t, err)
		defer connection.Close()
		_, err = handshake.Read(connection)
		return err
	}
	require.NoError(t, readPeerHello(own.certificate))
	require.ErrorContains(t, readPeerHello(), "certificate required")
	require.ErrorContains(t, readPeerHello(foreign.certificate), "unknown certificate authority")
}

func TestInitWaitsForListenerAndReadiness(t *testing.T) {
	var initCount, readinessCount atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == admin.InitPath {
			initCount.Add(1)
		} else if readinessCount.Add(1) == 1 {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	require.NoError(t, server.Listener.Close())
	// The port of a killed node stays reserved and refuses connections.
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, PartitionCount: 1})
	require.NoError(t, cluster.KillNode(0))
	address := cluster.Nodes()[0].HTTPAddress
	result := make(chan error, 1)
	go func() { result <- runOperatorCommand(t, "init", "--http-address", address) }()

	time.Sleep(adminPollInterval / 2)
	var err error
	server.Listener, err = net.Listen("tcp", address)
	require.NoError(t, err)
	server.Start()
	defer server.Close()
	require.NoError(t, <-result)
	require.EqualValues(t, 1, initCount.Load())
	require.EqualValues(t, 2, readinessCount.Load())
}

func TestDrainReplacesVoterWithAddedNode(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{PartitionCount: 2})
	require.Equal(t, 1, appendAndCountEvents(t, client.Config{Endpoints: cluster.GRPCEndpoints()}))
	added, err := cluster.AddNode()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), operatorTestTimeout)
	defer cancel()
	require.NoError(t, cluster.WaitUntilReady(ctx, added))

	drained := cluster.Nodes()[0]
	require.NoError(t, runOperatorCommand(t, "drain", "--http-address", drained.HTTPAddress, drained.PeerAddress))
	require.NoError(t, cluster.StopNode(0))
	require.NoError(t, cluster.KillNode(1))
	require.Equal(t, 2, appendAndCountEvents(t, client.Config{Endpoints: cluster.GRPCEndpoints()[added:]}))
}

func TestDrainStopsWaitingAtARemovedNode(t *testing.T) {
	// A removed node answers from its last map, without itself.
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(response).Encode(dcb.Status{Node: "removed:7402", Nodes: []dcb.NodeStatus{{PeerAddress: "draining:7402"}}})
	}))
	defer server.Close()
	address := server.Listener.Addr().String()
	require.NoError(t, runOperatorCommand(t, "drain", "--http-address", address, "removed:7402"))
	require.ErrorContains(t, runOperatorCommand(t, "drain", "--http-address", address, "draining:7402"), "node removed:7402 at --http-address has left the cluster")
}

func TestRecoverSequencerResumesWithoutLostVoter(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{PartitionCount: 2})
	require.Equal(t, 1, appendAndCountEvents(t, client.Config{Endpoints: cluster.GRPCEndpoints()}))
	for index := range cluster.Nodes() {
		require.NoError(t, cluster.KillNode(index))
	}
	survivors := cluster.Nodes()[:2]
	for index, survivor := range survivors {
		require.NoError(t, cluster.RestartNode(index))
		require.Eventually(t, func() bool { return cluster.NewAdminClient(index).CheckHealth(t.Context()) == nil }, operatorTestTimeout, 20*time.Millisecond)
		require.ErrorContains(t, runOperatorCommand(t, "recover-sequencer", "--http-address", survivor.HTTPAddress), "--accept-data-loss")
	}
	for _, survivor := range survivors {
		require.NoError(t, runOperatorCommand(t, "recover-sequencer", "--http-address", survivor.HTTPAddress, "--accept-data-loss"))
	}
	require.Equal(t, 2, appendAndCountEvents(t, client.Config{Endpoints: cluster.GRPCEndpoints()[:2]}))
}
