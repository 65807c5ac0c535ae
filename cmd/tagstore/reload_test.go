package main

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/transport/handshake"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

type securedCluster struct {
	*localcluster.Cluster
	testCredentials
	t         *testing.T
	clientTLS *tls.Config
}

func startSecuredCluster(t *testing.T, nodeCount int) securedCluster {
	credentials := createTestCredentials(t, t.TempDir())
	directory, clientTLS := credentials.directory, &tls.Config{RootCAs: credentials.authorities}
	return securedCluster{t: t, testCredentials: credentials, clientTLS: clientTLS, Cluster: clustertest.Start(t, localcluster.Config{
		NodeCount: nodeCount, PartitionCount: 4, TLS: clientTLS, Token: credentials.tokens[0].Secret, ServeArguments: []string{
			"--tls-ca", directory + "/ca.crt", "--tls-cert", directory + "/localhost.crt", "--tls-key", directory + "/localhost.key",
			"--tokens-file", directory + "/tokens.yaml",
		},
	})}
}

func (c securedCluster) writeFile(name string, content []byte) {
	require.NoError(c.t, os.WriteFile(filepath.Join(c.directory, name), content, 0o600))
}

func (c securedCluster) openResponse(path, secret string) *http.Response {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, "https://"+c.Nodes()[0].HTTPAddress+path, nil)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+secret)
	response, err := (&http.Transport{TLSClientConfig: c.clientTLS, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(c.t, err)
	return response
}

func (c securedCluster) fetchText(path, secret string) string {
	response := c.openResponse(path, secret)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return string(body)
}

// waitForProblem waits until the status has a problem with text, or none at all if text is empty.
func (c securedCluster) waitForProblem(text string) {
	require.Eventually(c.t, func() bool {
		var status dcb.Status
		require.NoError(c.t, json.Unmarshal([]byte(c.fetchText("/v1/status", c.tokens[0].Secret)), &status))
		for _, problem := range status.Problems {
			if text != "" && strings.Contains(problem.Description, text) {
				return true
			}
		}
		return text == "" && len(status.Problems) == 0
	}, operatorTestTimeout, 20*time.Millisecond, text)
}

// shortenLifetime signs the certificate called name again, with one hour left of a year.
func (c securedCluster) shortenLifetime(name string) {
	loadKeyPair := func(name string) tls.Certificate {
		keyPair, err := tls.LoadX509KeyPair(filepath.Join(c.directory, name+".crt"), filepath.Join(c.directory, name+".key"))
		require.NoError(c.t, err)
		return keyPair
	}
	authority, template := loadKeyPair("ca"), loadKeyPair(name).Leaf
	template.NotBefore, template.NotAfter = time.Now().AddDate(-1, 0, 0), time.Now().Add(time.Hour)
	encoded, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, template.PublicKey, authority.PrivateKey)
	require.NoError(c.t, err)
	c.writeFile(name+".crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
}

func TestExpiryIsReportedAndRenewalNeedsNoSignal(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, 1)
	c.shortenLifetime("localhost")
	c.shortenLifetime("ca")
	c.waitForProblem("its certificate expires")
	c.waitForProblem("its certificate authority expires")
	require.Contains(t, c.fetchText("/metrics", c.tokens[0].Secret), `tagstore_certificate_expiry_timestamp_seconds{certificate="authority"}`)
	require.NoError(t, runOperatorCommand(t, "certs", "--renew", "--output-dir", c.directory))
	c.waitForProblem("")
	log, err := os.ReadFile(c.Nodes()[0].LogPath)
	require.NoError(t, err)
	require.Contains(t, string(log), "expires at")
}

