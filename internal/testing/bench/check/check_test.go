package check

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// history is a correct run, made by deciding one arrival per millisecond.
type history struct{ Input }

func newHistory(arrivalCount, seats, buyers uint32) *history {
	plan := workload.NewPlan(workload.Parameters{
		Workload: workload.OnSale, Style: workload.StyleNaive, RunID: workload.NewRunID(1), ProcessCount: 2, Seats: seats, Buyers: buyers,
	})
	h := &history{Input{Plan: plan, Log: &Log{Base: 500}, Batches: make([][]record.Record, 1)}}
	shows, promos, customers := map[uint32]uint32{}, map[uint16]uint16{}, map[uint64]uint8{}
	for i := range arrivalCount {
		operation := plan.GetOperation(uint16(i%2), i/2)
		facts := workload.Facts{SeatsSold: shows[operation.Show], PromoUses: promos[operation.Promo], CustomerTickets: customers[getCustomerKey(operation)]}
		outcome := plan.ApplyRules(operation, facts)
		if outcome == workload.Committed {
			h.Log.Entries = append(h.Log.Entries, Entry{Operation: operation, Seen: facts})
			shows[operation.Show] += uint32(operation.Tickets)
			customers[getCustomerKey(operation)] += operation.Tickets
			if operation.UsesPromo(facts) {
				promos[operation.Promo]++
			}
		}
		h.addAnswer(record.Record{
			Worker: operation.Worker, Sequence: operation.Sequence, Kind: operation.Kind, Outcome: outcome,
			Position: h.Log.Base + uint64(len(h.Log.Entries)), Arrival: record.Micros(i * 1000), Latency: 500,
		})
	}
	return h
}

func (h *history) addAnswer(answer record.Record) { h.Batches[0] = append(h.Batches[0], answer) }

func (h *history) findAnswer(outcome workload.Outcome) *record.Record {
	return &h.Batches[0][slices.IndexFunc(h.Batches[0], func(answer record.Record) bool {
		return answer.Outcome == outcome && answer.Kind == workload.KindHotPurchase
	})]
}

func (h *history) findEntry(matches func(Entry) bool) *Entry {
	return &h.Log.Entries[slices.IndexFunc(h.Log.Entries, matches)]
}

// addEntry appends an unanswered purchase for a show that nobody else buys.
func (h *history) addEntry(tickets uint8, promo uint16, seen workload.Facts) {
	number := uint32(len(h.Log.Entries))
	show := workload.ShowCount - number
	for slices.ContainsFunc(h.Log.Entries, func(entry Entry) bool { return entry.Show == show }) {
		show--
	}
	operation := workload.Operation{Kind: workload.KindOtherPurchase, Sequence: 10_000 + number, Show: show, Tickets: tickets, Promo: promo}
	h.Log.Entries = append(h.Log.Entries, Entry{Operation: operation, Seen: seen})
}

func (h *history) addPromoUses(count uint16) {
	for uses := range count {
		h.addEntry(1, workload.PromoCount, workload.Facts{PromoUses: uses})
	}
}

// addConflict reports a failed attempt of the first buyer who found the show sold out.
func (h *history) addConflict(position uint64, itemMask uint8) {
	conflict := *h.findAnswer(workload.SoldOut)
	conflict.Outcome, conflict.Position, conflict.ItemMask = workload.RetriedConflict, position, itemMask
	h.addAnswer(conflict)
}

func TestCorrectHistoryHasNoViolation(t *testing.T) {
	h := newHistory(3000, 300, 100)
	h.addPromoUses(workload.MaxPromoUses + 1)
	h.addConflict(h.findAnswer(workload.Committed).Position, 1<<workload.ShowItem)
	h.findAnswer(workload.Committed).Outcome = workload.NoAnswer
	h.Log.Entries = append(h.Log.Entries, Entry{}, Entry{})
	var violations Violations
	require.Equal(t, int64(300), VerifyRun(h.Input, &violations).HotSeatsSold)
	require.Empty(t, violations.Examples)
}

