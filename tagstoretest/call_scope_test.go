package tagstoretest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestClientsHaveDistinctCallScopes(t *testing.T) {
	store, ctx := tagstoretest.Start(t), t.Context()
	// The first append gives the gateway a lease, and so scopes.
	_, err := store.Client.Append(ctx, newSale("first", "seat:0", ""))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		scope, _ := store.Client.AllocateCallID()
		return scope != 0
	}, time.Minute, 10*time.Millisecond, "a client that connected earlier gets its scope later")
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
