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

func (h *harness) submitLimitedSale(limitedTag string) {
	command := h.newSale(unlimited, "show")
	command.Value = sale{[]string{limitedTag, "show"}, unlimited}
	h.Submit(command)
}

// cutTwiceByUnknownLimits returns the third member of a command whose predecessors have exceeded their limits.
func (h *harness) cutTwiceByUnknownLimits() *Append {
	for _, tag := range []string{"a", "b", "c"} {
		h.submitLimitedSale(tag)
		h.flushAll()
	}
	for range 2 {
		members := takeRequests[*Append](h)
		require.False(h.t, members[0].isProbe)
		h.failAppend(members[0], dcb.CodeLimitExceeded)
		for _, m := range members[1:] {
			h.failAppend(m, dcb.CodeDependencyFailed)
		}
	}
	return takeRequest[*Append](h)
}

func TestUnknownLimitsAreProbedAfterRepeatedCuts(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.rules = limitedRules{h}
	probe := h.cutTwiceByUnknownLimits()
	require.True(t, probe.isProbe)
	probe.Err = &dcb.Error{Code: dcb.CodeLimitExceeded, LimitIndex: 1}
	h.completeRequest(probe)
	m := takeRequest[*Append](h)
	require.False(t, m.isProbe)
	h.commitAppend(m, 11)

	h.time += limitPrecheckDuration
	h.submitLimitedSale("d")
	h.flushAll()
	require.False(t, takeRequest[*Append](h).isProbe)
}

// newWorkerHarness returns an executor with a remote host, which has seen the limit of "show" exceeded.
func newWorkerHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.loadShow()
	h.rules, h.config.HasRemoteHost = limitedRules{h}, true
	h.submitSale(unlimited, "show")
	refused := takeRequest[*Append](h)
	refused.Err = &dcb.Error{Code: dcb.CodeLimitExceeded, Total: dcb.Total{Count: 6, Quantity: 6}}
	h.completeRequest(refused)
	return h
}

// flushWithWorker is flushAll for a host that receives only the slots and runs.
func (h *harness) flushWithWorker() (runCount int) {
	for {
		output := h.Flush(h.time)
		if h.requests = append(h.requests, output.Requests...); output.Batch == nil {
			return runCount
		}
		(&Batch{Slots: output.Batch.Slots, Runs: output.Batch.Runs}).Evaluate(h.rules)
		runCount += len(output.Batch.Runs)
	}
}

func TestWorkerCommandThatWillExceedALimitCutsNoChain(t *testing.T) {
	h := newWorkerHarness(t)
	for range 2 {
		h.Submit(h.newSale(unlimited, "show"))
		h.flushWithWorker()
	}
	require.Empty(t, getCondition(takeRequests[*Append](h)[1]).Chain.DependsOn)
}

func TestWorkerRepeatsTheRunsThatHaveSeenAProbe(t *testing.T) {
	const pairCount = 200
	h := newWorkerHarness(t)
	for range pairCount {
		h.Submit(h.newSale(unlimited, "show"))
		h.submitLimitedSale("other")
	}
	require.Less(t, h.flushWithWorker(), 2*pairCount*minRemoteRunCount)
	members := takeRequests[*Append](h)
	require.Len(t, members, 2*pairCount)
	for index, m := range members {
		require.Equal(t, index%2 == 0, m.isProbe)
		require.Equal(t, 1+index/2, m.result, "the state counts no event of a probe")
	}
}

func TestProbesOfAWorkerDoNotDelayOtherItems(t *testing.T) {
	const commandCount = 4 * minRemoteRunCount
	h := newWorkerHarness(t)
	submitSales := func(tag string) {
		for range commandCount {
			h.Submit(h.newSale(unlimited, tag))
		}
	}
	h.submitSale(unlimited, "other")
	h.answerRead(10)

	submitSales("show")
	batch := h.Flush(h.time).Batch
	(&Batch{Slots: batch.Slots, Runs: batch.Runs}).Evaluate(h.rules)
	submitSales("other")
	require.Len(t, h.Flush(h.time).Batch.Runs, minRemoteRunCount+commandCount)
}

// See journal/bug-decide-exceeded-limits-cut-chains.md.
func TestUnknownLimitsOfAWorkerAreProbedAfterRepeatedCuts(t *testing.T) {
	var checkError error
	if !newWorkerHarness(t).cutTwiceByUnknownLimits().isProbe {
		checkError = errors.New("the member is no probe, and can cut the chain again")
	}
	knownbug.Expect(t, "the member is no probe", checkError)
}

// See journal/bug-decide-probed-commands-are-overtaken.md.
func TestProbedCommandIsNotOvertaken(t *testing.T) {
	h := newWorkerHarness(t)
	h.Submit(h.newSale(unlimited, "show"))
	h.submitLimitedSale("other")
	h.flushWithWorker()
	members := takeRequests[*Append](h)
	require.True(t, members[0].isProbe)
	if len(members) > 1 {
		h.commitAppend(members[1], 11)
	}
	members[0].Err = &dcb.Error{Code: dcb.CodeLimitExceeded, LimitIndex: 1}
	h.completeRequest(members[0])
	var checkError error
	if takeRequest[*Append](h).result != 1 {
		checkError = errors.New("the later command has committed first")
	}
	knownbug.Expect(t, "the later command has committed first", checkError)
}
