package decide

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// A dropped decision passes its turn to a waiter, which fails at once if its fold panics.
func TestDroppingADecisionMayFinishOthers(t *testing.T) {
	e := &engine{lifetime: t.Context()}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	var failures []error
	recordFailure := outcomeCallback[any](func(_ Outcome[any], err error) { failures = append(failures, err) })
	waiter, foldError := &decision{ctx: t.Context(), caller: recordFailure}, &PanicError{}
	e.trackDecision(waiter)
	e.trackDecision(&decision{ctx: canceled, caller: recordFailure})
	e.trackDecision(&decision{ctx: canceled, caller: outcomeCallback[any](func(Outcome[any], error) { e.failDecision(waiter, foldError) })})

	e.dropAbandonedDecisions(e.decisions)
	require.ElementsMatch(t, []error{foldError, context.Canceled}, failures)
	require.Empty(t, e.decisions)
}
