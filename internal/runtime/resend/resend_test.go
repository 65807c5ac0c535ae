package resend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestOnlyAPermanentRefusalResolvesAnUnknownOutcome(t *testing.T) {
	getLimits := func() []dcb.Limit { return []dcb.Limit{{MaxCount: new(uint64(5)), MaxQuantity: new(int64(5))}} }
	for _, test := range []struct {
		refusal  dcb.Error
		expected dcb.Code
	}{
		{dcb.Error{Code: dcb.CodeConflict}, dcb.CodeConflict},
		{dcb.Error{Code: dcb.CodeLimitExceeded, Total: dcb.Total{Count: 6}}, dcb.CodeLimitExceeded},
		{dcb.Error{Code: dcb.CodeLimitExceeded, Total: dcb.Total{Count: 5, Quantity: 6}}, dcb.CodeOutcomeUnknown},
		{dcb.Error{Code: dcb.CodeFenced}, dcb.CodeOutcomeUnknown},
	} {
		call := Call{IsAppend: true}
		require.True(t, call.RecordFailure(call.BuildUnansweredError("the stream ended")))
		require.True(t, call.RecordFailure(&dcb.Error{Code: dcb.CodeOverloaded}))
		require.False(t, call.RecordFailure(&test.refusal))
		require.Equal(t, test.expected, call.GetFinalError(getLimits).Code, "refusal %+v", test.refusal)
	}
}

func TestChainedCallIsSentOnce(t *testing.T) {
	call := Call{IsAppend: true, IsChained: true}
	require.False(t, call.RecordFailure(&dcb.Error{Code: dcb.CodeOverloaded}))
}
