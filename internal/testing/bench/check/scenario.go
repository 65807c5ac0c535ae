package check

import (
	"slices"
	"sort"

	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// runningTotal is the number of tickets that the run added to a tag, up to and including the entry at index.
type runningTotal struct{ index, tickets uint32 }

// itemHistories holds the running totals of each tag of a scenario, in log order.
type itemHistories map[workload.ItemKey][]runningTotal

func (h itemHistories) getTickets(key workload.ItemKey) uint32 {
	if history := h[key]; len(history) > 0 {
		return history[len(history)-1].tickets
	}
	return 0
}

// verifyScenario requires that each decision saw the totals just before its
// event, that no writer exceeded a capacity that it enforces, and that each refusal was true.
func (c *checker) verifyScenario() {
	histories := itemHistories{}
	var keys []workload.ItemKey
	var totals []int64
	for i, entry := range c.Log.Entries {
		if entry.Kind == 0 {
			continue
		}
		writer, position := c.Plan.GetWriter(entry.Kind), c.Log.getPosition(uint32(i))
		keys, totals = c.Plan.DrawItems(keys[:0], entry.Operation), totals[:0]
		for j, item := range writer.GetQueryItems() {
			totals = append(totals, c.Plan.GetInitialTotal(item)+int64(histories.getTickets(keys[j])))
			if total := totals[j] + int64(entry.Tickets); total > c.Plan.GetItemCapacity(item) {
				c.violations.Addf(OversoldItem, "position %d brings %+v to %d tickets", position, keys[j], total)
			}
		}
		hasCondition := writer.Method == workload.MethodDecide || writer.Method == workload.MethodLoop
		if hasCondition && entry.Seen != workload.DigestTotals(totals) {
			c.violations.Addf(ViolatedCondition, "position %d (%s) was not decided on the totals before it", position, writer.Name)
		}
		for j, key := range keys {
			if !writer.Items[j].IsReadOnly {
				histories[key] = append(histories[key], runningTotal{uint32(i), histories.getTickets(key) + uint32(entry.Tickets)})
			}
		}
	}
	for _, answer := range c.soldOutRefusals {
		c.verifyScenarioRefusal(answer, histories)
	}
}

// verifyScenarioRefusal takes the item that was exhausted first as the cause.
func (c *checker) verifyScenarioRefusal(answer *record.Record, histories itemHistories) {
	operation := c.getOperation(answer)
	keys := c.Plan.DrawItems(nil, operation)
	var cause exhaustion
	for i, item := range c.Plan.GetWriter(operation.Kind).GetQueryItems() {
		maxTickets := c.Plan.GetItemCapacity(item) - c.Plan.GetInitialTotal(item) - int64(operation.Tickets)
		if maxTickets < 0 {
			return
		}
		history := histories[keys[i]]
		first := sort.Search(len(history), func(j int) bool { return int64(history[j].tickets) > maxTickets })
		if first < len(history) && (!cause.found || history[first].index < cause.index) {
			cause = exhaustion{index: history[first].index, found: true}
		}
	}
	c.verifyRefusal(answer, cause, FalseRefusal)
}

// matchScenarioItems is matchItems for a scenario.
func (c *checker) matchScenarioItems(operation workload.Operation, entry Entry) (mask uint8) {
	if entry.Kind == 0 || entry.Operation == operation {
		return 0
	}
	queryKeys := c.Plan.DrawItems(nil, operation)[:len(c.Plan.GetWriter(operation.Kind).GetQueryItems())]
	for i, key := range c.Plan.DrawItems(nil, entry.Operation) {
		if index := slices.Index(queryKeys, key); index >= 0 && !c.Plan.GetWriter(entry.Kind).Items[i].IsReadOnly {
			mask |= record.GetItemBit(index)
		}
	}
	return mask
}
