package decide_test

import (
	"encoding/json"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

// registerRule registers a decider with one item, under the same name and version as every other.
func registerRule[Command, State, Result any](
	t testing.TB, c *client.Client, fold *decide.Fold[State], rule func(Command, State) ([]dcb.Event, Result),
) *decide.Handle[Command, Result] {
	return registerDecider(t, c, newRuleDecider(fold, rule), trustingOptions)
}

func newWeightedCount(weight int) *decide.Fold[int] {
	return decide.NewFold(func(count int, _ *dcb.Event) int { return count + weight })
}

func newEvents(data string, metadata map[string]string) []dcb.Event {
	return []dcb.Event{{Type: "Changed", Tags: []string{"item"}, Data: []byte(data), Metadata: metadata}}
}

// The folds have the same type and code, and differ only in a captured value. The commands
// cannot be serialized, so each runs in its own process, and the two take the item's lock alternately.
func TestStateOfOtherFoldIsNeverUsed(t *testing.T) {
	const callerCount, commandsPerCaller = 50, 100
	store := tagstoretest.Start(t)
	reportCount := func(_ any, count int) ([]dcb.Event, int) { return newEvents("", nil), count }
	previous := registerRule(t, store.Connect(t), newWeightedCount(2), reportCount)
	next := registerRule(t, store.Connect(t), newWeightedCount(1), reportCount)
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for range commandsPerCaller {
				if _, err := []*decide.Handle[any, int]{previous, next}[caller%2].Decide(t.Context(), time.March); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
	for weight, handle := range map[int]*decide.Handle[any, int]{1: next, 2: previous} {
		outcome, err := handle.Decide(t.Context(), time.March)
		require.NoError(t, err)
		require.Equal(t, weight*int(outcome.DecidedAt), outcome.Result)
	}
}

func TestCommandRunsOnlyOnItsOwnCode(t *testing.T) {
	store := tagstoretest.Start(t)
	reportCount := func(_ string, count int) ([]dcb.Event, int) { return newEvents("", nil), count }
	subtract := decide.NewFold(func(count int, _ *dcb.Event) int { return count - 1 })
	var callers sync.WaitGroup
	for weight, fold := range map[int]*decide.Fold[int]{1: newWeightedCount(1), -1: subtract} {
		handle := registerRule(t, store.Connect(t), fold, reportCount)
		for range 8 {
			callers.Go(func() {
				for range 30 {
					if outcome, err := handle.Decide(t.Context(), ""); err != nil || outcome.Result != weight*int(outcome.DecidedAt) {
						t.Errorf("the fold with weight %d returned %+v, %v", weight, outcome, err)
						return
					}
				}
			})
		}
	}
	callers.Wait()
}

type order struct {
	Seat, TraceID string
	OrderedAt     time.Time
}

type invoice struct {
	Fee      int
	IssuedAt time.Time
}

// registerShop sells one seat.
func registerShop[Result any](t *testing.T, c *client.Client, format string, getResult func(order) Result) *decide.Handle[order, Result] {
	return registerRule(t, c, newWeightedCount(1), func(o order, soldCount int) (events []dcb.Event, result Result) {
		if soldCount > 0 {
			return nil, result
		}
		return newEvents(fmt.Sprintf(format, o.Seat, o.OrderedAt.UnixNano()), map[string]string{"trace": o.TraceID}), getResult(o)
	})
}

func requireOriginalPositions[Result any](t *testing.T, outcome decide.Outcome[Result]) {
	t.Helper()
	require.True(t, outcome.Committed)
	require.Equal(t, [2]uint64{1, 1}, [2]uint64{outcome.FirstPosition, outcome.LastPosition})
}

func TestRepeatedKeyAfterDeploy(t *testing.T) {
	c, original := tagstoretest.Start(t).Client, order{Seat: "A1", TraceID: "first", OrderedAt: time.Now()}
	charge := func(fee int) func(order) invoice { return func(o order) invoice { return invoice{fee, o.OrderedAt} } }
	for _, step := range []struct {
		name, format string
		fee          int
		command      order
		expectedCode dcb.Code
	}{
		{"first call", "%s %d", 2, original, ""},
		{"other result", "%s %d", 3, original, ""},
		{"other events", "v2 %s %d", 3, original, ""},
		{"other trace ID", "%s %d", 3, order{"A1", "second", original.OrderedAt}, ""},
		{"other time", "%s %d", 3, order{"A1", "first", original.OrderedAt.Add(time.Second)}, dcb.CodeIdempotencyKeyReused},
	} {
		t.Run(step.name, func(t *testing.T) {
			outcome, err := registerShop(t, c, step.format, charge(step.fee)).DecideWithKey(t.Context(), "order", step.command)
			require.Equal(t, step.expectedCode, dcb.GetCode(err), err)
			requireOriginalPositions(t, outcome)
			require.Equal(t, 2, outcome.Result.Fee)
			require.True(t, original.OrderedAt.Equal(outcome.Result.IssuedAt))
		})
	}
	t.Run("added command field", func(t *testing.T) {
		type extendedOrder struct {
			Coupon, Seat, TraceID string
			OrderedAt             time.Time
		}
		handle := registerRule(t, c, newWeightedCount(1), func(extendedOrder, int) ([]dcb.Event, invoice) { return newEvents("v3", nil), invoice{} })
		outcome, err := handle.DecideWithKey(t.Context(), "order", extendedOrder{"", "A1", "first", original.OrderedAt.UTC()})
		require.NoError(t, err)
		require.Equal(t, 2, outcome.Result.Fee)
	})
	t.Run("renamed result field", func(t *testing.T) {
		type renamed struct{ FeeCents int }
		outcome, err := registerShop(t, c, "%s %d", func(order) renamed { return renamed{300} }).DecideWithKey(t.Context(), "order", original)
		require.ErrorIs(t, err, decide.ErrResultUnavailable)
		requireOriginalPositions(t, outcome)
	})
	status, err := c.LookupKey(t.Context(), dcb.KeyRequest{IdempotencyKey: "order"})
	require.NoError(t, err)
	require.True(t, json.Valid(status.Receipt.Result))
}

func TestRepeatedKeyWithoutStoredResult(t *testing.T) {
	type private struct{ fee int }
	c, command := tagstoretest.Start(t).Client, order{Seat: "A1"}
	handle := registerShop(t, c, "%s %d", func(order) private { return private{2} })
	for range 2 {
		outcome, err := handle.DecideWithKey(t.Context(), "order", command)
		require.NoError(t, err)
		requireOriginalPositions(t, outcome)
		require.Equal(t, private{2}, outcome.Result)
	}
	outcome, err := registerShop(t, c, "%s %d", func(order) int { return 3 }).DecideWithKey(t.Context(), "order", command)
	require.ErrorIs(t, err, decide.ErrResultUnavailable)
	requireOriginalPositions(t, outcome)
}

// A client without receipts committed the key.
func TestRepeatedKeyWithoutReceipt(t *testing.T) {
	c := tagstoretest.Start(t).Client
	_, err := c.Append(t.Context(), dcb.AppendRequest{IdempotencyKey: "order", Events: newEvents("A1 0", nil)})
	require.NoError(t, err)
	outcome, err := registerShop(t, c, "%s %d", func(order) int { return 2 }).DecideWithKey(t.Context(), "order", order{"A1", "trace", time.Unix(0, 0)})
	require.NoError(t, err)
	requireOriginalPositions(t, outcome)
	require.Equal(t, 2, outcome.Result)
}
