package tagstoretest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestFenceTokenThatTheClusterHasNotReachedIsRefused(t *testing.T) {
	c, ctx := tagstoretest.Start(t).Client, t.Context()
	_, err := c.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: "key", Fence: true})
	require.NoError(t, err)
	for _, token := range []dcb.FenceToken{dcb.NewFenceToken(1), {LogIndex: 1 << 40}} {
		for _, request := range []dcb.AppendRequest{newSale("key", "seat:1", ""), {IdempotencyKey: "key", Events: sale.Events}} {
			request.FenceToken = token
			_, err = c.Append(ctx, request)
			require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(err))
			require.ErrorContains(t, err, "fenceToken is "+token.String())
		}
	}
}

func TestMalformedFenceTokenIsRefused(t *testing.T) {
	var token dcb.FenceToken
	for _, text := range []string{"", "1", "1.", ".1", "0.0", "1.2x", "1.2.3", "1.2 3", " 1.2", "-1.2"} {
		require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(token.UnmarshalText([]byte(text))), text)
	}
	require.NoError(t, token.UnmarshalText([]byte("0.12")))
	require.Equal(t, dcb.FenceToken{LogIndex: 12}, token)
}
