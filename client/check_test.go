package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestChainMemberWithoutEventsChecksAndFences(t *testing.T) {
	c := tagstoretest.Start(t).Client
	sell := func(key string, token dcb.FenceToken) error {
		_, err := c.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Sold", Tags: []string{"show"}}}, IdempotencyKey: key, FenceToken: token})
		return err
	}
	var index uint64
	check := func(key string, after uint64) (dcb.AppendResult, error) {
		index++
		return c.Append(t.Context(), dcb.AppendRequest{IdempotencyKey: key, Condition: &dcb.AppendCondition{
			FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"other"}}, {Tags: []string{"show"}}}},
			After:             after, Chain: &dcb.ChainLink{ID: 1, Index: index, Follows: index - 1},
		}})
	}
	require.NoError(t, sell("used", dcb.FenceToken{}))

	_, err := check("used", 1)
	require.Equal(t, dcb.CodeIdempotencyKeyReused, dcb.GetCode(err))
	_, err = check("conflicting", 0)
	require.Equal(t, dcb.CodeConflict, dcb.GetCode(err))
	require.Equal(t, 1, dcb.ConvertError(err).ItemIndex)
	result, err := check("refused", 1)
	require.NoError(t, err)
	require.Equal(t, dcb.AppendResult{FirstPosition: 2, LastPosition: 1}, result)

	earlierToken := dcb.NewFenceToken(1)
	require.Equal(t, dcb.CodeFenced, dcb.GetCode(sell("refused", earlierToken)))
	require.NoError(t, sell("conflicting", earlierToken), "a check that fails fences nothing")
	require.NoError(t, sell("refused", dcb.NewFenceToken(2)), "a check does not use its key")
}
