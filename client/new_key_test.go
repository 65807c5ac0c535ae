package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestFenceStopsANewKeyOnlyIfTheCallerKnowsIt(t *testing.T) {
	fence := dcb.FenceToken{Position: 9, LogIndex: 9}
	for key, expected := range map[string]dcb.Code{"key": dcb.CodeFenced, "": ""} {
		c := connectToLane(t, &apitest.Lane{Append: func(request *dcb.AppendRequest) (dcb.AppendResult, error) {
			if !request.FenceToken.IsZero() && request.FenceToken.Precedes(fence) {
				return dcb.AppendResult{}, dcb.NewFencedError(fence, 0)
			}
			return dcb.AppendResult{FirstPosition: 10, LastPosition: 10}, nil
		}}, client.Config{})
		request := apitest.NewAppend(1)
		request.IdempotencyKey, request.IsNewKey = key, true
		_, err := c.Append(t.Context(), *request)
		require.Equal(t, expected, dcb.GetCode(err))
	}
}
