package decide

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestEntryIsReadWhileItsLockIsRequestedOnlyAfterManyForeignEvents(t *testing.T) {
	for eventCount, expectedReadCount := range map[int]int{minCatchUpEventCount - 1: 0, minCatchUpEventCount: 1} {
		e := NewExecutor(Config{Random: rand.New(rand.NewPCG(1, 1)), CodeHash: 1, CacheItemCount: 1})
		takeReads := func() (reads []*Read) {
			for _, request := range e.Flush(0).Requests {
				if read, isRead := request.(*Read); isRead {
					reads = append(reads, read)
				}
			}
			return reads
		}
		item := e.items.cache.pinEntry(Item{Fold: &Fold{}, Tags: []string{"show"}})
		item.readEventCount = eventCount
		l := &lock{chain: &e.chains[0], entries: []*entry{item}, interestCount: 1}
		l.chain.locker.requestLock(l, false)
		reads := takeReads()
		require.Len(t, reads, expectedReadCount)
		require.Equal(t, expectedReadCount == 0, l.acquisition.Request.ReturnMissedEvents)
		for _, read := range reads {
			e.Complete(read)
			require.Len(t, takeReads(), 1)
		}
	}
}

func TestEntryWithASlowFoldIsReadWhileItsLockIsRequested(t *testing.T) {
	for foldDuration, expectedReadCount := range map[time.Duration]int{minCatchUpFoldDuration / 2: 0, minCatchUpFoldDuration: 1} {
		h := newLockWaiter(t)
		missed := newShowPage(10 + minSlowFoldEventCount)
		acquisition := takeRequest[*Acquisition](h)
		acquisition.Grant = dcb.LockGrant{ChangedAt: missed.Position, Position: missed.Position, Missed: &missed, MustYield: true}
		h.Complete(acquisition)
		require.Nil(t, h.Flush(h.time).Batch)
		h.Flush(h.time).Batch.Evaluate(h)
		h.time += foldDuration
		h.flushAll()
		h.commitAppend(takeRequest[*Append](h), missed.Position+1)
		h.submitSale(unlimited, "show")
		takeRequest[*Acquisition](h)
		require.Len(t, takeRequests[*Read](h), expectedReadCount)
	}
}

func TestEntryIsReadWhileItsLockIsRequestedOnlyAfterAGrantWithoutItsNote(t *testing.T) {
	const changedAt = 20
	for name, test := range map[string]struct {
		notePosition      uint64
		isLockForgotten   bool
		expectedReadCount int
	}{
		"CurrentNote":   {notePosition: changedAt},
		"OutdatedNote":  {notePosition: changedAt - 1, expectedReadCount: 1},
		"NoNote":        {expectedReadCount: 1},
		"ForgottenLock": {isLockForgotten: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.submitSale(unlimited, "show")
			h.answerRead(10, newEvent(10, "show"))
			h.failAppend(takeRequest[*Append](h), dcb.CodeConflict)
			missed := dcb.ReadPage{Events: []dcb.SequencedEvent{newEvent(changedAt-1, "show"), newEvent(changedAt, "show")}, Position: changedAt}
			grant := dcb.LockGrant{ChangedAt: changedAt, Position: changedAt, Missed: &missed, MustYield: true}
			if test.notePosition != 0 {
				grant.Note = dcb.LockNote{Data: h.encodeCount("show", 3-int(changedAt-test.notePosition)), Position: test.notePosition}
			}
			h.grantLock(grant)
			h.commitAppend(takeRequest[*Append](h), changedAt+1)
			for index := 0; test.isLockForgotten && index <= retainedTickCount; index++ {
				h.time += maintenanceInterval
				h.flushAll()
			}
			h.items.cache.findEntry(newItem("show")).readEventCount = minCatchUpEventCount
			h.submitSale(unlimited, "show")
			takeRequest[*Acquisition](h)
			require.Len(t, takeRequests[*Read](h), test.expectedReadCount)
		})
	}
}
