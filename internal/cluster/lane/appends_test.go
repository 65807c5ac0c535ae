package lane

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

func TestAppendWithoutQuorumIsRefusedAndFenced(t *testing.T) {
	h := newHarness(t)
	result := h.submitAppend(newRequest("", "x"))
	h.acknowledgePrepares("b")
	h.advanceTime(replicaTimeout + 2*heartbeatInterval)

	require.Equal(t, dcb.CodeUnavailable, dcb.GetCode(result.err))
	require.ErrorContains(t, result.err, "partition 0")
	batches := machinetest.TakeMessages[*protocol.CommitBatch](h.env)
	for _, batch := range batches {
		require.Empty(t, batch.Message.Requests)
	}
	require.Equal(t, uint64(3), batches[len(batches)-1].Message.Watermark)
	require.Empty(t, h.lane.preparer.deliveries)
	require.Zero(t, h.lane.intake.unfinishedCount)
}

func TestUnansweredCommitRequestIsUnknown(t *testing.T) {
	h := newHarness(t)
	result := h.submitAppend(newRequest("", "x"))
	h.acknowledgePrepares("a", "b")
	h.advanceTime(verdictTimeout + sweepInterval)
	require.ErrorContains(t, result.err, string(dcb.CodeOutcomeUnknown))
}

func TestExpiredLeaseNeverBecomesDefiniteRefusal(t *testing.T) {
	h := newHarness(t)
	result := h.submitAppend(newRequest("", "x"))
	h.acknowledgePrepares("a", "b")
	h.deliverMessage("a", &protocol.LeaseExpired{Lease: firstLease})
	h.grantLease(firstLease + 1)
	h.answerPrepares(protocol.PrepareOverloaded, "a", "b", "c")
	require.ErrorContains(t, result.err, string(dcb.CodeOutcomeUnknown))
}

func TestExpiredLeaseIsResolvedByGeneratedKey(t *testing.T) {
	h := newHarness(t)
	result := h.submitAppend(newRequest("", "x"))
	h.acknowledgePrepares("a", "b")
	original := h.takeCommitBatch().Requests[0]
	h.deliverMessage("a", &protocol.VerdictBatch{Lease: firstLease, Head: 1500})
	h.deliverMessage("a", &protocol.LeaseExpired{Lease: firstLease})
	h.grantLease(firstLease + 1)
	h.acknowledgePrepares("a", "b")

	batch := h.takeCommitBatch()
	require.Equal(t, original.Key, batch.Requests[0].Key)
	require.Equal(t, original.KeyChecked, batch.Requests[0].KeyChecked)
	h.decideBatch(batch, protocol.Verdict{Code: protocol.VerdictDuplicate, Position: 1001})
	h.answerIntactKey(1001)
	require.Equal(t, dcb.AppendResult{FirstPosition: 1001, LastPosition: 1001}, result.result)
}

func TestBatchIsResentUnchangedToNewLeader(t *testing.T) {
	h := newHarness(t)
	h.submitAppend(newRequest("", "x"))
	h.acknowledgePrepares("a", "b")
	original := h.takeCommitBatch()
	h.advanceTime(leaderTimeout)
	probes := machinetest.TakeMessages[*protocol.HeadRequest](h.env)
	require.Len(t, probes, 3)

	h.deliverMessage("c", &protocol.HeadReply{ID: probes[0].Message.ID, Head: initialHead})
	resent := h.takeCommitBatches()
	require.Len(t, resent, 1)
	require.Equal(t, protocol.NodeID("c"), resent[0].To.Node)
	require.Equal(t, original.CommitBatch, resent[0].Message)
}

func newChainMember(key string, index uint64, dependsOn ...uint64) *dcb.AppendRequest {
	request := newConditionalRequest("hot", initialHead)
	request.IdempotencyKey = key
	request.Condition.Chain = &dcb.ChainLink{ID: 5, Index: index, DependsOn: dependsOn, SeenCounts: []uint64{index - 1}}
	return request
}

