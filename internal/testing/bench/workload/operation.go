package workload

import "math"

// The fixed figures of the on-sale.
const (
	// HotShow is the hot show's number. Other shows are 1 to ShowCount.
	HotShow   = 0
	ShowCount = 200_000
	// PromoCount is the number of promo codes, numbered from 1.
	PromoCount = 50_000
	// DefaultBuyers is the value of Parameters.Buyers in a short run.
	DefaultBuyers = 2_000_000
	// MaxCustomerTickets bounds the tickets per customer and show.
	MaxCustomerTickets = 6
	// MaxPromoUses bounds the discounted purchases per promo code.
	MaxPromoUses = 1000

	maxPurchaseTickets = 4
	customerCount      = 40_000_000
	showExponent       = 0.99
	promoExponent      = 0.6
	defaultHotShare    = 1.0 / 6
	repeatFraction     = 0.05
	promoFraction      = 0.10
	// maxHotRate caps the hot show's arrivals per second, unless Parameters.HotShare is set.
	maxHotRate = 100_000
	// Beyond maxShortRunHotArrivals, all customers are buyers of the hot show:
	// DefaultBuyers can make only 5 million purchases.
	maxShortRunHotArrivals = 1_500_000
	// A run has defaultProcessCount processes, and more where one would exceed maxProcessRate.
	defaultProcessCount = 16
	maxProcessRate      = 300_000 / defaultProcessCount
	// Above maxLoneFollowerRate, a group follows the log, with one member per maxGroupMemberRate.
	maxLoneFollowerRate, maxGroupMemberRate = 300_000, 100_000
	// recentArrivalCount is how far back, per process, a repeat looks.
	recentArrivalCount = 1024
)

// Kind classifies an operation. The zero value is no operation.
type Kind uint8

// The kinds of operation.
const (
	KindHotPurchase Kind = iota + 1
	KindOtherPurchase
	// KindContended is one attempt to append on the storm's tag, which is the
	// hot show's.
	KindContended
	// KindUnique is a conditional append on a tag of its own.
	KindUnique
	// KindFirstWriter+i is an operation of a scenario's Plan.Writers[i].
	KindFirstWriter
)

// IsHot reports whether the kind buys the hot show, or is a scenario's first writer.
func (k Kind) IsHot() bool { return k == KindHotPurchase || k == KindFirstWriter }

// IsPurchase reports whether the on-sale's rules apply to the kind.
func (k Kind) IsPurchase() bool { return k == KindHotPurchase || k == KindOtherPurchase }

// Operation is one arrival. Worker and Sequence identify it within the run.
type Operation struct {
	Sequence uint32
	Show     uint32
	Customer uint32
	Worker   uint16
	// Promo is the code that the buyer presents, or 0.
	Promo   uint16
	Tickets uint8
	Kind    Kind
}

// Facts are the totals of an operation's query items, or in a scenario their digest.
type Facts struct {
	SeatsSold       uint32
	PromoUses       uint16
	CustomerTickets uint8
}

// Outcome is the answer to an operation.
type Outcome uint8

// The outcomes.
const (
	// NoAnswer means that the operation may or may not have committed.
	NoAnswer Outcome = iota
	Committed
	SoldOut
	CustomerLimit
	// Conflict ends an operation that makes a single attempt.
	Conflict
	// RetriedConflict is a failed attempt, and the only outcome that is not final.
	RetriedConflict
)

func (p *Plan) seedOperation(worker uint16, sequence uint32) splitMix {
	return splitMix(mixBits(mixBits(p.Seed) ^ uint64(worker)<<32 ^ uint64(sequence)))
}

// GetOperation returns the worker's operation with the given sequence number.
func (p *Plan) GetOperation(worker uint16, sequence uint32) Operation {
	operation := Operation{Worker: worker, Sequence: sequence, Kind: p.Sources[worker].Kind, Tickets: 1}
	if p.Scenario != nil {
		return p.drawWriter(operation)
	}
	if !operation.Kind.IsPurchase() {
		return operation
	}
	random := p.seedOperation(worker, sequence)
	operation.Tickets += uint8(random.drawBelow(maxPurchaseTickets))
	if random.drawFraction() < promoFraction {
		operation.Promo = uint16(p.promos.drawRank(&random))
	}
	if random.drawFraction() < p.hotShare {
		operation.Kind = KindHotPurchase
	}
	if random.drawFraction() < repeatFraction {
		if recent, found := p.findRecentPurchase(random, sequence, operation.Kind); found {
			operation.Show, operation.Customer = recent.Show, recent.Customer
			return operation
		}
	}
	if operation.Kind == KindHotPurchase {
		operation.Customer = random.drawBelow(p.Buyers)
	} else {
		operation.Show, operation.Customer = p.shows.drawRank(&random), random.drawBelow(customerCount)
	}
	return operation
}

// findRecentPurchase draws a recent purchase of the given kind from any
// process, so that repeats also meet across processes. All processes have the
// same rate, which makes sequence numbers a common clock.
func (p *Plan) findRecentPurchase(random splitMix, sequence uint32, kind Kind) (Operation, bool) {
	distance := min(sequence, recentArrivalCount)
	for range distance {
		worker := uint16(random.drawBelow(uint32(p.ProcessCount)))
		if recent := p.GetOperation(worker, sequence-1-random.drawBelow(distance)); recent.Kind == kind {
			return recent, true
		}
	}
	return Operation{}, false
}

// GetCapacity returns the seats of show. A show that never runs out has more
// than any run can sell.
func (p *Plan) GetCapacity(show uint32) int64 {
	if show == HotShow && p.Seats > 0 && p.Workload == OnSale {
		return int64(p.Seats)
	}
	return math.MaxUint32
}

// ApplyRules decides operation: Committed, SoldOut or CustomerLimit.
func (p *Plan) ApplyRules(operation Operation, facts Facts) Outcome {
	tickets := int64(operation.Tickets)
	switch {
	case int64(facts.SeatsSold)+tickets > p.GetCapacity(operation.Show):
		return SoldOut
	case int64(facts.CustomerTickets)+tickets > MaxCustomerTickets:
		return CustomerLimit
	default:
		return Committed
	}
}

// UsesPromo reports whether the buyer gets the discount, given facts.
func (o Operation) UsesPromo(facts Facts) bool { return o.Promo != 0 && facts.PromoUses < MaxPromoUses }
