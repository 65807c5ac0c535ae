package decide_test

import (
	"log/slog"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func appendSeats(b testing.TB, c *client.Client, count int) {
	for first := 0; first < count; first += 2000 {
		var events []dcb.Event
		for seat := range 2000 {
			events = append(events, newEvents(strconv.Itoa(first+seat), nil)...)
		}
		_, err := c.Append(b.Context(), dcb.AppendRequest{Events: events})
		require.NoError(b, err)
	}
}

// sellSeats makes b.N decisions, 2,000 at a time, on an item with seatCount earlier events.
func sellSeats[S any](b *testing.B, seatCount int, apply func(S, *dcb.Event) S) {
	sellSeatsWithOptions(b, seatCount, decide.NewFold(apply), decide.Options{TrustsPeers: true, TrustsDecide: true})
}

func sellSeatsWithOptions[S any](b *testing.B, seatCount int, fold *decide.Fold[S], options decide.Options) {
	c := tagstoretest.Start(b).Client
	appendSeats(b, c, seatCount)
	handle := registerDecider(b, c, newRuleDecider(fold, func(seat int, _ S) ([]dcb.Event, bool) { return newEvents(strconv.Itoa(seat), nil), true }), options)
	_, err := handle.Decide(b.Context(), 0)
	require.NoError(b, err)
	b.ResetTimer()
	var calls sync.WaitGroup
	permits := make(chan struct{}, 2000)
	for seat := range b.N {
		permits <- struct{}{}
		calls.Add(1)
		handle.DecideAsync(b.Context(), "", seatCount+seat, func(_ decide.Outcome[bool], err error) {
			assert.NoError(b, err)
			<-permits
			calls.Done()
		})
	}
	calls.Wait()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapSys>>20), "peak-heap-MiB")
}

func BenchmarkTotals(b *testing.B) {
	handle := registerDecider(b, tagstoretest.Start(b).Client, decide.Decider[ticketOrder, string]{
		Name:  "totals",
		Query: newOrderDecider(nil).Query,
		Decide: func(o ticketOrder, states []decide.State) ([]dcb.Event, string, error) {
			if soldTotal.Exceeds(states[0], unlimited) || soldTotal.Exceeds(states[1], customerCapacity-o.Quantity) {
				return nil, "refused", nil
			}
			return o.toEvents(), "bought", nil
		},
	}, decide.Options{})
	var lastID atomic.Int64
	b.ReportAllocs()
	b.SetParallelism(32)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			id := strconv.FormatInt(lastID.Add(1), 10)
			if _, err := handle.DecideWithKey(b.Context(), id, ticketOrder{id, 1}); err != nil {
				b.Error(err)
			}
		}
	})
}

func BenchmarkCounter(b *testing.B) {
	sellSeats(b, 80_000, func(count int, _ *dcb.Event) int { return count + 1 })
}

func BenchmarkSeatMap(b *testing.B) { sellSeats(b, 80_000, countSeat) }

// BenchmarkStateSources compares the ways in which a decision gets a map. Run it with a fixed -benchtime, such as 200x, since each decision adds an entry.
func BenchmarkStateSources(b *testing.B) {
	for _, seatCount := range []int{2000, 80_000} {
		for _, name := range []string{"TrustsDecide", "Clone", "CachedEvents", "NoCachedEvents"} {
			b.Run(name+"/"+strconv.Itoa(seatCount), func(b *testing.B) {
				source := stateSources[name]
				source.options.Logger = slog.New(slog.DiscardHandler)
				sellSeatsWithOptions(b, seatCount, source.newFold(countSeat), source.options)
			})
		}
	}
}

// BenchmarkResoldSeats keeps the map at 80,000 seats.
func BenchmarkResoldSeats(b *testing.B) {
	sellSeats(b, 80_000, func(orders map[int]string, event *dcb.Event) map[int]string {
		if orders == nil {
			orders = map[int]string{}
		}
		number, _ := strconv.Atoi(string(event.Data))
		orders[number%80_000] = string(event.Data)
		return orders
	})
}

func BenchmarkCopiedMegabyte(b *testing.B) {
	sellSeats(b, 0, func(state []byte, _ *dcb.Event) []byte {
		return slices.Grow(slices.Clone(state), 1<<20-len(state))[:1<<20]
	})
}

func BenchmarkMegabyteArray(b *testing.B) {
	sellSeats(b, 0, func(state [1 << 20]byte, _ *dcb.Event) [1 << 20]byte {
		state[0]++
		return state
	})
}

// BenchmarkColdItem measures the first decision on an item with four million events.
func BenchmarkColdItem(b *testing.B) {
	c := tagstoretest.Start(b).Client
	appendSeats(b, c, 4_000_000)
	for b.Loop() {
		handle := registerRule(b, c, newWeightedCount(1), func(_ bool, count int) ([]dcb.Event, int) { return nil, count })
		outcome, err := handle.Decide(b.Context(), true)
		require.NoError(b, err)
		require.Equal(b, 4_000_000, outcome.Result)
		handle.Close()
	}
}
