package api_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/compression"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// withholdingLane passes the appends of several events to withheld.
type withholdingLane struct {
	*apitest.Lane
	withheld chan []backend.AppendCall
}

func (l withholdingLane) SubmitAppends(calls []backend.AppendCall) {
	if len(calls[0].Request.Events) > 1 {
		l.withheld <- slices.Clone(calls)
	} else {
		l.Lane.SubmitAppends(calls)
	}
}

// startSmallServer returns a server with 2 MiB for large messages.
func startSmallServer(t *testing.T, lane backend.Backend) (*apitest.Server, tagstorev1.EventStoreClient) {
	t.Parallel()
	server := apitest.StartServer(t, lane, api.Config{Memory: memory.NewPlan(64<<20, memory.Roles{})})
	connection, err := grpc.NewClient(server.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return server, tagstorev1.NewEventStoreClient(connection)
}

func newLargeAppend(mebibyteCount int) *tagstorev1.AppendRequest {
	request := apitest.NewAppend(mebibyteCount)
	for index := range request.Events {
		request.Events[index].Data = make([]byte, 1<<20)
	}
	return tagstorev1.FromAppendRequest(request)
}

func appendMebibytes(t *testing.T, store tagstorev1.EventStoreClient, count int, options ...grpc.CallOption) error {
	_, err := store.Append(t.Context(), newLargeAppend(count), options...)
	return err
}

// postSpaces returns 400 if the body is admitted, since it is no append.
func postSpaces(t *testing.T, server *apitest.Server, size int, isChunked bool) (status int) {
	var body io.Reader = strings.NewReader(strings.Repeat(" ", size))
	if isChunked {
		body = io.MultiReader(body)
	}
	response, err := http.Post(server.URL+"/v1/append", "", body)
	if !assert.NoError(t, err) {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestUnansweredLargeRequestExcludesOnlyOtherLargeOnes(t *testing.T) {
	lane := withholdingLane{new(apitest.Store).NewLane(), make(chan []backend.AppendCall)}
	server, store := startSmallServer(t, lane)
	first := make(chan error)
	go func() { first <- appendMebibytes(t, store, 2) }()
	withheld := <-lane.withheld

	var refused sync.WaitGroup
	for _, encoding := range []string{"identity", compression.Encoding} {
		refused.Go(func() {
			err := appendMebibytes(t, store, 2, grpc.UseCompressor(encoding))
			assert.Equal(t, dcb.CodeOverloaded, dcb.GetCode(tagstorev1.FromGRPCError(err)), encoding)
		})
	}
	for _, isChunked := range []bool{false, true} {
		refused.Go(func() { assert.Equal(t, http.StatusTooManyRequests, postSpaces(t, server, 2<<20, isChunked)) })
	}
	refused.Wait()
	require.NoError(t, appendMebibytes(t, store, 1))
	require.Equal(t, http.StatusBadRequest, postSpaces(t, server, 1<<20, true))

	lane.Lane.SubmitAppends(withheld)
	require.NoError(t, <-first)
	require.Equal(t, http.StatusBadRequest, postSpaces(t, server, tagstorev1.MaxMessageBytes, false))
	err := appendMebibytes(t, store, 25, grpc.UseCompressor(compression.Encoding))
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.ErrorContains(t, err, "a message exceeds")
}

func TestAppendsBeyondTheWindowAreRefusedOnlyOnTheirConnection(t *testing.T) {
	lane := withholdingLane{new(apitest.Store).NewLane(), make(chan []backend.AppendCall, 1)}
	server, store := startSmallServer(t, lane)
	// Two of these fill the window of 4 MiB.
	request := newLargeAppend(2)
	request.Events[1].Data = nil
	stream, err := store.Pipeline(t.Context())
	require.NoError(t, err)
	for id := range uint64(2) {
		require.NoError(t, stream.Send(&tagstorev1.PipelineRequest{Calls: []*tagstorev1.PipelineCall{{Id: id + 1, Append: request}}}))
		defer lane.Lane.SubmitAppends(<-lane.withheld)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = store.Append(ctx, request)
	require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(tagstorev1.FromGRPCError(err)))
	status, _ := sendRequest(t, server.URL+"/v1/append", `{"events":[{"type":"T"}]}`)
	require.Equal(t, http.StatusOK, status)
}

func TestStalledUploadYieldsItsMemory(t *testing.T) {
	server, store := startSmallServer(t, new(apitest.Store).NewLane())
	stalled, err := net.Dial("tcp", strings.TrimPrefix(server.URL, "http://"))
	require.NoError(t, err)
	defer stalled.Close()
	_, err = fmt.Fprint(stalled, "POST /v1/append HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9000000\r\nExpect: 100-continue\r\n\r\n")
	require.NoError(t, err)
	responses := bufio.NewReader(stalled)
	requireStatus := func(expected int) {
		response, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, expected, response.StatusCode)
	}
	requireStatus(http.StatusContinue)
	// A stream waits without a timeout.
	waiting, err := store.Pipeline(t.Context())
	require.NoError(t, err)
	require.NoError(t, waiting.Send(&tagstorev1.PipelineRequest{Calls: []*tagstorev1.PipelineCall{{Id: 1, Append: newLargeAppend(2)}}}))
	requireStatus(http.StatusTooManyRequests)
	var response *tagstorev1.PipelineResponse
	for len(response.GetResults()) == 0 {
		response, err = waiting.Recv()
		require.NoError(t, err)
	}
	require.EqualValues(t, 2, response.Results[0].GetAppend().GetLastPosition())
}

func TestSubscriptionsAreBoundedAndLeaveCapacityForCalls(t *testing.T) {
	server, store := startSmallServer(t, new(apitest.Store).NewLane())
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var err error
	count := 0
	for ; err == nil && count < 1000; count++ {
		stream, openError := store.Subscribe(ctx, &tagstorev1.SubscribeRequest{})
		require.NoError(t, openError)
		_, err = stream.Recv()
	}
	require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(tagstorev1.FromGRPCError(err)))
	require.Greater(t, count, 500)
	status, _ := openRequest(t, server.URL+"/v1/subscribe", "")
	require.Equal(t, http.StatusTooManyRequests, status)
	require.NoError(t, appendMebibytes(t, store, 1))
}
