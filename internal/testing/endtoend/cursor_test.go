package endtoend

import (
	"context"
	"io"
	"iter"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/client/projection"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/node"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
	"github.com/wildgate/tagstore/internal/testing/ports"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func newStandaloneConfig(t *testing.T) node.Config {
	config := node.NewStandaloneConfig(t.TempDir())
	ports.ReserveForTest(t, &config.HTTPAddress, &config.GRPCAddress)
	config.Logger = slog.New(slog.DiscardHandler)
	return config
}

func startStandalone(t *testing.T, config node.Config) *node.Node {
	started, err := node.StartStandalone(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, started.Stop()) })
	return started
}

// replaceCluster stops old, and starts a new cluster with config at its addresses.
func replaceCluster(t *testing.T, old *node.Node, config node.Config) {
	require.NoError(t, old.Stop())
	config.GRPCAddress, config.HTTPAddress = old.Info().GRPCAddress, old.Info().HTTPAddress
	startStandalone(t, config)
}

// subscribeUntilCaughtUp returns the function that waits for the next update.
func subscribeUntilCaughtUp(t *testing.T, store *client.Client) func() (dcb.Update, error) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	next, stop := iter.Pull2(store.Subscribe(ctx, client.SubscribeRequest{Query: newTagQuery("followed"), FromNow: true}))
	t.Cleanup(stop)
	update, err, _ := next()
	require.NoError(t, err)
	require.True(t, update.CaughtUp)
	return func() (dcb.Update, error) {
		for {
			if update, err, _ := next(); err != nil || len(update.Events) > 0 {
				return update, err
			}
		}
	}
}

func TestPositionsOfAReplacedClusterAreRefused(t *testing.T) {
	t.Parallel()
	old, ctx := startStandalone(t, newStandaloneConfig(t)), t.Context()
	endpoints := []string{old.Info().GRPCAddress}
	store := connectClient(t, client.Config{Endpoints: endpoints})
	sales := decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 }, "Sold")
	purchases, err := decide.Register(store, decide.Decider[string, int]{
		Name: "purchase", Version: "1",
		Query: func(seat string) []decide.Item { return []decide.Item{sales.Select(seat)} },
		Decide: func(seat string, states []decide.State) ([]dcb.Event, int, error) {
			if count := sales.Get(states[0]); count > 0 {
				return nil, count, nil
			}
			return []dcb.Event{{Type: "Sold", Tags: []string{seat}}}, 0, nil
		},
	}, decide.Options{})
	require.NoError(t, err)
	outcome, err := purchases.Decide(ctx, "seat")
	require.NoError(t, err)
	cursor, clusterID := outcome.LastPosition, store.ClusterID()
	waitForUpdate, projectionErrors := subscribeUntilCaughtUp(t, store), make(chan error, 1)
	go func() {
		handleEvent := func(context.Context, dcb.SequencedEvent) ([]dcb.Event, error) { return nil, nil }
		projectionErrors <- projection.Run(ctx, store, projection.Projection{Name: "p", Query: newTagQuery("followed"), Handle: handleEvent})
	}()

	replaceCluster(t, old, newStandaloneConfig(t))
	replacement := connectClient(t, client.Config{Endpoints: endpoints})
	written, err := replacement.Append(ctx, newAppend("Sold", "followed", "followed", "followed"))
	require.NoError(t, err)
	require.Greater(t, written.LastPosition, cursor)

	errs := map[string]error{"projection": <-projectionErrors}
	_, errs["subscribe"] = waitForUpdate()
	_, errs["read"] = store.Read(ctx, dcb.ReadRequest{After: cursor, Head: cursor})
	_, errs["count"] = store.Count(ctx, dcb.CountRequest{After: cursor})
	_, errs["append"] = store.Append(ctx, dcb.AppendRequest{
		Events: []dcb.Event{{Type: "Sold"}}, Condition: &dcb.AppendCondition{FailIfEventsMatch: newTagQuery("seat"), After: cursor},
	})
	_, errs["decide with a cached state"] = purchases.Decide(ctx, "seat")
	_, errs["connect with a stored ID"] = client.Connect(ctx, client.Config{Endpoints: endpoints, ClusterID: clusterID})
	waitUntil(t, "gRPC has reconnected", func() bool {
		// The client closes the shared connection after each refused handshake.
		connection, err := store.Connection(endpoints[0])
		require.NoError(t, err)
		_, err = tagstorev1.NewEventStoreClient(connection).Head(ctx, &tagstorev1.HeadRequest{})
		errs["reconnected gRPC channel"] = tagstorev1.FromGRPCError(err)
		return !dcb.GetCode(errs["reconnected gRPC channel"]).IsTransient()
	})
	connection, err := replacement.Connection(endpoints[0])
	require.NoError(t, err)
	_, err = tagstorev1.NewEventStoreClient(connection).Head(metadata.AppendToOutgoingContext(ctx, "tagstore-cluster-id", clusterID), &tagstorev1.HeadRequest{})
	errs["gRPC metadata"] = tagstorev1.FromGRPCError(err)
	for name, err := range errs {
		require.Equal(t, dcb.CodeClusterChanged, dcb.GetCode(err), "%s: %v", name, err)
	}

	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+old.Info().HTTPAddress+"/v1/append", strings.NewReader(initialAppend))
	require.NoError(t, err)
	request.Header.Set("Tagstore-Cluster-Id", clusterID)
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusPreconditionFailed, response.StatusCode)
	require.Equal(t, replacement.ClusterID(), response.Header.Get("Tagstore-Cluster-Id"))
	head, err := replacement.Head(ctx)
	require.NoError(t, err)
	require.Equal(t, written.LastPosition, head)
}

func TestSubscriptionEndsWhenTheReplacementRefusesItsToken(t *testing.T) {
	t.Parallel()
	old, config := startStandalone(t, newStandaloneConfig(t)), newStandaloneConfig(t)
	waitForUpdate := subscribeUntilCaughtUp(t, connectClient(t, client.Config{Endpoints: []string{old.Info().GRPCAddress}}))
	config.TokensFile = filepath.Join(t.TempDir(), "tokens.yaml")
	require.NoError(t, os.WriteFile(config.TokensFile, []byte(`[{"name": "a", "secret": "a-secret-of-the-new-cluster", "rights": "admin"}]`), 0o600))
	replaceCluster(t, old, config)
	_, err := waitForUpdate()
	require.Equal(t, dcb.CodeUnauthenticated, dcb.GetCode(err), err)
}

func TestSubscriptionLeavesAnIsolatedNode(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ProxyPeers: true, PartitionCount: 4})
	waitForUpdate := subscribeUntilCaughtUp(t, connectClient(t, client.Config{Endpoints: cluster.GRPCEndpoints()}))
	response, err := httpClient.Get("http://" + cluster.Nodes()[0].HTTPAddress + "/v1/subscribe")
	require.NoError(t, err)
	defer response.Body.Close()
	cluster.IsolateNode(0)
	written, err := connectToNode(t, cluster, 1).Append(t.Context(), newAppend("key", "followed"))
	require.NoError(t, err)
	update, err := waitForUpdate()
	require.NoError(t, err)
	require.Equal(t, written.LastPosition, update.Events[0].Position)
	stream, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(stream), "event: error\ndata: {\"error\":{\"code\":\"unavailable\"")
}
