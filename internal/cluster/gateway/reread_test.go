package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

func TestRereadsOfAContendedItemRunInTurnAtFreshHeads(t *testing.T) {
	const historyLength = 256
	const turnLength = turnEventCount / historyLength
	h := newHarness(t)
	refused := newConditionalRequest("x", initialHead)
	h.submitAppend(refused)
	h.acknowledgePrepares("a", "b", "c")
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictGuardFailed, Position: initialHead + 1})
	findHistory := func(lookup protocol.Lookup) protocol.LookupResult {
		result := findNothing(lookup)
		for position := lookup.After + 1; position <= historyLength; position++ {
			result.Events = append(result.Events, protocol.StoredEvent{Position: position, Event: encodeEvent(t, 1)})
		}
		return result
	}
	reread := dcb.ReadRequest{Query: refused.Condition.FailIfEventsMatch}
	h.submitRead(reread)
	h.answerHeads(initialHead + 1)
	h.answerLookups(findHistory)

	reads := []*outcome[dcb.ReadPage]{h.submitRead(reread)}
	smallReads := make([]outcome[dcb.ReadPage], maxWaitingRereads+1)
	for index := range smallReads {
		h.backend.SubmitReads([]backend.ReadCall{{Request: &reread, MaxResultBytes: 1000, Done: smallReads[index].recordResult}})
	}
	for range 4 * turnLength {
		reads = append(reads, h.submitRead(reread))
	}
	require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(smallReads[maxWaitingRereads].err))
	for turn := range 2 {
		head, read := uint64(initialHead+2+turn), reads[turn*turnLength]
		h.answerHeads(head)
		require.Equal(t, 1, h.answerLookups(findHistory))
		require.Equal(t, head, read.result.Position)
	}

	incremental := h.submitRead(dcb.ReadRequest{Query: reread.Query, After: 1})
	for range 2 {
		h.answerHeads(initialHead + 5)
		h.answerLookups(findHistory)
	}
	require.Len(t, incremental.result.Events, historyLength-1)
	require.False(t, reads[len(reads)-1].done)

	require.False(t, smallReads[0].done, "reads with a full page go first")

	h.advanceTime(contentionTimeout + expiryInterval)
	h.answerHeads(initialHead + 5)
	h.answerLookups(findHistory)
	require.Len(t, reads[len(reads)-1].result.Events, historyLength)
	require.Empty(t, h.gateway.runningReads.rereads)
}

func TestReadThatNeedsALostPartitionTakesNoTurn(t *testing.T) {
	h := newHarness(t)
	refused := newConditionalRequest("x", initialHead)
	h.submitAppend(refused)
	h.acknowledgePrepares("a", "b", "c")
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictGuardFailed, Position: initialHead + 1})
	next := *h.clusterMap
	next.Version, next.Hasher.PartitionCount = 2, 2
	next.Partitions = []protocol.Partition{{Replicas: []protocol.NodeID{"lost"}}, {Replicas: []protocol.NodeID{"lost"}}}
	getPartition := func(tag string) protocol.PartitionID { return next.Hasher.GetPartition(next.Hasher.HashTag(tag)) }
	next.Partitions[getPartition("x")] = h.clusterMap.Partitions[0]
	h.deliverMessage("a", &protocol.View{Map: &next, Leader: "a"})
	lostTag := "y"
	for getPartition(lostTag) == getPartition("x") {
		lostTag += "y"
	}
	reread := dcb.ReadRequest{Query: refused.Condition.FailIfEventsMatch}
	queue := &rereadQueue{item: translate.SumNames(newReadOperation(next.Hasher, backend.ReadCall{Request: &reread}).items[0].Item), turnLength: 1}
	h.gateway.runningReads.rereads = rereadQueues{queue}

	blocked := h.submitRead(dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{reread.Query.Items[0], {Tags: []string{lostTag}}}}})
	read := h.submitRead(reread)
	require.False(t, blocked.done || read.done)
	require.Empty(t, queue.waiting)
	require.Len(t, queue.running.items, 1)
}
