// Package check verifies every answer of a benchmark run against the final
// log. It recomputes all totals from the log and does not use the decision
// function of the clients. It takes 36 bytes per event beside the records.
package check

import (
	"sync"
	"time"

	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// Input is the history of one run.
type Input struct {
	Plan    *workload.Plan
	Log     *Log
	Batches [][]record.Record
	// ClockTolerance is the largest difference between the workers' clocks.
	ClockTolerance time.Duration
}

// Result holds the figures that only the log can give.
type Result struct {
	HotSeatsSold int64
	// OvertakingCount purchases overtook OvertakenBuyerCount buyers; see overtakingThreshold.
	OvertakingCount, OvertakenBuyerCount uint64
}

type checker struct {
	Input
	violations *Violations
	// offsets[worker][sequence] is the operation's log index plus 1, or 0.
	offsets [][]uint32
	// arrivals[index] is the entry's arrival plus 1, or 0 if it had no answer.
	arrivals []record.Micros
	// soldOutRefusals and customerRefusals await the totals of the replay.
	soldOutRefusals  []*record.Record
	customerRefusals [customerShardCount][]*record.Record
	delayedBuyers    []delayedBuyer
}

// VerifyRun reports every wrong answer of the run to violations.
func VerifyRun(input Input, violations *Violations) Result {
	c := &checker{Input: input, violations: violations, arrivals: make([]record.Micros, len(input.Log.Entries))}
	c.indexLog()
	for _, batch := range c.Batches {
		for i := range batch {
			c.verifyAnswer(&batch[i])
		}
	}
	var result Result
	var passes sync.WaitGroup
	passes.Go(func() { result.OvertakingCount, result.OvertakenBuyerCount = c.countOvertaking() })
	if c.Plan.Scenario != nil {
		c.verifyScenario()
	} else {
		passes.Go(c.verifySeatsOfRefusals)
		passes.Go(c.verifyCustomers)
		result.HotSeatsSold = c.replayShowsAndPromos()
	}
	passes.Wait()
	return result
}

func (c *checker) indexLog() {
	lengths := make([]uint32, len(c.Plan.Sources))
	for _, entry := range c.Log.Entries {
		lengths[entry.Worker] = max(lengths[entry.Worker], entry.Sequence+1)
	}
	for _, length := range lengths {
		c.offsets = append(c.offsets, make([]uint32, length))
	}
	for index, entry := range c.Log.Entries {
		if entry.Kind == 0 {
			continue
		}
		if first, found := c.findEntry(entry.Worker, entry.Sequence); found {
			c.violations.Addf(DuplicateCommit, "%+v is at positions %d and %d", entry.Operation, c.Log.getPosition(first), c.Log.getPosition(uint32(index)))
			continue
		}
		c.offsets[entry.Worker][entry.Sequence] = uint32(index) + 1
	}
}

func (c *checker) findEntry(worker uint16, sequence uint32) (index uint32, found bool) {
	if offsets := c.offsets[worker]; int(sequence) < len(offsets) && offsets[sequence] != 0 {
		return offsets[sequence] - 1, true
	}
	return 0, false
}

func (c *checker) verifyAnswer(answer *record.Record) {
	index, found := c.findEntry(answer.Worker, answer.Sequence)
	c.recordDelayedBuyer(answer, index, found)
	switch answer.Outcome {
	case workload.NoAnswer:
		return
	case workload.Committed:
		c.verifyCommit(answer, index, found)
		return
	case workload.RetriedConflict:
		c.verifyConflict(answer)
		return
	case workload.Conflict:
		c.verifyConflict(answer)
	case workload.SoldOut:
		c.soldOutRefusals = append(c.soldOutRefusals, answer)
	case workload.CustomerLimit:
		shard := getCustomerShard(c.getOperation(answer))
		c.customerRefusals[shard] = append(c.customerRefusals[shard], answer)
	}
	if found {
		c.violations.Addf(CommittedRefusal, "%+v was refused but is at position %d", c.getOperation(answer), c.Log.getPosition(index))
	}
}

func (c *checker) getOperation(answer *record.Record) workload.Operation {
	return c.Plan.GetOperation(answer.Worker, answer.Sequence)
}

func (c *checker) verifyCommit(answer *record.Record, index uint32, found bool) {
	switch {
	case !found:
		c.violations.Addf(LostCommit, "%+v was confirmed at position %d but is not in the log", c.getOperation(answer), answer.Position)
	case c.Log.getPosition(index) != answer.Position:
		c.violations.Addf(WrongPosition, "%+v was confirmed at position %d but is at %d", c.getOperation(answer), answer.Position, c.Log.getPosition(index))
	case c.arrivals[index] != 0:
		c.violations.Addf(DuplicateAnswer, "%+v was confirmed twice", c.getOperation(answer))
	default:
		c.arrivals[index] = answer.Arrival + 1
	}
}

// verifyConflict requires that a conflict names another operation's event
// that matches an item which the condition covered at that position.
func (c *checker) verifyConflict(answer *record.Record) {
	operation := c.getOperation(answer)
	// A position at or below Base wraps around and is out of range too.
	index := answer.Position - c.Log.Base - 1
	if index >= uint64(len(c.Log.Entries)) || c.matchItems(operation, c.Log.Entries[index])&answer.ItemMask == 0 {
		c.violations.Addf(FalseConflict, "%+v got a conflict with position %d, which its condition does not match", operation, answer.Position)
	}
}

// matchItems returns the mask of the operation's query items that entry
// matches. An operation's own event matches none.
func (c *checker) matchItems(operation workload.Operation, entry Entry) (mask uint8) {
	if c.Plan.Scenario != nil {
		return c.matchScenarioItems(operation, entry)
	}
	if entry.Kind == 0 || entry.Kind == workload.KindUnique || operation.Kind == workload.KindUnique || entry.Operation == operation {
		return 0
	}
	if entry.Show == operation.Show {
		mask |= 1 << workload.ShowItem
		if entry.Customer == operation.Customer {
			mask |= 1 << workload.CustomerItem
		}
	}
	if entry.Promo == operation.Promo && entry.UsesPromo(entry.Seen) {
		mask |= 1 << workload.PromoItem
	}
	return mask
}
