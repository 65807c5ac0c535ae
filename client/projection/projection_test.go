package projection_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/projection"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func selectType(eventType string) dcb.Query {
	return dcb.Query{Items: []dcb.QueryItem{{Types: []string{eventType}}}}
}

// newCopier derives copyCount Output events from each Input event that passes check.
func newCopier(copyCount int, check func(dcb.SequencedEvent) error) projection.Projection {
	return projection.Projection{Name: "copier", Query: selectType("Input"), Handle: func(_ context.Context, event dcb.SequencedEvent) ([]dcb.Event, error) {
		return slices.Repeat([]dcb.Event{{Type: "Output", Data: fmt.Append(nil, event.Position)}}, copyCount), check(event)
	}}
}

func acceptEvent(dcb.SequencedEvent) error { return nil }

func appendInputs(t *testing.T, store *client.Client, eventCount int) (lastPosition uint64) {
	result, err := store.Append(t.Context(), dcb.AppendRequest{Events: slices.Repeat([]dcb.Event{{Type: "Input"}}, eventCount)})
	require.NoError(t, err)
	return result.LastPosition
}

// appendSingleInputs makes each event an append of its own.
func appendSingleInputs(t *testing.T, store *client.Client, eventCount int) (lastPosition uint64) {
	for range eventCount {
		lastPosition = appendInputs(t, store, 1)
	}
	return lastPosition
}

func startInstance(t *testing.T, store *client.Client, definition projection.Projection) {
	result := make(chan error, 1)
	go func() { result <- projection.Run(t.Context(), store, definition) }()
	t.Cleanup(func() { require.ErrorIs(t, <-result, context.Canceled) })
}

func waitForCheckpoint(t *testing.T, store *client.Client, expected uint64) {
	require.Eventually(t, func() bool {
		position, err := projection.GetCheckpoint(t.Context(), store, "copier")
		return err == nil && position == expected
	}, time.Minute, time.Millisecond)
}

func requireCopies(t *testing.T, store *client.Client, copyCount int) {
	inputs, err := store.Read(t.Context(), dcb.ReadRequest{Query: selectType("Input")})
	require.NoError(t, err)
	outputs, err := store.Read(t.Context(), dcb.ReadRequest{Query: selectType("Output")})
	require.NoError(t, err)
	require.Equal(t, copyCount*len(inputs.Events), len(outputs.Events))
	for index, output := range outputs.Events {
		require.Equal(t, fmt.Sprint(inputs.Events[index/copyCount].Position), string(output.Data))
	}
}

func TestCompetingInstancesApplyEachEventOnce(t *testing.T) {
	const instanceCount = 3
	store := tagstoretest.Start(t)
	// Every instance handles the first event before any of them commits.
	var barrier sync.WaitGroup
	barrier.Add(instanceCount)
	for range instanceCount {
		arrive := sync.OnceFunc(barrier.Done)
		startInstance(t, store.Connect(t), newCopier(1, func(dcb.SequencedEvent) error {
			arrive()
			barrier.Wait()
			return nil
		}))
	}
	for range 100 {
		waitForCheckpoint(t, store.Client, appendInputs(t, store.Client, 3))
	}
	requireCopies(t, store.Client, 1)
}

func TestResumesAtTheFailedEventAndSplitsBatches(t *testing.T) {
	const copyCount = 1500
	store := tagstoretest.Start(t).Client
	lastPosition, failure := appendSingleInputs(t, store, 10), errors.New("handler failure")
	err := projection.Run(t.Context(), store, newCopier(copyCount, func(event dcb.SequencedEvent) error {
		if event.Position == 6 {
			return failure
		}
		return nil
	}))
	require.ErrorIs(t, err, failure)
	require.ErrorContains(t, err, "position 6")
	waitForCheckpoint(t, store, 5)

	startInstance(t, store, newCopier(copyCount, acceptEvent))
	waitForCheckpoint(t, store, lastPosition)
	requireCopies(t, store, copyCount)
}

func TestCheckpointsCoverWholeAppends(t *testing.T) {
	store := tagstoretest.Start(t).Client
	// The second append reaches the size of a batch in its middle, and the results of the first two do not fit in one append together.
	appendEnds := []uint64{appendInputs(t, store, 1000), appendInputs(t, store, 1100), appendInputs(t, store, 3), appendInputs(t, store, 3)}
	failure := errors.New("handler failure")
	require.ErrorIs(t, projection.Run(t.Context(), store, newCopier(2, func(event dcb.SequencedEvent) error {
		if event.Position == appendEnds[3] {
			return failure
		}
		return nil
	})), failure)
	checkpoints, err := store.Read(t.Context(), dcb.ReadRequest{Query: selectType(projection.CheckpointType)})
	require.NoError(t, err)
	require.Len(t, checkpoints.Events, 3)
	for index, checkpoint := range checkpoints.Events {
		require.JSONEq(t, fmt.Sprintf(`{"position":%d,"query":"Nuy0-GaR!"}`, appendEnds[index]), string(checkpoint.Data))
	}

	startInstance(t, store, newCopier(2, acceptEvent))
	// No append can hold the results of this one.
	waitForCheckpoint(t, store, appendInputs(t, store, dcb.MaxAppendEvents))
	requireCopies(t, store, 2)
}

