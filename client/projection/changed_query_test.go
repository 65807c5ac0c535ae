package projection_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/projection"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

// runThroughNewInput appends an Input event, and runs definition until its checkpoint covers that event.
func runThroughNewInput(t *testing.T, store *client.Client, definition projection.Projection, types ...string) error {
	position := appendInputs(t, store, 1)
	definition.Query = dcb.Query{Items: []dcb.QueryItem{{Types: append(types, "Input")}}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- projection.Run(ctx, store, definition) }()
	require.Eventually(t, func() bool {
		checkpoint, err := projection.GetMemberCheckpoint(t.Context(), store, definition.Name, definition.Group)
		return len(result) > 0 || err == nil && checkpoint >= position
	}, time.Minute, time.Millisecond)
	cancel()
	if err := <-result; !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func TestChangedQueryIsRefusedIfItMatchesAPassedEvent(t *testing.T) {
	byShow, bySeat := &dcb.Group{TagPrefix: "show:", MemberCount: 1}, &dcb.Group{TagPrefix: "seat:", MemberCount: 1}
	store := tagstoretest.Start(t).Client
	_, err := store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Passed"}}})
	require.NoError(t, err)
	for name, groups := range map[string][2]*dcb.Group{"NoGroup": {}, "Group": {byShow, byShow}, "Split": {nil, byShow}, "Resize": {byShow, bySeat}, "Merge": {byShow, nil}} {
		t.Run(name, func(t *testing.T) {
			definition := newCopier(0, acceptEvent)
			definition.Name, definition.Group = name, groups[0]
			require.NoError(t, runThroughNewInput(t, store, definition))
			definition.Group = groups[1]
			for range 2 {
				err := runThroughNewInput(t, store, definition, "Passed")
				require.ErrorContains(t, err, "skipped the event at position 1,")
				require.ErrorContains(t, err, "SkipsEarlierEvents")
			}
			require.NoError(t, runThroughNewInput(t, store, definition, "Unused"))
			require.Error(t, runThroughNewInput(t, store, definition, "Passed"))
			definition.SkipsEarlierEvents = true
			require.NoError(t, runThroughNewInput(t, store, definition, "Passed"))
			definition.SkipsEarlierEvents = false
			require.NoError(t, runThroughNewInput(t, store, definition, "Passed"))
		})
	}
}

func TestCheckpointOfAnEarlierReleaseHoldsForAnyQuery(t *testing.T) {
	store := tagstoretest.Start(t).Client
	checkpoint := dcb.Event{Type: projection.CheckpointType, Tags: []string{"tagstore.projection:copier"}, Data: fmt.Appendf(nil, `{"position":%d}`, appendInputs(t, store, 1))}
	_, err := store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{checkpoint}})
	require.NoError(t, err)
	require.NoError(t, runThroughNewInput(t, store, newCopier(1, acceptEvent)))
	outputs, err := store.Read(t.Context(), dcb.ReadRequest{Query: selectType("Output")})
	require.NoError(t, err)
	require.Len(t, outputs.Events, 1)
}

func TestInvalidQueryIsRefused(t *testing.T) {
	definition := newCopier(0, acceptEvent)
	definition.Query.Items = []dcb.QueryItem{{}}
	require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(projection.Run(t.Context(), tagstoretest.Start(t).Client, definition)))
}

func TestRefusedQueryCommitsNoSplit(t *testing.T) {
	store := tagstoretest.Start(t).Client
	_, err := store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Passed", Tags: []string{"show:1"}}}})
	require.NoError(t, err)
	definition := newCopier(0, acceptEvent)
	require.NoError(t, runThroughNewInput(t, store, definition))
	// The passed event belongs to only one of the members.
	for index := range uint32(2) {
		definition.Group = &dcb.Group{TagPrefix: "show:", MemberCount: 2, MemberIndex: index}
		require.ErrorContains(t, runThroughNewInput(t, store, definition, "Passed"), "skipped the event at position 1,")
		_, err = projection.GetCheckpoint(t.Context(), store, definition.Name)
		require.NoError(t, err, "the projection must still have no group")
	}
}
