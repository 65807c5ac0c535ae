package api_test

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/runtime/compression"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestMessageLimitAppliesAfterDecompression(t *testing.T) {
	store := tagstorev1.NewEventStoreClient(dialLane(t, new(apitest.Store).NewLane()))
	request := &dcb.AppendRequest{Events: []dcb.Event{{Type: "T", Data: make([]byte, tagstorev1.MaxMessageBytes)}}}
	_, err := store.Append(t.Context(), tagstorev1.FromAppendRequest(request), grpc.UseCompressor(compression.Encoding))
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
}

func TestUnsentCompressedPagesStayInTheReadBudget(t *testing.T) {
	store, data := new(apitest.Store), make([]byte, dcb.MaxEventDataBytes)
	_, _ = rand.Read(data) // Never fails.
	_, err := store.Append(&dcb.AppendRequest{Events: []dcb.Event{{Type: "T", Data: data}}})
	require.NoError(t, err)
	address := apitest.StartServer(t, largeEventLane{store.NewLane()}, api.Config{}).GRPCAddress
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer connection.Close()
	var stalled tagstorev1.EventStore_ReadPageClient
	for range paging.MaxPagesAhead {
		stalled, err = tagstorev1.NewEventStoreClient(connection).ReadPage(t.Context(), &tagstorev1.ReadPageRequest{}, grpc.UseCompressor(compression.Encoding))
		require.NoError(t, err)
		_, err = stalled.Header()
		require.NoError(t, err)
	}

	_, err = apitest.Connect(t, client.Config{}, address).Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	requireDisconnectionAtNextRead(t, connection)
}
