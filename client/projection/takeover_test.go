package projection_test

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/projection"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// laneWithSplitHook calls beforeSplit before each append of a split.
type laneWithSplitHook struct {
	*apitest.Lane
	beforeSplit func()
}

func (l laneWithSplitHook) SubmitAppends(calls []backend.AppendCall) {
	for _, call := range calls {
		if bytes.Contains(call.Request.Events[0].Data, []byte(`"split"`)) {
			l.beforeSplit()
		}
	}
	l.Lane.SubmitAppends(calls)
}

func TestKnownBugGroupTakesOverFromABusyProjectionWithoutAGroup(t *testing.T) {
	const maxSplitCount = 4
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	var store apitest.Store
	var splitCount atomic.Int32
	_, err := store.Append(&dcb.AppendRequest{Events: []dcb.Event{{Type: "Other"}, {Type: "Input"}}})
	require.NoError(t, err)
	// The instance without a group commits a checkpoint within each round trip of the member.
	lane := laneWithSplitHook{store.NewLane(), func() {
		_, err := store.Append(&dcb.AppendRequest{Events: []dcb.Event{{Type: projection.CheckpointType, Tags: []string{"tagstore.projection:copier"}, Data: []byte(`{"position":1}`)}}})
		if assert.NoError(t, err); splitCount.Add(1) > maxSplitCount {
			cancel(fmt.Errorf("%d splits have conflicted with checkpoints", maxSplitCount))
		}
	}}
	member := apitest.Connect(t, client.Config{}, apitest.StartServer(t, lane, api.Config{}).GRPCAddress)
	hasTakenOver := false
	err = projection.Run(ctx, member, projection.Projection{
		Name: "copier", Query: selectType("Input"), Group: listMembers("show:", 1)[0],
		Handle: func(context.Context, dcb.SequencedEvent) ([]dcb.Event, error) {
			hasTakenOver = true
			cancel(nil)
			return nil, nil
		},
	})
	require.ErrorIs(t, err, context.Canceled)
	var checkError error
	if !hasTakenOver {
		checkError = context.Cause(ctx)
	}
	knownbug.Expect(t, "splits have conflicted with checkpoints", checkError)
}
