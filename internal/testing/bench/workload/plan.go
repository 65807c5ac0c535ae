// Package workload defines the benchmark workloads. Every operation and its
// arrival time is a pure function of the run's parameters, so each process
// derives its own load and the checker derives everyone's without messages.
package workload

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"time"
)

// Name identifies a workload.
type Name string

// The workloads.
const (
	OnSale Name = "onsale"
	Storm  Name = "storm"
	Unique Name = "unique"
	// Contention runs the scenario that Parameters.ScenarioName selects.
	Contention Name = "contention"
)

// The values of Parameters.Interface.
const (
	InterfaceGo   = "go"
	InterfaceGRPC = "grpc"
	InterfaceHTTP = "http"
)

// Style is the way in which clients make a decision.
type Style string

// The client styles.
const (
	StyleTotals Style = "totals"
	StyleDecide Style = "decide"
	StyleNaive  Style = "naive"
	StyleLimit  Style = "limit"
)

// UsesDecide reports whether the clients register a decider.
func (s Style) UsesDecide() bool { return s == StyleTotals || s == StyleDecide }

// ReadsTotals reports whether a decision sees the exact totals, which its event then records.
func (s Style) ReadsTotals() bool { return s != StyleTotals && s != StyleLimit }

const (
	// RunIDLength is the length of Parameters.RunID.
	RunIDLength = 6
	// bystanderRate is the rate of uncontended appends in the storm workload.
	bystanderRate = 1000
	// maxCalmDuration bounds the phase that precedes the storm.
	maxCalmDuration = 10 * time.Second
)

// Parameters are the settings that all processes of a run share.
type Parameters struct {
	Workload     Name   `json:"workload"`
	Style        Style  `json:"style,omitempty"`
	ScenarioName string `json:"scenario,omitempty"`
	// TrustsPeers is that of decide.Options.
	TrustsPeers bool `json:"trustsPeers"`
	// HistoryCount is the number of events that a scenario's hot tag has before the run.
	HistoryCount uint32 `json:"historyCount,omitempty"`
	// RunID is part of every tag and key, which isolates the run from the data
	// that the store already has.
	RunID string `json:"runId"`
	Seed  uint64 `json:"seed"`
	// Rate is the mean number of arrivals per second over all processes.
	Rate float64 `json:"offeredPerSecond"`
	// SurgeFactor, when not 0, multiplies Rate from a quarter to three quarters of Duration.
	SurgeFactor float64 `json:"surgeFactor,omitempty"`
	// Concurrency, when not 0, replaces Rate by a closed loop with this many
	// operations in flight per process.
	Concurrency  int           `json:"concurrency,omitempty"`
	Duration     time.Duration `json:"durationNanoseconds"`
	ProcessCount int           `json:"processCount"`
	// FollowerCount is the number of subscribers that share the log of an on-sale.
	FollowerCount int `json:"followerCount,omitempty"`
	// Seats is the capacity of the hot show; 0 means that it never runs out.
	Seats uint32 `json:"seats"`
	// Buyers is the number of distinct customers of the hot show.
	Buyers uint32 `json:"buyers"`
	// HotShare is the fraction of arrivals for the hot show; 0 means one
	// sixth, or less if that would exceed maxHotRate.
	HotShare float64 `json:"hotShare,omitempty"`
	// Interface is that of a storm's contenders. With Rereads, each attempt reads the whole tag.
	Interface string `json:"interface,omitempty"`
	Rereads   bool   `json:"rereads,omitempty"`
	// ObeysRetryDelay makes each closed loop of a storm a separate client, which waits for the delay that a refusal suggests.
	ObeysRetryDelay bool `json:"obeysRetryDelay,omitempty"`
	// AwaitsAllAnswers makes a run end only when each call has returned and each follower has
	// reached the head. Tests set it, so that their results do not depend on the machine's speed.
	AwaitsAllAnswers bool `json:"awaitsAllAnswers,omitempty"`
}

func (p Parameters) getHotShare() float64 {
	return cmp.Or(p.HotShare, min(defaultHotShare, maxHotRate/p.Rate))
}

