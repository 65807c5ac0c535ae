package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/resend"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// advanceLongCheck submits an append whose check gets only partial results for duration.
func (h *harness) advanceLongCheck(duration time.Duration, isPipelined bool, condition *dcb.AppendCondition) *outcome[dcb.AppendResult] {
	request, result := newRequest("", "x"), &outcome[dcb.AppendResult]{}
	request.Condition = condition
	request.Limits = []dcb.Limit{{Item: dcb.QueryItem{Tags: []string{"x"}}}}
	h.backend.SubmitAppends([]backend.AppendCall{{Request: request, Done: result.recordResult, IsPipelined: isPipelined}})
	h.gateway.Flush()
	for range duration / time.Second {
		h.acknowledgePrepares("a", "b", "c")
		h.answerLookups(func(lookup protocol.Lookup) protocol.LookupResult {
			return protocol.LookupResult{Status: protocol.LookupPartial, Covered: lookup.After + 1}
		})
		h.advanceTime(time.Second)
	}
	return result
}

func TestAppendIsNotRefusedWhileItsChecksAdvance(t *testing.T) {
	h := newHarness(t)
	result := h.advanceLongCheck(30*time.Second, false, nil)
	require.NoError(t, result.err)
	h.advanceTime(2 * replicaTimeout)
	require.Equal(t, dcb.CodeUnavailable, dcb.GetCode(result.err))
}

func TestPipelinedAppendWithLongChecksIsAnsweredBeforeItsClientGivesUp(t *testing.T) {
	require.ErrorContains(t, newHarness(t).advanceLongCheck(19*time.Second, true, nil).err, resend.LongChecksMessage)
}

// A chain is valid on one stream only, so no client can repeat its member as a single append. See journal/bug-long-checks-are-refused.md.
func TestChainMemberIsNotRefusedWhileItsChecksAdvance(t *testing.T) {
	condition := newConditionalRequest("x", initialHead).Condition
	condition.Chain = &dcb.ChainLink{ID: 1, Index: 1}
	knownbug.Expect(t, resend.LongChecksMessage, newHarness(t).advanceLongCheck(30*time.Second, true, condition).err)
}
