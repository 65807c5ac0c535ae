// Command measuresellout sells one show with totals, optionally with refunds and beside a writer that folds the show.
// It compares every answer with the rule on the log, and exits with status 1 after a wrong one. See docs/performance.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
)

const (
	eventType          = "TicketsChanged"
	maxCustomerTickets = 6
	customerCount      = 2_000_000
	// No refund starts in this last part of the run either, so that its seats are sold again.
	maxRefundDelay = time.Second
	foldInterval   = 100 * time.Millisecond
)

var (
	endpoints     = flag.String("endpoints", "", "gRPC addresses, as HOST:PORT,...")
	rate          = flag.Float64("rate", 200_000, "mean buyers per second")
	duration      = flag.Duration("duration", 5*time.Second, "length of the sale")
	seatCount     = flag.Int64("seats", 60_000, "seats of the show")
	clientCount   = flag.Int("clients", 16, "clients in this process, each with its own connection and estimates")
	refundShare   = flag.Float64("refund-share", 0, "fraction of the purchases that are refunded within a second")
	hasFoldWriter = flag.Bool("fold", false, "add a client that buys a ticket every 100 ms with a rule that folds the show")

	show = "show:" + strconv.FormatUint(rand.Uint64(), 36)
)

// order is a refund if Quantity is negative.
type order struct {
	Customer string
	Quantity int64
}

type answer struct {
	order
	decide.Outcome[string]
	err     error
	isFold  bool
	latency time.Duration
}

func decideOrder(o order, showExceeds, customerExceeds func(int64) bool) ([]dcb.Event, string, error) {
	events := []dcb.Event{{Type: eventType, Tags: []string{o.Customer, show}, Quantity: &o.Quantity}}
	switch {
	case o.Quantity < 0 && customerExceeds(-o.Quantity-1):
		return events, "refunded", nil
	case o.Quantity < 0:
		return nil, "nothing to refund", nil
	case showExceeds(*seatCount - o.Quantity):
		return nil, "sold out", nil
	case customerExceeds(maxCustomerTickets - o.Quantity):
		return nil, "customer limit", nil
	}
	return events, "bought", nil
}

// decideOnSums adds soldCount to the result if isFold, so that the audit confirms the folded state.
func decideOnSums(o order, soldCount, ownedCount int64, isFold bool) ([]dcb.Event, string, error) {
	events, result, err := decideOrder(o, func(bound int64) bool { return soldCount > bound }, func(bound int64) bool { return ownedCount > bound })
	if isFold {
		result += " at " + strconv.FormatInt(soldCount, 10)
	}
	return events, result, err
}

func newTotalsDecider() decide.Decider[order, string] {
	tickets := decide.NewTotal(eventType)
	return decide.Decider[order, string]{
		Name: "totals",
		Query: func(o order) []decide.Item {
			return []decide.Item{tickets.Select(show), tickets.Select(o.Customer, show)}
		},
		Decide: func(o order, states []decide.State) ([]dcb.Event, string, error) {
			return decideOrder(o, func(bound int64) bool { return tickets.Exceeds(states[0], bound) }, func(bound int64) bool { return tickets.Exceeds(states[1], bound) })
		},
	}
}

func newFoldDecider() decide.Decider[order, string] {
	tickets := decide.NewFold(func(sum int64, event *dcb.Event) int64 { return sum + event.GetQuantity() }, eventType)
	return decide.Decider[order, string]{
		Name: "fold",
		Query: func(o order) []decide.Item {
			return []decide.Item{tickets.Select(show), tickets.Select(o.Customer, show)}
		},
		Decide: func(o order, states []decide.State) ([]dcb.Event, string, error) {
			return decideOnSums(o, tickets.Get(states[0]), tickets.Get(states[1]), true)
		},
	}
}

// buyerGroup has the buyers of one client.
type buyerGroup struct {
	store   *client.Client
	handle  *decide.Handle[order, string]
	isFold  bool
	mutex   sync.Mutex
	answers []answer
}

func connectGroup(ctx context.Context, isFold bool) (*buyerGroup, error) {
	store, err := client.Connect(ctx, client.Config{Endpoints: strings.Split(*endpoints, ",")})
	if err != nil {
		return nil, err
	}
	decider := newTotalsDecider()
	if isFold {
		decider = newFoldDecider()
	}
	handle, err := decide.Register(store, decider, decide.Options{})
	return &buyerGroup{store: store, handle: handle, isFold: isFold}, err
}

func (g *buyerGroup) sendOrder(ctx context.Context, o order, arrival time.Time) (hasCommitted bool) {
	outcome, err := g.handle.DecideWithKey(ctx, show+strconv.FormatUint(rand.Uint64(), 36), o)
	result := answer{o, outcome, err, g.isFold, time.Since(arrival)}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.answers = append(g.answers, result)
	return outcome.Committed
}

