package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestCallThatWaitsForItsResendEndsWithItsContext(t *testing.T) {
	for _, refusal := range []*dcb.Error{
		{Code: dcb.CodeUnavailable, RetryAfter: time.Hour},
		{Code: dcb.CodeFenced, RetryAfter: time.Hour, FenceAge: time.Hour, FenceToken: dcb.FenceToken{Position: 9, LogIndex: 9}},
	} {
		c := connectToLane(t, &apitest.Lane{Append: func(*dcb.AppendRequest) (dcb.AppendResult, error) { return dcb.AppendResult{}, refusal }}, client.Config{})
		ctx, cancel := context.WithCancel(t.Context())
		errs := make(chan error, 1)
		c.AppendAsync(ctx, newKeyedAppend(), func(_ dcb.AppendResult, err error) { errs <- err })
		require.Eventually(t, func() bool { return c.CountDelayedCalls() == 1 }, time.Minute, time.Millisecond)
		cancel()
		select {
		case err := <-errs:
			require.ErrorIs(t, err, context.Canceled)
			require.Equal(t, dcb.CodeUnavailable, dcb.GetCode(err))
		case <-time.After(10 * time.Second):
			t.Fatalf("the call still waits for its resend after %s", refusal.Code)
		}
	}
}

func TestDisableRetriesStillRenewsAnOutdatedFenceToken(t *testing.T) {
	var store apitest.Store
	floor := dcb.FenceToken{Position: 9, LogIndex: 9}
	c := connectToLane(t, &apitest.Lane{Append: func(request *dcb.AppendRequest) (dcb.AppendResult, error) {
		if request.FenceToken.Precedes(floor) {
			return dcb.AppendResult{}, &dcb.Error{Code: dcb.CodeFenced, FenceAge: time.Hour, FenceToken: floor}
		}
		return store.Append(request)
	}}, client.Config{DisableRetries: true})
	_, err := c.Append(t.Context(), *newKeyedAppend())
	require.NoError(t, err)
	require.Len(t, store.GetEvents(), 1)
}

func TestDisableRetriesRenewsNoTokenBehindAFenceDuringTheCall(t *testing.T) {
	fence := dcb.FenceToken{Position: 9, LogIndex: 9}
	var hasPassedFence atomic.Bool
	c := connectToLane(t, &apitest.Lane{Append: func(request *dcb.AppendRequest) (dcb.AppendResult, error) {
		if !request.FenceToken.Precedes(fence) {
			hasPassedFence.Store(true)
		}
		return dcb.AppendResult{}, &dcb.Error{Code: dcb.CodeFenced, FenceToken: fence}
	}}, client.Config{DisableRetries: true})
	_, err := c.Append(t.Context(), *newKeyedAppend())
	require.Equal(t, dcb.CodeFenced, dcb.GetCode(err))
	require.False(t, hasPassedFence.Load())
}

func newKeyedAppend() *dcb.AppendRequest {
	request := apitest.NewAppend(1)
	request.IdempotencyKey = "key"
	return request
}
