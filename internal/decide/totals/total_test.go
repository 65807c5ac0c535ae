package totals

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

var edgeValues = []int64{math.MinInt64, math.MinInt64 + 1, math.MinInt64 + 2, -2, -1, 0, 1, 2, 3, math.MaxInt64 - 2, math.MaxInt64 - 1, math.MaxInt64}

// admitsAppend is the store's test of guard, for an append with events on a log with before.
func admitsAppend(guard dcb.Limit, before dcb.Total, events []dcb.Event) bool {
	quantity, count := big.NewInt(before.Quantity), before.Count+uint64(len(events))
	for _, event := range events {
		quantity.Add(quantity, big.NewInt(*event.Quantity))
	}
	return (guard.MinCount == nil || count >= *guard.MinCount) && (guard.MaxCount == nil || count <= *guard.MaxCount) &&
		(guard.MinQuantity == nil || quantity.Cmp(big.NewInt(*guard.MinQuantity)) >= 0) && (guard.MaxQuantity == nil || quantity.Cmp(big.NewInt(*guard.MaxQuantity)) <= 0)
}

func TestGuardHoldsExactlyWhereTheRunHasTheSameOutcome(t *testing.T) {
	type outcome struct {
		results      [3]bool
		hasOverflown bool
	}
	random := rand.New(rand.NewPCG(1, 2))
	drawValue := func() int64 { return edgeValues[random.IntN(len(edgeValues))] }
	for range 50_000 {
		kinds, thresholds := [3]int{random.IntN(4), random.IntN(4), random.IntN(4)}, [3]int64{drawValue(), drawValue(), drawValue()}
		events := []dcb.Event{{Quantity: new(drawValue())}, {Quantity: new(drawValue())}}[:random.IntN(3)]
		runRule := func(value dcb.Total) (result outcome, guard dcb.Limit, sent []dcb.Event) {
			call, run := Call{Totals: []Total{NewExactTotal(value)}}, core.Run{Events: events}
			total := &call.Totals[0]
			for i, kind := range kinds {
				result.results[i] = []func(int64) bool{total.Exceeds, total.IsBelow, total.CountExceeds, total.CountIsBelow}[kind](thresholds[i])
				expected := []bool{value.Quantity > thresholds[i], value.Quantity < thresholds[i], int64(value.Count) > thresholds[i], int64(value.Count) < thresholds[i]}[kind]
				require.Equal(t, expected, result.results[i])
			}
			if call.GuardRun(&run); len(run.Events) == 0 {
				run.Limits = call.BuildCheckGuards()
			}
			result.hasOverflown = run.Err != nil
			return result, append(run.Limits, dcb.Limit{})[0], run.Events
		}
		estimate, actual := dcb.Total{Count: random.Uint64N(5), Quantity: drawValue()}, dcb.Total{Count: random.Uint64N(5), Quantity: drawValue()}
		estimated, guard, sent := runRule(estimate)
		exact, _, _ := runRule(actual)
		require.Equal(t, estimated == exact, admitsAppend(guard, actual, sent), "%v %v on %v and %v", kinds, thresholds, estimate, actual)
	}
}

func TestCacheKeepsUsedValuesWithinItsBound(t *testing.T) {
	cache := Cache[int, int]{MaxWeight: 100}
	cache.SetValue(-1, 7, 10)
	for key := range 1000 {
		cache.SetValue(key, key, 5)
		require.Equal(t, 7, cache.GetValue(-1))
		require.LessOrEqual(t, 5*(len(cache.newer)+len(cache.older)+1), cache.MaxWeight)
	}
	cache.SetValue(-1, 8, 51)
	require.Zero(t, cache.GetValue(-1))
}
