package decide

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// skippingRules leaves the second run to a later batch.
type skippingRules struct {
	*harness
	runCount int
}

func (r *skippingRules) Decide(run *Run) {
	r.runCount++
	if run.IsSkipped = r.runCount == 2; !run.IsSkipped {
		r.harness.Decide(run)
	}
}

func TestSkippedRunKeepsALockThatOthersWaitFor(t *testing.T) {
	h := newLockWaiter(t)
	h.submitSale(unlimited, "show")
	h.rules = &skippingRules{harness: h}
	h.grantAfterEvents()
	require.Len(t, takeRequests[*Append](h), 2)
	takeRequest[*Release](h)
	require.Empty(t, takeRequests[*Acquisition](h))
}

func TestSkippedRunPrecedesNewerDecisions(t *testing.T) {
	h := newLockWaiter(t)
	h.config.MaxRunCount, h.scheduler.maxRunCount = 2, 2
	for range 3 {
		h.submitSale(unlimited, "show")
	}
	h.rules = &skippingRules{harness: h}
	h.grantAfterEvents()
	var keys []string
	for _, m := range takeRequests[*Append](h) {
		keys = append(keys, m.request.IdempotencyKey)
	}
	require.Equal(t, []string{"1", "2", "3", "4"}, keys)
}