func TestChainMembersAreSubmittedAndRetriedInOrder(t *testing.T) {
	h := newHarness(t)
	h.submitAppend(newChainMember("needs a lookup", 1))
	second := h.submitAppend(newChainMember("", 2, 1))
	h.acknowledgePrepares("a", "b")
	require.Empty(t, h.takeCommitBatches())
	h.answerChecks(initialHead)
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictRetry}, protocol.Verdict{Code: protocol.VerdictDependencyFailed})

	batch := h.takeCommitBatch()
	require.Equal(t, []uint64{batch.Requests[0].Sequence}, batch.Requests[1].DependsOn)
	h.decideBatch(batch, protocol.Verdict{Code: protocol.VerdictGuardFailed, Position: 1001}, protocol.Verdict{Code: protocol.VerdictDependencyFailed})
	require.Equal(t, dcb.CodeDependencyFailed, dcb.GetCode(second.err))
}

func TestRetryDoesNotSpreadToLaterChainMembers(t *testing.T) {
	h := newHarness(t)
	submitMember := func(index uint64, dependsOn ...uint64) {
		h.submitAppend(newChainMember("", index, dependsOn...))
		h.acknowledgePrepares("a", "b")
	}
	submitMember(1)
	first := h.takeCommitBatch()
	submitMember(2, 1)
	second := h.takeCommitBatch()
	h.decideBatch(first, protocol.Verdict{Code: protocol.VerdictRetry})
	h.takeCommitBatch()

	submitMember(3, 2)
	require.Empty(t, h.takeCommitBatches(), "the outstanding request of member 2 cannot commit")
	h.decideBatch(second, protocol.Verdict{Code: protocol.VerdictDependencyFailed})
	require.Len(t, h.takeCommitBatch().Requests, 2)
	submitMember(4, 3)
	require.Len(t, h.takeCommitBatch().Requests, 1)
}

func TestUnknownDependencyIsNeverWritten(t *testing.T) {
	h := newHarness(t)
	result := h.submitAppend(newChainMember("", 8, 7))
	require.Zero(t, h.acknowledgePrepares())
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictDependencyFailed})
	require.Equal(t, dcb.CodeDependencyFailed, dcb.GetCode(result.err))
}

func TestOnlyARecentlyCreatedKeySkipsItsLookup(t *testing.T) {
	for createdAfter, expectedLookupCount := range map[uint64]int{0: 1, 1: 1, initialHead: 0} {
		h := newHarness(t)
		h.submitAppend(newRequest(h.generateKey(createdAfter), "x"))
		require.Equal(t, expectedLookupCount, h.answerChecks(initialHead), "position %d", createdAfter)
	}
}

func TestImpliedItemNeedsNoLookup(t *testing.T) {
	for name, test := range map[string]struct {
		widerTypes            []string
		widerAfter, seenCount uint64
		expectedLookupCount   int
	}{
		"implied":                {expectedLookupCount: 1},
		"wider item starts late": {widerAfter: 1, expectedLookupCount: 2},
		"wider item saw events":  {seenCount: 1, expectedLookupCount: 2},
		"fewer types":            {widerTypes: []string{"T"}, expectedLookupCount: 2},
	} {
		h := newHarness(t)
		request := newRequest("", "x")
		request.Condition = &dcb.AppendCondition{
			FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Types: test.widerTypes, Tags: []string{"x"}}, {Tags: []string{"y", "x"}}}},
			ItemAfter:         []uint64{test.widerAfter, 0},
			Chain:             &dcb.ChainLink{ID: 1, Index: 1, SeenCounts: []uint64{test.seenCount, 0}},
		}
		h.submitAppend(request)
		require.Equal(t, test.expectedLookupCount, h.answerChecks(initialHead), name)
	}
}

func (h *harness) submitReceivedAppend(request *dcb.AppendRequest, receivedAt time.Time) (*outcome[dcb.AppendResult], decodedBatch) {
	result := &outcome[dcb.AppendResult]{}
	h.backend.SubmitAppends([]backend.AppendCall{{Request: request, Done: result.recordResult, ReceivedAt: receivedAt}})
	h.flushLane()
	h.acknowledgePrepares("a", "b")
	h.answerChecks(initialHead)
	return result, h.takeCommitBatch()
}

