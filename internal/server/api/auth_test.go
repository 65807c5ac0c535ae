package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func startServerWithTokens(t *testing.T) *apitest.Server {
	var tokens []api.Token
	for _, name := range []string{"read", "append", "admin", "monitor", "backup"} {
		rights, err := api.ParseRights(name)
		require.NoError(t, err)
		tokens = append(tokens, api.Token{Name: name + "-holder", Secret: name, Rights: rights})
	}
	tokens = append(tokens, api.Token{Name: "scoped", Secret: "scoped", Rights: api.RightRead, Scope: &api.Scope{Read: api.Filter{Types: []string{"T"}}}})
	return apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{Tokens: tokens, GetStatus: func() dcb.Status {
		return dcb.Status{Ready: true, HotTags: []dcb.HotTag{{Tag: "email:ada"}}, Deciders: []dcb.DeciderStatus{{LastError: "key k"}}}
	}})
}

func TestHTTPRoutesRequireRights(t *testing.T) {
	server := startServerWithTokens(t)
	server.Handle("GET /operator", api.RightAdmin, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	secrets := []string{"", "unknown", "read", "append", "admin", "monitor", "backup"}
	expectedStatuses := map[[2]string][]int{
		{"/readyz", ""}:               {200, 200, 200, 200, 200, 200, 200},
		{"/v1/append", minimalAppend}: {401, 401, 403, 200, 200, 403, 403},
		{"/v1/read", "{}"}:            {401, 401, 200, 403, 200, 403, 200},
		{"/v1/count", "{}"}:           {401, 401, 200, 403, 200, 403, 200},
		{"/v1/subscribe", ""}:         {401, 401, 200, 403, 200, 403, 200},
		{"/v1/status", ""}:            {401, 401, 200, 403, 200, 200, 200},
		{"/metrics", ""}:              {401, 401, 200, 403, 200, 200, 200},
		{"/operator", ""}:             {401, 401, 403, 403, 200, 403, 403},
	}
	for route, expected := range expectedStatuses {
		for i, secret := range secrets {
			status, _ := openRequest(t, server.URL+route[0], route[1], "Authorization", "Bearer "+secret)
			assert.Equal(t, expected[i], status, "%s with token %q", route[0], secret)
		}
	}
}

func TestMonitorRightRevealsNoEventsOrTags(t *testing.T) {
	server := startServerWithTokens(t)
	for secret, canRead := range map[string]bool{"monitor": false, "scoped": false, "read": true} {
		_, body := openRequest(t, server.URL+"/v1/status", "", "Authorization", "Bearer "+secret)
		document, err := io.ReadAll(body)
		require.NoError(t, err)
		require.Equal(t, canRead, strings.Contains(string(document), "email:ada"), secret)

		store := apitest.Connect(t, client.Config{Token: secret}, server.GRPCAddress)
		status, err := store.Status(t.Context())
		require.NoError(t, err)
		require.Equal(t, canRead, len(status.HotTags) > 0, secret)
		_, err = store.Read(t.Context(), dcb.ReadRequest{})
		require.Equal(t, canRead, dcb.GetCode(err) != dcb.CodePermissionDenied, secret)
	}
}

func TestDeciderErrorsRequireTheBackupRight(t *testing.T) {
	server := startServerWithTokens(t)
	for secret, expected := range map[string]string{"monitor": "", "read": "", "backup": "key k"} {
		status, err := apitest.Connect(t, client.Config{Token: secret}, server.GRPCAddress).Status(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, status.Deciders[0].LastError, secret)
	}
}

func TestGRPCCallsRequireRights(t *testing.T) {
	address := startServerWithTokens(t).GRPCAddress
	_, err := client.Connect(t.Context(), client.Config{Endpoints: []string{address}, Token: "unknown"})
	require.Equal(t, dcb.CodeUnauthenticated, dcb.GetCode(err), err)

	request := *apitest.NewAppend(1)
	_, err = apitest.Connect(t, client.Config{Token: "read"}, address).Append(t.Context(), request)
	require.Equal(t, dcb.CodePermissionDenied, dcb.GetCode(err))

	writer := apitest.Connect(t, client.Config{Token: "append"}, address)
	_, err = writer.Append(t.Context(), request)
	require.NoError(t, err)
	_, err = writer.Read(t.Context(), dcb.ReadRequest{})
	require.Equal(t, dcb.CodePermissionDenied, dcb.GetCode(err))
	_, err = writer.Status(t.Context())
	require.Equal(t, dcb.CodePermissionDenied, dcb.GetCode(err))

	request.Condition, request.ReturnMissedEvents = &dcb.AppendCondition{}, true
	_, err = writer.Append(t.Context(), request)
	require.Equal(t, dcb.CodeConflict, dcb.GetCode(err))
	require.Nil(t, dcb.ConvertError(err).Missed, "missed events require the read right")

	connection, err := writer.Connection(address)
	require.NoError(t, err)
	err = connection.Invoke(t.Context(), "/other.Service/Method", &tagstorev1.HeadRequest{}, &tagstorev1.HeadResponse{})
	require.ErrorContains(t, err, "does not have the admin right")
}

func TestRouteWithoutARuleRefusesScopedTokens(t *testing.T) {
	server := startServerWithTokens(t)
	server.Handle("GET /undeclared", api.RightRead, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for secret, expected := range map[string]int{"read": http.StatusOK, "scoped": http.StatusForbidden} {
		status, _ := openRequest(t, server.URL+"/undeclared", "", "Authorization", "Bearer "+secret)
		require.Equal(t, expected, status, secret)
	}
}
