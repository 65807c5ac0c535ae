package decide

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestEmptySnapshotMakesTheNextDecisionRead(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.ImportSnapshot(newItem("show"), Snapshot{})
	h.submitSale(unlimited, "show")
	takeRequest[*Read](h)
}

func TestPageIsFoldedInSlicesBeforeAnyRun(t *testing.T) {
	requireFoldedSlices(t, newHarness(t), maxFoldEventCount, maxFoldEventCount, 1)
}

func TestPageOfAWorkerIsFoldedInOneBatch(t *testing.T) {
	h := newHarness(t)
	h.config.FoldsWholePages = true
	requireFoldedSlices(t, h, 2*maxFoldEventCount+1)
}

func requireFoldedSlices(t *testing.T, h *harness, sliceSizes ...int) {
	t.Helper()
	const eventCount = 2*maxFoldEventCount + 1
	command := h.submitSale(unlimited, "show")
	read := takeRequest[*Read](h)
	read.Page = dcb.ReadPage{Position: eventCount, Head: eventCount}
	for position := range uint64(eventCount) {
		read.Page.Events = append(read.Page.Events, newEvent(position+1, "show"))
	}
	h.Complete(read)
	for _, expected := range sliceSizes {
		output := h.Flush(h.time)
		require.Empty(t, output.Requests)
		require.Empty(t, output.Batch.Runs)
		require.Len(t, output.Batch.Slots[0].Events, expected)
		output.Batch.Evaluate(h)
	}
	h.flushAll()
	h.commitAppend(takeRequest[*Append](h), eventCount+1)
	require.Equal(t, eventCount, command.Answer.Result)
}
