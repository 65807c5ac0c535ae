package subscription_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	"github.com/wildgate/tagstore/internal/server/readbudget"
	"github.com/wildgate/tagstore/internal/server/subscription"
)

// fixture runs a hub on a virtual clock.
type fixture struct {
	budget *readbudget.Budget
	t      *testing.T
	ctx    context.Context
	store  apitest.Store
	lane   *apitest.Lane
	hub    *subscription.Hub
	// mutex guards the recorders.
	mutex     sync.Mutex
	recorders []*recorder
}

type recorder struct {
	request       dcb.SubscribeRequest
	positions     []uint64
	cursor        uint64
	caughtUpCount int
}

func runScenario(t *testing.T, scenario func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Hour) // Lets all goroutines observe the cancellation.
		defer cancel()
		plan := memory.NewPlan(memory.DefaultBytes, memory.Roles{})
		f := &fixture{t: t, ctx: ctx, budget: readbudget.New(plan)}
		f.lane = f.store.NewLane()
		f.hub = subscription.NewHub([]backend.Backend{f.lane}, f.budget, plan.SubscriptionTail)
		scenario(f)
		time.Sleep(10 * time.Minute)
		f.requireComplete(f.recorders)
	})
}

func (f *fixture) startSubscriber(request dcb.SubscribeRequest, deliveryDelay time.Duration) {
	r := &recorder{request: request}
	f.recorders = append(f.recorders, r)
	go func() {
		account := f.budget.OpenAccount(new(credit.Client))
		defer account.Close()
		err := f.hub.Subscribe(f.ctx, account, request, func(update dcb.Update) error {
			time.Sleep(deliveryDelay)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			for _, event := range update.Events {
				if event.Position <= r.cursor || event.Position > update.Position {
					f.t.Errorf("event %d is outside (%d, %d]", event.Position, r.cursor, update.Position)
				}
				r.positions = append(r.positions, event.Position)
			}
			if r.cursor = update.Position; update.CaughtUp {
				r.caughtUpCount++
			}
			return nil
		})
		if f.ctx.Err() == nil {
			f.t.Errorf("the subscription ended: %v", err)
		}
	}()
}

func (f *fixture) startTagSubscribers(subscriberCount int) {
	for i := range subscriberCount {
		f.startSubscriber(dcb.SubscribeRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{strconv.Itoa(i)}}}}}, 0)
	}
	time.Sleep(2 * time.Second)
}

func (f *fixture) appendEvents(request *dcb.AppendRequest) {
	_, err := f.store.Append(request)
	require.NoError(f.t, err)
	time.Sleep(7 * time.Millisecond)
}

func (f *fixture) requireComplete(recorders []*recorder) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	events := f.store.GetEvents()
	for _, r := range recorders {
		var expected []uint64
		for _, event := range events[r.request.After:] {
			if r.request.Query.Matches(&event.Event) && r.request.Group.Includes(event.Tags) {
				expected = append(expected, event.Position)
			}
		}
		require.True(f.t, slices.Equal(expected, r.positions), "request %v: %d events, expected %d", r.request, len(r.positions), len(expected))
		require.EqualValues(f.t, len(events), r.cursor)
		require.Equal(f.t, 1, r.caughtUpCount)
	}
}

func TestRandomQueriesReceiveExactlyTheirEvents(t *testing.T) {
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawNames := func(count int) (names []string) {
			for range count {
				names = append(names, strconv.Itoa(random.IntN(5)))
			}
			return names
		}
		runScenario(t, func(f *fixture) {
			for range 100 {
				request := dcb.SubscribeRequest{After: random.Uint64N(uint64(len(f.store.GetEvents())) + 1)}
				for range random.IntN(4) {
					tagCount := random.IntN(3)
					request.Query.Items = append(request.Query.Items, dcb.QueryItem{Tags: drawNames(tagCount), Types: drawNames(2 - tagCount)})
				}
				if memberCount := random.Uint32N(4); memberCount > 0 {
					request.Group = &dcb.Group{TagPrefix: drawNames(1)[0], MemberCount: memberCount, MemberIndex: random.Uint32N(memberCount)}
				}
				f.startSubscriber(request, time.Duration(random.IntN(3))*20*time.Millisecond)
				for range 5 {
					f.appendEvents(&dcb.AppendRequest{Events: []dcb.Event{{Type: drawNames(1)[0], Tags: drawNames(random.IntN(4))}}})
				}
			}
		})
	}
}

func TestSubscribersShareReads(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.startTagSubscribers(500)
		for i := range 100 {
			f.appendEvents(apitest.NewAppend(1, strconv.Itoa(i)))
		}
		require.LessOrEqual(f.t, f.store.ReadCount.Load(), int64(100))
	})
}

