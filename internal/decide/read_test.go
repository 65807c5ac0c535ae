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
		output := h.Flush(h.time)
		batch := output.Batch
		if batch == nil {
			read = output.Requests[0].(*Read)
			read.Page = dcb.ReadPage{Position: eventCount, Head: eventCount}
			h.Complete(read)
			continue
		}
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

// startSlowFold grants the lock of "show" with a page that takes 2 s to fold. evaluateBatch returns the next batch, or nil.
func startSlowFold(t *testing.T) (h *harness, evaluateBatch func() *Batch) {
	h = newLockWaiter(t)
	page, acquisition := newShowPage(2000), takeRequest[*Acquisition](h)
	acquisition.Grant = dcb.LockGrant{ChangedAt: page.Position, Position: page.Position, Missed: &page, MustYield: true}
	h.Complete(acquisition)
	h.Flush(h.time)
	return h, func() *Batch {
		output := h.Flush(h.time)
		if h.requests = append(h.requests, output.Requests...); output.Batch != nil {
			output.Batch.Evaluate(h)
			h.time += time.Duration(len(output.Batch.Slots[0].Events)) * time.Millisecond
		}
		return output.Batch
	}
}

func TestSlowFoldHoldsNoLock(t *testing.T) {
	h, evaluateBatch := startSlowFold(t)
	evaluateBatch()
	evaluateBatch()
	takeRequest[*Release](h)
}

func TestSecondSlowFoldInARowKeepsItsLock(t *testing.T) {
	h, evaluateBatch := startSlowFold(t)
	for evaluateBatch() != nil {
		takeRequests[*Release](h)
	}
	read := takeRequest[*Read](h)
	h.grantLock(dcb.LockGrant{ChangedAt: 4000, Position: 4000, MustYield: true})
	read.Page = newShowPage(4000)
	h.Complete(read)
	for len(evaluateBatch().Runs) == 0 {
		require.Empty(t, takeRequests[*Release](h))
	}
}

func TestSlowFoldHasShortBatchesThatCountAsLoad(t *testing.T) {
	_, evaluateBatch := startSlowFold(t)
	require.False(t, evaluateBatch().IsOwnerLoad())
	batch := evaluateBatch()
	require.Len(t, batch.Slots[0].Events, minFoldEventCount)
	require.True(t, batch.IsOwnerLoad())
}

func TestRunAfterASlowFoldNeedsAnotherRead(t *testing.T) {
	h, evaluateBatch := startSlowFold(t)
	for evaluateBatch() != nil {
		require.Empty(t, takeRequests[*Append](h))
	}
	require.True(t, h.items.cache.findEntry(newItem("show")).isStale())
}

func TestRefoldStartsAtTheLastImmutableState(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	item := h.items.cache.findEntry(newItem("show"))
	item.replaceVersion(version{NoState, 2, h.takeStamp()}, 20)
	h.items.loadState(item)
	h.flushAll()
	require.Equal(t, []uint64{10}, h.requests[0].(*Read).Request.ItemAfter)
	h.answerRead(20, newEvent(20, "show"))
	require.Nil(t, h.items.loadState(item))
	require.Equal(t, 2, item.findCommittedState().state)
}

func TestRefoldStartsAtAnImmutableStateOfTheCommittedCopy(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	item := h.items.cache.findEntry(newItem("show"))
	item.replaceVersion(version{NoState, 2, h.takeStamp()}, 20)
	item.copies.committed = &stateCopy{isInBatch: true}
	h.items.returnCopies(&slotSource{entry: item, source: item.copies.committed, isCopyUpdate: true}, &Slot{State: 2})
	item.replaceVersion(version{NoState, 3, h.takeStamp()}, 30)
	item.copies.committed = nil
	h.items.loadState(item)
	h.flushAll()
	require.Equal(t, []uint64{20}, h.requests[0].(*Read).Request.ItemAfter)
	h.answerRead(30, newEvent(30, "show"))
	require.Nil(t, h.items.loadState(item))
	require.Equal(t, 3, item.findCommittedState().state)
}

func TestSlowRunsDoNotShrinkTheSlicesOfAFold(t *testing.T) {
	var sizer sliceSizer
	sizer.recordLocalSlice(defaultMaxRunCount*time.Millisecond, defaultMaxRunCount+maxFoldEventCount, defaultMaxRunCount)
	require.Equal(t, maxFoldEventCount, sizer.eventCount)
}
