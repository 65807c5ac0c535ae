package resend

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestOnlyAFinalRefusalResolvesAnUnknownOutcome(t *testing.T) {
	for _, test := range []struct {
		refusal  dcb.Error
		expected dcb.Code
	}{
		{dcb.Error{Code: dcb.CodeConflict}, dcb.CodeConflict},
		{dcb.Error{Code: dcb.CodeLimitExceeded, Total: dcb.Total{Count: 6}}, dcb.CodeLimitExceeded},
		{dcb.Error{Code: dcb.CodeLimitExceeded, Total: dcb.Total{Count: 5, Quantity: 6}}, dcb.CodeLimitExceeded},
		{dcb.Error{Code: dcb.CodeFenced}, dcb.CodeFenced},
		{dcb.Error{Code: dcb.CodePermissionDenied}, dcb.CodeOutcomeUnknown},
	} {
		call := Call{IsAppend: true}
		require.True(t, call.RecordFailure(call.BuildUnansweredError("the stream ended")))
		require.True(t, call.RecordFailure(&dcb.Error{Code: dcb.CodeOverloaded}))
		require.False(t, call.RecordFailure(&test.refusal))
		require.Equal(t, test.expected, call.GetFinalError().Code, "refusal %+v", test.refusal)
	}
}

func TestChainedCallIsSentOnce(t *testing.T) {
	call := Call{IsAppend: true, IsChained: true}
	require.False(t, call.RecordFailure(&dcb.Error{Code: dcb.CodeOverloaded}))
}

func TestTokenIsRenewedOnlyForACallThatFollowsTheFence(t *testing.T) {
	initial, renewed := dcb.NewFenceToken(1), dcb.NewFenceToken(2)
	failure := dcb.NewFencedError(renewed, time.Second)
	earlier := Fence{Token: initial}
	for count := 1; count <= maxFencedCount; count++ {
		require.Equal(t, count < maxFencedCount, earlier.RecordFailure(failure, time.Second))
		require.Equal(t, initial, earlier.Token)
	}
	later, private := Fence{Token: initial}, Fence{Token: initial, IsNewKey: true}
	require.True(t, later.RecordFailure(failure, time.Second-1))
	require.True(t, private.RecordFailure(failure, time.Hour))
	require.Equal(t, []dcb.FenceToken{renewed, renewed}, []dcb.FenceToken{later.Token, private.Token})
	require.False(t, new(Fence).RecordFailure(failure, 0), "the caller has supplied the token")
}

func TestOnlyItsOwnClusterAcceptsThePositionInAKey(t *testing.T) {
	const clusterID = "0123456789abcdef"
	key := GenerateKey("a@b", clusterID, 17)
	position, isGenerated := ParseGeneratedKey(key, clusterID)
	require.Equal(t, []any{"a@b@01234567:17", uint64(17), true}, []any{key, position, isGenerated})
	for _, other := range []string{"order", "order@17", "order@:17", "order@0123:17", "order@01234567:", "order@01234567:99999999999999999999", GenerateKey("order", "", 17), GenerateKey("order", "f123456789abcdef", 17)} {
		position, isGenerated = ParseGeneratedKey(other, clusterID)
		require.Equal(t, []any{uint64(0), false}, []any{position, isGenerated}, other)
	}
}

func TestUnprovenFenceEndsACallInDoubtAsUnavailable(t *testing.T) {
	for _, isAssumed := range []bool{false, true} {
		call := Call{IsAppend: true, Fence: Fence{Token: dcb.NewFenceToken(1)}}
		call.RecordFailure(&dcb.Error{Code: dcb.CodeOutcomeUnknown})
		failure := dcb.NewFencedError(dcb.NewFenceToken(2), time.Second)
		failure.IsFenceAssumed = isAssumed
		for mayResend := true; mayResend; mayResend = call.Fence.RecordFailure(failure, time.Minute) {
			call.RecordFailure(failure)
		}
		require.Equal(t, map[bool]dcb.Code{false: dcb.CodeFenced, true: dcb.CodeUnavailable}[isAssumed], call.GetFinalError().Code)
	}
}

func TestExhaustedCallScopeIsNotUsedAgain(t *testing.T) {
	var ids CallIDs
	ids.SetScope(7)
	ids.SetScope(0)
	ids.current.Load().lastID.Store(math.MaxUint32 - 1)
	scope, id := ids.AllocateID()
	require.Equal(t, []any{uint64(7), uint32(math.MaxUint32)}, []any{scope, id})
	scope, _ = ids.AllocateID()
	require.Zero(t, scope)
}

func TestProvisionalRefusalSettlesAnEarlierSendOnlyIfItIsPermanent(t *testing.T) {
	for code, expected := range map[dcb.Code]dcb.Code{dcb.CodeConflict: dcb.CodeConflict, dcb.CodeLimitExceeded: dcb.CodeOutcomeUnknown} {
		call := Call{IsAppend: true, IsProvisional: true}
		call.RecordFailure(&dcb.Error{Code: dcb.CodeOutcomeUnknown})
		call.RecordFailure(&dcb.Error{Code: code})
		require.Equal(t, expected, call.GetFinalError().Code)
	}
}

func TestLongChecksMessageIsThatOfTheSixthRelease(t *testing.T) {
	require.Equal(t, "the checks of the append take longer than a Pipeline call may last; send it as a single append", LongChecksMessage)
}