func (h *harness) learnToken(logIndex uint64) dcb.FenceToken {
	h.env.Time += time.Microsecond
	h.deliverMessage("a", &protocol.VerdictBatch{Lease: firstLease, Head: initialHead, LogIndex: logIndex})
	h.env.Time += time.Microsecond
	return dcb.FenceToken{Position: initialHead, LogIndex: logIndex}
}

func TestEveryAppendWithACallersKeyHasAToken(t *testing.T) {
	h := newHarness(t)
	token := h.learnToken(5)
	member, newKey := newConditionalRequest("x", initialHead), newRequest(h.generateKey(initialHead), "x")
	member.IdempotencyKey, member.Condition.Chain, member.CallID, newKey.IsNewKey = "key", &dcb.ChainLink{ID: 1, Index: 1}, 7, true
	for _, request := range []*dcb.AppendRequest{member, newKey} {
		_, batch := h.submitReceivedAppend(request, time.Time{})
		require.Equal(t, token, batch.Requests[0].FenceToken)
		require.Zero(t, batch.Requests[0].CallID, "a fence with the caller's ID must stop the append")
	}
}

func TestQueuedAppendBeginsWhenItsNodeReceivedIt(t *testing.T) {
	for fenceAge, expected := range map[time.Duration]dcb.Code{time.Second / 2: dcb.CodeFenced, 2 * time.Second: ""} {
		h := newHarness(t)
		token, receivedAt := h.learnToken(5), h.env.WallTime()
		h.advanceTime(time.Second)
		h.learnToken(9)
		result, batch := h.submitReceivedAppend(newRequest("key", "x"), receivedAt)
		require.Equal(t, token, batch.Requests[0].FenceToken)
		for !result.isDone() {
			verdict := protocol.Verdict{Code: protocol.VerdictKeyFenced, Position: initialHead, LogIndex: 9, FenceAge: fenceAge}
			if batch.Requests[0].FenceToken != token {
				verdict = protocol.Verdict{Position: initialHead + 1}
			}
			if h.decideBatch(batch, verdict); !result.isDone() {
				h.acknowledgePrepares("a", "b")
				batch = h.takeCommitBatch()
			}
		}
		require.Equal(t, expected, dcb.GetCode(result.err))
	}
}

func TestAppendThatIsOlderThanTheTokenHistoryGetsTheFirstToken(t *testing.T) {
	h := newHarness(t)
	receivedAt := h.env.WallTime()
	for index := range uint64(2*minTokenCount + 1) {
		h.learnToken(2 + index)
	}
	_, batch := h.submitReceivedAppend(newRequest("key", "x"), receivedAt)
	require.Equal(t, dcb.NewFenceToken(0), batch.Requests[0].FenceToken)
}

func TestVerdictsReachTheOtherRowsOfABatchAfterOneHasTimedOut(t *testing.T) {
	h := newHarness(t)
	expired := h.submitAppend(newChainMember("", 1))
	h.env.Time += replicaTimeout / 2
	waiting := h.submitAppend(newChainMember("", 2, 1))
	prepares := h.takePrepares()
	for _, sent := range slices.Backward(prepares) {
		h.answerPrepare(sent, protocol.PrepareStored)
	}
	batch := h.takeCommitBatch()
	h.advanceTime(verdictTimeout - replicaTimeout/2 + sweepInterval)
	require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(expired.err))
	h.decideBatch(batch, protocol.Verdict{Position: initialHead + 1}, protocol.Verdict{Position: initialHead + 2})
	require.EqualValues(t, initialHead+2, waiting.result.FirstPosition)
}

func TestKeyTakesPrecedenceOverConflictFoundByPartition(t *testing.T) {
	h := newHarness(t)
	request := newConditionalRequest("x", 0)
	request.IdempotencyKey, request.IsNewKey = h.generateKey(0), true
	result := h.submitAppend(request)
	h.answerChecks(900, protocol.TotalResult{Position: 850, Total: format.Total{Count: 1}})
	batch := h.takeCommitBatch()
	require.Empty(t, batch.Requests[0].Partitions, "the refusal needs no quorum")
	require.EqualValues(t, 900, batch.Requests[0].KeyChecked)
	h.decideBatch(batch, protocol.Verdict{Code: protocol.VerdictDuplicate, Position: 950})
	require.Equal(t, dcb.AppendResult{FirstPosition: 950, LastPosition: 950, Duplicate: true}, result.result)
}

