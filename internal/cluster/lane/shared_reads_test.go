package lane

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestOnlyIdenticalReadsShareALookup(t *testing.T) {
	for name, change := range map[string]func(*dcb.ReadRequest){
		"identical": nil,
		"head":      func(r *dcb.ReadRequest) { r.Head -= runningReadSlots },
		"after":     func(r *dcb.ReadRequest) { r.After = 1 },
		"itemAfter": func(r *dcb.ReadRequest) { r.ItemAfter = []uint64{runningReadSlots} },
		"before":    func(r *dcb.ReadRequest) { r.Before = 600 },
		"backwards": func(r *dcb.ReadRequest) { r.Backwards = true },
		"limit":     func(r *dcb.ReadRequest) { r.Limit = 5 },
		"group":     func(r *dcb.ReadRequest) { r.Group = &dcb.Group{TagPrefix: "x", MemberCount: 2} },
		"types":     func(r *dcb.ReadRequest) { r.Query.Items = []dcb.QueryItem{{Types: []string{"T"}, Tags: []string{"x"}}} },
	} {
		h := newHarness(t)
		request, expectedLookupCount := dcb.ReadRequest{Query: newTagQuery("x"), Head: initialHead}, 1
		first := h.startRead(request, 0)
		if change != nil {
			change(&request)
			expectedLookupCount++
		}
		second := h.startRead(request, 0)
		h.answerReadHeads(initialHead)
		require.Equal(t, expectedLookupCount, h.answerHistory(2), name)
		require.True(t, first.isDone() && second.isDone(), name)
		require.Zero(t, h.lane.reader.running, name)
		if change == nil {
			require.Equal(t, first.result.Events, second.result.Events)
			require.NotSame(t, &first.result.Events[0], &second.result.Events[0])
		}
	}
}

func TestCanceledReadStopsUnlessAnotherHasJoinedIt(t *testing.T) {
	for _, isJoined := range []bool{false, true} {
		h := newHarness(t)
		ctx, cancel := context.WithCancel(t.Context())
		var canceled outcome[dcb.ReadPage]
		calls := []backend.ReadCall{{Request: &dcb.ReadRequest{Head: initialHead}, Done: canceled.recordResult, Context: ctx}}
		if h.backend.SubmitReads(calls); isJoined {
			h.startRead(*calls[0].Request, 0)
		}
		h.answerReadHeads(initialHead)
		cancel()
		h.advanceTime(time.Second)
		require.Equal(t, !isJoined, canceled.isDone())
	}
}

// answerReadHeads also answers the request of the reads that have arrived during the first.
func (h *harness) answerReadHeads(head uint64) {
	for range 2 {
		h.flushLane()
		h.answerHeads(head)
	}
}

func TestReadAtAnEarlierHeadRequiresTheTombstonesOfAFreshOne(t *testing.T) {
	for name, startRead := range map[string]func(*harness){
		"events": func(h *harness) { h.startRead(dcb.ReadRequest{Head: initialHead}, 0) },
		"appends": func(h *harness) {
			call := backend.RecordReadCall{Request: backend.RecordRange{Through: initialHead}, Done: new(outcome[backend.RecordPage]).recordResult}
			NewArchive(h.lane, func(step func()) { step() }).SubmitRecordReads([]backend.RecordReadCall{call})
		},
	} {
		h := newHarness(t)
		startRead(h)
		h.answerReadHeads(initialHead + 5)
		h.flushLane()
		requests := machinetest.TakeMessages[*protocol.EventRequest](h.env)
		require.NotEmpty(t, requests, name)
		for _, sent := range requests {
			require.EqualValues(t, initialHead, sent.Message.Through, name)
			require.EqualValues(t, initialHead+5, sent.Message.MinApplied, name)
		}
	}
}

const rereadLength = 256

// startRereads makes the tag x contended, and reads its history once.
func (h *harness) startRereads() (reread dcb.ReadRequest) {
	h.submitAppend(newConditionalRequest("x", initialHead))
	h.acknowledgePrepares("a", "b", "c")
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictGuardFailed, Position: initialHead + 1})
	reread.Query = newTagQuery("x")
	h.startRead(reread, 0)
	h.answerHeads(initialHead + 1)
	h.answerHistory(rereadLength)
	return reread
}

