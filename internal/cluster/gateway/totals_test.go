package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestKnownTotalReplacesOnlyAnEqualLookupInsideTheWindow(t *testing.T) {
	h := newHarness(t)
	const covered = initialHead - 10
	submitLimit := func(tag string, after uint64) (lookupCount int) {
		request := newRequest("", "other")
		request.Limits = []dcb.Limit{{Item: dcb.QueryItem{Tags: []string{tag}}, After: after, MaxCount: new(uint64(100))}}
		h.submitAppend(request)
		lookupCount = h.answerLookups(func(protocol.Lookup) protocol.LookupResult {
			return protocol.LookupResult{Covered: covered, Total: protocol.NewTotal(7)}
		})
		h.acknowledgePrepares("a", "b")
		guard := h.takeCommitBatch().Requests[0].Guards[0]
		require.Equal(t, protocol.NewTotal(7), guard.Base)
		require.EqualValues(t, covered, guard.Checked)
		return lookupCount
	}
	require.Equal(t, 1, submitLimit("x", 0))
	require.Equal(t, 0, submitLimit("x", 0))
	require.Equal(t, 1, submitLimit("y", 0))
	require.Equal(t, 1, submitLimit("x", 5))
	h.gateway.windowStart = covered + 1
	require.Equal(t, 1, submitLimit("x", 5))
}