func TestRecheckContinuesWithoutRewriting(t *testing.T) {
	h := newHarness(t)
	h.submitAppend(newConditionalRequest("x", 0))
	h.answerChecks(initialHead)
	h.acknowledgePrepares("a", "b")
	h.deliverMessage("a", &protocol.VerdictBatch{
		Lease: firstLease, Number: h.takeCommitBatch().Number, Head: 9000, WindowStart: 5000, Verdicts: protocol.ListVerdicts(protocol.Verdict{Code: protocol.VerdictRetry}),
	})
	require.Zero(t, h.acknowledgePrepares())
	require.Equal(t, 1, h.fillChecks(9000, func(request *protocol.EpochRequest, _ *protocol.EpochReply) {
		require.EqualValues(t, initialHead, request.Totals[0].After)
		require.GreaterOrEqual(t, request.MinApplied, uint64(5000))
	}))
	require.EqualValues(t, 9000, h.takeCommitBatch().Requests[0].Guards[0].Checked)
}

func TestChainsOfOneTokenLeaveCapacityForAnother(t *testing.T) {
	h := newHarness(t)
	startChain := func(token, id uint64) *dcb.Error {
		b := entry{lane: h.lane}.openBatch(backend.BatchSource{Caller: backend.Caller{ID: token}})
		r := b.addRow(backend.BatchedCall{})
		b.addMember(r, &dcb.ChainLink{ID: id, Index: 1})
		r.member.row = r
		defer h.lane.chains.leaveChain(r.member)
		return h.lane.chains.joinChain(r.member)
	}
	for id := range uint64(maxChainCount) {
		require.Nil(t, startChain(1, id+1))
	}
	require.Equal(t, dcb.CodeOverloaded, startChain(1, maxChainCount+1).Code)
	require.Nil(t, startChain(2, 1))
	h.advanceTime(2 * chainIdleTimeout)
	require.Nil(t, startChain(1, maxChainCount+1))
}

func TestChainsShareABoundedNumberOfSlots(t *testing.T) {
	l := newHarness(t).lane
	commitMember := func(link dcb.ChainLink) *member {
		b := entry{lane: l}.openBatch(backend.BatchSource{})
		r := b.addRow(backend.BatchedCall{})
		b.addMember(r, &link)
		r.member.row, r.member.lastPosition = r, 1
		require.Nil(t, l.chains.joinChain(r.member))
		l.chains.leaveChain(r.member)
		return r.member
	}
	for id := uint64(1); id <= 2*maxChainSlotCount/dcb.MaxChainDistance+1; id++ {
		for index := uint64(maxChainGap); index <= dcb.MaxChainDistance; index += maxChainGap {
			commitMember(dcb.ChainLink{ID: id, Index: index})
		}
		slotCount := 0
		for _, c := range l.chains.chains {
			slotCount += len(c.slots)
		}
		require.LessOrEqual(t, slotCount, maxChainSlotCount)
	}
	for dependency, isForgotten := range map[uint64]bool{maxChainGap: true, dcb.MaxChainDistance - maxChainGap: false} {
		m := commitMember(dcb.ChainLink{ID: 1, Index: dcb.MaxChainDistance + 1, DependsOn: []uint64{dependency}})
		require.Equal(t, isForgotten, m.hasFailedDependency, "dependency %d", dependency)
	}
}

func TestRestoreStreamsHaveSeparateChains(t *testing.T) {
	h := newHarness(t)
	for _, link := range []dcb.ChainLink{{ID: 1, Index: 1}, {ID: 2, Index: 1}, {ID: 2, Index: 2, DependsOn: []uint64{1}}} {
		submit, err := entry{lane: h.lane, post: func(func()) {}}.PrepareRestores(t.Context(), []backend.RestoreRequest{{Append: *newRequest("", "x"), Link: link}}, nil)
		require.NoError(t, err)
		submit()
	}
	h.flushLane()
	h.acknowledgePrepares("a", "b")
	requests := h.takeCommitRequests()
	require.Equal(t, []uint64{requests[1].Sequence}, requests[2].DependsOn)
}
