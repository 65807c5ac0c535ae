package decide_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

// registerInvoicer registers a decider whose event has one byte of data per unit of the item's balance.
func registerInvoicer(t *testing.T, c *client.Client) *decide.Handle[string, int64] {
	balance := decide.NewFold(func(sum int64, event *dcb.Event) int64 { return sum + event.GetQuantity() })
	return registerRule(t, c, balance, func(_ string, sum int64) ([]dcb.Event, int64) {
		return []dcb.Event{{Type: "Invoiced", Tags: []string{"item"}, Data: slices.Repeat([]byte("x"), int(sum)), Quantity: new(int64(0))}}, sum
	})
}

func addToBalance(t *testing.T, c *client.Client, quantity int64) {
	event := dcb.Event{Type: "Added", Tags: []string{"item"}, Quantity: &quantity}
	_, err := c.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{event}})
	require.NoError(t, err)
}

func TestRepeatedKeyIgnoresInvalidAppendOnCurrentState(t *testing.T) {
	c := tagstoretest.Start(t).Client
	addToBalance(t, c, 3)
	original, err := registerInvoicer(t, c).DecideWithKey(t.Context(), "invoice", "")
	require.NoError(t, err)
	addToBalance(t, c, dcb.MaxEventDataBytes)

	repeated, err := registerInvoicer(t, c).DecideWithKey(t.Context(), "invoice", "")
	require.NoError(t, err)
	require.Equal(t, original, repeated)
}

func TestInvalidAppendFromStaleStateIsNoAnswer(t *testing.T) {
	c := tagstoretest.Start(t).Client
	addToBalance(t, c, 1)
	addToBalance(t, c, dcb.MaxEventDataBytes)
	handle := registerInvoicer(t, c)
	refusal, err := handle.Decide(t.Context(), "")
	require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(err), err)
	require.False(t, refusal.Committed)
	addToBalance(t, c, -dcb.MaxEventDataBytes)

	outcome, err := handle.Decide(t.Context(), "")
	require.NoError(t, err)
	require.EqualValues(t, 1, outcome.Result)
	require.EqualValues(t, 2, refusal.DecidedAt)
}
