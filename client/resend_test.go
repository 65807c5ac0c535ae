package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestRefusalAfterResend(t *testing.T) {
	const unknown, limitExceeded = dcb.CodeOutcomeUnknown, dcb.CodeLimitExceeded
	tests := map[string]struct {
		first          dcb.Code
		later          dcb.Error
		chain          *dcb.ChainLink
		disableRetries bool
		expected       dcb.Code
	}{
		"conflict is permanent":        {first: unknown, later: dcb.Error{Code: dcb.CodeConflict}, expected: dcb.CodeConflict},
		"reused key is permanent":      {first: unknown, later: dcb.Error{Code: dcb.CodeIdempotencyKeyReused}, expected: dcb.CodeIdempotencyKeyReused},
		"count limit is permanent":     {first: unknown, later: dcb.Error{Code: limitExceeded, Total: dcb.Total{Count: 6}}, expected: limitExceeded},
		"quantity can decrease":        {first: unknown, later: dcb.Error{Code: limitExceeded, Total: dcb.Total{Count: 5, Quantity: 6}}, expected: limitExceeded},
		"unavailable resolves nothing": {first: unknown, later: dcb.Error{Code: dcb.CodeUnavailable}, expected: unknown},
		"invalid resolves nothing":     {first: unknown, later: dcb.Error{Code: dcb.CodeInvalidArgument}, expected: unknown},
		"never in doubt":               {first: dcb.CodeOverloaded, later: dcb.Error{Code: limitExceeded}, expected: limitExceeded},
		"retry timeout stays definite": {first: dcb.CodeOverloaded, later: dcb.Error{Code: dcb.CodeUnavailable}, expected: dcb.CodeUnavailable},
		"chain member is sent once":    {first: unknown, later: dcb.Error{Code: dcb.CodeConflict}, chain: &dcb.ChainLink{ID: 1, Index: 1}, expected: unknown},
		"retries disabled":             {first: unknown, later: dcb.Error{Code: dcb.CodeConflict}, disableRetries: true, expected: unknown},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var sendCount atomic.Int64
			c := connectToLane(t, &apitest.Lane{Append: func(*dcb.AppendRequest) (dcb.AppendResult, error) {
				if sendCount.Add(1) == 1 {
					return dcb.AppendResult{}, &dcb.Error{Code: test.first}
				}
				return dcb.AppendResult{}, &test.later
			}}, client.Config{RetryTimeout: 2 * time.Second, DisableRetries: test.disableRetries})
			request := *apitest.NewAppend(1)
			request.Condition = &dcb.AppendCondition{Chain: test.chain}
			request.Limits = []dcb.Limit{{Item: dcb.QueryItem{Types: []string{"T"}}, MaxCount: new(uint64(5)), MaxQuantity: new(int64(5))}}
			_, err := c.Append(t.Context(), request)
			require.Equal(t, test.expected, dcb.GetCode(err), err)
		})
	}
}

func TestLostReplyCommitsOnce(t *testing.T) {
	var store apitest.Store
	c := connectToLane(t, &apitest.Lane{Append: func(request *dcb.AppendRequest) (dcb.AppendResult, error) {
		result, err := store.Append(request)
		if !result.Duplicate {
			err = dcb.Errorf(dcb.CodeOutcomeUnknown, "the reply was lost")
		}
		return result, err
	}}, client.Config{})
	result, err := c.Append(t.Context(), *apitest.NewAppend(1))
	require.NoError(t, err)
	require.Equal(t, dcb.AppendResult{FirstPosition: 1, LastPosition: 1}, result)
	require.Len(t, store.GetEvents(), 1)
}

func TestResendsOfOverloadedCallsAreBoundedUntilOneSucceeds(t *testing.T) {
	const callCount = 5000
	var sendCount atomic.Int64
	var isRecovered atomic.Bool
	c := connectToLane(t, &apitest.Lane{Append: func(*dcb.AppendRequest) (result dcb.AppendResult, err error) {
		if sendCount.Add(1); !isRecovered.Load() {
			err = &dcb.Error{Code: dcb.CodeOverloaded}
		}
		return result, err
	}}, client.Config{RetryTimeout: time.Minute})
	errs, start := make(chan error, callCount), time.Now()
	for range callCount {
		c.AppendAsync(t.Context(), apitest.NewAppend(1), func(_ dcb.AppendResult, err error) { errs <- err })
	}
	time.Sleep(500 * time.Millisecond)
	require.Less(t, float64(sendCount.Load()), callCount+1100+640*time.Since(start).Seconds())
	isRecovered.Store(true)
	for range callCount {
		require.NoError(t, <-errs)
	}
}
