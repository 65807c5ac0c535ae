package worker

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

// applyLines answers a batch whose steps copy the resident state @1, fold an event into it, and run a command.
func applyLines(lines string) (slot *decide.Slot, run *decide.Run) {
	s := &session{registration: &jsonapi.Registration{ResidentPrefix: "@"}}
	item := decide.NewItem(&decide.Fold{Function: "fold"}, nil)
	batch := &decide.Batch{
		Slots: []decide.Slot{{Item: item, State: &residentState{name: "@1"}, PreservesState: true, Events: []decide.FoldEvent{{Event: &dcb.Event{Type: "Sold"}}}}},
		Runs:  []decide.Run{{Inputs: []decide.Input{{}}}},
	}
	steps := listSteps(batch)
	dropImpossibleSteps(batch, steps[s.applyReplies(batch, steps, decodeReplies(bytes.Fields([]byte(lines)))):])
	return &batch.Slots[0], &batch.Runs[0]
}

func TestInvalidReplyToAFoldFailsItsSlot(t *testing.T) {
	for line, expected := range map[string]string{
		`{"state":["@2"]}`:     "unknown field",
		`{"states":[]}`:        "0 states",
		`{"states":[null]}`:    "must be a string",
		`{"lost":[true,true]}`: "lost has 2 elements",
		`{"states":["@2"],"events":[{"type":"Sold"}]}`: "does not take",
	} {
		slot, run := applyLines(`{"states":["@2"]} ` + line + ` {"states":[null]}`)
		require.ErrorContains(t, slot.Err, expected)
		require.True(t, run.IsSkipped && slot.PreservesState)
	}
}

func TestInvalidDecisionLosesOnlyTheCopy(t *testing.T) {
	slot, run := applyLines(`{"states":["@2"]} {"states":["@2"]} {"states":["@2"],"events":[{"type":"Sold"}],"limit":[]}`)
	require.Contains(t, string(run.Result.(result)), `unknown field "limit"`)
	require.Empty(t, run.Events)
	require.Equal(t, decide.NoState, slot.State)
	require.True(t, slot.PreservesState)
}

func TestLostOriginalIsNotPreserved(t *testing.T) {
	slot, run := applyLines(`{"lost":[true]} {"lost":[true]} {"lost":[true]}`)
	require.Equal(t, decide.NoState, slot.State)
	require.NoError(t, slot.Err)
	require.True(t, run.IsSkipped && !slot.PreservesState)
}