func TestHangupRevokesTokensAndKeepsThePreviousContentOfBadFiles(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, 1)
	kept, revoked := c.openResponse("/v1/subscribe", c.tokens[0].Secret), c.openResponse("/v1/subscribe", c.tokens[1].Secret)
	defer kept.Body.Close()
	defer revoked.Body.Close()
	store, err := client.Connect(t.Context(), client.Config{Endpoints: c.GRPCEndpoints(), TLS: c.clientTLS, Token: c.tokens[1].Secret})
	require.NoError(t, err)
	defer store.Close()

	foreign := createTestCredentials(t, t.TempDir())
	foreignAuthority, err := os.ReadFile(filepath.Join(foreign.directory, "ca.crt"))
	require.NoError(t, err)
	c.writeFile("ca.crt", foreignAuthority)
	c.writeFile("tokens.yaml", nil)
	require.NoError(t, c.ReloadNode(0))
	c.waitForProblem("cannot reload its certificates")
	c.waitForProblem("cannot reload its tokens")
	_, err = store.Head(t.Context())
	require.NoError(t, err)

	tokens, err := yaml.Marshal(append(c.tokens[:1:1], foreign.tokens[1]))
	require.NoError(t, err)
	c.writeFile("tokens.yaml", tokens)
	require.NoError(t, c.ReloadNode(0))
	_, err = io.Copy(io.Discard, revoked.Body)
	require.Error(t, err)
	require.Eventually(t, func() bool {
		_, err := store.Head(t.Context())
		return dcb.GetCode(err) == dcb.CodeUnauthenticated
	}, operatorTestTimeout, 20*time.Millisecond)
	require.Equal(t, 1, appendAndCountEvents(t, client.Config{Endpoints: c.GRPCEndpoints(), TLS: c.clientTLS, Token: foreign.tokens[1].Secret}))
	for received := []byte{}; !strings.Contains(string(received), "Created"); {
		next := make([]byte, 1)
		_, err := io.ReadFull(kept.Body, next)
		require.NoError(t, err)
		received = append(received, next...)
	}
}

func TestAuthorityRotatesOnRunningCluster(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, 3)
	formerTLS := &tls.Config{RootCAs: c.authorities.Clone(), Certificates: []tls.Certificate{c.certificate}}
	formerPeer, err := tls.DialWithDialer(&net.Dialer{Timeout: operatorTestTimeout}, "tcp", c.Nodes()[0].PeerAddress, formerTLS)
	require.NoError(t, err)
	defer formerPeer.Close()
	require.NoError(t, handshake.Write(formerPeer, handshake.Hello{Node: "former", Versions: protocol.SupportedVersions}))

	for index, step := range []string{"--rotate-authority", "--renew", "--retire-authority"} {
		require.NoError(t, runOperatorCommand(t, "certs", step, "--output-dir", c.directory))
		c.clientTLS = &tls.Config{RootCAs: createTestCredentials(t, c.directory).authorities}
		for nodeIndex := range c.Nodes() {
			require.NoError(t, c.ReloadNode(nodeIndex))
			waitForTokenReloads(t, c.Nodes()[nodeIndex].LogPath, index+1)
		}
		require.Equal(t, index+1, appendAndCountEvents(t, client.Config{Endpoints: c.GRPCEndpoints(), TLS: c.clientTLS, Token: c.tokens[0].Secret}))
	}
	require.NoError(t, formerPeer.SetDeadline(time.Now().Add(operatorTestTimeout)))
	_, err = io.ReadAll(formerPeer)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "a peer of the retired authority must be disconnected")

	require.NoError(t, c.RestartNode(0))
	restarted := client.Config{Endpoints: c.GRPCEndpoints()[:1], DisableDiscovery: true, TLS: c.clientTLS, Token: c.tokens[0].Secret}
	require.Eventually(t, func() bool {
		store, err := client.Connect(t.Context(), restarted)
		return err == nil && store.Close() == nil
	}, operatorTestTimeout, 20*time.Millisecond)
	require.Equal(t, 4, appendAndCountEvents(t, restarted))
}

func TestDevPassesHangupToItsNodes(t *testing.T) {
	t.Parallel()
	credentials, directory := createTestCredentials(t, t.TempDir()), t.TempDir()
	dev := exec.Command(clustertest.BuildBinary(t), "dev", "--nodes", "1", "--base-port", "0", "--data-dir", directory, "--token", credentials.tokens[0].Secret,
		"--", "--tokens-file", filepath.Join(credentials.directory, "tokens.yaml"), "--preallocate-memory=false")
	output, err := dev.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, dev.Start())
	t.Cleanup(func() { _ = dev.Process.Kill() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	logPaths, err := filepath.Glob(filepath.Join(directory, "*.log"))
	require.NoError(t, err)
	require.Len(t, logPaths, 1)

	require.NoError(t, dev.Process.Signal(syscall.SIGHUP))
	waitForTokenReloads(t, logPaths[0], 1)
	require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
	require.NoError(t, dev.Wait())
}

func waitForTokenReloads(t *testing.T, logPath string, reloadCount int) {
	require.Eventually(t, func() bool {
		log, err := os.ReadFile(logPath)
		return err == nil && strings.Count(string(log), "reloaded the tokens") >= reloadCount
	}, operatorTestTimeout, 10*time.Millisecond)
}
