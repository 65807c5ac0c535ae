package node

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/server/certificates"
	"github.com/wildgate/tagstore/internal/testing/ports"
)

func startRestartableNode(t *testing.T, config Config) *scopedNode {
	ports.ReserveForTest(t, &config.PeerAddress)
	started, err := StartStandalone(t.Context(), config)
	require.NoError(t, err)
	n := &scopedNode{Node: started, t: t}
	t.Cleanup(func() { require.NoError(t, n.Stop()) })
	return n
}

func (n *scopedNode) restartNode() {
	restarted, err := n.Restart()
	require.NoError(n.t, err)
	n.Node = restarted
}

func TestRestartKeepsTheAcceptedTokens(t *testing.T) {
	rotatedTokens := strings.Replace(scopedTokens, "secret: operator-", "secret: rotated-", 1)
	for name, refusedTokens := range map[string]string{
		"InvalidRight":     strings.Replace(scopedTokens, "rights: admin", "rights: write", 1),
		"ChangedNamespace": strings.Replace(scopedTokens, "namespace: north", "namespace: east", 1),
	} {
		t.Run(name, func(t *testing.T) {
			config := NewStandaloneConfig(t.TempDir())
			config.TokensFile = writeFile(t, t.TempDir(), "tokens.yaml", scopedTokens)
			n := startRestartableNode(t, config)
			for _, content := range []string{rotatedTokens, refusedTokens} {
				require.NoError(t, os.WriteFile(n.config.TokensFile, []byte(content), 0o600))
				n.ReloadCredentials()
			}
			n.restartNode()
			n.restartNode()
			require.Equal(t, http.StatusOK, n.openRequest("rotated", http.MethodGet, "/metrics", "").StatusCode)
			require.Equal(t, http.StatusUnauthorized, n.openRequest("operator", http.MethodGet, "/metrics", "").StatusCode)
			require.Len(t, n.credentials.listProblems(), 1)
		})
	}
}

func TestRestartKeepsTheAcceptedCertificates(t *testing.T) {
	config, directory := NewStandaloneConfig(t.TempDir()), t.TempDir()
	authority, err := certificates.OpenAuthority(directory)
	require.NoError(t, err)
	require.NoError(t, authority.IssueNodeCertificate([]string{"127.0.0.1"}))
	config.TLSAuthorityFile = filepath.Join(directory, "ca.crt")
	config.TLSCertificateFile, config.TLSKeyFile = filepath.Join(directory, "127.0.0.1.crt"), filepath.Join(directory, "127.0.0.1.key")
	n := startRestartableNode(t, config)
	accepted := n.credentials.tls.Load().GetNodeCertificate()
	require.NoError(t, os.WriteFile(config.TLSKeyFile, []byte("partly written"), 0o600))
	n.restartNode()
	require.Equal(t, accepted, n.credentials.tls.Load().GetNodeCertificate())
	require.Len(t, n.credentials.listProblems(), 1)
}
