package api_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/compression"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// fullPageCount pages fill the window of a pageServer.
const fullPageCount = 2

// pageServer is a small node whose only event needs a full page.
type pageServer struct {
	largeEventLane
	backend.Archive
	server *apitest.Server
	events []dcb.Event
	// pageReads receives a value for each full page.
	pageReads chan struct{}
}

func startPageServer(t *testing.T) *pageServer {
	t.Parallel()
	store, data := new(apitest.Store), []byte(strings.Repeat("1234567", dcb.MaxEventDataBytes/7))
	s := &pageServer{largeEventLane: largeEventLane{store.NewLane()}, events: []dcb.Event{{Type: "T", Data: data}}, pageReads: make(chan struct{}, 64)}
	_, err := store.Append(&dcb.AppendRequest{Events: s.events})
	require.NoError(t, err)
	s.server = apitest.StartServer(t, s, api.Config{Memory: memory.NewPlan(64<<20, memory.Roles{}), Archive: s})
	return s
}

func (s *pageServer) SubmitReads(calls []backend.ReadCall) {
	s.largeEventLane.SubmitReads(calls)
	for _, call := range calls {
		if call.MaxResultBytes == 0 {
			s.pageReads <- struct{}{}
		}
	}
}

func (s *pageServer) SubmitRecordReads(calls []backend.RecordReadCall) {
	for _, call := range calls {
		call.Done(backend.RecordPage{Appends: []backend.StoredAppend{{Position: 1, Key: "key", Events: s.events}}, Covered: 1}, nil)
		s.pageReads <- struct{}{}
	}
}

// dialWithSmallWindow returns a connection that accepts only 64 KiB of a response before it is read.
func (s *pageServer) dialWithSmallWindow(t *testing.T) *grpc.ClientConn {
	connection, err := grpc.NewClient(s.server.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// readBehindUnreadResponses fills the window with the responses of startCall, and then reads a full page as another client.
func (s *pageServer) readBehindUnreadResponses(t *testing.T, startCall func()) {
	for range fullPageCount {
		startCall()
		<-s.pageReads
	}
	page, err := apitest.Connect(t, client.Config{RetryTimeout: time.Minute}, s.server.GRPCAddress).Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	require.Len(t, page.Events, 1)
}

func TestUnreadBackupResponsesHoldCredit(t *testing.T) {
	s := startPageServer(t)
	connection := s.dialWithSmallWindow(t)
	var stream grpc.ClientStream
	s.readBehindUnreadResponses(t, func() {
		var err error
		stream, err = connection.NewStream(t.Context(), new(grpc.StreamDesc), tagstorev1.Backup_ReadAppends_FullMethodName, grpc.UseCompressor(compression.Encoding))
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(&tagstorev1.ReadAppendsRequest{Through: 1}))
	})
	require.Equal(t, codes.Unavailable, status.Code(stream.RecvMsg(new(tagstorev1.ReadAppendsResponse))), "the connection must be closed")
}

func TestBackupResponsesThatAreReadReleaseTheirCredit(t *testing.T) {
	s := startPageServer(t)
	service := tagstorev1.NewBackupClient(s.dialWithSmallWindow(t))
	for range 4 * fullPageCount {
		response, err := service.ReadAppends(t.Context(), &tagstorev1.ReadAppendsRequest{Through: 1})
		require.NoError(t, err)
		require.Equal(t, s.events[0].Data, response.Appends[0].Events[0].Data)
	}
}

// metadataArchive has pages that exceed the window once they are decoded. The test finishes each call that has its memory.
type metadataArchive struct {
	backend.Archive
	reserved chan backend.RecordReadCall
}

func (a *metadataArchive) SubmitRecordReads(calls []backend.RecordReadCall) {
	if call := calls[0]; call.ReserveMemory == nil || call.ReserveMemory(1<<20, 100<<20) {
		a.reserved <- call
	} else {
		call.Done(backend.RecordPage{}, backend.ErrNoMemory)
	}
}

func TestLargeBackupPagesAreDecodedOneAtATime(t *testing.T) {
	const callCount = 4
	archive := &metadataArchive{reserved: make(chan backend.RecordReadCall, callCount)}
	plan := memory.NewPlan(512<<20, memory.Roles{})
	s := &pageServer{server: apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{Memory: plan, Archive: archive})}
	service, errs := tagstorev1.NewBackupClient(s.dialWithSmallWindow(t)), make(chan error, callCount)
	for range callCount {
		go func() {
			_, err := service.ReadAppends(t.Context(), &tagstorev1.ReadAppendsRequest{Through: 1})
			errs <- err
		}()
	}
	for range callCount {
		call := <-archive.reserved
		require.NotNil(t, call.ReserveMemory)
		require.Empty(t, archive.reserved)
		call.Done(backend.RecordPage{Covered: 1}, nil)
		require.NoError(t, <-errs)
	}
}

func TestUnreadPipelineResultsHoldCredit(t *testing.T) {
	s := startPageServer(t)
	service := tagstorev1.NewEventStoreClient(s.dialWithSmallWindow(t))
	var stream tagstorev1.EventStore_PipelineClient
	s.readBehindUnreadResponses(t, func() {
		var err error
		stream, err = service.Pipeline(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&tagstorev1.PipelineRequest{Calls: []*tagstorev1.PipelineCall{{Id: 1, Read: new(tagstorev1.ReadRequest)}}}))
	})
	for {
		response, err := stream.Recv()
		if err != nil {
			require.Equal(t, codes.Unavailable, status.Code(err))
			return
		}
		require.Zero(t, len(response.Results), "the connection must be closed")
	}
}

// blockedWriter is the connection of an HTTP client that reads nothing.
type blockedWriter struct {
	http.ResponseWriter
	expiry chan struct{}
	expire func()
}

func (w blockedWriter) Write([]byte) (int, error) {
	<-w.expiry
	return 0, os.ErrDeadlineExceeded
}

func (w blockedWriter) SetWriteDeadline(time.Time) error {
	w.expire()
	return nil
}

func TestUnreadMissedEventsHoldCredit(t *testing.T) {
	s, expiry := startPageServer(t), make(chan struct{})
	expire := sync.OnceFunc(func() { close(expiry) })
	defer expire()
	s.readBehindUnreadResponses(t, func() {
		body := strings.NewReader(`{"events":[{"type":"T"}],"returnMissedEvents":true,"condition":{"failIfEventsMatch":{"items":[{"types":["T"]}]}}}`)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, s.server.URL+"/v1/append", body)
		go s.server.HTTPHandler().ServeHTTP(blockedWriter{httptest.NewRecorder(), expiry, expire}, request)
	})
	select {
	case <-expiry:
	default:
		t.Fatal("the unread responses were not aborted")
	}
}
