package tagstoretest_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func newSale(key, seat, traceID string) dcb.AppendRequest {
	event := dcb.Event{Type: "Sold", Tags: []string{seat}, Metadata: map[string]string{"trace": traceID}}
	return dcb.AppendRequest{
		IdempotencyKey: key, Events: []dcb.Event{event, event}, Receipt: dcb.Receipt{Result: []byte(traceID), CommandHash: 9},
		Condition: &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Tags: event.Tags}}}},
	}
}

func TestRepeatedKeyReportsTheOriginalAppend(t *testing.T) {
	c, ctx := tagstoretest.Start(t).Client, t.Context()
	original, err := c.Append(ctx, newSale("order", "seat:1", "first"))
	require.NoError(t, err)
	original.Duplicate = true
	// After a conflict the gateway asks the key's partition, and before it the sequencer.
	for round := range 2 {
		repeated, err := c.Append(ctx, newSale("order", "seat:1", fmt.Sprint("trace", round)))
		require.NoError(t, err)
		require.Equal(t, original, repeated)

		other := newSale("order", "seat:1", "first")
		other.Events = other.Events[:1]
		_, err = c.Append(ctx, other)
		require.Equal(t, dcb.NewKeyReusedError("order", 1, 2), dcb.ConvertError(err))

		_, err = c.Append(ctx, newSale("unused", "seat:1", "first"))
		require.Equal(t, dcb.CodeConflict, dcb.GetCode(err))
	}
	for _, fence := range []bool{false, true} {
		status, err := c.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: "order", Fence: fence})
		require.NoError(t, err)
		require.Equal(t, dcb.KeyStatus{Committed: true, FirstPosition: 1, LastPosition: 2, Receipt: newSale("", "", "first").Receipt}, status)
		status, err = c.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: "unused", Fence: fence})
		require.NoError(t, err)
		require.Zero(t, status)
	}
}

func TestResultAndKeyAreBounded(t *testing.T) {
	c, ctx := tagstoretest.Start(t).Client, t.Context()
	request := newSale("order", "seat:1", "first")
	request.Receipt.Result = bytes.Repeat([]byte{7}, dcb.MaxResultBytes+1)
	_, err := c.Append(ctx, request)
	require.ErrorContains(t, err, "result has 65537 bytes")
	request.Receipt.Result = request.Receipt.Result[1:]
	_, err = c.Append(ctx, request)
	require.NoError(t, err)
	status, err := c.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: "order"})
	require.NoError(t, err)
	require.Equal(t, request.Receipt, status.Receipt)
	page, err := c.Read(ctx, dcb.ReadRequest{})
	require.NoError(t, err)
	require.Equal(t, request.Events[1], page.Events[1].Event)

	_, err = c.LookupKey(ctx, dcb.KeyRequest{})
	require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(err))
}

func TestFenceStopsOnlyEarlierTokensOfItsKey(t *testing.T) {
	c, ctx := tagstoretest.Start(t).Client, t.Context()
	_, err := c.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: "order", Fence: true})
	require.NoError(t, err)
	delayed, other := newSale("order", "seat:1", "first"), newSale("other", "seat:2", "first")
	delayed.FenceToken, other.FenceToken = dcb.NewFenceToken(0), dcb.NewFenceToken(0)
	_, err = c.Append(ctx, other)
	require.NoError(t, err)
	_, err = c.Append(ctx, delayed)
	require.Equal(t, dcb.CodeFenced, dcb.GetCode(err))

	delayed.FenceToken = dcb.ConvertError(err).FenceToken
	result, err := c.Append(ctx, delayed)
	require.NoError(t, err)
	require.Equal(t, dcb.AppendResult{FirstPosition: 3, LastPosition: 4}, result)
}
