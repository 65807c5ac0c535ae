package node_test

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	"github.com/wildgate/tagstore/internal/server/node"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestKeyWithAPositionBeyondTheHeadIsRefused(t *testing.T) {
	store, ctx := tagstoretest.Start(t).Client, t.Context()
	request := dcb.AppendRequest{Events: []dcb.Event{{Type: "T"}}, IdempotencyKey: resend.GenerateKey("key", store.ClusterID(), 1)}
	_, err := store.Append(ctx, request)
	require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(err))
	require.ErrorContains(t, err, "the position in idempotencyKey")

	_, err = store.Append(t.Context(), dcb.AppendRequest{Events: request.Events})
	require.NoError(t, err)
	for _, isDuplicate := range []bool{false, true} {
		result, err := store.Append(ctx, request)
		require.NoError(t, err)
		require.Equal(t, dcb.AppendResult{FirstPosition: 2, LastPosition: 2, Duplicate: isDuplicate}, result)
	}
}

func TestResendOfANewKeyAfterARestartIsADuplicate(t *testing.T) {
	config := node.NewStandaloneConfig(t.TempDir())
	config.Logger = slog.New(slog.DiscardHandler)
	// A restart empties the conflict window, which would otherwise find the key.
	for _, isDuplicate := range []bool{false, true} {
		started, err := node.StartStandalone(t.Context(), config)
		require.NoError(t, err)
		config.AdvertiseAddress = string(started.Info().ID)
		connection, err := grpc.NewClient(started.Info().GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		request := &tagstorev1.AppendRequest{Events: []*tagstorev1.Event{{Type: "T"}}, IdempotencyKey: "key", IsNewKey: true}
		response, err := tagstorev1.NewEventStoreClient(connection).Append(t.Context(), request)
		require.NoError(t, errors.Join(err, connection.Close(), started.Stop()))
		result := response.ToDCB()
		require.Equal(t, dcb.AppendResult{FirstPosition: 1, LastPosition: 1, Duplicate: isDuplicate}, result)
	}
}

func TestEightLargestEventsFitInAnAppend(t *testing.T) {
	store := tagstoretest.Start(t).Client
	event := dcb.Event{
		Type: strings.Repeat("T", dcb.MaxNameBytes), Data: bytes.Repeat([]byte{0xff}, dcb.MaxEventDataBytes),
		Metadata: map[string]string{"k": strings.Repeat("v", dcb.MaxMetadataBytes-1)},
	}
	for index := range dcb.MaxEventTags {
		event.Tags = append(event.Tags, strings.Repeat(string(rune('0'+index)), dcb.MaxNameBytes))
	}
	var request dcb.AppendRequest
	for range dcb.MaxAppendBytes / dcb.MaxEventDataBytes {
		request.Events = append(request.Events, event)
	}
	_, err := store.Append(t.Context(), request)
	require.NoError(t, err)
	for _, query := range []dcb.Query{{}, {Items: []dcb.QueryItem{{Tags: event.Tags[:1]}}}} {
		page, err := store.Read(t.Context(), dcb.ReadRequest{Query: query})
		require.NoError(t, err)
		require.Len(t, page.Events, len(request.Events))
		for _, stored := range page.Events {
			require.Equal(t, event.Data, stored.Data)
			require.Equal(t, event.GetSize(), stored.GetSize())
		}
	}

	for _, excess := range []dcb.Event{{Type: "T", Data: []byte{0}}, {Type: "T", Metadata: event.Metadata}} {
		oversized := request
		for range 8 {
			oversized.Events = append(oversized.Events, excess)
		}
		require.True(t, dcb.ConvertError(oversized.Validate()).TooLarge)
	}
}
