package decidetest_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/decidetest"
)

type seatCounts map[string]int

type seatsError struct{ seats seatCounts }

func (*seatsError) Error() string { return "refused" }

func countSeat(seats seatCounts, event *dcb.Event) seatCounts {
	if string(event.Data) == "invalid" {
		panic("invalid seat")
	} else if seats == nil {
		seats = seatCounts{}
	}
	seats[string(event.Data)]++
	return seats
}

func countSeats(seats seatCounts) int { return len(seats) }

func newEvents(seat string) []dcb.Event {
	return []dcb.Event{{Type: "Sold", Tags: []string{"item"}, Data: []byte(seat)}}
}

func newRuleDecider[State, Result any](fold *decide.Fold[State], rule func(string, State) ([]dcb.Event, Result)) decide.Decider[string, Result] {
	return decide.Decider[string, Result]{
		Name: "rule", CopiesPointers: true,
		Query: func(string) []decide.Item { return []decide.Item{fold.Select("item")} },
		Decide: func(seat string, states []decide.State) ([]dcb.Event, Result, error) {
			events, result := rule(seat, fold.Get(states[0]))
			return events, result, nil
		},
	}
}

func checkSales[S, Result any](fold *decide.Fold[S], options decide.Options, getResult func(S) Result) error {
	decider := newRuleDecider(fold, func(seat string, state S) ([]dcb.Event, Result) { return newEvents(seat), getResult(state) })
	return decidetest.CheckRules(decider, options, newEvents("A0"), "A1", "A2", "A1")
}

func TestCheckRules(t *testing.T) {
	type aliasedCounts struct{ written, read seatCounts }
	defaults, trusting := decide.Options{}, decide.Options{TrustsDecide: true}
	seats, layout, callCount := decide.NewFold(countSeat), map[string]bool{}, 0
	countCalls := func() int {
		callCount++
		return callCount
	}
	clearSeats := func(seats seatCounts) int {
		defer clear(seats)
		return len(seats)
	}
	sharedLayout := decide.NewFold(func(_ map[string]bool, event *dcb.Event) map[string]bool {
		layout[string(event.Data)] = true
		return layout
	})
	aliased := decide.NewFold(func(state aliasedCounts, event *dcb.Event) aliasedCounts {
		if state.written == nil {
			state.written = seatCounts{}
			state.read = state.written
		}
		countSeat(state.written, event)
		return state
	})
	history := decide.NewFold(func(seats []string, event *dcb.Event) []string { return append(seats, string(event.Data)) })
	times := decide.NewFold(func(_ *time.Time, event *dcb.Event) *time.Time { return new(time.Unix(int64(len(event.Data)), 0)) })
	impureQuery := newRuleDecider(seats, func(string, seatCounts) ([]dcb.Event, bool) { return nil, true })
	impureQuery.Query = func(string) []decide.Item { return []decide.Item{seats.Select(string(rune('a' + countCalls()%26)))} }

	for name, test := range map[string]struct {
		err error
		// expected is a part of the message, or empty for rules within the contract.
		expected string
	}{
		"map in place":              {checkSales(seats, defaults, countSeats), ""},
		"pointers":                  {checkSales(times, trusting, func(state *time.Time) int64 { return state.Unix() }), ""},
		"write to a refolded state": {checkSales(seats, defaults, clearSeats), ""},
		"write to a clone":          {checkSales(seats.WithClone(maps.Clone), defaults, clearSeats), ""},
		"trusted result with a map": {checkSales(seats, trusting, func(state seatCounts) seatCounts { return state }), ""},

		"impure query":    {decidetest.CheckRules(impureQuery, defaults, nil, "A1"), "the query of command 0 differs"},
		"impure decision": {checkSales(seats, defaults, func(seatCounts) int { return countCalls() }), "the decision of command 0 differs"},
		"impure fold":     {checkSales(decide.NewFold(func(int, *dcb.Event) int { return countCalls() }), defaults, func(int) bool { return true }), "at position 1 differs"},
		"shared memory":   {checkSales(sharedLayout, defaults, func(map[string]bool) bool { return true }), "at position 1 differs"},
		"trusted write":   {checkSales(seats, trusting, clearSeats), "modifies state 0, although Options.TrustsDecide is set"},
		"trusted pointer": {checkSales(seats, trusting, func(state seatCounts) error { return &seatsError{state} }), "of command 0 points into a state"},
		"shallow clone":   {checkSales(seats.WithClone(func(state seatCounts) seatCounts { return state }), defaults, countSeats), "shares memory with the copy"},
		"write through a shallow clone": {
			checkSales(history.WithClone(slices.Clip), defaults, func(state []string) bool { clear(state); return true }), "clone function of its fold does not copy",
		},
		"lossy clone": {checkSales(seats.WithClone(func(seatCounts) seatCounts { return nil }), defaults, countSeats), "after a copy by its clone function"},
		"clone that separates aliases": {checkSales(aliased.WithClone(func(state aliasedCounts) aliasedCounts {
			return aliasedCounts{maps.Clone(state.written), maps.Clone(state.read)}
		}), defaults, func(aliasedCounts) bool { return true }), "after a copy by its clone function"},
		"panic of a fold": {decidetest.CheckRules(newRuleDecider(seats, func(string, seatCounts) ([]dcb.Event, bool) { return nil, true }),
			defaults, newEvents("invalid"), "A1"), "event at position 1: invalid seat"},
		"panic of a decision": {checkSales(seats, defaults, func(seatCounts) bool { panic("invalid rule") }), "command 0 failed: decider_failed"},
	} {
		if test.expected == "" {
			require.NoError(t, test.err, name)
		} else {
			require.ErrorContains(t, test.err, test.expected, name)
		}
	}
}
