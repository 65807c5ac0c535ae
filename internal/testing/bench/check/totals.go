package check

import (
	"cmp"
	"iter"
	"runtime"
	"slices"
	"sync"

	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// customerShardCount keeps the working set of one customer shard within a few
// megabytes; a table of all pairs would take gigabytes.
const customerShardCount = 1024

// verifyTotal checks one query item of the entry at index. A plain condition
// held if and only if the total that the decision saw equals the total just
// before the entry, since every event increases it.
func (c *checker) verifyTotal(index uint32, name string, seen, actual int64) {
	if seen != actual && c.Plan.Style.ReadsTotals() {
		c.violations.Addf(ViolatedCondition, "position %d was decided on %d %s, but the log has %d before it", c.Log.getPosition(index), seen, name, actual)
	}
}

// replayShowsAndPromos returns the seats sold for the hot show.
func (c *checker) replayShowsAndPromos() int64 {
	seatsSold := make([]int64, workload.ShowCount+1)
	promoUses := make([]int64, workload.PromoCount+1)
	for i, entry := range c.Log.Entries {
		if entry.Kind == 0 || entry.Kind == workload.KindUnique {
			continue
		}
		index := uint32(i)
		c.verifyTotal(index, "seats sold", int64(entry.Seen.SeatsSold), seatsSold[entry.Show])
		seatsSold[entry.Show] += int64(entry.Tickets)
		if seatsSold[entry.Show] > c.Plan.GetCapacity(entry.Show) {
			c.violations.Addf(OversoldShow, "position %d brings show %d to %d seats", c.Log.getPosition(index), entry.Show, seatsSold[entry.Show])
		}
		if entry.Promo != 0 {
			c.replayPromo(index, &promoUses[entry.Promo])
		}
	}
	return seatsSold[workload.HotShow]
}

func (c *checker) replayPromo(index uint32, uses *int64) {
	entry, position := c.Log.Entries[index], c.Log.getPosition(index)
	if !entry.UsesPromo(entry.Seen) {
		if *uses < workload.MaxPromoUses {
			c.violations.Addf(FalsePromoRefusal, "position %d paid full price after %d uses of promo %d", position, *uses, entry.Promo)
		}
		return
	}
	c.verifyTotal(index, "promo uses", int64(entry.Seen.PromoUses), *uses)
	if *uses++; *uses > workload.MaxPromoUses {
		c.violations.Addf(OversoldPromo, "position %d is use %d of promo %d", position, *uses, entry.Promo)
	}
}

// exhaustion is the first entry after which a request no longer fits.
type exhaustion struct {
	index uint32
	found bool
}

// findExhaustion returns the first of indexes that brings the tickets above maxTotal.
func (c *checker) findExhaustion(indexes iter.Seq[uint32], maxTotal int64) exhaustion {
	total := int64(0)
	for index := range indexes {
		if total += int64(c.Log.Entries[index].Tickets); total > maxTotal {
			return exhaustion{index: index, found: true}
		}
	}
	return exhaustion{}
}

// verifyRefusal requires that the refusal was true when it was given, and not
// only in the end: by position if the answer has one, and by time.
func (c *checker) verifyRefusal(answer *record.Record, cause exhaustion, ruleIfNeverTrue Rule) {
	position := c.Log.getPosition(cause.index)
	switch {
	case !cause.found:
		c.violations.Addf(ruleIfNeverTrue, "%+v was refused but fits the final log", c.getOperation(answer))
	case answer.Position > c.Log.Base+uint64(len(c.Log.Entries)):
		c.violations.Addf(FalseRefusal, "%+v was refused at position %d, beyond the head", c.getOperation(answer), answer.Position)
	case (answer.Position != 0 || c.Plan.Style == workload.StyleTotals) && answer.Position < position:
		c.violations.Addf(FalseRefusal, "%+v was refused at position %d but fits until %d", c.getOperation(answer), answer.Position, position)
	case c.arrivals[cause.index].ToDuration() > answer.GetAnswerOffset()+c.ClockTolerance:
		c.violations.Addf(FalseRefusal, "%+v was refused before the buyer at position %d arrived", c.getOperation(answer), position)
	}
}

func (c *checker) iterateHotIndexes(yield func(uint32) bool) {
	for index, entry := range c.Log.Entries {
		if entry.Kind == workload.KindHotPurchase && !yield(uint32(index)) {
			return
		}
	}
}

// verifySeatsOfRefusals requires that the show was sold out at each such refusal. The rule
// tests the seats first, so it must not have been at the position of any other.
func (c *checker) verifySeatsOfRefusals() {
	causes := map[int64]exhaustion{}
	findCause := func(operation workload.Operation) (cause exhaustion, neverFits bool) {
		maxTotal := c.Plan.GetCapacity(operation.Show) - int64(operation.Tickets)
		// No run reaches the capacity of another show, so it has no cause.
		cause, known := causes[maxTotal]
		if !known && operation.Show == workload.HotShow {
			cause = c.findExhaustion(c.iterateHotIndexes, maxTotal)
			causes[maxTotal] = cause
		}
		return cause, maxTotal < 0
	}
	for _, answer := range c.soldOutRefusals {
		if cause, neverFits := findCause(c.getOperation(answer)); !neverFits {
			c.verifyRefusal(answer, cause, UnsoldSeats)
		}
	}
	for _, shard := range c.customerRefusals {
		for _, answer := range shard {
			if cause, _ := findCause(c.getOperation(answer)); cause.found && answer.Position >= c.Log.getPosition(cause.index) {
				c.violations.Addf(FalseRefusal, "%+v got the customer's limit at position %d, where the show was sold out", c.getOperation(answer), answer.Position)
			}
		}
	}
}

func getCustomerShard(operation workload.Operation) uint32 {
	return operation.Customer % customerShardCount
}

func getCustomerKey(operation workload.Operation) uint64 {
	return uint64(operation.Customer)<<32 | uint64(operation.Show)
}

// customerPurchase sorts a shard by customer and show, then by position.
type customerPurchase struct {
	key   uint64
	index uint32
}

func comparePurchases(a, b customerPurchase) int {
	return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.index, b.index))
}

