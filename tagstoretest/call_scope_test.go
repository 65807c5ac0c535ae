package tagstoretest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestClientsHaveDistinctCallScopes(t *testing.T) {
	store, ctx := tagstoretest.Start(t), t.Context()
	// An append proves that the gateway has a lease, and so scopes.
	_, err := store.Client.Append(ctx, newSale("first", "seat:0", ""))
	require.NoError(t, err)
	request := newSale("order", "seat:1", "")
	request.FenceToken = dcb.NewFenceToken(0)
	request.CallScope, request.CallID = store.Connect(t).AllocateCallID()
	otherScope, otherID := store.Connect(t).AllocateCallID()
	require.NotZero(t, request.CallScope)
	require.Equal(t, request.CallID, otherID)
	for _, fencingScope := range []uint64{request.CallScope, otherScope} {
		_, err = store.Client.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: "order", Fence: true, CallScope: fencingScope, CallID: otherID})
		require.NoError(t, err)
		_, err = store.Client.Append(ctx, request)
		failure := dcb.ConvertError(err)
		require.Equal(t, []any{dcb.CodeFenced, fencingScope != otherScope, false}, []any{failure.Code, failure.IsFenceAssumed, failure.HasEqualCallID})
	}
}
