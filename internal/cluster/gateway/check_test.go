package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestRetryWithPositionMovesGuardsToPartitions(t *testing.T) {
	t.Run("one tag", func(t *testing.T) { requireGuardMovesToPartition(t, "y") })
	t.Run("two tags", func(t *testing.T) { requireGuardMovesToPartition(t, "x", "y") })
}

func requireGuardMovesToPartition(t *testing.T, tags ...string) {
	h := newHarness(t)
	request := newRequest("", "x")
	request.Events = append(request.Events, dcb.Event{Type: "T", Tags: []string{"y", "x"}, Quantity: new(int64(5))})
	request.Limits = []dcb.Limit{{Item: dcb.QueryItem{Tags: tags}, After: initialHead - 1, MaxCount: new(uint64(9))}}
	h.submitAppend(request)
	h.acknowledgePrepares("a", "b")
	batch := h.takeCommitBatch()
	require.Equal(t, protocol.NewTotal(5), batch.Requests[0].Guards[0].Base, "the append's own matching event")

	h.decideBatch(batch, protocol.Verdict{Code: protocol.VerdictRetry, Position: initialHead})
	require.Equal(t, 1, h.answerLookups(func(lookup protocol.Lookup) protocol.LookupResult {
		return protocol.LookupResult{Covered: lookup.MinApplied, Total: protocol.NewTotal(2)}
	}))
	guard := h.takeCommitBatch().Requests[0].Guards[0]
	require.Equal(t, protocol.Total{Count: 2, QuantityLow: 7}, guard.Base)
	require.Equal(t, uint64(initialHead), guard.Checked)
}

func TestEqualLimitsOfAnEpochShareAScan(t *testing.T) {
	requireSharedScan(t, protocol.Total{Count: 3, QuantityLow: 6}, func(uint64) *dcb.AppendRequest {
		request := newRequest("", "x")
		request.Limits = []dcb.Limit{{Item: dcb.QueryItem{Tags: []string{"x"}}, MaxCount: new(uint64(99))}}
		return request
	})
}

func TestChainMembersWithEqualPositionsShareAScan(t *testing.T) {
	requireSharedScan(t, protocol.Total{Count: 2, QuantityLow: 5}, func(index uint64) *dcb.AppendRequest {
		request := newConditionalRequest("x", 0)
		request.Condition.Chain = &dcb.ChainLink{ID: 1, Index: index + 1, SeenCounts: []uint64{index + 2}}
		return request
	})
}

func requireSharedScan(t *testing.T, expected protocol.Total, buildRequest func(index uint64) *dcb.AppendRequest) {
	h := newHarness(t)
	calls := make([]backend.AppendCall, 5)
	for index := range calls {
		calls[index] = backend.AppendCall{Request: buildRequest(uint64(index)), Done: func(dcb.AppendResult, error) {}}
	}
	h.backend.SubmitAppends(calls)
	h.gateway.Flush()
	h.acknowledgePrepares("a", "b")
	for _, result := range []protocol.LookupResult{
		{Status: protocol.LookupPartial, Covered: 1, Total: protocol.NewTotal(2)},
		{Covered: initialHead, Total: protocol.NewTotal(3)},
	} {
		require.Equal(t, 2, h.answerLookups(func(protocol.Lookup) protocol.LookupResult { return result }))
	}
	var requests []protocol.CommitRequest
	for _, sent := range h.takeCommitBatches() {
		requests = append(requests, sent.Message.Requests.Decode()...)
	}
	require.Len(t, requests, len(calls))
	for _, request := range requests {
		require.Equal(t, expected, request.Guards[0].Base)
		require.Equal(t, uint64(initialHead), request.Guards[0].Checked)
	}
}

func TestEqualConditionsOfAnEpochShareAScan(t *testing.T) {
	items := map[string]dcb.QueryItem{"tag": {Tags: []string{"x"}}, "two tags": {Tags: []string{"x", "y"}}, "type": {Types: []string{"Priced"}}}
	for name, item := range items {
		for _, conflictPosition := range []uint64{0, 7} {
			t.Run(fmt.Sprint(name, ",", conflictPosition), func(t *testing.T) {
				h := newHarness(t)
				h.gateway.windowStart = initialHead
				calls, outcomes := make([]backend.AppendCall, 5), make([]outcome[dcb.AppendResult], 5)
				for index := range calls {
					calls[index] = backend.AppendCall{Request: newConditionalRequest("z", 3), Done: outcomes[index].recordResult}
					calls[index].Request.Condition.FailIfEventsMatch.Items[0] = item
				}
				h.backend.SubmitAppends(calls)
				h.gateway.Flush()
				h.acknowledgePrepares("a", "b")
				require.Equal(t, 2, h.answerLookups(func(lookup protocol.Lookup) protocol.LookupResult {
					require.EqualValues(t, 1, lookup.MaxEvents)
					if conflictPosition == 0 {
						return protocol.LookupResult{Covered: initialHead}
					}
					return protocol.LookupResult{Status: protocol.LookupPartial, Covered: conflictPosition, Position: conflictPosition, Total: protocol.NewTotal(1)}
				}))
				for _, sent := range h.takeCommitBatches() {
					batch := decodeBatch(sent.Message)
					require.EqualValues(t, initialHead, batch.Requests[len(batch.Requests)-1].Guards[0].Checked)
					h.decideBatch(batch, slices.Repeat([]protocol.Verdict{{Position: initialHead + 1}}, len(batch.Requests))...)
				}
				for _, answered := range outcomes {
					if require.True(t, answered.done); conflictPosition != 0 {
						requireConflict(t, answered.err, conflictPosition)
					} else {
						require.NoError(t, answered.err)
					}
				}
			})
		}
	}
}
