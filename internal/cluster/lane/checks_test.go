package lane

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/contract/resend"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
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
	require.Equal(t, 1, h.answerChecks(initialHead, protocol.TotalResult{Total: format.Total(protocol.NewTotal(2))}))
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

// advanceLongCheck submits an append whose check gets only partial results for duration.
func (h *harness) advanceLongCheck(duration time.Duration, isPipelined bool, condition *dcb.AppendCondition) *outcome[dcb.AppendResult] {
	request, result := newRequest("", "x"), &outcome[dcb.AppendResult]{}
	request.Condition = condition
	request.Limits = []dcb.Limit{{Item: dcb.QueryItem{Tags: []string{"x"}}}}
	h.backend.SubmitAppends([]backend.AppendCall{{Request: request, Done: result.recordResult, IsPipelined: isPipelined}})
	h.flushLane()
	for range duration / time.Second {
		h.acknowledgePrepares("a", "b", "c")
		h.fillChecks(initialHead, func(request *protocol.EpochRequest, reply *protocol.EpochReply) {
			reply.Totals[0] = protocol.TotalResult{Resume: request.Totals[0].After + 1, Total: format.Total{Count: 1}}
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

func TestOnlyLimitsCountTheMatchingEventsOfTheirOwnAppend(t *testing.T) {
	names := rapid.SampledFrom([]string{"a", "b", "c"})
	quantities := rapid.SampledFrom([]int64{1, 2, 0, -3, math.MaxInt64, math.MinInt64})
	rapid.Check(t, func(property *rapid.T) {
		item := dcb.QueryItem{Types: rapid.SliceOfN(names, 0, 2).Draw(property, "itemTypes")}
		item.Tags = rapid.SliceOfN(names, max(0, 1-len(item.Types)), 3).Draw(property, "itemTags")
		request := &dcb.AppendRequest{
			Condition: &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{item}}, After: initialHead},
			Limits:    []dcb.Limit{{Item: item, After: initialHead, MaxCount: new(uint64(math.MaxUint32))}},
		}
		var expected protocol.Total
		for range rapid.IntRange(1, 6).Draw(property, "eventCount") {
			event := dcb.Event{
				Type: names.Draw(property, "type"), Tags: rapid.SliceOfN(names, 0, 5).Draw(property, "tags"),
				Quantity: rapid.Ptr(quantities, true).Draw(property, "quantity"),
			}
			request.Events = append(request.Events, event)
			if item.Matches(&event) {
				expected = expected.Add(protocol.NewTotal(event.GetQuantity()))
			}
		}
		h := newHarness(t)
		h.submitAppend(request)
		h.acknowledgePrepares("a", "b")
		guards := h.takeCommitBatch().Requests[0].Guards
		require.Zero(property, guards[0].Base, "the condition")
		require.Equal(property, expected, guards[1].Base, "the limit")
	})
}

func requireSharedScan(t *testing.T, expected protocol.Total, buildRequest func(index uint64) *dcb.AppendRequest) {
	const appendCount = 5
	h := newHarness(t)
	for index := range uint64(appendCount) {
		h.backend.SubmitAppends([]backend.AppendCall{{Request: buildRequest(index), Done: func(dcb.AppendResult, error) {}}})
	}
	h.flushLane()
	h.acknowledgePrepares("a", "b")
	for _, result := range []protocol.TotalResult{{Resume: 1, Total: format.Total(protocol.NewTotal(2))}, {Total: format.Total(protocol.NewTotal(3))}} {
		require.Empty(t, h.takeCommitBatches())
		require.Equal(t, 1, h.answerChecks(initialHead, result))
	}
	requests := h.takeCommitRequests()
	require.Len(t, requests, appendCount)
	for _, request := range requests {
		require.Equal(t, expected, request.Guards[0].Base)
		require.EqualValues(t, initialHead, request.Guards[0].Checked)
	}
}

func TestEqualConditionsOfAnEpochShareAScanThatEndsAtAMatch(t *testing.T) {
	items := map[string]dcb.QueryItem{"tag": {Tags: []string{"x"}}, "two tags": {Tags: []string{"x", "y"}}, "type": {Types: []string{"Priced"}}}
	for name, item := range items {
		for _, conflictPosition := range []uint64{0, 7} {
			t.Run(fmt.Sprint(name, ",", conflictPosition), func(t *testing.T) {
				h, outcomes := newHarness(t), make([]outcome[dcb.AppendResult], 5)
				for index := range outcomes {
					request := newConditionalRequest("z", 3)
					request.Condition.FailIfEventsMatch.Items[0] = item
					h.backend.SubmitAppends([]backend.AppendCall{{Request: request, Done: outcomes[index].recordResult}})
				}
				h.flushLane()
				h.acknowledgePrepares("a", "b")
				result, verdict := protocol.TotalResult{}, protocol.Verdict{Position: initialHead + 1}
				if conflictPosition != 0 {
					result, verdict = protocol.TotalResult{Resume: conflictPosition, Position: conflictPosition, Total: format.Total{Count: 1}}, protocol.Verdict{Code: protocol.VerdictGuardFailed}
				}
				require.Equal(t, 1, h.answerChecks(initialHead, result))
				require.LessOrEqual(t, h.answerChecks(initialHead, protocol.TotalResult{Resume: conflictPosition + 1}), 1)
				batch := h.takeCommitBatch()
				require.EqualValues(t, initialHead, batch.Requests[len(outcomes)-1].Guards[0].Checked)
				h.decideBatch(batch, slices.Repeat([]protocol.Verdict{verdict}, len(outcomes))...)
				for _, answered := range outcomes {
					if require.True(t, answered.isDone()); conflictPosition != 0 {
						requireConflict(t, answered.err, conflictPosition)
					} else {
						require.NoError(t, answered.err)
					}
				}
			})
		}
	}
}

func TestLongCheckHoldsNoWatermarkAndCommitsInANewAttempt(t *testing.T) {
	h := newHarness(t)
	result := h.advanceLongCheck(4*time.Second, false, nil)
	heartbeats := machinetest.TakeMessages[*protocol.CommitBatch](h.env)
	require.EqualValues(t, 3, heartbeats[len(heartbeats)-1].Message.Watermark)
	h.answerChecks(initialHead)
	require.Empty(t, h.takeCommitBatches(), "the first acknowledgments are for a fenced sequence")
	require.Equal(t, 3, h.acknowledgePrepares("a", "b"))
	batch := h.takeCommitBatch()
	require.EqualValues(t, 3, batch.Requests[0].Sequence)
	require.EqualValues(t, 5, batch.Requests[0].Guards[0].Base.Count, "its own event and four partial results")
	h.decideBatch(batch, protocol.Verdict{Position: initialHead + 1})
	require.EqualValues(t, initialHead+1, result.result.FirstPosition)
}

func TestRepeatedLongCheckEndsUnlessItGainsOnTheHead(t *testing.T) {
	const backlog = 1000
	for growthPerSecond, isRefused := range map[uint64]bool{backlog / 20: false, backlog / 2: true} {
		h := newHarness(t)
		result := h.advanceLongCheck(4*time.Second, false, nil)
		h.answerChecks(initialHead)
		h.acknowledgePrepares("a", "b")
		batch, head := h.takeCommitBatch(), uint64(initialHead+backlog)
		h.decideBatch(batch, protocol.Verdict{Code: protocol.VerdictRetry, Position: head})
		for range 10 {
			h.acknowledgePrepares("a", "b", "c")
			h.fillChecks(initialHead+backlog, func(request *protocol.EpochRequest, reply *protocol.EpochReply) {
				reply.Totals[0] = protocol.TotalResult{Resume: request.Totals[0].After + 1}
			})
			h.advanceTime(time.Second)
			head += growthPerSecond
			h.deliverMessage("a", &protocol.VerdictBatch{Lease: batch.Lease, Head: head})
		}
		if require.Equal(t, isRefused, result.isDone(), result.err); isRefused {
			require.Equal(t, dcb.CodeUnavailable, dcb.GetCode(result.err))
			require.ErrorContains(t, result.err, "other appends add events faster")
		}
	}
}

func TestCheckReadsAStoredResultOnlyAtAFreshHead(t *testing.T) {
	h, result := newHarness(t), &outcome[dcb.CheckResult]{}
	h.backend.SubmitChecks([]backend.CheckCall{{Request: &dcb.CheckRequest{IdempotencyKey: "key"}, Done: result.recordResult}})
	h.flushLane()
	require.Equal(t, 1, h.fillChecks(initialHead, func(_ *protocol.EpochRequest, reply *protocol.EpochReply) {
		reply.UsedKeys = []protocol.UsedKey{{Position: 5}}
	}))
	require.Empty(t, machinetest.TakeMessages[*protocol.EventRequest](h.env))
	h.answerHeads(initialHead + 7)
	requests := machinetest.TakeMessages[*protocol.EventRequest](h.env)
	require.Len(t, requests, 1)
	require.EqualValues(t, initialHead+7, requests[0].Message.MinApplied)
}