func TestRereadsOfAContendedItemRunInTurnAtFreshHeads(t *testing.T) {
	const turnLength = turnEventCount / rereadLength
	h := newHarness(t)
	reread := h.startRereads()
	reads := []*outcome[dcb.ReadPage]{h.startRead(reread, 0)}
	var smallReads []*outcome[dcb.ReadPage]
	for range maxWaitingRereads + 1 {
		smallReads = append(smallReads, h.startRead(reread, 1000))
	}
	for range 4 * turnLength {
		reads = append(reads, h.startRead(reread, 0))
	}
	require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(smallReads[maxWaitingRereads].err))
	for turn := range 2 {
		head, read := uint64(initialHead+2+turn), reads[turn*turnLength]
		h.answerHeads(head)
		require.Equal(t, 1, h.answerHistory(rereadLength))
		require.Equal(t, head, read.result.Position)
	}

	incremental := h.startRead(dcb.ReadRequest{Query: reread.Query, After: 1}, 0)
	for range 2 {
		h.answerHeads(initialHead + 5)
		h.answerHistory(rereadLength)
	}
	require.Len(t, incremental.result.Events, rereadLength-1)
	require.False(t, reads[len(reads)-1].isDone())
	require.False(t, smallReads[0].isDone(), "reads with a full page go first")

	h.advanceTime(contentionTimeout + machine.MaxIdleDuration)
	h.answerHeads(initialHead + 5)
	h.answerHistory(rereadLength)
	require.Len(t, reads[len(reads)-1].result.Events, rereadLength)
	require.Empty(t, h.lane.reader.rereads)
}

func TestRetryDelayOfRereadsFollowsTheRefusedReaders(t *testing.T) {
	const refusedCount = 1000
	h := newHarness(t)
	reread := h.startRereads()
	var last *outcome[dcb.ReadPage]
	for range 1 + maxWaitingRereads + refusedCount {
		last = h.startRead(reread, 1000)
	}
	require.InEpsilon(t, refusedCount*retryInterval, dcb.ConvertError(last.err).RetryAfter, 0.1)
}

func TestReadThatNeedsALostPartitionTakesNoTurn(t *testing.T) {
	h := newHarness(t)
	reread := h.startRereads()
	sets := []string{"d", "d"}
	partition := h.clusterMap.Hasher.HashTag("x").High % 2
	sets[partition] = "abc"
	h.setReplicas(sets...)
	h.setDownNodes("d")
	lostTag := h.findName(h.clusterMap.Hasher.HashTag, "", protocol.PartitionID(1-partition))
	h.startRead(dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{reread.Query.Items[0], {Tags: []string{lostTag}}}}}, 0)
	h.startRead(reread, 0)
	require.Empty(t, h.lane.reader.rereads[0].waiting)
	require.Len(t, h.lane.reader.rereads[0].running.items, 1)
}

func TestReadTellsTheContentionTableItsLatestMatch(t *testing.T) {
	h := newHarness(t)
	h.startRereads()
	h.startRead(dcb.ReadRequest{Query: newTagQuery("x"), After: initialHead}, 0)
	h.answerHeads(initialHead + 9)
	h.answerHistory(initialHead + 7)
	for _, item := range h.lane.contended.items {
		require.EqualValues(t, initialHead+7, item.lastMatch)
	}
	require.Len(t, h.lane.contended.items, 1)
}

func buildFirstRead() dcb.ReadRequest {
	query := newTagQuery("x")
	query.IncludesErasures = true
	return dcb.ReadRequest{Query: query, Head: initialHead}
}

// startFirstRead makes initialHead known to the lane before it starts request.
func (h *harness) startFirstRead(request dcb.ReadRequest) *outcome[dcb.ReadPage] {
	h.lane.history.head = initialHead
	page := h.startRead(request, 0)
	h.flushLane()
	return page
}

func TestEmptyFirstReadNeedsNoFreshHead(t *testing.T) {
	h := newHarness(t)
	page := h.startFirstRead(buildFirstRead())
	require.NotZero(t, h.answerHistory(0))
	require.True(t, page.isDone())
	require.Equal(t, dcb.ReadPage{Events: []dcb.SequencedEvent{}, Head: initialHead, Position: initialHead}, page.result)
	require.Empty(t, machinetest.TakeMessages[*protocol.HeadRequest](h.env))
}

func TestFirstReadWithEventsRequiresTheTombstonesOfAFreshHead(t *testing.T) {
	for _, isHeadFirst := range []bool{false, true} {
		h := newHarness(t)
		page := h.startFirstRead(buildFirstRead())
		if isHeadFirst {
			h.backend.SubmitAppends([]backend.AppendCall{{Request: newConditionalRequest("y", initialHead), Done: new(outcome[dcb.AppendResult]).recordResult}})
			h.flushLane()
			h.acknowledgePrepares("a", "b")
			h.answerReadHeads(initialHead + 5)
		}
		if require.NotZero(t, h.answerHistory(1)); !isHeadFirst {
			h.answerReadHeads(initialHead + 5)
		}
		h.flushLane()
		require.False(t, page.isDone())
		requests := machinetest.TakeMessages[*protocol.EventRequest](h.env)
		require.NotEmpty(t, requests)
		for _, sent := range requests {
			require.EqualValues(t, initialHead+5, sent.Message.MinApplied)
		}
	}
}

func TestFirstReadBeyondTheKnownHeadReachesNoReplica(t *testing.T) {
	h, request := newHarness(t), buildFirstRead()
	request.Head++
	page := h.startFirstRead(request)
	h.answerReadHeads(initialHead)
	require.Zero(t, h.answerHistory(0))
	require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(page.err))
}