var plantedViolations = []struct {
	name     string
	expected Rule
	plant    func(h *history)
}{
	{"one seat too many", OversoldShow, func(h *history) {
		h.Plan.Seats--
		// The show now sells out before some of these.
		h.Batches[0] = slices.DeleteFunc(h.Batches[0], func(answer record.Record) bool { return answer.Outcome == workload.CustomerLimit })
	}},
	{"seventh ticket", OversoldCustomer, func(h *history) { h.addEntry(7, 0, workload.Facts{}) }},
	{"promo use 1001", OversoldPromo, func(h *history) {
		h.Plan.Style = workload.StyleLimit
		h.addPromoUses(workload.MaxPromoUses)
		h.addPromoUses(1)
	}},
	{"full price with one use left", FalsePromoRefusal, func(h *history) {
		h.addPromoUses(workload.MaxPromoUses - 1)
		h.addEntry(1, workload.PromoCount, workload.Facts{PromoUses: workload.MaxPromoUses})
	}},
	{"one seat left", UnsoldSeats, func(h *history) {
		h.Plan.Seats++
		// Refusals of several tickets must stay true, so they are moved to the end of the run.
		for i, answer := range h.Batches[0] {
			if answer.Outcome == workload.SoldOut {
				h.Batches[0][i].Position, h.Batches[0][i].Latency = 0, record.ToMicros(time.Minute)
			}
		}
	}},
	{"truncated log", LostCommit, func(h *history) { h.Log.Entries = h.Log.Entries[:len(h.Log.Entries)-1] }},
	{"other position", WrongPosition, func(h *history) { h.findAnswer(workload.Committed).Position++ }},
	{"event stored twice", DuplicateCommit, func(h *history) {
		h.Plan.Style = workload.StyleLimit
		h.addEntry(1, 0, workload.Facts{})
		h.Log.Entries = append(h.Log.Entries, h.Log.Entries[len(h.Log.Entries)-1])
	}},
	{"confirmed twice", DuplicateAnswer, func(h *history) { h.addAnswer(*h.findAnswer(workload.Committed)) }},
	{"refused but stored", CommittedRefusal, func(h *history) {
		answer := h.findAnswer(workload.Committed)
		answer.Outcome, answer.Position, answer.Latency = workload.SoldOut, 0, record.ToMicros(time.Minute)
	}},
	{"sold out at an early position", FalseRefusal, func(h *history) { h.findAnswer(workload.SoldOut).Position = h.Log.Base }},
	{"sold out at an early time", FalseRefusal, func(h *history) { h.findAnswer(workload.SoldOut).Arrival = 0 }},
	{"customer limit at an early position", FalseRefusal, func(h *history) { h.findAnswer(workload.CustomerLimit).Position = h.Log.Base }},
	{"refusal beyond the head", FalseRefusal, func(h *history) { h.findAnswer(workload.SoldOut).Position = 1 << 40 }},
	{"refusal on totals without a position", FalseRefusal, func(h *history) {
		h.Plan.Style, h.findAnswer(workload.SoldOut).Position = workload.StyleTotals, 0
	}},
	{"customer limit of a sold-out show", FalseRefusal, func(h *history) {
		h.findAnswer(workload.CustomerLimit).Position = h.Log.Base + uint64(len(h.Log.Entries))
	}},
	{"customer limit without a purchase", FalseRefusal, func(h *history) {
		h.Log.Entries, h.Batches[0] = nil, []record.Record{*h.findAnswer(workload.CustomerLimit)}
	}},
	{"missed event of the show", ViolatedCondition, func(h *history) {
		h.findEntry(func(entry Entry) bool { return entry.Seen.SeatsSold > 0 }).Seen.SeatsSold--
	}},
	{"missed event of the customer", ViolatedCondition, func(h *history) {
		h.findEntry(func(entry Entry) bool { return entry.Seen.CustomerTickets > 0 }).Seen.CustomerTickets = 0
	}},
	{"missed event of the promo", ViolatedCondition, func(h *history) { h.addPromoUses(1); h.addPromoUses(1) }},
	{"conflict beyond the head", FalseConflict, func(h *history) { h.addConflict(1<<40, 0b111) }},
	{"conflict without a position", FalseConflict, func(h *history) { h.addConflict(0, 0b111) }},
	{"conflict before after", FalseConflict, func(h *history) { h.addConflict(h.findAnswer(workload.Committed).Position, 0) }},
	{"conflict with another show", FalseConflict, func(h *history) {
		h.addEntry(1, 0, workload.Facts{})
		h.addConflict(h.Log.Base+uint64(len(h.Log.Entries)), 0b111)
	}},
}

func TestPlantedViolationIsFound(t *testing.T) {
	for _, test := range plantedViolations {
		t.Run(test.name, func(t *testing.T) {
			h := newHistory(3000, 300, 100)
			test.plant(h)
			var violations Violations
			VerifyRun(h.Input, &violations)
			require.Contains(t, violations.ByRule, test.expected)
			require.Len(t, violations.ByRule, 1, violations.Examples)
		})
	}
}