func TestSlowSubscriberDoesNotDelayOthers(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.startTagSubscribers(20)
		f.startSubscriber(dcb.SubscribeRequest{}, 400*time.Millisecond)
		time.Sleep(time.Second)
		for i := range 20 {
			f.appendEvents(apitest.NewAppend(4000, strconv.Itoa(i)))
		}
		time.Sleep(3 * time.Second)
		f.requireComplete(f.recorders[:20])
		require.Greater(f.t, f.store.ReadCount.Load(), int64(80000/apitest.PageEventCount), "the slow subscriber was not detached")
	})
}

func TestFailureOfSharedReadDoesNotStopFilteredSubscribers(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.lane.Read = func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
			if len(request.Query.Items) == 0 && request.Head > 10 && request.Head < 30 {
				return dcb.ReadPage{}, dcb.Errorf(dcb.CodeUnavailable, "an unrelated partition has no replica")
			}
			return f.store.Read(request)
		}
		f.startTagSubscribers(40)
		for i := range 40 {
			f.appendEvents(apitest.NewAppend(1, strconv.Itoa(i)))
		}
	})
}

func TestIdleSubscribersReceiveHeartbeatsUntilTheHeadIsUnavailable(t *testing.T) {
	for _, subscriberCount := range []int{1, 20} {
		runScenario(t, func(f *fixture) {
			var isIsolated atomic.Bool
			f.lane.Count = func(request *dcb.CountRequest) (dcb.CountResult, error) {
				if isIsolated.Load() {
					return dcb.CountResult{}, dcb.Errorf(dcb.CodeUnavailable, "no sequencer")
				}
				return f.store.Count(request)
			}
			errs := make(chan error, subscriberCount)
			var updateCount atomic.Int64
			for range subscriberCount {
				go func() {
					errs <- f.hub.Subscribe(f.ctx, f.budget.OpenAccount(new(credit.Client)), dcb.SubscribeRequest{}, func(dcb.Update) error {
						updateCount.Add(1)
						return nil
					})
				}()
			}
			time.Sleep(time.Minute)
			require.GreaterOrEqual(f.t, updateCount.Load(), int64(20*subscriberCount))
			isIsolated.Store(true)
			time.Sleep(3 * time.Second)
			isIsolated.Store(false)
			time.Sleep(time.Minute)
			require.Empty(f.t, errs, "an election ended a subscription")

			isIsolated.Store(true)
			time.Sleep(7 * time.Second)
			require.Len(f.t, errs, subscriberCount)
			require.EqualError(f.t, <-errs, "unavailable: no sequencer")
		})
	}
}

// asyncLane returns from SubmitReads before the reads end, as a real lane does.
type asyncLane struct{ backend.Backend }

func (l asyncLane) SubmitReads(calls []backend.ReadCall) { go l.Backend.SubmitReads(calls) }

// Each call of a lane that is cut off fails only after its timeout.
func TestSubscriptionsEndFiveSecondsAfterTheLastHead(t *testing.T) {
	const callTimeout, staleTimeout = 3 * time.Second, 5 * time.Second
	for _, subscriberCount := range []int{1, 20} {
		for _, isReading := range []bool{false, true} {
			runScenario(t, func(f *fixture) {
				f.hub = subscription.NewHub([]backend.Backend{asyncLane{f.lane}}, f.budget, memory.NewFixedShare(1<<20))
				var isIsolated atomic.Bool
				failCall := func() error {
					time.Sleep(callTimeout)
					return dcb.Errorf(dcb.CodeUnavailable, "no answer")
				}
				f.lane.Count = func(request *dcb.CountRequest) (dcb.CountResult, error) {
					if isIsolated.Load() {
						return dcb.CountResult{}, failCall()
					}
					return f.store.Count(request)
				}
				f.lane.Read = func(*dcb.ReadRequest) (dcb.ReadPage, error) {
					isIsolated.Store(true)
					return dcb.ReadPage{}, failCall()
				}
				errs := make(chan error, subscriberCount)
				for range subscriberCount {
					go func() {
						errs <- f.hub.Subscribe(f.ctx, f.budget.OpenAccount(new(credit.Client)), dcb.SubscribeRequest{}, func(dcb.Update) error { return nil })
					}()
				}
				if time.Sleep(2500 * time.Millisecond); isReading {
					f.appendEvents(apitest.NewAppend(1))
				} else {
					isIsolated.Store(true)
				}
				time.Sleep(staleTimeout - 50*time.Millisecond)
				require.Empty(f.t, errs)
				time.Sleep(100 * time.Millisecond)
				require.Len(f.t, errs, subscriberCount)
				require.EqualError(f.t, <-errs, "unavailable: no answer")
			})
		}
	}
}
