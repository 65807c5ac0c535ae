package decide_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

const (
	// Transfers arrive for shapeDuration, of which shapeWarmUp is not measured.
	shapeDuration, shapeWarmUp = 5 * time.Second, time.Second
	// shapeTimeout is also the latency that a failed transfer counts with.
	shapeTimeout = 2 * time.Second
	minBalance   = -1 << 40
)

// shape is an open-loop load of transfers between random accounts.
type shape struct {
	accountCount, itemCount, processCount, releaseCount, rate int
	// roundTripMilliseconds are added between the processes and the store.
	roundTripMilliseconds int
}

type transferFunction func(ctx context.Context, accounts []string) error

var postedBalance = decide.NewFold(func(sum int64, event *dcb.Event) int64 { return sum + event.GetQuantity() }, "Posted")

var postedTotal = decide.NewTotal("Posted")

// buildPostings moves 1 from the first account to each other one.
func buildPostings(accounts []string) (events []dcb.Event) {
	for _, account := range accounts {
		events = append(events, dcb.Event{Type: "Posted", Tags: []string{account}})
	}
	events[0].Quantity = new(int64(1 - len(accounts)))
	return events
}

func selectPostings(account string) dcb.QueryItem {
	return dcb.QueryItem{Types: []string{"Posted"}, Tags: []string{account}}
}

func newDecideTransfer(b *testing.B, c *client.Client, release int) transferFunction {
	isOverdrawn := func(state decide.State) bool { return postedBalance.Get(state) < minBalance }
	return registerTransfer(b, c, release, postedBalance.Select, isOverdrawn, trustingOptions)
}

func newTotalsTransfer(b *testing.B, c *client.Client, release int) transferFunction {
	isOverdrawn := func(state decide.State) bool { return postedTotal.IsBelow(state, minBalance) }
	return registerTransfer(b, c, release, postedTotal.Select, isOverdrawn, decide.Options{})
}

func registerTransfer(
	b *testing.B, c *client.Client, release int, selectAccount func(...string) decide.Item, isOverdrawn func(decide.State) bool, options decide.Options,
) transferFunction {
	handle, err := decide.Register(c, decide.Decider[[]string, bool]{
		Name: "transfer", Version: fmt.Sprint(release),
		Query: func(accounts []string) (items []decide.Item) {
			for _, account := range accounts {
				items = append(items, selectAccount(account))
			}
			return items
		},
		Decide: func(accounts []string, states []decide.State) ([]dcb.Event, bool, error) {
			if isOverdrawn(states[0]) {
				return nil, false, nil
			}
			return buildPostings(accounts), true, nil
		},
	}, options)
	require.NoError(b, err)
	b.Cleanup(func() { handle.Close() })
	return func(ctx context.Context, accounts []string) error {
		_, err := handle.Decide(ctx, accounts)
		return err
	}
}

func newLimitTransfer(_ *testing.B, c *client.Client, _ int) transferFunction {
	return func(ctx context.Context, accounts []string) error {
		limit := dcb.Limit{Item: selectPostings(accounts[0]), MinQuantity: new(int64(minBalance))}
		_, err := c.Append(ctx, dcb.AppendRequest{Events: buildPostings(accounts), Limits: []dcb.Limit{limit}})
		return err
	}
}

// newRetryTransfer is the cheapest retry loop: it reads only the head, and no events.
func newRetryTransfer(_ *testing.B, c *client.Client, _ int) transferFunction {
	return func(ctx context.Context, accounts []string) error {
		var query dcb.Query
		for _, account := range accounts {
			query.Items = append(query.Items, selectPostings(account))
		}
		for {
			head, err := c.Head(ctx)
			if err == nil {
				_, err = c.Append(ctx, dcb.AppendRequest{Events: buildPostings(accounts), Condition: &dcb.AppendCondition{FailIfEventsMatch: query, After: head}})
			}
			if dcb.GetCode(err) != dcb.CodeConflict {
				return err
			}
			time.Sleep(dcb.ConvertError(err).RetryAfter)
		}
	}
}

// startDelayingProxy returns an address that leads to target, with delay in each direction.
func startDelayingProxy(b *testing.B, target string, delay time.Duration) string {
	listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
	require.NoError(b, err)
	b.Cleanup(func() { listener.Close() })
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			if dialed, err := new(net.Dialer).DialContext(b.Context(), "tcp", target); err == nil {
				go copyWithDelay(dialed, accepted, delay)
				go copyWithDelay(accepted, dialed, delay)
			} else {
				accepted.Close()
			}
		}
	}()
	return listener.Addr().String()
}

