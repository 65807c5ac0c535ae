package worker

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

// After each of these lines, the worker's slot may still name the original, into which the later steps then fold.
var failedCopyLines = []string{`{"error":"failed"}`, `{"states":["@1"]}`, `{"states":[]}`}

func TestFailedCopyGivesUpTheOriginal(t *testing.T) {
	for _, line := range failedCopyLines {
		slot, run := applyLines(line + ` {"states":["@1"]} {"states":["@1"],"events":[{"type":"Sold"}]}`)
		require.False(t, slot.PreservesState, line)
		require.True(t, run.IsSkipped, line)
	}
}

func TestFailedCopyAfterAnotherFailureGivesUpTheOriginal(t *testing.T) {
	s, events := &session{registration: &jsonapi.Registration{ResidentPrefix: "@"}}, []decide.FoldEvent{{Event: &dcb.Event{Type: "Sold"}}}
	item := decide.NewItem(&decide.Fold{Function: "fold"}, nil)
	for _, line := range append(failedCopyLines, `{"states":[null]}`, `{"states":["@2"]}`) {
		batch := &decide.Batch{Slots: []decide.Slot{
			{Item: item, State: "0", Events: events}, {Item: item, State: &residentState{name: "@1"}, PreservesState: true, Events: events},
		}}
		s.applyReplies(batch, listSteps(batch), decodeReplies(bytes.Fields([]byte(`{"error":"failed"} `+line+` {"states":["@1"]}`))))
		isIntact := line == `{"states":["@2"]}`
		require.Equal(t, isIntact, batch.Slots[1].PreservesState, line)
		require.Equal(t, isIntact, batch.Slots[1].State != decide.NoState, line)
	}
}

func TestSlotWithoutACopyContinuesOnItsOriginal(t *testing.T) {
	slot, run := applyLines(`{"states":[null]} {"states":["@1"]} {"states":["@1"],"events":[{"type":"Sold"}]}`)
	require.False(t, slot.PreservesState)
	require.Equal(t, "@1", formatState(slot.State))
	require.Len(t, run.Events, 1)
}