func TestMatchAllQuerySkipsCheckpoints(t *testing.T) {
	store := tagstoretest.Start(t).Client
	definition := newCopier(0, acceptEvent)
	definition.Query = dcb.Query{}
	startInstance(t, store, definition)
	for index := range uint64(5) {
		position := appendInputs(t, store, 1)
		require.Equal(t, 2*index+1, position)
		waitForCheckpoint(t, store, position)
	}
}

func TestPermanentErrorsEndRun(t *testing.T) {
	store := tagstoretest.Start(t).Client
	appendInputs(t, store, 1)
	definition := newCopier(dcb.MaxAppendEvents, acceptEvent)
	require.ErrorContains(t, projection.Run(t.Context(), store, definition), "do not fit in one append")
	require.ErrorContains(t, projection.Run(t.Context(), store, projection.Projection{Handle: definition.Handle}), "name has 0 bytes")
	require.ErrorContains(t, projection.Run(t.Context(), store, projection.Projection{Name: "a"}), "no Handle function")
	imported := dcb.Event{Type: projection.CheckpointType, Tags: []string{"tagstore.projection:imported"}, Data: []byte(`{"position":3}`)}
	_, err := store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{imported, {Type: "T"}, {Type: "T"}}})
	require.NoError(t, err)
	require.ErrorContains(t, projection.Run(t.Context(), store, projection.Projection{Name: "imported", Handle: definition.Handle}), "another history")
	require.NoError(t, store.Close())
	require.ErrorIs(t, projection.Run(t.Context(), store, definition), client.ErrClosed)
}

func TestGroupTakesOverAProjection(t *testing.T) {
	const memberCount = 3
	store, ctx := tagstoretest.Start(t).Client, t.Context()
	newMember := func(index, count uint32) projection.Projection {
		definition := newCopier(1, acceptEvent)
		definition.Group = &dcb.Group{TagPrefix: "show:", MemberCount: count, MemberIndex: index}
		return definition
	}
	ungroupedError := make(chan error, 1)
	go func() { ungroupedError <- projection.Run(ctx, store, newCopier(1, acceptEvent)) }()
	waitForCheckpoint(t, store, appendInputs(t, store, 5))

	for index := range uint32(2 * memberCount) {
		startInstance(t, store, newMember(index%memberCount, memberCount))
	}
	require.Eventually(t, func() bool {
		_, err := projection.GetCheckpoint(ctx, store, "copier")
		return dcb.GetCode(err) == dcb.CodeInvalidArgument
	}, time.Minute, time.Millisecond)
	lastPositions := map[uint32]uint64{}
	for index := range 60 {
		event := dcb.Event{Type: "Input", Tags: []string{fmt.Sprint("show:", index%20)}}
		result, err := store.Append(ctx, dcb.AppendRequest{Events: []dcb.Event{event}})
		require.NoError(t, err)
		lastPositions[newMember(0, memberCount).Group.FindMember(event.Tags)] = result.LastPosition
	}
	require.Len(t, lastPositions, memberCount)
	for index, expected := range lastPositions {
		require.Eventually(t, func() bool {
			position, err := projection.GetMemberCheckpoint(ctx, store, "copier", newMember(index, memberCount).Group)
			return err == nil && position == expected
		}, time.Minute, time.Millisecond)
	}
	require.ErrorContains(t, <-ungroupedError, "memberCount 3")

	outputs, err := store.Read(ctx, dcb.ReadRequest{Query: selectType("Output")})
	require.NoError(t, err)
	copied := map[string]bool{}
	for _, output := range outputs.Events {
		copied[string(output.Data)] = true
	}
	require.Len(t, outputs.Events, 65)
	require.Len(t, copied, 65)
}

func TestCancellationCommitsTheFinishedCallsAndStartsNoOther(t *testing.T) {
	store := tagstoretest.Start(t).Client
	lastPosition := appendSingleInputs(t, store, 20)
	for _, testCase := range []struct {
		lastCall, expectedCheckpoint uint64
		result                       error
	}{{5, 5, nil}, {10, 9, context.Canceled}, {lastPosition, lastPosition, nil}} {
		ctx, cancel := context.WithCancel(t.Context())
		err := projection.Run(ctx, store, newCopier(1, func(event dcb.SequencedEvent) error {
			require.NoError(t, ctx.Err())
			if event.Position < testCase.lastCall {
				return nil
			}
			cancel()
			return testCase.result
		}))
		require.Equal(t, context.Canceled, err)
		checkpoint, err := projection.GetCheckpoint(t.Context(), store, "copier")
		require.NoError(t, err)
		require.Equal(t, testCase.expectedCheckpoint, checkpoint)
	}
	requireCopies(t, store, 1)
}

func TestHandleMayReuseItsBuffer(t *testing.T) {
	store := tagstoretest.Start(t).Client
	lastPosition, definition, buffer := appendInputs(t, store, 5), newCopier(1, acceptEvent), []byte(nil)
	definition.Handle = func(_ context.Context, event dcb.SequencedEvent) ([]dcb.Event, error) {
		buffer = fmt.Append(buffer[:0], event.Position)
		return []dcb.Event{{Type: "Output", Data: buffer}}, nil
	}
	startInstance(t, store, definition)
	waitForCheckpoint(t, store, lastPosition)
	requireCopies(t, store, 1)
}
