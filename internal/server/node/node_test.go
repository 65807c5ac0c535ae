package node

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/admin"
)

const (
	testTimeout      = 30 * time.Second
	testPollInterval = 10 * time.Millisecond
)

func newTestConfig(t *testing.T) Config {
	config := NewDefaultConfig()
	config.DataDirectory, config.MemoryBytes = t.TempDir(), memory.MinBytes
	config.HTTPAddress, config.GRPCAddress, config.PeerAddress = "127.0.0.1:0", "127.0.0.1:0", "127.0.0.1:0"
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	return config
}

func startTestNode(t *testing.T, config Config) (*Node, *admin.Client) {
	node, err := Start(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, node.Stop()) })
	return node, &admin.Client{Address: node.Info().HTTPAddress}
}

func writeFile(t *testing.T, directory, name, content string) string {
	path := filepath.Join(directory, name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func fetchPath(t *testing.T, node *Node, path string) (statusCode int, body string) {
	response, err := http.Get("http://" + node.Info().HTTPAddress + path)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func TestStartNamesTheInvalidSetting(t *testing.T) {
	setTokens := func(content string) func(*Config) {
		return func(c *Config) { c.TokensFile = writeFile(t, t.TempDir(), "tokens.yaml", content) }
	}
	setIdentity := func(stored identity) func(*Config) {
		return func(c *Config) { require.NoError(t, writeIdentity(c.DataDirectory, stored)) }
	}
	for expected, modify := range map[string]func(*Config){
		`grpc-address: ":0" is beyond loopback`: func(c *Config) { c.GRPCAddress = ":0" },
		`http-address: "7400"`:                  func(c *Config) { c.HTTPAddress = "7400" },
		"advertise-address:":                    func(c *Config) { c.AdvertiseAddress = "0.0.0.0" },
		`peer-address: "127.0.0.1:"`:            func(c *Config) { c.PeerAddress = "127.0.0.1:" },
		`advertise-address: "http://db1"`:       func(c *Config) { c.AdvertiseAddress = "http://db1" },
		`advertise-address: "db1,db2"`:          func(c *Config) { c.AdvertiseAddress = "db1,db2" },
		`join: "db1:74020"`:                     func(c *Config) { c.Seeds = []string{"db1:74020"} },
		`join: "db1"`:                           func(c *Config) { c.Seeds = []string{"db1"} },
		`roles: "leader"`:                       func(c *Config) { c.Roles = []string{"leader"} },
		"memory: 2 bytes":                       func(c *Config) { c.MemoryBytes = 2 },
		"gateway-lanes: 0":                      func(c *Config) { c.LaneCount = 0 },
		"must be set together":                  func(c *Config) { c.TLSKeyFile = "node.key" },
		"lists no token":                        setTokens("\n"),
		"secret of at least":                    setTokens("- {name: a, secret: short, rights: read}"),
		"line 1: a key is unknown":              setTokens("- {name: a, right: read}"),
		"belongs to node other:1":               setIdentity(identity{FormatVersion: formatVersion, Node: "other:1"}),
		"format version 99":                     setIdentity(identity{FormatVersion: 99}),
	} {
		config := newTestConfig(t)
		modify(&config)
		_, err := Start(config)
		require.ErrorContains(t, err, expected)
	}
}

func TestDataDirectoryIsLocked(t *testing.T) {
	config := newTestConfig(t)
	startTestNode(t, config)
	_, err := Start(config)
	require.ErrorContains(t, err, "cannot lock")
}

func TestNodeIsReadyOnlyAfterItsSingleInitialization(t *testing.T) {
	node, operator := startTestNode(t, newTestConfig(t))
	ctx := t.Context()
	require.NoError(t, operator.CheckHealth(ctx))
	require.ErrorContains(t, operator.CheckReadiness(ctx), "503")
	require.Contains(t, node.GetStatus().Problems[0].Action, "tagstore init")
	// A restarted member gives the same answer, which must not suggest that it has lost its cluster.
	_, refusal := fetchPath(t, node, "/v1/head")
	require.Contains(t, refusal, "has not reached a leader since its start")
	_, metrics := fetchPath(t, node, "/metrics")
	require.Contains(t, metrics, "tagstore_pending_erasures 1", "the store has not read its files")

	require.ErrorContains(t, operator.Initialize(ctx, admin.InitRequest{NodeCount: 1}), "partition count 0")
	request := admin.InitRequest{NodeCount: 1, PartitionCount: 4}
	require.NoError(t, operator.Initialize(ctx, request))
	require.ErrorIs(t, operator.Initialize(ctx, request), admin.ErrAlreadyInitialized)
	require.Eventually(t, func() bool { return operator.CheckReadiness(ctx) == nil }, testTimeout, testPollInterval)
	require.ErrorContains(t, operator.RecoverSequencer(ctx), "not waiting")

	status, err := operator.GetStatus(ctx)
	require.NoError(t, err)
	require.Equal(t, status.Node, status.Leader)
	require.Len(t, status.Partitions, 4)
	require.Empty(t, status.Problems)
	_, metrics = fetchPath(t, node, "/metrics")
	for _, expected := range []string{"tagstore_ready 1", "tagstore_pending_erasures 0", fmt.Sprint("tagstore_cluster_version ", protocol.SupportedVersions.Max), "tagstore_build_info{version=", "tagstore_in_doubt_records 0", `tagstore_loop_busy_seconds_total{loop="replica"}`} {
		require.Contains(t, metrics, expected)
	}
	statusCode, _ := fetchPath(t, node, "/debug/pprof/")
	require.Equal(t, http.StatusNotFound, statusCode)
}

func TestClusterOfSingleRoleNodesCommits(t *testing.T) {
	var nodes []*Node
	var seeds []string
	for _, role := range protocol.RoleNames {
		config := newTestConfig(t)
		config.Roles, config.Seeds = []string{role}, seeds
		node, _ := startTestNode(t, config)
		nodes = append(nodes, node)
		seeds = []string{string(nodes[0].Info().ID)}
	}
	ctx := t.Context()
	require.NoError(t, nodes[0].Initialize(ctx, admin.InitRequest{NodeCount: len(nodes), PartitionCount: 2}))
	for _, node := range nodes {
		require.Eventually(t, node.IsReady, testTimeout, testPollInterval)
	}
	for index, node := range nodes {
		store, err := client.Connect(ctx, client.Config{Endpoints: []string{node.Info().GRPCAddress}})
		require.NoError(t, err)
		result, err := store.Append(ctx, dcb.AppendRequest{Events: []dcb.Event{{Type: "Created"}}})
		require.NoError(t, err)
		require.EqualValues(t, index+1, result.FirstPosition)
		require.NoError(t, store.Close())
	}
	statusCode, _ := fetchPath(t, nodes[1], "/v1/head")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
}
