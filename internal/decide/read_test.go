package decide

import (
	"slices"
	"testing"
	"time"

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

// foldPageInWorker returns the duration of each batch that folds a page of 40,000 events.
func foldPageInWorker(t *testing.T, batchCost, eventCost time.Duration) (durations []time.Duration) {
	const eventCount = 40_000
	h := newHarness(t)
	h.config.HasRemoteHost = true
	command := h.submitSale(2*eventCount, "show")
	read := takeRequest[*Read](h)
	read.Page = newShowPage(eventCount)
	h.Complete(read)
	for {
		batch := h.Flush(h.time).Batch
		if batch.Evaluate(h); len(batch.Runs) > 0 {
			break
		}
		duration := batchCost + time.Duration(len(batch.Slots[0].Events))*eventCost
		h.time, durations = h.time+duration, append(durations, duration)
	}
	h.flushAll()
	h.commitAppend(takeRequest[*Append](h), eventCount+1)
	require.Equal(t, eventCount, command.Answer.Result)
	return durations
}

func TestLongFoldOfAWorkerLetsOtherItemsRunFirst(t *testing.T) {
	// A command that arrives during a batch runs in the next one at the earliest.
	require.Less(t, slices.Max(foldPageInWorker(t, time.Millisecond, 300*time.Microsecond)), 300*time.Millisecond)
}

func TestFastFoldOfAWorkerTakesFewBatches(t *testing.T) {
	for batchCost, maxBatchCount := range map[time.Duration]int{0: 4, 13 * time.Millisecond: 5, time.Second: 9} {
		require.LessOrEqual(t, len(foldPageInWorker(t, batchCost, time.Microsecond)), maxBatchCount)
	}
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
