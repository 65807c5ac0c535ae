package decide

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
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
