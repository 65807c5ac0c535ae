package workload

import (
	"slices"
	"time"
)

// Method is the way in which a writer enforces its rules.
type Method uint8

// The methods.
const (
	// MethodDecide calls Decide. StyleNaive replaces it by MethodLoop.
	MethodDecide Method = iota
	// MethodLoop reads what is new, decides, appends and retries at once.
	MethodLoop
	// MethodLimit reads nothing, and states each capacity as a limit.
	MethodLimit
	// MethodUnconditional enforces nothing.
	MethodUnconditional
)

// seatCapacity as an Item.Capacity stands for Parameters.Seats.
const seatCapacity = -1

// Item is a population of tags, from which each operation draws one uniformly.
// Equal items that follow each other draw distinct tags.
type Item struct {
	// Prefix is empty for the item without tags, which matches every event of the run.
	Prefix     string
	Population uint32
	// Capacity, if not 0, bounds the tickets of one tag. It binds the writers that read the item.
	Capacity int64
	// IsNarrow adds the tag of the writer's first item to the query item.
	IsNarrow bool
	// IsReadOnly leaves the tag out of the event.
	IsReadOnly bool
}

// Writer is one kind of operation, with its own rate and latency in the report.
type Writer struct {
	Name   string
	Method Method
	// Decider and Version distinguish the writer's decider from that of the mix.
	Decider, Version string
	// Share is the arrival rate as a fraction of Parameters.Rate.
	Share float64
	// Concurrency, if not 0, replaces Share by a closed loop in one process.
	Concurrency int
	// Items starts with the query's items. Its last WriteOnlyCount elements are only tags of the event.
	Items          []Item
	WriteOnlyCount int
}

// GetQueryItems returns the items whose totals the writer's rules use.
func (w *Writer) GetQueryItems() []Item { return w.Items[:len(w.Items)-w.WriteOnlyCount] }

// Restart selects the processes of the mix that replace their client and decider during the run.
type Restart uint8

// The kinds of restart.
const (
	RestartNone Restart = iota
	// RestartRolling restarts one process after the other, in the middle half of the run.
	RestartRolling
	// RestartUpgrade is RestartRolling with a new version of the decider.
	RestartUpgrade
	// RestartOwner restarts, halfway through the run, the process that runs the others' commands.
	RestartOwner
)

// Scenario is a workload of writers that contend for items.
type Scenario struct {
	Name, Description string
	// DefaultRate, DefaultHistoryCount and, if not 0, DefaultDuration are the standard values of those Parameters.
	DefaultDuration     time.Duration
	DefaultRate         float64
	DefaultHistoryCount uint32
	// Mix holds the writers of the application's processes. They share one
	// decider, and their shares sum to 1. The first counts as hot in the report.
	Mix []Writer
	// Others each run in processes of their own.
	Others  []Writer
	Restart Restart
	// UsesLoadBalancer sends all connections through one TCP proxy.
	UsesLoadBalancer bool
	// UsesClock puts the current time into each command.
	UsesClock bool
}

const (
	hotScenarioRate = 50_000
	// otherWriterProcessCount is the number of processes for each open loop in Scenario.Others.
	otherWriterProcessCount = 2
)

var (
	hotShow     = Item{Prefix: showPrefix, Population: 1, Capacity: seatCapacity}
	hotCustomer = Item{Prefix: "customer:", Population: customerCount, Capacity: MaxCustomerTickets, IsNarrow: true}
	otherShow   = Item{Prefix: "other-show:", Population: ShowCount}
	account     = Item{Prefix: "account:", Population: customerCount, Capacity: MaxCustomerTickets}
	hotAccount  = Item{Prefix: "hot-account:", Population: 8, Capacity: seatCapacity}
	hotPromo    = Item{Prefix: "promo:", Population: 1}
	product     = Item{Prefix: "product:", Population: 10_000, Capacity: seatCapacity}
	readProduct = Item{Prefix: "product:", Population: 10_000, IsReadOnly: true}

	hotPurchase = []Item{hotShow, hotCustomer}
	hotBuyers   = []Writer{{Name: "buyers", Share: 1, Items: hotPurchase}}
)

