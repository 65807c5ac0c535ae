package worker

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// A node closes each connection that has used a token which it revokes.
func TestForwardedRequestsOfTwoTokensShareNoConnection(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.RemoteAddr)
	}))
	defer server.Close()
	address := server.Listener.Addr().String()
	p := newPeers(Config{UsesTokens: true, GetGateways: func() map[string]string { return map[string]string{"gateway": address} }})
	defer p.closeIdleConnections()
	secretsByConnection := map[string]string{}
	for _, secret := range []string{"first", "second", "first", "second"} {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+secret)
		require.NoError(t, p.forwardRequest(response, request, address))
		require.Contains(t, []string{"", secret}, secretsByConnection[response.Body.String()])
		secretsByConnection[response.Body.String()] = secret
	}
}
