package api_test

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestKeyLookupRequiresReadAndFenceAlsoAppend(t *testing.T) {
	tokens := listReadAndAppendTokens()
	server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{Tokens: tokens})
	for _, token := range tokens {
		c := apitest.Connect(t, client.Config{Token: token.Secret}, server.GRPCAddress)
		connection, err := c.Connection(server.GRPCAddress)
		require.NoError(t, err)
		for _, fence := range []bool{false, true} {
			request, expected := dcb.KeyRequest{IdempotencyKey: "key", Fence: fence}, dcb.CodePermissionDenied
			if token.Name == "both" || token.Name == "reader" && !fence {
				expected = ""
			}
			_, err := c.LookupKey(t.Context(), request)
			require.Equal(t, expected, dcb.GetCode(err), "pipeline, token %s, fence %t", token.Name, fence)
			_, err = tagstorev1.NewEventStoreClient(connection).LookupKey(t.Context(), tagstorev1.FromKeyRequest(&request))
			require.Equal(t, expected, dcb.GetCode(tagstorev1.FromGRPCError(err)), "unary, token %s, fence %t", token.Name, fence)
		}
	}
}

// startScopedLookupServer has the scoped tokens heavy and light. Each has an append with its name as the key, in that order.
func startScopedLookupServer(t *testing.T, beforeRead func(*dcb.ReadRequest) error) *apitest.Server {
	store := new(apitest.Store)
	var tokens []api.Token
	filter := api.Filter{Types: []string{"T"}}
	for _, name := range []string{"heavy", "light"} {
		_, err := store.Append(&dcb.AppendRequest{IdempotencyKey: name, Events: []dcb.Event{{Type: "T", Tags: []string{name}}}})
		require.NoError(t, err)
		tokens = append(tokens, api.Token{Name: name, Secret: name, Rights: api.RightRead | api.RightAppend, Scope: &api.Scope{Read: filter, Append: filter}})
	}
	lane := store.NewLane()
	lane.Read = func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
		if err := beforeRead(request); err != nil {
			return dcb.ReadPage{}, err
		}
		return store.Read(request)
	}
	return apitest.StartServer(t, lane, api.Config{Tokens: tokens})
}

func lookUpOwnKey(t *testing.T, server *apitest.Server, name string) (status int, body string) {
	return sendRequest(t, server.URL+"/v1/key", fmt.Sprintf(`{"idempotencyKey": %q}`, name), "Authorization", "Bearer "+name)
}

func TestScopedKeyLookupDoesNotWaitForThoseOfAnotherToken(t *testing.T) {
	const permitCount = 8
	startedReads, release := make(chan struct{}, permitCount), make(chan struct{})
	server := startScopedLookupServer(t, func(request *dcb.ReadRequest) error {
		if request.After == 0 {
			startedReads <- struct{}{}
			<-release
		}
		return nil
	})
	var callers sync.WaitGroup
	defer callers.Wait()
	defer close(release)
	for range permitCount {
		callers.Go(func() { lookUpOwnKey(t, server, "heavy") })
		<-startedReads
	}
	status, body := lookUpOwnKey(t, server, "light")
	require.Equal(t, http.StatusOK, status, body)
}

// Only the read of a closed range can end without the other partitions: see lane.TestReadOfOneAppendNeedsOnlyItsHome.
func TestScopedKeyLookupReadsOnlyThePositionsOfItsAppend(t *testing.T) {
	requests := make(chan dcb.ReadRequest, 1)
	server := startScopedLookupServer(t, func(request *dcb.ReadRequest) error {
		requests <- *request
		return nil
	})
	status, body := lookUpOwnKey(t, server, "light")
	require.Equal(t, http.StatusOK, status, body)
	request := <-requests
	require.Empty(t, request.Query.Items)
	require.Equal(t, []uint64{1, 3}, []uint64{request.After, request.Before})
}

func TestReusedKeyIsNotReportedAsOutOfScopeAfterAFailedRead(t *testing.T) {
	var isReadable atomic.Bool
	server := startScopedLookupServer(t, func(*dcb.ReadRequest) error {
		if !isReadable.Load() {
			return dcb.Errorf(dcb.CodeUnavailable, "no replica has answered")
		}
		return nil
	})
	reuseKey := func() string {
		_, body := sendRequest(t, server.URL+"/v1/append", `{"idempotencyKey": "light", "events": [{"type": "T"}]}`, "Authorization", "Bearer light")
		return body
	}
	require.Contains(t, reuseKey(), `"code":"unavailable"`)

	isReadable.Store(true)
	body := reuseKey()
	require.Contains(t, body, `"code":"idempotency_key_reused"`)
	require.Contains(t, body, `"position":2`)
}

func TestFailedReadOfAKeyRevealsNoPositionToAScopedToken(t *testing.T) {
	server := startScopedLookupServer(t, func(*dcb.ReadRequest) error {
		return &dcb.Error{Code: dcb.CodeOverloaded, Message: "event at position 2: checksum mismatch", RetryAfter: time.Second}
	})
	for path, request := range map[string]string{
		"/v1/key":    `{"idempotencyKey": "light"}`,
		"/v1/check":  `{"idempotencyKey": "light"}`,
		"/v1/append": `{"idempotencyKey": "light", "events": [{"type": "T"}]}`,
	} {
		_, body := sendRequest(t, server.URL+path, request, "Authorization", "Bearer light")
		require.Contains(t, body, `"code":"overloaded"`, path)
		require.Contains(t, body, `"retryAfterMs":1000`, path)
		require.NotContains(t, body, "position 2", path)
	}
}