// Scenarios lists all scenarios.
var Scenarios = []Scenario{
	{Name: "hot-tag", Description: "Sell one show through one decider, as a baseline", DefaultRate: hotScenarioRate, Mix: hotBuyers},
	{Name: "mixed-writers", Description: "Sell one show beside every other kind of writer", DefaultRate: hotScenarioRate, Mix: hotBuyers, Others: []Writer{
		{Name: "limits", Method: MethodLimit, Share: 0.02, Items: hotPurchase},
		{Name: "unconditional", Method: MethodUnconditional, Share: 0.002, Items: []Item{hotShow}, WriteOnlyCount: 1},
		{Name: "retryLoops", Method: MethodLoop, Concurrency: 8, Items: hotPurchase},
		{Name: "secondDecider", Decider: "second", Share: 0.02, Items: hotPurchase},
		{Name: "secondVersion", Version: "second", Share: 0.02, Items: hotPurchase},
	}},
	{Name: "load-balancer", Description: "Sell one show through a TCP load balancer", DefaultRate: hotScenarioRate, Mix: hotBuyers, UsesLoadBalancer: true},
	{Name: "timestamps", Description: "Sell one show with the current time in each command", DefaultRate: hotScenarioRate, Mix: hotBuyers, UsesClock: true},
	{Name: "rolling-restart", Description: "Sell one show while each process restarts in turn", DefaultRate: hotScenarioRate, Mix: hotBuyers, Restart: RestartRolling},
	{Name: "rolling-upgrade", Description: "Sell one show while each process restarts with a new version", DefaultRate: hotScenarioRate, Mix: hotBuyers, Restart: RestartUpgrade},
	{
		Name: "owner-replaced", Description: "Sell one show with a long history while its owner restarts", DefaultRate: hotScenarioRate,
		// The first half must outlast the first read of the history.
		Mix: hotBuyers, Restart: RestartOwner, DefaultHistoryCount: 10_000_000, DefaultDuration: time.Minute,
	},
	{Name: "write-only", Description: "Write one hot tag that no decision reads", DefaultRate: hotScenarioRate, Mix: []Writer{
		{Name: "payments", Share: 1, Items: []Item{account, hotShow}, WriteOnlyCount: 1},
	}},
	{Name: "write-mostly", Description: "Write one hot tag that few decisions read", DefaultRate: hotScenarioRate, Mix: []Writer{
		{Name: "payments", Share: 0.9998, Items: []Item{account, hotShow}, WriteOnlyCount: 1},
		{Name: "payouts", Share: 0.0002, Items: []Item{hotShow}},
	}},
	{Name: "several-hot-items", Description: "Decide on 3 of 8 hot tags at a time", DefaultRate: 20_000, Mix: []Writer{
		{Name: "transfers", Share: 1, Items: slices.Repeat([]Item{hotAccount}, 3)},
	}},
	{Name: "hot-promo", Description: "Sell many shows with one promo code for 30% of buyers", DefaultRate: 100_000, Mix: []Writer{
		{Name: "hotShow", Share: 0.7 / 6, Items: hotPurchase},
		{Name: "hotShowWithPromo", Share: 0.3 / 6, Items: []Item{hotShow, hotCustomer, hotPromo}},
		{Name: "otherShows", Share: 0.7 * 5 / 6, Items: []Item{otherShow, account}},
		{Name: "otherShowsWithPromo", Share: 0.3 * 5 / 6, Items: []Item{otherShow, account, hotPromo}},
	}},
	{Name: "wide-decisions", Description: "Decide on 500 items beside decisions on one of them", DefaultRate: 20_000, Mix: []Writer{
		{Name: "small", Share: 0.9995, Items: []Item{product}},
		{Name: "wide", Share: 0.0005, Items: append(slices.Repeat([]Item{product}, 50), slices.Repeat([]Item{readProduct}, 450)...)},
	}},
	{Name: "untagged-item", Description: "Decide on one item that has a type and no tags", DefaultRate: 5000, Mix: []Writer{
		{Name: "invoices", Share: 1, Items: []Item{{Population: 1, Capacity: seatCapacity}, account}, WriteOnlyCount: 1},
	}},
}

func findScenario(name string) *Scenario {
	if index := slices.IndexFunc(Scenarios, func(scenario Scenario) bool { return scenario.Name == name }); index >= 0 {
		return &Scenarios[index]
	}
	return nil
}

// addWriters sets Writers, and adds the sources of Scenario.Others.
func (p *Plan) addWriters() {
	p.Writers = slices.Concat(p.Scenario.Mix, p.Scenario.Others)
	for index := range p.Writers {
		writer := &p.Writers[index]
		if p.Style == StyleNaive && writer.Method == MethodDecide {
			writer.Method = MethodLoop
		}
		source := Source{Kind: KindFirstWriter + Kind(index), Concurrency: writer.Concurrency, Until: p.Duration}
		switch {
		case index < len(p.Scenario.Mix):
		case writer.Concurrency > 0:
			p.Sources = append(p.Sources, source)
		default:
			source.Rate = p.Rate * writer.Share / otherWriterProcessCount
			p.Sources = append(p.Sources, slices.Repeat([]Source{source}, otherWriterProcessCount)...)
		}
	}
}

// GetRestartOffset returns the time at which the worker restarts, if the scenario restarts it.
func (p *Plan) GetRestartOffset(worker uint16) time.Duration {
	if p.Scenario.Restart == RestartOwner {
		return p.Duration / 2
	}
	return p.Duration/4 + p.Duration/2*time.Duration(worker)/time.Duration(p.ProcessCount)
}
