package decide

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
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

// See journal/bug-decide-long-fold-blocks-owner.md.
func TestLongFoldOfAWorkerLetsOtherItemsRunFirst(t *testing.T) {
	const eventCount = 40_000
	h := newHarness(t)
	h.config.FoldsWholePages = true
	h.submitSale(unlimited, "show")
	read := takeRequest[*Read](h)
	read.Page = newShowPage(eventCount)
	h.Complete(read)
	// A command that arrives now runs in the next batch at the earliest.
	var checkError error
	if foldedCount := len(h.Flush(h.time).Batch.Slots[0].Events); foldedCount == eventCount {
		checkError = fmt.Errorf("other items wait for all %d events", foldedCount)
	}
	knownbug.Expect(t, "other items wait", checkError)
}

func newShowPage(eventCount uint64) dcb.ReadPage {
	page := dcb.ReadPage{Position: eventCount, Head: eventCount}
	for position := range eventCount {
		page.Events = append(page.Events, newEvent(position+1, "show"))
	}
	return page
}

func requireFoldedSlices(t *testing.T, h *harness, sliceSizes ...int) {
	t.Helper()
	const eventCount = 2*maxFoldEventCount + 1
	command := h.submitSale(unlimited, "show")
	read := takeRequest[*Read](h)
	read.Page = newShowPage(eventCount)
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
