package api_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// dialLane returns a connection with the default codec, as other clients have.
func dialLane(t *testing.T, lane backend.Backend) *grpc.ClientConn {
	address := apitest.StartServer(t, lane, api.Config{}).GRPCAddress
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return connection
}

func TestPlainGRPCClient(t *testing.T) {
	connection := dialLane(t, new(apitest.Store).NewLane())
	health, err := grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, health.Status)

	store := tagstorev1.NewEventStoreClient(connection)
	request := tagstorev1.FromAppendRequest(apitest.NewAppend(apitest.PageEventCount + 1))
	_, err = store.Append(t.Context(), request)
	require.NoError(t, err)
	request.Condition = &tagstorev1.AppendCondition{After: 6}
	_, err = store.Append(t.Context(), request)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	request.Condition.FailIfEventsMatch = &tagstorev1.Query{}
	_, err = store.Append(t.Context(), request)
	require.Equal(t, codes.Aborted, status.Code(err))
	require.EqualValues(t, 7, dcb.ConvertError(tagstorev1.FromGRPCError(err)).Position)

	pages, err := store.Read(t.Context(), &tagstorev1.ReadRequest{})
	require.NoError(t, err)
	for _, eventCount := range []int{apitest.PageEventCount, 1} {
		page, err := pages.Recv()
		require.NoError(t, err)
		require.Len(t, page.Events, eventCount)
	}
	_, err = pages.Recv()
	require.ErrorIs(t, err, io.EOF)
}

func TestReflectionDescribesTheEventStore(t *testing.T) {
	stream, err := grpc_reflection_v1.NewServerReflectionClient(dialLane(t, new(apitest.Store).NewLane())).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{
		MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "tagstore.v1.EventStore"},
	}))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.NotEmpty(t, response.GetFileDescriptorResponse().GetFileDescriptorProto())
}

// delayedLane answers each read later, with the number of reads then in flight as its position.
type delayedLane struct {
	backend.Backend
	inFlightCount atomic.Int64
}

func (l *delayedLane) SubmitReads(calls []backend.ReadCall) {
	for _, call := range calls {
		page := dcb.ReadPage{Position: uint64(l.inFlightCount.Add(1))}
		time.AfterFunc(50*time.Millisecond, func() {
			l.inFlightCount.Add(-1)
			call.Done(page, nil)
		})
	}
}

func TestPipelineWithoutCreditPausesAndThenDropsExpiredCalls(t *testing.T) {
	lane := withholdingLane{new(apitest.Store).NewLane(), make(chan []backend.AppendCall)}
	_, store := startSmallServer(t, lane)
	stream, err := store.Pipeline(t.Context())
	require.NoError(t, err)
	small := tagstorev1.FromAppendRequest(apitest.NewAppend(1))
	require.NoError(t, stream.Send(&tagstorev1.PipelineRequest{ClockMs: 5000, Calls: []*tagstorev1.PipelineCall{
		{Id: 1, Append: newLargeAppend(3), DeadlineMs: 65_000}, {Id: 4, Read: &tagstorev1.ReadRequest{}},
		{Id: 2, Append: newLargeAppend(2), DeadlineMs: 5010}, {Id: 3, Append: small},
	}}))
	withheld := <-lane.withheld
	require.Len(t, withheld, 1)
	require.Equal(t, time.Minute, withheld[0].Timeout)
	time.Sleep(10 * time.Millisecond)
	receiveResults := func(count int) (results []*tagstorev1.PipelineResult) {
		for len(results) < count {
			response, err := stream.Recv()
			require.NoError(t, err)
			results = append(results, response.Results...)
		}
		require.Len(t, results, count)
		return results
	}
	require.NotNil(t, receiveResults(1)[0].Read, "a read before the paused append is answered during the pause")
	lane.Lane.SubmitAppends(withheld)
	results := receiveResults(3)
	require.Equal(t, backend.ErrCallEnded.Message, results[1].Error.GetMessage())
	require.EqualValues(t, 4, results[2].Append.GetLastPosition())
}

func TestHTTPTimeoutEndsTheCall(t *testing.T) {
	lane := withholdingLane{new(apitest.Store).NewLane(), make(chan []backend.AppendCall, 1)}
	server, _ := startSmallServer(t, lane)
	for timeout, expected := range map[string]int{"1s": http.StatusBadRequest, "10": http.StatusGatewayTimeout} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+"/v1/append", strings.NewReader(`{"events":[{"type":"T"},{"type":"T"}]}`))
		require.NoError(t, err)
		request.Header.Set("Tagstore-Timeout-Ms", timeout)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode)
	}
	require.ErrorIs(t, (<-lane.withheld)[0].Context.Err(), context.DeadlineExceeded)
}

func TestPipelineBoundsCallsAndAnswersAllBeforeEnding(t *testing.T) {
	stream, err := tagstorev1.NewEventStoreClient(dialLane(t, new(delayedLane))).Pipeline(t.Context())
	require.NoError(t, err)
	var batch tagstorev1.PipelineRequest
	for id := range uint64(10000) {
		batch.Calls = append(batch.Calls, &tagstorev1.PipelineCall{Id: id, Read: &tagstorev1.ReadRequest{}})
	}
	require.NoError(t, stream.Send(&batch))
	require.NoError(t, stream.CloseSend())
	answered := map[uint64]bool{}
	response, err := stream.Recv()
	for ; err == nil; response, err = stream.Recv() {
		for _, result := range response.Results {
			require.LessOrEqual(t, result.Read.Position, uint64(1024))
			answered[result.Id] = true
		}
	}
	require.ErrorIs(t, err, io.EOF)
	require.Len(t, answered, len(batch.Calls))
}
