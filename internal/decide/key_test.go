package decide

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func (h *harness) submitKeyedSale(call Call) *Command {
	command := h.newSale(unlimited, "show")
	command.Key, command.KeyMayBeUsed, command.Call = "order", true, call
	h.Submit(command)
	h.flushAll()
	return command
}

func TestRepeatedKeyWaitsForTheAppendInFlight(t *testing.T) {
	for name, status := range map[string]dcb.KeyStatus{
		"committed": {Committed: true, FirstPosition: 11, LastPosition: 11, Receipt: dcb.Receipt{CommandHash: HasResultBit}},
		"failed":    {},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.loadShow()
			canceledCall, cancel := context.WithCancel(t.Context())
			first := h.submitKeyedSale(canceledCall)
			member := takeRequest[*Append](h)
			second := h.submitKeyedSale(canceledCall)
			third := h.submitKeyedSale(t.Context())
			cancel()
			h.time += maintenanceInterval
			h.flushAll()
			require.ElementsMatch(t, []*Command{first, second}, h.answered)
			require.Empty(t, h.requests, "a second member with the key would cut the chain")

			if status.Committed {
				h.commitAppend(member, 11)
			} else {
				h.failAppend(member, dcb.CodeUnavailable)
			}
			lookup := takeRequest[*Lookup](h)
			lookup.Status = status
			h.completeRequest(lookup)
			expectedVerdict := Repeated
			if !status.Committed {
				h.commitAppend(takeRequest[*Append](h), 11)
				expectedVerdict = Committed
			}
			require.Equal(t, expectedVerdict, third.Answer.Verdict)
			require.EqualValues(t, 10, third.Answer.DecidedAt)
			require.Zero(t, h.keys.lastUsers.count)
		})
	}
}

func TestCallsThatWaitBehindRefusalsOfTheirKeyAreShed(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	submitRefusedSale := func() *Command {
		command := h.newSale(0, "show")
		command.Key, command.KeyMayBeUsed = "order", true
		h.Submit(command)
		h.flushAll()
		return command
	}
	first, second, third, fourth, resent := submitRefusedSale(), submitRefusedSale(), submitRefusedSale(), submitRefusedSale(), submitRefusedSale()
	resent.MayHaveCommitted = true
	h.time += 2 * maxQueueDelay
	h.commitAppend(takeRequest[*Append](h), 10)
	require.Equal(t, []*Command{first}, h.answered, "the wait for the first call does not count")

	h.completeRequest(takeRequest[*Lookup](h))
	h.time += 2 * maxQueueDelay
	recent := submitRefusedSale()
	h.commitAppend(takeRequest[*Append](h), 10)
	require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(fourth.Answer.Err))
	require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(resent.Answer.Err))

	for range 2 {
		h.completeRequest(takeRequest[*Lookup](h))
		h.commitAppend(takeRequest[*Append](h), 10)
	}
	for _, command := range []*Command{second, third, recent} {
		require.Equal(t, Refused, command.Answer.Verdict)
	}
	require.Zero(t, h.keys.lastUsers.count)
}

func TestCommandIsFencedOnlyByAKnownRefusal(t *testing.T) {
	for isAssumed, expected := range map[bool]dcb.Code{false: dcb.CodeFenced, true: dcb.CodeUnavailable} {
		var command Command
		command.BeginCall(dcb.NewFenceToken(1), 1, 1, 0)
		failure := dcb.NewFencedError(dcb.NewFenceToken(2), 0)
		failure.IsFenceAssumed = isAssumed
		command.Answer = Answer{Verdict: TokenOutdated, Err: failure}
		for command.RenewFenceToken(1) {
			require.Equal(t, dcb.NewFenceToken(1), command.FenceToken)
		}
		command.ConvertFencedAnswer()
		require.Equal(t, expected, dcb.GetCode(command.Answer.Err))
	}
}
