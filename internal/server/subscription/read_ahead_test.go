package subscription_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	"github.com/wildgate/tagstore/internal/server/readbudget"
	"github.com/wildgate/tagstore/internal/server/subscription"
)

var largePagesRequest = dcb.SubscribeRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"a"}}}}}

// storeLargePages gives f a small node, whose window one page of largePagesRequest fills.
func (f *fixture) storeLargePages() {
	plan := memory.NewPlan(256<<20, memory.Roles{})
	f.budget = readbudget.New(plan)
	f.hub = subscription.NewHub([]backend.Backend{apitest.ReservingLane{Lane: f.lane}}, f.budget, plan.SubscriptionTail)
	f.appendEvents(apitest.NewLargeAppend(5*apitest.PageEventCount, "a"))
}

// occupyReadSlots starts more subscribers than there are slots, while an earlier one holds the page of its first range.
func (f *fixture) occupyReadSlots() {
	f.storeLargePages()
	f.lane.Read = func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
		time.Sleep(time.Duration(request.After)) // The earliest range gets the memory.
		return f.store.Read(request)
	}
	f.startSubscriber(largePagesRequest, time.Second)
	time.Sleep(1500 * time.Millisecond)
	for range 300 {
		f.startSubscriber(largePagesRequest, 0)
	}
	synctest.Wait()
}

func TestSubscribersThatCatchUpTogetherDoNotDeadlock(t *testing.T) {
	runScenario(t, (*fixture).occupyReadSlots)
}

func TestSubscriptionStartsWhileOthersWaitForMemory(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.occupyReadSlots()
		f.startSubscriber(dcb.SubscribeRequest{After: uint64(len(f.store.GetEvents()))}, 0)
		synctest.Wait()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		require.Equal(f.t, 1, f.recorders[len(f.recorders)-1].caughtUpCount, "a subscriber that needs no page has waited for one")
	})
}

func TestLoneSubscriberDoesNotWaitForItsOwnPages(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.storeLargePages()
		f.startSubscriber(largePagesRequest, 0)
		synctest.Wait()
		f.requireComplete(f.recorders)
	})
}
