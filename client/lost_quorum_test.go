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

// See journal/bug-lost-quorum-fills-append-window.md.
func TestAppendsWithoutAQuorumDoNotBlockOthersOfTheirClient(t *testing.T) {
	// The unanswered appends exceed the client's initial window at any speed of the machine, and stay below the gateway's credit.
	const roundCount, unansweredPerRound, timeout = 256, 16, 2 * time.Second
	var store apitest.Store
	address := apitest.StartServer(t, laneWithLostQuorum{store.NewLane()}, api.Config{}).GRPCAddress
	appendWithQuorum := func(c *client.Client) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := c.Append(ctx, *apitest.NewAppend(1, "partition:healthy"))
		return err
	}

	c := apitest.Connect(t, client.Config{}, address)
	var checkError error
	for round := 1; round <= roundCount && checkError == nil; round++ {
		for range unansweredPerRound {
			c.AppendAsync(t.Context(), apitest.NewAppend(1, tagWithoutQuorum), func(dcb.AppendResult, error) {})
		}
		if err := appendWithQuorum(c); err != nil {
			require.Greater(t, round, 1, "the first append failed: %v", err)
			require.NotEqual(t, dcb.CodeOutcomeUnknown, dcb.GetCode(err), "the append was sent: %v", err)
			checkError = fmt.Errorf("an append with a quorum was not sent after %d appends without one: %w", round*unansweredPerRound, err)
		}
	}
	require.NoError(t, appendWithQuorum(apitest.Connect(t, client.Config{}, address)), "the gateway must serve another client")
	knownbug.Expect(t, "an append with a quorum was not sent", checkError)
}
