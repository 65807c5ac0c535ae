package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

const tagWithoutQuorum = "partition:lost"

// laneWithLostQuorum leaves the appends with tagWithoutQuorum unanswered, as a lane does until its replica timeout.
type laneWithLostQuorum struct{ *apitest.Lane }

func (l laneWithLostQuorum) SubmitAppends(calls []backend.AppendCall) {
	l.Lane.SubmitAppends(slices.DeleteFunc(slices.Clone(calls), func(call backend.AppendCall) bool {
		return slices.Contains(call.Request.Events[0].Tags, tagWithoutQuorum)
	}))
}

func appendWithQuorum(t *testing.T, c *client.Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := c.Append(ctx, *apitest.NewAppend(1, "partition:healthy"))
	return err
}

func startAppendsWithoutQuorum(t *testing.T, c *client.Client, count int) {
	for range count {
		c.AppendAsync(t.Context(), apitest.NewAppend(1, tagWithoutQuorum), func(dcb.AppendResult, error) {})
	}
}

func TestAppendsWithoutAQuorumDoNotBlockOthersOfTheirClient(t *testing.T) {
	// The unanswered appends exceed the client's initial window at any speed of the machine, and stay below the gateway's credit.
	const roundCount, unansweredPerRound = 256, 16
	var store apitest.Store
	c := apitest.Connect(t, client.Config{}, apitest.StartServer(t, laneWithLostQuorum{store.NewLane()}, api.Config{}).GRPCAddress)
	for round := range roundCount {
		startAppendsWithoutQuorum(t, c, unansweredPerRound)
		require.NoError(t, appendWithQuorum(t, c, time.Minute), "round %d", round)
	}
}

type laneWithStallNotice struct{ laneWithLostQuorum }

func (laneWithStallNotice) HasStalledPartition() bool { return true }

func TestUninterruptedAppendsWithoutAQuorumDoNotBlockTheirClient(t *testing.T) {
	var store apitest.Store
	c := apitest.Connect(t, client.Config{}, apitest.StartServer(t, laneWithStallNotice{laneWithLostQuorum{store.NewLane()}}, api.Config{}).GRPCAddress)
	startAppendsWithoutQuorum(t, c, 4096)
	require.NoError(t, appendWithQuorum(t, c, time.Minute))
}

func TestGeneratedKeyIsReplacedOnlyAfterItsFence(t *testing.T) {
	fenced := &dcb.Error{Code: dcb.CodeUnavailable, HasFencedKey: true}
	for _, callersKey := range []string{"", "order"} {
		failures := []*dcb.Error{{Code: dcb.CodeOutcomeUnknown}, {Code: dcb.CodeUnavailable}, fenced, {Code: dcb.CodeReadOnly}}
		keys, lane := make(chan string, len(failures)), new(apitest.Store).NewLane()
		lane.Append = func(request *dcb.AppendRequest) (dcb.AppendResult, error) {
			failure := *failures[len(keys)]
			keys <- request.IdempotencyKey
			return dcb.AppendResult{}, &failure
		}
		request := apitest.NewAppend(1, "a")
		request.IdempotencyKey = callersKey
		_, err := apitest.Connect(t, client.Config{}, apitest.StartServer(t, lane, api.Config{}).GRPCAddress).Append(t.Context(), *request)
		require.Len(t, keys, len(failures))
		firstKey := <-keys
		require.Equal(t, []string{firstKey, firstKey}, []string{<-keys, <-keys})
		require.Equal(t, callersKey != "", <-keys == firstKey)
		if callersKey == "" {
			require.Equal(t, dcb.CodeReadOnly, dcb.GetCode(err), "the fence has stopped the first send")
		}
	}
}

type laneWithDownPartition struct{ *apitest.Lane }

func (laneWithDownPartition) HasDownPartition() bool { return true }

func TestClientLearnsOfADownPartition(t *testing.T) {
	lane := new(apitest.Store).NewLane()
	require.False(t, apitest.Connect(t, client.Config{}, apitest.StartServer(t, lane, api.Config{}).GRPCAddress).HasDownPartition())
	require.True(t, apitest.Connect(t, client.Config{}, apitest.StartServer(t, laneWithDownPartition{lane}, api.Config{}).GRPCAddress).HasDownPartition())
}
