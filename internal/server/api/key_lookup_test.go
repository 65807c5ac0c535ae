package api_test

import (
	"testing"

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