func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	writes := make(chan func(), 4096)
	go func() {
		defer close(writes)
		for buffer := make([]byte, 64<<10); ; {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			data, dueAt := slices.Clone(buffer[:size]), time.Now().Add(delay)
			writes <- func() {
				time.Sleep(time.Until(dueAt))
				_, _ = destination.Write(data) // The read in the other direction fails too.
			}
		}
	}()
	for write := range writes {
		write()
	}
	destination.Close()
}

func measureShape(b *testing.B, s shape, newTransfer func(*testing.B, *client.Client, int) transferFunction) {
	config := client.Config{Endpoints: []string{tagstoretest.Start(b).GRPCAddress}, DisableDiscovery: true}
	if s.roundTripMilliseconds > 0 {
		config.Endpoints[0] = startDelayingProxy(b, config.Endpoints[0], time.Duration(s.roundTripMilliseconds)*time.Millisecond/2)
	}
	var processes []transferFunction
	for index := range s.processCount {
		c, err := client.Connect(b.Context(), config)
		require.NoError(b, err)
		b.Cleanup(func() { c.Close() })
		processes = append(processes, newTransfer(b, c, index%s.releaseCount))
	}
	var calls sync.WaitGroup
	start, interval := time.Now(), time.Second/time.Duration(s.rate)
	latencies := make([]time.Duration, shapeDuration/interval)
	for index := range latencies {
		arrivalTime := start.Add(time.Duration(index) * interval)
		time.Sleep(time.Until(arrivalTime))
		calls.Go(func() {
			var accounts []string
			for len(accounts) < s.itemCount {
				if account := fmt.Sprint("account:", rand.IntN(s.accountCount)); !slices.Contains(accounts, account) {
					accounts = append(accounts, account)
				}
			}
			ctx, cancel := context.WithDeadline(context.WithoutCancel(b.Context()), arrivalTime.Add(shapeTimeout))
			defer cancel()
			if latencies[index] = shapeTimeout; processes[index%len(processes)](ctx, accounts) == nil {
				latencies[index] = time.Since(arrivalTime)
			}
		})
	}
	calls.Wait()
	latencies = slices.Sorted(slices.Values(latencies[shapeWarmUp/interval:]))
	commitCount, _ := slices.BinarySearch(latencies, shapeTimeout)
	b.ReportMetric(float64(commitCount)/(shapeDuration-shapeWarmUp).Seconds(), "commits/s")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkTransfers has default options and 10,000 transfers/s from 8 processes.
func BenchmarkTransfers(b *testing.B) {
	newFoldTransfer := func(b *testing.B, c *client.Client, release int) transferFunction {
		isOverdrawn := func(state decide.State) bool { return postedBalance.Get(state) < minBalance }
		return registerTransfer(b, c, release, postedBalance.Select, isOverdrawn, decide.Options{})
	}
	for _, accountCount := range []int{8, 200, 20_000} {
		s := shape{accountCount: accountCount, itemCount: 2, processCount: 8, releaseCount: 1, rate: 10_000}
		b.Run(fmt.Sprintf("accounts=%d", accountCount), func(b *testing.B) {
			b.Run("totals", func(b *testing.B) { measureShape(b, s, newTotalsTransfer) })
			b.Run("folds", func(b *testing.B) { measureShape(b, s, newFoldTransfer) })
			b.Run("retry", func(b *testing.B) { measureShape(b, s, newRetryTransfer) })
		})
	}
}

// BenchmarkShapes varies one parameter of a load of transfers at a time. journal/decision-engine.md has its results.
func BenchmarkShapes(b *testing.B) {
	var s shape
	for _, axis := range []struct {
		name      string
		parameter *int
		values    []int
	}{
		{"accounts", &s.accountCount, []int{8, 50, 200, 2000, 20_000}},
		{"items", &s.itemCount, []int{1, 4, 8}},
		{"processes", &s.processCount, []int{1, 2, 16}},
		{"releases", &s.releaseCount, []int{2, 4, 8}},
		{"round-trip-ms", &s.roundTripMilliseconds, []int{2, 5, 20}},
		{"rate", &s.rate, []int{500, 2000, 10_000}},
	} {
		for _, value := range axis.values {
			s = shape{accountCount: 200, itemCount: 2, processCount: 8, releaseCount: 1, rate: 5000}
			*axis.parameter = value
			b.Run(fmt.Sprintf("%s=%d", axis.name, value), func(b *testing.B) {
				b.Run("totals", func(b *testing.B) { measureShape(b, s, newTotalsTransfer) })
				b.Run("decide", func(b *testing.B) { measureShape(b, s, newDecideTransfer) })
				b.Run("limit", func(b *testing.B) { measureShape(b, s, newLimitTransfer) })
				b.Run("retry", func(b *testing.B) { measureShape(b, s, newRetryTransfer) })
			})
		}
	}
}
