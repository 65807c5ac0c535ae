package decide

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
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

func TestUnknownLimitsAreProbedAfterRepeatedCuts(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.rules = limitedRules{h}
	submitSale := func(limitedTag string) {
		command := h.newSale(unlimited, "show")
		command.Value = sale{[]string{limitedTag, "show"}, unlimited}
		h.Submit(command)
		h.flushAll()
	}
	for _, tag := range []string{"a", "b", "c"} {
		submitSale(tag)
	}
	for range 2 {
		members := takeRequests[*Append](h)
		require.False(t, members[0].isProbe)
		h.failAppend(members[0], dcb.CodeLimitExceeded)
		for _, m := range members[1:] {
			h.failAppend(m, dcb.CodeDependencyFailed)
		}
	}
	probe := takeRequest[*Append](h)
	require.True(t, probe.isProbe)
	probe.Err = &dcb.Error{Code: dcb.CodeLimitExceeded, LimitIndex: 1}
	h.completeRequest(probe)
	m := takeRequest[*Append](h)
	require.False(t, m.isProbe)
	h.commitAppend(m, 11)

	h.time += limitScreeningDuration
	submitSale("d")
	require.False(t, takeRequest[*Append](h).isProbe)
}

// See journal/bug-decide-exceeded-limits-cut-chains.md.
func TestWorkerCommandThatWillExceedALimitCutsNoChain(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.rules, h.config.HasRemoteHost = limitedRules{h}, true
	h.submitSale(unlimited, "show")
	refused := takeRequest[*Append](h)
	refused.Err = &dcb.Error{Code: dcb.CodeLimitExceeded, Total: dcb.Total{Count: 6, Quantity: 6}}
	h.completeRequest(refused)
	for range 2 {
		h.Submit(h.newSale(unlimited, "show"))
		// A worker receives only the slots and runs.
		batch := h.Flush(h.time).Batch
		(&Batch{Slots: batch.Slots, Runs: batch.Runs}).Evaluate(h.rules)
		h.flushAll()
	}
	var checkError error
	if len(getCondition(takeRequests[*Append](h)[1]).Chain.DependsOn) > 0 {
		checkError = errors.New("a member depends on one that will exceed a limit")
	}
	knownbug.Expect(t, "a member depends on", checkError)
}
