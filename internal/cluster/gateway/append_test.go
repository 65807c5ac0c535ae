package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

func findNothing(protocol.Lookup) protocol.LookupResult {
	return protocol.LookupResult{Covered: initialHead}
}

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
	require.Empty(t, h.gateway.prepares.batches)
	require.Zero(t, h.gateway.operationCount)
}

func TestUnansweredCommitRequestIsUnknown(t *testing.T) {
	h := newHarness(t)
	result := h.submitAppend(newRequest("", "x"))
	h.acknowledgePrepares("a", "b")
	h.advanceTime(verdictTimeout + sweepInterval)
	require.ErrorContains(t, result.err, string(dcb.CodeOutcomeUnknown))
}

func TestRestartedReplicaVoidsOnlyItsOwnAcknowledgment(t *testing.T) {
	h := newHarness(t)
	result := h.submitAppend(newRequest("", "x"))
	h.acknowledgePrepares("a", "b")
	batch := h.takeCommitBatch()

	changed := *h.clusterMap
	changed.Version, changed.Nodes = 9, append([]protocol.Node(nil), changed.Nodes...)
	changed.Nodes[1].Incarnation = 9
	h.clusterMap = &changed
	h.decideBatch(batch, protocol.Verdict{Code: protocol.VerdictRetry})
	require.Empty(t, h.takeCommitBatches())
	require.Equal(t, 1, h.acknowledgePrepares("b"), "a has acknowledged, and c still has the record queued")

	batch = h.takeCommitBatch()
	require.Equal(t, uint64(9), batch.MapVersion)
	h.decideBatch(batch, protocol.Verdict{Position: 1001})
	require.Equal(t, uint64(1001), result.result.FirstPosition)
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

// A batch waits for the end of its epoch, and a pause of the process can outlast the timeout of its oldest append.
func TestBatchIsSentAfterOneOfItsAppendsHasTimedOut(t *testing.T) {
	h := newHarness(t)
	g := h.gateway
	expired, waiting := h.submitAppend(newRequest("", "x")), h.submitAppend(newRequest("", "y"))
	for serial := g.appends.start; serial < g.appends.getEnd(); serial++ {
		g.submitCommit(g.appends.getElement(serial))
	}
	g.appends.getElement(g.appends.start).startedAt -= verdictTimeout
	g.checkLateAppend(g.appends.start)
	require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(expired.err))
	h.advanceTime(4 * machine.TickInterval)
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictFenced}, protocol.Verdict{Position: initialHead + 1})
	require.EqualValues(t, initialHead+1, waiting.result.FirstPosition)
}

func TestKeyTakesPrecedenceOverConflictFoundByPartition(t *testing.T) {
	h := newHarness(t)
	request := newConditionalRequest("x", 0)
	request.IdempotencyKey, request.IsNewKey = h.generateKey(0), true
	result := h.submitAppend(request)
	h.answerLookups(func(lookup protocol.Lookup) protocol.LookupResult {
		if lookup.Kind == protocol.LookupKey {
			return protocol.LookupResult{Covered: 900}
		}
		return protocol.LookupResult{Covered: initialHead, Position: 950, Total: protocol.NewTotal(1)}
	})
	require.False(t, result.done)
	h.answerHeads(1200)
	digest := h.gateway.appends.getElement(h.gateway.appends.start).commit.Digest
	h.answerLookups(func(lookup protocol.Lookup) protocol.LookupResult {
		require.Equal(t, uint64(1200), lookup.MinApplied)
		return protocol.LookupResult{Covered: 1200, Position: 950, Digest: digest}
	})
	require.Equal(t, dcb.AppendResult{FirstPosition: 950, LastPosition: 950, Duplicate: true}, result.result)
}

func TestRecheckContinuesWithoutRewriting(t *testing.T) {
	h := newHarness(t)
	h.submitAppend(newConditionalRequest("x", 0))
	h.answerLookups(findNothing)
	h.acknowledgePrepares("a", "b")
	batch := h.takeCommitBatch()
	h.deliverMessage("a", &protocol.VerdictBatch{
		Lease: firstLease, Number: batch.Number, Head: 9000, WindowStart: 5000,
		Verdicts: protocol.ListVerdicts(protocol.Verdict{Code: protocol.VerdictRetry}),
	})
	require.Zero(t, h.acknowledgePrepares())
	h.answerLookups(func(lookup protocol.Lookup) protocol.LookupResult {
		require.Equal(t, uint64(initialHead), lookup.After)
		require.GreaterOrEqual(t, lookup.MinApplied, uint64(5000))
		return protocol.LookupResult{Covered: 9000}
	})
	require.Equal(t, uint64(9000), h.takeCommitBatch().Requests[0].Guards[0].Checked)
	require.Equal(t, uint64(initialHead), batch.Requests[0].Guards[0].Checked, "a sent message is immutable")
}

func TestAdvancingCheckOutlastsTheTimeoutUnderANewSequence(t *testing.T) {
	h := newHarness(t)
	request := newRequest("", "x")
	request.Limits = []dcb.Limit{{Item: dcb.QueryItem{Tags: []string{"x"}}}}
	result := h.submitAppend(request)
	h.acknowledgePrepares("a", "b", "c")
	for range 4 {
		h.advanceTime(replicaTimeout / 3)
		h.answerLookups(func(lookup protocol.Lookup) protocol.LookupResult {
			return protocol.LookupResult{Status: protocol.LookupPartial, Covered: lookup.After + 1, Total: protocol.NewTotal(1)}
		})
	}
	h.answerLookups(findNothing)
	require.Empty(t, h.takeCommitBatches(), "the first acknowledgments are for a fenced sequence")

	require.Positive(t, h.acknowledgePrepares("a", "b"))
	batch := h.takeCommitBatch()
	require.Equal(t, uint64(3), batch.Requests[0].Sequence)
	require.Equal(t, uint64(5), batch.Requests[0].Guards[0].Base.Count)
	h.decideBatch(batch, protocol.Verdict{Position: 1001})
	require.Equal(t, uint64(1001), result.result.FirstPosition)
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
	h.answerLookups(findNothing)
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
		require.Equal(t, expectedLookupCount, h.answerLookups(findNothing), "position %d", createdAfter)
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
		require.Equal(t, test.expectedLookupCount, h.answerLookups(findNothing), name)
	}
}
