package backup

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A forked node is restored through forkPosition, and has grown to keptPosition.
const forkPosition, keptPosition = 8, 9

var showQuery = dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"show"}}}}

func startForkedNode(t *testing.T, options RestoreOptions) (forked *restartableNode, connect func(client.Config) *client.Client) {
	source, path, forked := startStore(t), t.TempDir(), startRestartableNode(t)
	_, err := source.Client.Append(t.Context(), *apitest.NewAppend(forkPosition, "show"))
	require.NoError(t, err)
	writeTestBackup(t, source, path)
	_, err = forked.RestoreBackup(t.Context(), path, options)
	require.NoError(t, err)
	require.NoError(t, forked.running.Stop())
	forked.startNode()
	_, err = forked.Client.Append(t.Context(), newSale(forkPosition))
	require.NoError(t, err, "all histories share this position")
	return forked, func(config client.Config) *client.Client {
		return apitest.Connect(t, config, forked.running.Info().GRPCAddress)
	}
}

func newSale(after uint64) dcb.AppendRequest {
	sale := apitest.NewAppend(1, "show")
	sale.Condition = &dcb.AppendCondition{FailIfEventsMatch: showQuery, After: after}
	return *sale
}

func TestPositionsOfALostHistoryAreRefusedInEveryInterface(t *testing.T) {
	forked, connect := startForkedNode(t, RestoreOptions{})
	store, ctx := connect(client.Config{}), t.Context()
	requireRefusal := func(_ any, err error) {
		t.Helper()
		require.ErrorContains(t, err, "is the bare position 9")
	}
	// The client receives the same number, but for other events.
	for _, query := range []dcb.Query{{}, {Items: []dcb.QueryItem{{Tags: []string{"show", "seat"}}}}} {
		page, err := store.Read(ctx, dcb.ReadRequest{Query: query})
		require.NoError(t, err)
		require.EqualValues(t, keptPosition, page.Position)
	}
	sale := newSale(keptPosition)
	requireRefusal(store.Append(ctx, sale))
	requireRefusal(store.Append(ctx, dcb.AppendRequest{Events: sale.Events, Limits: []dcb.Limit{{Item: showQuery.Items[0], After: keptPosition, MaxCount: new(uint64(1))}}}))
	requireRefusal(store.Read(ctx, dcb.ReadRequest{Query: showQuery, After: keptPosition}))
	requireRefusal(store.Read(ctx, dcb.ReadRequest{Query: showQuery, ItemAfter: []uint64{keptPosition}}))
	requireRefusal(store.Read(ctx, dcb.ReadRequest{Query: showQuery, Before: keptPosition + 1}))
	requireRefusal(store.Read(ctx, dcb.ReadRequest{Query: showQuery, Head: keptPosition}))
	requireRefusal(store.Count(ctx, dcb.CountRequest{Items: showQuery.Items, After: keptPosition}))
	requireRefusal(connectStore(t, client.Config{Endpoints: []string{forked.running.Info().GRPCAddress}}).ExportLines(ctx, io.Discard, keptPosition))

	connection, err := grpc.NewClient(forked.running.Info().GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	requireRefusal(tagstorev1.NewEventStoreClient(connection).Append(ctx, tagstorev1.FromAppendRequest(&sale)))
	require.NoError(t, connection.Close())

	const appendBody = `{"events":[{"type":"T"}],"condition":{"failIfEventsMatch":{"items":[{"tags":["show"]}]},"after":9}}`
	for route, body := range map[string]string{
		"append": appendBody, "batch": `{"append":` + appendBody + `}`, "read": `{"after":9}`, "count": `{"items":[{"tags":["show"]}],"after":9}`,
	} {
		require.Contains(t, forked.postRequest(route, body, nil), "is the bare position 9", route)
		require.NotContains(t, forked.postRequest(route, body, http.Header{dcb.ClusterIDHeader: {store.ClusterID()}}), "error", route)
	}
	_, err = connect(client.Config{ClusterID: store.ClusterID()}).Append(ctx, sale)
	require.NoError(t, err)
}

func TestReceivedPositionsWorkAfterARestore(t *testing.T) {
	_, connect := startForkedNode(t, RestoreOptions{})
	store, ctx := connect(client.Config{}), t.Context()
	counted, err := store.Count(ctx, dcb.CountRequest{Items: showQuery.Items})
	require.NoError(t, err)
	const largeEventCount = 12
	head := counted.Position
	for range largeEventCount {
		sale := newSale(head)
		sale.Events[0].Data = make([]byte, 1<<20)
		result, err := store.Append(ctx, sale)
		require.NoError(t, err)
		head = result.LastPosition
	}
	for _, request := range []dcb.ReadRequest{{Query: showQuery}, {Query: showQuery, Backwards: true}} {
		page, err := connect(client.Config{}).Read(ctx, request)
		require.NoError(t, err)
		require.Len(t, page.Events, keptPosition+largeEventCount)
	}

	store = connect(client.Config{})
	var page dcb.ReadPage
	for page.Position < head {
		page, err = store.Read(ctx, dcb.ReadRequest{Query: showQuery, After: page.Position, Limit: 5})
		require.NoError(t, err)
	}
	_, err = store.Append(ctx, newSale(page.Position))
	require.NoError(t, err)

	store = connect(client.Config{})
	for update, err := range store.Subscribe(ctx, dcb.SubscribeRequest{Query: showQuery, FromNow: true}) {
		require.NoError(t, err)
		_, err = store.Append(ctx, newSale(update.Position))
		require.NoError(t, err)
		break
	}
}

func TestCompleteRestoreKeepsBarePositions(t *testing.T) {
	forked, _ := startForkedNode(t, RestoreOptions{IsComplete: true})
	require.JSONEq(t, `{"events":[],"position":9}`, forked.postRequest("read", `{"after":9}`, nil))
}
