package api_test

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const excessiveCount = 4 << 20

// requireFewAllocations fails if send allocates more than some copies of a request of requestBytes.
func requireFewAllocations(t *testing.T, requestBytes int, send func()) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	send()
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(10*requestBytes))
}

func encodeField(number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

func TestGRPCRefusesLongListsBeforeDecoding(t *testing.T) {
	connection, codec := dialLane(t, new(apitest.Store).NewLane()), grpc.ForceCodecV2(tagstorev1.Codec{})
	stream, err := tagstorev1.NewEventStoreClient(connection).Pipeline(t.Context(), codec)
	require.NoError(t, err)
	repeatEmpty := func(number protowire.Number, count int) []byte { return bytes.Repeat(encodeField(number, nil), count) }
	for expected, request := range map[string]tagstorev1.EncodedMessage{
		"events has at least 4097 entries":       repeatEmpty(1, excessiveCount),
		"events[0].tags has at least 65 entries": encodeField(1, repeatEmpty(2, excessiveCount)),
		// Protobuf merges the repetitions of a singular field.
		"more entries than any valid request": bytes.Repeat(encodeField(2, encodeField(1, repeatEmpty(1, 1024))), 4096),
	} {
		requireFewAllocations(t, len(request), func() {
			err := connection.Invoke(t.Context(), tagstorev1.EventStore_Append_FullMethodName, request, new(tagstorev1.AppendResponse), codec)
			require.Equal(t, codes.InvalidArgument, status.Code(err))
			require.ErrorContains(t, err, expected)
		})
		requireFewAllocations(t, len(request), func() {
			call := protowire.AppendVarint(protowire.AppendTag(encodeField(2, request), 1, protowire.VarintType), 7)
			require.NoError(t, stream.SendMsg(tagstorev1.EncodedMessage(encodeField(1, call))))
			var response tagstorev1.PipelineResponse
			for len(response.Results) == 0 {
				require.NoError(t, stream.RecvMsg(&response))
			}
			require.EqualValues(t, 7, response.Results[0].Id)
			require.Contains(t, response.Results[0].Error.GetMessage(), expected)
		})
	}
}

func TestHTTPRefusesLongListsWhileDecoding(t *testing.T) {
	server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{})
	for expected, body := range map[string]string{
		"events has at least 4097 entries":       `{"events":[{}` + strings.Repeat(",{}", excessiveCount) + `]}`,
		"events[0].tags has at least 65 entries": `{"events":[{"tags":[""` + strings.Repeat(`,""`, excessiveCount) + `]}]}`,
	} {
		requireFewAllocations(t, len(body), func() {
			_, response := sendRequest(t, server.URL+"/v1/append", body)
			require.Contains(t, response, expected)
		})
	}
}

func TestStalledSubscribersDoNotBlockLargeReads(t *testing.T) {
	store, data := new(apitest.Store), make([]byte, dcb.MaxEventDataBytes)
	_, err := store.Append(&dcb.AppendRequest{Events: []dcb.Event{{Type: "T", Data: data}}})
	require.NoError(t, err)
	lane := store.NewLane()
	address := apitest.StartServer(t, largeEventLane{lane}, api.Config{}).GRPCAddress
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer connection.Close()
	var stalled tagstorev1.EventStore_SubscribeClient
	for range paging.MaxPagesAhead {
		stalled, err = tagstorev1.NewEventStoreClient(connection).Subscribe(t.Context(), &tagstorev1.SubscribeRequest{})
		require.NoError(t, err)
		_, err = stalled.Header()
		require.NoError(t, err)
	}

	page, err := apitest.Connect(t, client.Config{}, address).Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	require.True(t, slices.Equal(data, page.Events[0].Data))
	requireDisconnectionAtNextRead(t, connection)
}

// requireDisconnectionAtNextRead fails unless the stalled pages of connection exhaust the budget.
func requireDisconnectionAtNextRead(t *testing.T, connection *grpc.ClientConn) {
	waiting, err := tagstorev1.NewEventStoreClient(connection).Read(t.Context(), &tagstorev1.ReadRequest{})
	require.NoError(t, err)
	_, err = waiting.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
}

// largeEventLane has no event that fits in a small page.
type largeEventLane struct{ *apitest.Lane }

func (l largeEventLane) SubmitReads(calls []backend.ReadCall) {
	for _, call := range calls {
		if call.MaxResultBytes != 0 {
			call.Done(dcb.ReadPage{HasMore: true}, nil)
		} else {
			call.Done(l.Read(call.Request))
		}
	}
}

func TestMissedEventsFitInATrailer(t *testing.T) {
	store := tagstorev1.NewEventStoreClient(dialLane(t, new(apitest.Store).NewLane()))
	request := apitest.NewAppend(50, strings.Repeat("t", dcb.MaxNameBytes))
	request.Condition, request.ReturnMissedEvents = &dcb.AppendCondition{}, true
	_, err := store.Append(t.Context(), tagstorev1.FromAppendRequest(request))
	require.NoError(t, err)
	_, err = store.Append(t.Context(), tagstorev1.FromAppendRequest(request))
	missed := dcb.ConvertError(tagstorev1.FromGRPCError(err)).Missed
	require.Less(t, tagstorev1.FromReadPage(*missed).SizeVT(), 5<<10)
	require.True(t, missed.HasMore)
	require.Equal(t, missed.Events[len(missed.Events)-1].Position, missed.Position)
}