func (c *checker) verifyCustomers() {
	var shards [customerShardCount][]uint32
	for shard := range shards {
		shards[shard] = make([]uint32, 0, len(c.Log.Entries)/customerShardCount*33/32)
	}
	for index, entry := range c.Log.Entries {
		if entry.Kind.IsPurchase() {
			shard := getCustomerShard(entry.Operation)
			shards[shard] = append(shards[shard], uint32(index))
		}
	}
	var group sync.WaitGroup
	stride := runtime.GOMAXPROCS(0)
	for first := range stride {
		group.Go(func() {
			var purchases []customerPurchase
			for shard := first; shard < customerShardCount; shard += stride {
				purchases = purchases[:0]
				for _, index := range shards[shard] {
					purchases = append(purchases, customerPurchase{getCustomerKey(c.Log.Entries[index].Operation), index})
				}
				slices.SortFunc(purchases, comparePurchases)
				c.replayCustomers(purchases)
				c.verifyCustomerRefusals(purchases, c.customerRefusals[shard])
			}
		})
	}
	group.Wait()
}

func (c *checker) replayCustomers(purchases []customerPurchase) {
	total := int64(0)
	for i, purchase := range purchases {
		if i > 0 && purchases[i-1].key != purchase.key {
			total = 0
		}
		entry := &c.Log.Entries[purchase.index]
		c.verifyTotal(purchase.index, "tickets of the customer", int64(entry.Seen.CustomerTickets), total)
		if total += int64(entry.Tickets); total > workload.MaxCustomerTickets {
			c.violations.Addf(OversoldCustomer, "position %d brings customer %d to %d tickets", c.Log.getPosition(purchase.index), entry.Customer, total)
		}
	}
}

func (c *checker) verifyCustomerRefusals(purchases []customerPurchase, refusals []*record.Record) {
	for _, answer := range refusals {
		operation := c.getOperation(answer)
		key := getCustomerKey(operation)
		indexes := func(yield func(uint32) bool) {
			i, _ := slices.BinarySearchFunc(purchases, customerPurchase{key: key}, comparePurchases)
			for i < len(purchases) && purchases[i].key == key && yield(purchases[i].index) {
				i++
			}
		}
		c.verifyRefusal(answer, c.findExhaustion(indexes, workload.MaxCustomerTickets-int64(operation.Tickets)), FalseRefusal)
	}
}
