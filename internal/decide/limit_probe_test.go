package decide

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// limitedRules gives each append a limit of 5 events on its first tag.
type limitedRules struct{ *harness }

func (r limitedRules) Decide(run *Run) {
	r.harness.Decide(run)
	run.Limits = []dcb.Limit{{Item: dcb.QueryItem{Tags: run.Events[0].Tags[:1]}, MaxCount: new(uint64(5))}}
}

func TestCommandThatWillExceedALimitCutsNoChain(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.rules = limitedRules{h}
	exceedLimit := func(m *Append, limitIndex int) {
		m.Err = &dcb.Error{Code: dcb.CodeLimitExceeded, LimitIndex: limitIndex, Total: dcb.Total{Count: 6, Quantity: 6}}
		h.completeRequest(m)
	}
	h.submitSale(unlimited, "show")
	exceedLimit(takeRequest[*Append](h), 0)

	refused, committed := h.submitSale(unlimited, "show"), h.submitSale(unlimited, "show")
	probes := takeRequests[*Append](h)
	require.Len(t, probes, 2)
	require.Empty(t, getCondition(probes[1]).Chain.DependsOn)
	require.Zero(t, *probes[1].request.Limits[1].MaxCount, "a probe cannot commit")
	exceedLimit(probes[0], 0)
	require.Equal(t, dcb.CodeLimitExceeded, dcb.GetCode(refused.Answer.Err))

	exceedLimit(probes[1], 1)
	m := takeRequest[*Append](h)
	require.Len(t, m.request.Limits, 1)
	h.commitAppend(m, 11)
	require.Equal(t, Committed, committed.Answer.Verdict)
}
