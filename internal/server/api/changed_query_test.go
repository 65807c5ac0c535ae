package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func selectTag(tag string) dcb.Query { return dcb.Query{Items: []dcb.QueryItem{{Tags: []string{tag}}}} }

func receiveFirstUpdate(t *testing.T, store *client.Client, request dcb.SubscribeRequest) (first dcb.Update) {
	for update, err := range store.Subscribe(t.Context(), request) {
		require.NoError(t, err)
		first = update
		break
	}
	return first
}

func TestClusterIDMayBeTakenFromACursor(t *testing.T) {
	server := startClusterServer(t, "own")
	store := apitest.Connect(t, client.Config{}, server.GRPCAddress)
	_, err := store.Append(t.Context(), *apitest.NewAppend(1, "a"))
	require.NoError(t, err)
	_, takenID, _ := strings.Cut(receiveFirstUpdate(t, store, dcb.SubscribeRequest{Query: selectTag("a")}).Cursor, "@")
	_, err = store.Append(t.Context(), *apitest.NewAppend(1, "b"))
	require.NoError(t, err)

	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+"/v1/read", strings.NewReader(`{"after":1}`))
	require.NoError(t, err)
	request.Header.Set(dcb.ClusterIDHeader, takenID)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.Equal(t, "own", response.Header.Get(dcb.ClusterIDHeader))

	connection, err := grpc.NewClient(server.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	stream, err := tagstorev1.NewEventStoreClient(connection).Pipeline(metadata.AppendToOutgoingContext(t.Context(), dcb.ClusterIDHeader, takenID))
	require.NoError(t, err)
	handshake, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, "own", handshake.Gateway.ClusterId)

	configured := apitest.Connect(t, client.Config{ClusterID: takenID}, server.GRPCAddress)
	require.Equal(t, "own", configured.ClusterID())
	update := receiveFirstUpdate(t, configured, dcb.SubscribeRequest{Query: selectTag("b"), Cursor: "2@" + takenID})
	require.True(t, update.CaughtUp, "a cursor that a program has written is accepted with any query")

	status, _ := sendRequest(t, startClusterServer(t, "other").URL+"/v1/read", "{}", dcb.ClusterIDHeader, takenID)
	require.Equal(t, http.StatusPreconditionFailed, status)
}

// slowBoundedReadLane delays the reads that check a changed query beyond the heartbeat interval.
type slowBoundedReadLane struct{ *apitest.Lane }

func (l slowBoundedReadLane) SubmitReads(calls []backend.ReadCall) {
	if calls[0].Request.Before != 0 {
		time.Sleep(2 * time.Second)
	}
	l.Lane.SubmitReads(calls)
}

func TestLongCheckOfAChangedQuerySendsHeartbeats(t *testing.T) {
	server := apitest.StartServer(t, slowBoundedReadLane{new(apitest.Store).NewLane()}, api.Config{GetStatus: func() dcb.Status { return dcb.Status{ClusterID: "own"} }})
	store := apitest.Connect(t, client.Config{}, server.GRPCAddress)
	_, err := store.Append(t.Context(), *apitest.NewAppend(1, "a", "b"))
	require.NoError(t, err)
	stored := receiveFirstUpdate(t, store, dcb.SubscribeRequest{Query: selectTag("a")}).Cursor
	heartbeat := receiveFirstUpdate(t, store, dcb.SubscribeRequest{Query: selectTag("b"), Cursor: stored + "\n"})
	require.False(t, heartbeat.CaughtUp)
	require.Equal(t, stored, heartbeat.Cursor, "the new query is not confirmed yet")
}
