package standby_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/node"
	"github.com/wildgate/tagstore/internal/server/standby"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/ports"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// waitTimeout only ends a test that would otherwise hang.
const waitTimeout = time.Minute

// testCluster has one node in this process.
type testCluster struct {
	*client.Client
	t            *testing.T
	node         *node.Node
	config       node.Config
	clientConfig client.Config
}

func startCluster(t *testing.T) *testCluster {
	return startConfiguredCluster(t, node.NewStandaloneConfig(t.TempDir()), client.Config{})
}

func startConfiguredCluster(t *testing.T, config node.Config, clientConfig client.Config) *testCluster {
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	ports.ReserveForTest(t, &config.GRPCAddress, &config.PeerAddress)
	clientConfig.Endpoints = []string{config.GRPCAddress}
	c := &testCluster{t: t, config: config, clientConfig: clientConfig}
	c.startNode()
	t.Cleanup(c.stopNode)
	return c
}

// startNode keeps the addresses of the first start.
func (c *testCluster) startNode() {
	var err error
	c.node, err = node.StartStandalone(c.t.Context(), c.config)
	require.NoError(c.t, err)
	c.Client, err = client.Connect(c.t.Context(), c.clientConfig)
	require.NoError(c.t, err)
}

func (c *testCluster) stopNode() {
	_ = c.Close() // A test may have stopped the node.
	require.NoError(c.t, c.node.Stop())
}

func (c *testCluster) getLink() protocol.SourceLink {
	return protocol.SourceLink{Endpoints: c.clientConfig.Endpoints}
}

// startLink returns a link to c that the test can cut.
func (c *testCluster) startLink() *localcluster.RemoteLink {
	link, err := localcluster.StartRemoteLink(c.clientConfig.Endpoints, 0)
	require.NoError(c.t, err)
	c.t.Cleanup(link.Close)
	return link
}

func (c *testCluster) followSource(link protocol.SourceLink) error {
	_, err := standby.Start(c.t.Context(), c.clientConfig, link)
	return err
}

func startStandby(t *testing.T, endpoints []string) *testCluster {
	c := startCluster(t)
	require.NoError(t, c.followSource(protocol.SourceLink{Endpoints: endpoints}))
	return c
}

func (c *testCluster) promote(options standby.PromoteOptions) (standby.Promotion, error) {
	return standby.Promote(c.t.Context(), c.clientConfig, options)
}

func (c *testCluster) getService() tagstorev1.BackupClient {
	connection, err := c.Connection(c.clientConfig.Endpoints[0])
	require.NoError(c.t, err)
	return tagstorev1.NewBackupClient(connection)
}

func (c *testCluster) getState() *tagstorev1.RestoreState {
	state, err := c.getService().GetRestoreState(c.t.Context(), &tagstorev1.GetRestoreStateRequest{})
	require.NoError(c.t, err)
	return state
}

func (c *testCluster) changeState(request *tagstorev1.ChangeStandbyStateRequest) *tagstorev1.RestoreState {
	state, err := c.getService().ChangeStandbyState(c.t.Context(), request)
	require.NoError(c.t, err)
	return state
}

func newPurchase(key string) dcb.AppendRequest {
	return dcb.AppendRequest{IdempotencyKey: key, Receipt: dcb.Receipt{Result: []byte("result of " + key), CommandHash: 7}, Events: []dcb.Event{
		{Type: "Purchased", Tags: []string{"customer:" + key, "show:1"}, Data: []byte(key), Metadata: map[string]string{"trace": key}, Quantity: new(int64(2))},
		{Type: "Billed"},
	}}
}

// addPurchases appends two events for each key from prefix0 on.
func (c *testCluster) addPurchases(prefix string, count int) {
	var group errgroup.Group
	group.SetLimit(128)
	for index := range count {
		group.Go(func() error {
			_, err := c.Append(c.t.Context(), newPurchase(fmt.Sprint(prefix, index)))
			return err
		})
	}
	require.NoError(c.t, group.Wait())
}

func (c *testCluster) readLog() []dcb.SequencedEvent {
	page, err := c.Read(c.t.Context(), dcb.ReadRequest{})
	require.NoError(c.t, err)
	return page.Events
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout until %s", description)
	}
}

// requireSameLog waits for c, and compares all fields of all events, including the IDs of their histories.
func (c *testCluster) requireSameLog(source *testCluster) {
	c.t.Helper()
	waitUntil(c.t, "the standby has caught up", func() bool { return c.getState().Head >= source.getState().Head })
	require.Equal(c.t, source.readLog(), c.readLog())
}

func (c *testCluster) waitForProblem(text string) {
	c.t.Helper()
	waitUntil(c.t, "a problem has "+text, func() bool { return strings.Contains(fmt.Sprint(c.node.GetStatus().Problems), text) })
}

// receiveUpdate returns the first update after cursor.
func (c *testCluster) receiveUpdate(cursor string) (dcb.Update, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	for update, err := range c.Subscribe(ctx, dcb.SubscribeRequest{Cursor: cursor}) {
		return update, err
	}
	return dcb.Update{}, ctx.Err()
}

func assertCode(t *testing.T, expected dcb.Code, err error) {
	t.Helper()
	assert.Equal(t, expected, dcb.GetCode(err), "error: %v", err)
}

func getError[Result any](_ Result, err error) error { return err }
