package decide_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

// A gateway whose lease expired finds the call's own commit by its key, and reports a duplicate.
func TestFailedReplayOfOwnCommitIsNoDefiniteRefusal(t *testing.T) {
	var store apitest.Store
	lane := store.NewLane()
	lane.Append = func(request *dcb.AppendRequest) (dcb.AppendResult, error) {
		result, err := store.Append(request)
		if result.Duplicate {
			return dcb.AppendResult{}, dcb.Errorf(dcb.CodeUnavailable, "the partition has no quorum")
		}
		result.Duplicate = true
		return result, err
	}
	server := apitest.StartServer(t, lane, api.Config{})
	connection := apitest.Connect(t, client.Config{DisableRetries: true}, server.GRPCAddress)
	decider := new(process).buildDecider(t.Name())
	// Without a stored result, the command is replayed.
	decider.ResultCodec.Encode = func(receipt) ([]byte, error) { return nil, errors.ErrUnsupported }
	decider.ResultCodec.Decode = func([]byte) (receipt, error) { return receipt{}, errors.ErrUnsupported }
	handle, err := decide.Register(connection, decider, decide.Options{})
	require.NoError(t, err)
	defer handle.Close()

	outcome, err := handle.Decide(t.Context(), reservation{ID: "1", Tags: []string{"a"}, Amount: 1, Capacity: 1})
	require.Len(t, store.GetEvents(), 1)
	require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(err), err)
	require.True(t, outcome.Committed)
}
