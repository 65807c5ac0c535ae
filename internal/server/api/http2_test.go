package api_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

// http2Fixture has a route /wait that, like an upload that waits for memory, does not read its body.
type http2Fixture struct {
	*httptest.Server
	connectionCount atomic.Int64
	// secret is that of the next requests.
	secret string
}

func startHTTP2(t *testing.T, memoryBytes int64, tokens ...api.Token) *http2Fixture {
	server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{Tokens: tokens, Memory: memory.NewPlan(memoryBytes, memory.Roles{})})
	server.Handle("POST /wait", api.RightAppend, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}))
	f := &http2Fixture{Server: httptest.NewUnstartedServer(nil)}
	f.Config, f.EnableHTTP2 = server.NewHTTPServer(), true
	f.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			f.connectionCount.Add(1)
		}
	}
	f.StartTLS()
	t.Cleanup(f.Close)
	return f
}

// openRequest returns the status, and leaves the response open until the test ends.
func (f *http2Fixture) openRequest(t *testing.T, method, path string, body io.Reader) int {
	ctx, cancel := context.WithTimeout(t.Context(), limitedTimeout)
	t.Cleanup(cancel)
	request, err := http.NewRequestWithContext(ctx, method, f.URL+path, body)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+f.secret)
	response, err := f.Client().Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	require.Equal(t, 2, response.ProtoMajor)
	return response.StatusCode
}

func TestUnreadHTTP2BodiesDoNotBlockAnUpload(t *testing.T) {
	f, padding := startHTTP2(t, memory.DefaultBytes), strings.Repeat(" ", 1<<20)
	for range 24 {
		require.Equal(t, http.StatusOK, f.openRequest(t, http.MethodPost, "/wait", strings.NewReader(padding)))
	}
	require.Equal(t, http.StatusOK, f.openRequest(t, http.MethodPost, "/v1/append", strings.NewReader(padding+`{"events": [{"type": "T"}]}`)))
	require.EqualValues(t, 1, f.connectionCount.Load())
}

func TestUnreadHTTP2BodiesAreCharged(t *testing.T) {
	const memoryBytes = 16 << 20
	f, padding := startHTTP2(t, memoryBytes), strings.Repeat(" ", 256<<10)
	for range memoryBytes / len(padding) {
		if f.openRequest(t, http.MethodPost, "/wait", strings.NewReader(padding)) == http.StatusTooManyRequests {
			return
		}
	}
	t.Fatalf("the node holds %d bytes of unread bodies; expected a refusal", memoryBytes)
}

func TestHTTP2RequestsOfOneTokenLeaveCapacityForAnother(t *testing.T) {
	f := startHTTP2(t, 256<<20, api.Token{Name: "heavy", Secret: "heavy", Rights: api.RightAppend}, api.Token{Name: "light", Secret: "light", Rights: api.RightAppend})
	padding := strings.Repeat(" ", 256<<10)
	f.secret = "heavy"
	for count := 0; f.openRequest(t, http.MethodPost, "/wait", strings.NewReader(padding)) == http.StatusOK; count++ {
		require.Less(t, count, 1000)
	}
	f.secret = "light"
	require.Equal(t, http.StatusOK, f.openRequest(t, http.MethodPost, "/wait", strings.NewReader(padding)))
}

func TestManySubscriptionsFitOneHTTP2Connection(t *testing.T) {
	f := startHTTP2(t, memory.DefaultBytes)
	for range 260 {
		require.Equal(t, http.StatusOK, f.openRequest(t, http.MethodGet, "/v1/subscribe", nil))
	}
	require.EqualValues(t, 1, f.connectionCount.Load())
}