func (g *buyerGroup) runBuyers(ctx context.Context, start time.Time) {
	var buyers sync.WaitGroup
	defer buyers.Wait()
	end := start.Add(*duration)
	for arrival := start; arrival.Before(end); arrival = arrival.Add(g.chooseInterval()) {
		time.Sleep(time.Until(arrival))
		scheduled := arrival
		buyers.Go(func() {
			o := order{"customer:" + strconv.Itoa(rand.N(customerCount)), 1 + rand.N[int64](4)}
			if g.isFold {
				o.Quantity = 1
			}
			if g.sendOrder(ctx, o, scheduled) && rand.Float64() < *refundShare && time.Until(end) > 2*maxRefundDelay {
				time.Sleep(rand.N(maxRefundDelay))
				g.sendOrder(ctx, order{o.Customer, -o.Quantity}, time.Now())
			}
		})
	}
}

func (g *buyerGroup) chooseInterval() time.Duration {
	if g.isFold {
		return foldInterval
	}
	return time.Duration(rand.ExpFloat64() * float64(*clientCount) / *rate * float64(time.Second))
}

// auditAnswers returns the sold seats. Each event must be that of one call, and each answer the rule's at its position.
func auditAnswers(ctx context.Context, store *client.Client, answers []answer) (soldCount int64, _ error) {
	var events []dcb.SequencedEvent
	for page, err := range store.ReadPages(ctx, dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{show}}}}}) {
		if err != nil {
			return 0, err
		}
		events = append(events, page.Events...)
	}
	unknownCounts := map[order]int{}
	for _, a := range answers {
		if dcb.GetCode(a.err) == dcb.CodeOutcomeUnknown {
			unknownCounts[a.order]++
		}
	}
	answers = slices.DeleteFunc(slices.Clone(answers), func(a answer) bool { return a.err != nil })
	slices.SortFunc(answers, func(a, b answer) int { return cmp.Compare(a.DecidedAt, b.DecidedAt) })
	ownedCounts, unclaimed := map[string]int64{}, map[uint64]order{}
	for _, event := range events {
		unclaimed[event.Position] = order{event.Tags[0], event.GetQuantity()}
	}
	var maxSoldCount int64
	foldThrough := func(position uint64) {
		for ; len(events) > 0 && events[0].Position <= position; events = events[1:] {
			soldCount += events[0].GetQuantity()
			maxSoldCount = max(maxSoldCount, soldCount)
			ownedCounts[events[0].Tags[0]] += events[0].GetQuantity()
		}
	}
	for _, a := range answers {
		foldThrough(a.DecidedAt)
		decided, expected, _ := decideOnSums(a.order, soldCount, ownedCounts[a.Customer], a.isFold)
		if a.Result != expected || a.Committed != (len(decided) > 0) || a.Committed && unclaimed[a.DecidedAt+1] != a.order {
			return 0, fmt.Errorf("wrong answer %+v; expected %q", a, expected)
		}
		if a.Committed {
			delete(unclaimed, a.DecidedAt+1)
		}
	}
	for position, o := range unclaimed {
		if unknownCounts[o]--; unknownCounts[o] < 0 {
			return 0, fmt.Errorf("the event at position %d belongs to no answer and no unknown outcome", position)
		}
	}
	foldThrough(math.MaxUint64)
	if maxSoldCount > *seatCount {
		return 0, fmt.Errorf("%d of %d seats were sold at once", maxSoldCount, *seatCount)
	}
	return soldCount, nil
}

func printLatencies(answers []answer) {
	latenciesByKind, executionCounts := map[string][]time.Duration{}, map[string]int{}
	for _, a := range answers {
		kind, _, _ := strings.Cut(a.Result, " at ")
		if a.err != nil {
			kind = "error " + string(dcb.GetCode(a.err))
		}
		if a.isFold {
			kind = "fold: " + kind
		}
		latenciesByKind[kind] = append(latenciesByKind[kind], a.latency)
		executionCounts[kind] += a.ExecutionCount
	}
	for _, kind := range slices.Sorted(maps.Keys(latenciesByKind)) {
		latencies := latenciesByKind[kind]
		slices.Sort(latencies)
		getQuantile := func(perMille int) int64 { return latencies[len(latencies)*perMille/1000].Milliseconds() }
		fmt.Printf("%s: %d answers, %.2f executions each, p50 %d ms, p99 %d ms, p99.9 %d ms\n",
			kind, len(latencies), float64(executionCounts[kind])/float64(len(latencies)), getQuantile(500), getQuantile(990), getQuantile(999))
	}
}

func runSale(ctx context.Context) error {
	if *rate <= 0 || *clientCount <= 0 {
		return errors.New("-rate and -clients must be positive")
	}
	var groups []*buyerGroup
	for index := 0; index < *clientCount || *hasFoldWriter && index == *clientCount; index++ {
		group, err := connectGroup(ctx, index == *clientCount)
		if err != nil {
			return err
		}
		groups = append(groups, group)
	}
	var running sync.WaitGroup
	start := time.Now()
	for _, group := range groups {
		running.Go(func() { group.runBuyers(ctx, start) })
	}
	running.Wait()
	var answers []answer
	for _, group := range groups {
		answers = append(answers, group.answers...)
	}
	printLatencies(answers)
	soldCount, err := auditAnswers(ctx, groups[0].store, answers)
	if err == nil {
		fmt.Printf("%d of %d seats are sold, and all answers equal the rule on the log\n", soldCount, *seatCount)
	}
	return err
}

func main() {
	flag.Parse()
	if err := runSale(context.Background()); err != nil {
		log.Fatal(err)
	}
}