// GetDefaultBuyers returns the standard value of Buyers for the run's rate and duration.
func (p Parameters) GetDefaultBuyers() uint32 {
	if math.Round(p.getHotShare()*p.Rate*p.Duration.Seconds()) > maxShortRunHotArrivals {
		return customerCount
	}
	return DefaultBuyers
}

// GetDefaultFollowerCount returns the standard value of FollowerCount for the run's rate.
func (p Parameters) GetDefaultFollowerCount() int {
	if p.Rate <= maxLoneFollowerRate {
		return 1
	}
	return int(min(math.Ceil(p.Rate/maxGroupMemberRate), maxFollowerCount))
}

// GetDefaultProcessCount returns the standard value of ProcessCount for the run's rate.
func (p Parameters) GetDefaultProcessCount() int {
	return max(defaultProcessCount, int(min(math.Ceil(p.Rate/maxProcessRate), maxProcessCount)))
}

// Source is the load of one worker process between the offsets From and Until.
type Source struct {
	// Kind is KindOtherPurchase for the whole on-sale mix, and KindFirstWriter for a scenario's mix.
	Kind        Kind
	Rate        float64
	Concurrency int
	From, Until time.Duration
}

// Plan generates the operations of a run. It is safe for concurrent use.
type Plan struct {
	Parameters
	// Sources has one element per worker process.
	Sources []Source
	// CalmDuration is the length of the phase before the main load starts.
	CalmDuration time.Duration
	// Scenario, Writers and ScenarioEventType are set for the Contention workload.
	// The type includes the run ID, which isolates an item without tags.
	Scenario          *Scenario
	Writers           []Writer
	ScenarioEventType string

	shows, promos zipf
	hotShare      float64
	hotShowTag    string
}

// NewPlan returns the plan for parameters.
func NewPlan(parameters Parameters) *Plan {
	p := &Plan{Parameters: parameters}
	kind := KindUnique
	switch p.Workload {
	case OnSale:
		kind = KindOtherPurchase
		p.shows, p.promos = newZipf(ShowCount, showExponent), newZipf(PromoCount, promoExponent)
		p.hotShare, p.hotShowTag = p.getHotShare(), string(p.appendTag(nil, showPrefix, HotShow))
	case Storm:
		kind = KindContended
		p.CalmDuration = min(p.Duration/2, maxCalmDuration)
	case Contention:
		kind = KindFirstWriter
		p.Scenario, p.ScenarioEventType = findScenario(p.ScenarioName), EventType+"-"+p.RunID
	case Unique:
	}
	for range p.ProcessCount {
		p.Sources = append(p.Sources, Source{
			Kind: kind, Rate: p.Rate / float64(p.ProcessCount), Concurrency: p.Concurrency,
			From: p.CalmDuration, Until: p.GetTotalDuration(),
		})
	}
	if p.Workload == Storm {
		loneWriter := Source{Kind: KindContended, Concurrency: 1, Until: p.CalmDuration}
		bystanders := Source{Kind: KindUnique, Rate: bystanderRate, Until: p.GetTotalDuration()}
		p.Sources = append(p.Sources, loneWriter, bystanders)
	}
	if p.Scenario != nil {
		p.addWriters()
	}
	return p
}

// GetTotalDuration returns the offset at which arrivals end.
func (p *Plan) GetTotalDuration() time.Duration { return p.CalmDuration + p.Duration }

// GenerateArrivals yields the sequence number and scheduled offset of each of
// the worker's operations: a Poisson process. A closed loop has no schedule.
func (p *Plan) GenerateArrivals(worker uint16) iter.Seq2[uint32, time.Duration] {
	return func(yield func(uint32, time.Duration) bool) {
		source := p.Sources[worker]
		if source.Concurrency > 0 {
			return
		}
		random := rand.New(rand.NewPCG(p.Seed, mixBits(uint64(worker))))
		offset := float64(source.From)
		for sequence := uint32(0); ; sequence++ {
			rate := source.Rate
			if duration := float64(p.Duration); p.SurgeFactor != 0 && offset >= duration/4 && offset < duration*3/4 {
				rate *= p.SurgeFactor
			}
			offset += random.ExpFloat64() * float64(time.Second) / rate
			if offset >= float64(source.Until) || !yield(sequence, time.Duration(offset)) {
				return
			}
		}
	}
}
