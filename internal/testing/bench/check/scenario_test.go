package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// newScenarioHistory decides one operation after the other. It takes the totals
// from the events' tags, and so does not share the checker's model of items.
func newScenarioHistory(t *testing.T, name string, seats uint32) *history {
	plan := workload.NewPlan(workload.Parameters{
		Workload: workload.Contention, ScenarioName: name, Style: workload.StyleDecide, RunID: workload.NewRunID(1),
		ProcessCount: 2, Seats: seats, HistoryCount: 77,
	})
	h := &history{Input{Plan: plan, Log: &Log{Base: 500}, Batches: make([][]record.Record, 1)}}
	// A narrow item's first tag occurs only with its second. The key "" stands for all events.
	totalsByTag := map[string]int64{"": 77, plan.GetHistoryEvent().Tags[0]: 77}
	for i := range 6000 {
		operation := plan.GetOperation(uint16(i%len(plan.Sources)), uint32(i/len(plan.Sources)))
		command := plan.NewCommand(operation)
		var totals []int64
		for index := range plan.GetWriter(operation.Kind).GetQueryItems() {
			totals = append(totals, totalsByTag[command.Tags[index]])
		}
		outcome := workload.SoldOut
		for _, event := range plan.DecideCommand(command, totals) {
			require.NoError(t, (&dcb.AppendRequest{Events: []dcb.Event{event}}).Validate())
			parsed, seen, err := plan.ParseEvent(&event)
			require.NoError(t, err)
			outcome, h.Log.Entries = workload.Committed, append(h.Log.Entries, Entry{Operation: parsed, Seen: seen})
			for _, tag := range append(event.Tags, "") {
				totalsByTag[tag] += event.GetQuantity()
			}
		}
		h.addAnswer(record.Record{
			Worker: operation.Worker, Sequence: operation.Sequence, Kind: operation.Kind, Outcome: outcome,
			Position: h.Log.Base + uint64(len(h.Log.Entries)), Arrival: record.Micros(i * 1000), Latency: 500,
		})
	}
	return h
}

func TestCorrectScenarioHistoriesHaveNoViolation(t *testing.T) {
	for _, scenario := range workload.Scenarios {
		for _, seats := range []uint32{0, 3, 300} {
			var violations Violations
			VerifyRun(newScenarioHistory(t, scenario.Name, seats).Input, &violations)
			require.Empty(t, violations.Examples, "%s with %d seats", scenario.Name, seats)
		}
	}
}

// findWriterEntry returns the log index of the writer's first event.
func (h *history) findWriterEntry(name string) int {
	return slices.IndexFunc(h.Log.Entries, func(entry Entry) bool { return h.Plan.GetWriter(entry.Kind).Name == name })
}

// addWriterConflict reports that the operation at log index 0 had a conflict with the entry at index.
func (h *history) addWriterConflict(index int, itemMask uint8) {
	conflict := h.Batches[0][0]
	conflict.Outcome, conflict.Position, conflict.ItemMask = workload.RetriedConflict, h.Log.getPosition(uint32(index)), itemMask
	h.addAnswer(conflict)
}

func TestPlantedScenarioViolationIsFound(t *testing.T) {
	swapEntries := func(h *history, a, b int) {
		h.Log.Entries[a], h.Log.Entries[b] = h.Log.Entries[b], h.Log.Entries[a]
		h.Batches[0] = nil
	}
	for _, test := range []struct {
		name, scenario string
		seats          uint32
		expected       []Rule
		plant          func(h *history)
	}{
		{"one ticket too many", "hot-tag", 300, []Rule{OversoldItem}, func(h *history) { h.Plan.Seats-- }},
		{"refused although it fits", "untagged-item", 300, []Rule{FalseRefusal}, func(h *history) { h.Plan.Seats += 4 }},
		{"refused at an early position", "several-hot-items", 300, []Rule{FalseRefusal}, func(h *history) {
			h.Batches[0][len(h.Batches[0])-1].Position = h.Log.Base + 1
		}},
		{"limit refused at an early time", "mixed-writers", 300, []Rule{FalseRefusal}, func(h *history) {
			h.ClockTolerance = time.Millisecond
			answer := &h.Batches[0][slices.IndexFunc(h.Batches[0], func(answer record.Record) bool {
				return answer.Outcome == workload.SoldOut && h.Plan.GetWriter(answer.Kind).Method == workload.MethodLimit
			})]
			answer.Position, answer.Arrival = 0, 0
		}},
		{"missed history", "owner-replaced", 0, []Rule{ViolatedCondition}, func(h *history) { h.Plan.HistoryCount++ }},
		{"missed unconditional event", "mixed-writers", 0, []Rule{ViolatedCondition}, func(h *history) {
			swapEntries(h, h.findWriterEntry("retryLoops"), h.findWriterEntry("retryLoops")-1)
		}},
		{"wide decision committed late", "wide-decisions", 0, []Rule{ViolatedCondition}, func(h *history) {
			swapEntries(h, h.findWriterEntry("wide"), len(h.Log.Entries)-1)
		}},
		{"conflict on a tag that is only written", "write-only", 0, []Rule{FalseConflict}, func(h *history) { h.addWriterConflict(1, 0xff) }},
		{"conflict before after", "hot-tag", 0, []Rule{FalseConflict}, func(h *history) { h.addWriterConflict(1, 0b10) }},
		{"true conflict", "hot-tag", 0, nil, func(h *history) { h.addWriterConflict(1, 0b01) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newScenarioHistory(t, test.scenario, test.seats)
			test.plant(h)
			var violations Violations
			VerifyRun(h.Input, &violations)
			require.Equal(t, test.expected, slices.Sorted(maps.Keys(violations.ByRule)), violations.Examples)
		})
	}
}
