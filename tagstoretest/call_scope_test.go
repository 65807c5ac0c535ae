package tagstoretest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

// startStoreWithScopes returns a store that has sold seat 0.
func startStoreWithScopes(t *testing.T) *tagstoretest.Store {
	store := tagstoretest.Start(t)
	// The first append gives the gateway a lease, and so scopes.
	_, err := store.Client.Append(t.Context(), newSale("first", "seat:0", ""))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		scope, _ := store.Client.AllocateCallID()
		return scope != 0
	}, time.Minute, 10*time.Millisecond, "a client that connected earlier gets its scope later")
	return store
}

func TestClientsHaveDistinctCallScopes(t *testing.T) {
	store, ctx := startStoreWithScopes(t), t.Context()
	request := newSale("order", "seat:1", "")
	request.FenceToken = dcb.NewFenceToken(0)
	request.CallScope, request.CallID = store.Connect(t).AllocateCallID()
	otherScope, otherID := store.Connect(t).AllocateCallID()
	require.NotZero(t, request.CallScope)
	require.Equal(t, request.CallID, otherID)
	for _, fencingScope := range []uint64{request.CallScope, otherScope} {
		_, err := store.Client.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: "order", Fence: true, CallScope: fencingScope, CallID: otherID})
		require.NoError(t, err)
		_, err = store.Client.Append(ctx, request)
		failure := dcb.ConvertError(err)
		require.Equal(t, []any{dcb.CodeFenced, fencingScope != otherScope, false}, []any{failure.Code, failure.IsFenceAssumed, failure.HasEqualCallID})
	}
}

func TestFailedLimitFencesAProvisionalAppend(t *testing.T) {
	store := startStoreWithScopes(t)
	beginCall := func(key string) dcb.AppendRequest {
		request := newSale(key, "seat:0", "")
		request.IsProvisional, request.Condition, request.Limits, request.FenceToken = true, nil, nil, dcb.NewFenceToken(0)
		request.CallScope, request.CallID = store.Client.AllocateCallID()
		return request
	}
	// Each element of fencesKey adds a limit that fails.
	sendRun := func(request dcb.AppendRequest, fencesKey ...bool) *dcb.Error {
		for _, flag := range fencesKey {
			request.Limits = append(request.Limits, dcb.Limit{Item: dcb.QueryItem{Tags: []string{"seat:0"}}, MaxCount: new(uint64(1)), FencesKey: flag})
		}
		_, err := store.Client.Append(t.Context(), request)
		require.Error(t, err)
		return dcb.ConvertError(err)
	}
	first, second, unscoped := beginCall("order"), beginCall("order"), beginCall("order")
	unscoped.CallScope = 0
	require.False(t, sendRun(unscoped, true).HasFencedKey, "a call without a scope could not pass its own fence")
	require.False(t, sendRun(first, false, true).HasFencedKey, "only the first limit that fails counts")
	failure := sendRun(first, true, false)
	require.True(t, failure.HasFencedKey)
	require.Len(t, failure.Totals, 2)

	require.False(t, sendRun(second, true).HasFencedKey, "a fenced call must not fence the first one")
	failure = sendRun(second)
	require.Equal(t, []any{dcb.CodeFenced, false}, []any{failure.Code, failure.IsFenceAssumed})

	failure = sendRun(first)
	require.Equal(t, dcb.CodeFenced, failure.Code, "the fence stops a copy of the call's own append")
	require.Greater(t, failure.FenceAge, time.Hour)
	first.FenceToken = failure.FenceToken
	_, err := store.Client.Append(t.Context(), first)
	require.NoError(t, err)
}
