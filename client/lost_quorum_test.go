package client_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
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

// See journal/bug-lost-quorum-fills-append-window.md.
func TestKnownBugUninterruptedAppendsWithoutAQuorumBlockTheirClient(t *testing.T) {
	var store apitest.Store
	address := apitest.StartServer(t, laneWithLostQuorum{store.NewLane()}, api.Config{}).GRPCAddress
	c := apitest.Connect(t, client.Config{}, address)
	startAppendsWithoutQuorum(t, c, 4096)
	var checkError error
	if err := appendWithQuorum(t, c, time.Second); err != nil {
		checkError = fmt.Errorf("an append with a quorum was not sent: %w", err)
	}
	require.NoError(t, appendWithQuorum(t, apitest.Connect(t, client.Config{}, address), time.Minute), "the gateway must serve another client")
	knownbug.Expect(t, "an append with a quorum was not sent", checkError)
}
