package decide

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// A worker reports a duplicate only for this verdict.
func TestKeyWithoutAReceiptIsAnsweredAsRepeated(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	command := h.submitSale(unlimited, "show")
	answerAsDuplicate := func() {
		member := takeRequest[*Append](h)
		member.Result = dcb.AppendResult{FirstPosition: 11, LastPosition: 11, Duplicate: true}
		h.completeRequest(member)
	}
	answerAsDuplicate()
	lookup := takeRequest[*Lookup](h)
	lookup.Status = dcb.KeyStatus{Committed: true, FirstPosition: 11, LastPosition: 11}
	h.completeRequest(lookup)
	h.answerRead(10)
	answerAsDuplicate()
	require.Equal(t, Answer{Verdict: Repeated, Result: 1, EncodedResult: []byte{}, DecidedAt: 10, EventCount: 1, ExecutionCount: 2}, command.Answer)
}

// mismatchedCapacity marks a sale that only its origin can run.
const mismatchedCapacity = -1

func TestMismatchedReplayDoesNotCountAsOtherEvents(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	command := h.newSale(mismatchedCapacity, "show")
	command.KeyMayBeUsed, command.MayHaveCommitted = true, true
	h.Submit(command)
	h.flushAll()
	lookup := takeRequest[*Lookup](h)
	lookup.Status = dcb.KeyStatus{Committed: true, FirstPosition: 11, LastPosition: 11}
	h.completeRequest(lookup)
	h.answerRead(10)
	require.Equal(t, Failed, command.Answer.Verdict)
	require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(command.Answer.Err))
	require.IsNotType(t, &dcb.Error{}, command.Answer.Err, "the router returns a command with a wrapped error to its origin")
}