func TestOvertakingCountsOnlyBeyondOneSecond(t *testing.T) {
	h := newHistory(3000, 0, workload.DefaultBuyers)
	require.Zero(t, VerifyRun(h.Input, new(Violations)).OvertakingCount)
	var last *record.Record
	var expected uint64
	for i, answer := range h.Batches[0] {
		if answer.Kind == workload.KindHotPurchase && answer.Outcome == workload.Committed && answer.Arrival.ToDuration() > time.Second {
			last = &h.Batches[0][i]
			expected++
		}
	}
	last.Arrival, last.Latency = 0, last.Arrival+last.Latency
	result := VerifyRun(h.Input, new(Violations))
	require.Equal(t, expected-1, result.OvertakingCount)
	require.EqualValues(t, 1, result.OvertakenBuyerCount)
}

func TestUnansweredBuyerIsOvertakenOnlyIfAbsentFromTheLog(t *testing.T) {
	h := newHistory(3000, 0, workload.DefaultBuyers)
	first := h.findAnswer(workload.Committed)
	first.Outcome, first.Position = workload.NoAnswer, 0
	require.Zero(t, VerifyRun(h.Input, new(Violations)).OvertakingCount)
	h.addAnswer(record.Record{Kind: workload.KindHotPurchase, Sequence: 10_000, Outcome: workload.NoAnswer})
	result := VerifyRun(h.Input, new(Violations))
	require.Positive(t, result.OvertakingCount)
	require.EqualValues(t, 1, result.OvertakenBuyerCount)
}

// readRange is a RangeReader.
func (h *history) readRange(_ context.Context, after, last uint64) (events []dcb.SequencedEvent, _ error) {
	for position := after + 1; position <= last; position++ {
		entry, draft := h.Log.Entries[position-h.Log.Base-1], new(workload.Draft)
		h.Plan.InitDraft(draft, entry.Operation)
		events = append(events, dcb.SequencedEvent{Event: draft.BuildEvents(new(workload.EventBuffer), entry.Seen)[0], Position: position})
	}
	return events, nil
}

func readShare(t *testing.T, reader LogReader, shareIndex, shareCount int) map[record.Range]*record.LogPart {
	var mutex sync.Mutex
	parts := map[record.Range]*record.LogPart{}
	require.NoError(t, reader.SendShare(t.Context(), shareIndex, shareCount, func(message *record.Message) error {
		mutex.Lock()
		defer mutex.Unlock()
		parts[message.LogPart.Range] = message.LogPart
		return nil
	}))
	return parts
}

func TestReadLogReadsTheRangesOfALostShare(t *testing.T) {
	h := newHistory(2*rangeEventCount+1000, 0, workload.DefaultBuyers)
	reader := LogReader{Plan: h.Plan, ReadRange: h.readRange, Base: h.Log.Base, Head: h.Log.Base + uint64(len(h.Log.Entries))}
	received := readShare(t, reader, 0, 2)
	require.Len(t, received, 2)
	var violations Violations
	log, err := reader.ReadLog(t.Context(), received, &violations)
	require.NoError(t, err)
	require.True(t, slices.Equal(h.Log.Entries, log.Entries))
	require.Empty(t, violations.Examples)
}

func TestReadLogFindsGapsAndCorruptEvents(t *testing.T) {
	h := newHistory(4, 0, 100)
	events, err := h.readRange(t.Context(), h.Log.Base, h.Log.Base+3)
	require.NoError(t, err)
	events[1].Data[120] ^= 1
	events[2].Event = dcb.Event{Type: "FromAnotherApplication"}
	readRange := func(context.Context, uint64, uint64) ([]dcb.SequencedEvent, error) { return events, nil }
	reader := LogReader{Plan: h.Plan, ReadRange: readRange, Base: h.Log.Base, Head: h.Log.Base + 4}
	for _, received := range []map[record.Range]*record.LogPart{nil, readShare(t, reader, 0, 1)} {
		var violations Violations
		log, err := reader.ReadLog(t.Context(), received, &violations)
		require.NoError(t, err)
		require.Equal(t, []Entry{h.Log.Entries[0], {}, {}, {}}, log.Entries)
		require.Equal(t, map[Rule]uint64{CorruptEvent: 1, PositionGap: 1}, violations.ByRule)
	}
}

func BenchmarkVerifyRun(b *testing.B) {
	const arrivalCount = 4_000_000
	h := newHistory(arrivalCount, 0, workload.DefaultBuyers)
	for b.Loop() {
		VerifyRun(h.Input, new(Violations))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*arrivalCount), "ns/answer")
}
