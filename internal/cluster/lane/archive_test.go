package lane

import (
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// buildAppendsReply has an append of one event at each of positions.
func buildAppendsReply(id uint64, positions ...uint64) *protocol.EventReply {
	reply := &protocol.EventReply{ID: id}
	var writer format.ChunkWriter
	for _, position := range positions {
		// The event follows the event count and its own length.
		for _, data := range [][]byte{[]byte("\x00key"), protocol.AppendEvents(nil, []dcb.Event{{Type: "T"}})[2:]} {
			reply.Events = append(reply.Events, protocol.EventLocation{Position: position, Item: writer.AddItem(format.Item{Data: data})})
		}
	}
	reply.Chunks = []format.Chunk{writer.AppendChunk(nil)}
	return reply
}

func TestPageOfAppendsSharesItsBytesAmongTheReplicaSets(t *testing.T) {
	h := newHarness(t)
	h.setReplicas("abc", "def")
	page := &outcome[backend.RecordPage]{}
	NewArchive(h.lane, func(step func()) { step() }).SubmitRecordReads([]backend.RecordReadCall{{Request: backend.RecordRange{Through: 9}, Done: page.recordResult}})
	h.answerReadHeads(initialHead)
	h.flushLane()
	requests := machinetest.TakeMessages[*protocol.EventRequest](h.env)
	require.Len(t, requests, 2)
	require.EqualValues(t, pageBytes, requests[0].Message.MaxBytes+requests[1].Message.MaxBytes)

	partial := buildAppendsReply(requests[0].Message.ID, 2)
	partial.Status, partial.Covered = protocol.LookupPartial, 3
	h.deliverMessage(requests[0].To.Node, partial)
	h.deliverMessage(requests[1].To.Node, buildAppendsReply(requests[1].Message.ID, 1, 3, 5))
	h.env.CompleteTasks()
	require.NoError(t, page.err)
	expected := backend.RecordPage{Covered: 3}
	for position := range uint64(3) {
		expected.Appends = append(expected.Appends, backend.StoredAppend{Position: 1 + position, Key: "key", Events: []dcb.Event{{Type: "T"}}})
	}
	require.Equal(t, expected, page.result)
}

func TestPageOfAppendsOutlastsAMapWithTheSameReplicas(t *testing.T) {
	h := newHarness(t)
	h.setReplicas("abc", "def")
	page := &outcome[backend.RecordPage]{}
	NewArchive(h.lane, func(step func()) { step() }).SubmitRecordReads([]backend.RecordReadCall{{Request: backend.RecordRange{Through: 2}, Done: page.recordResult}})
	h.answerReadHeads(initialHead)
	h.flushLane()
	for index, sent := range machinetest.TakeMessages[*protocol.EventRequest](h.env) {
		h.changeMap(func(*protocol.ClusterMap) {})
		h.deliverMessage(sent.To.Node, buildAppendsReply(sent.Message.ID, uint64(1+index)))
	}
	h.env.CompleteTasks()
	require.Len(t, page.result.Appends, 2)
}

func TestPageOfAppendsFetchesFewLargeAppends(t *testing.T) {
	const setCount, appendBytes = 20, dcb.MaxEventDataBytes + 100
	h, fetchedCount := newHarness(t), 0
	var sets []string
	for members := range 1 << 6 {
		set := strings.Map(func(letter rune) rune { return []rune{-1, letter}[members>>(letter-'a')&1] }, "abcdef")
		if len(set) == 3 {
			sets = append(sets, set)
		}
	}
	h.setReplicas(sets...)
	page := &outcome[backend.RecordPage]{}
	NewArchive(h.lane, func(step func()) { step() }).SubmitRecordReads([]backend.RecordReadCall{{Request: backend.RecordRange{Through: setCount}, Done: page.recordResult}})
	h.answerReadHeads(initialHead)
	for h.flushLane(); !page.isDone(); h.env.CompleteTasks() {
		requests := machinetest.TakeMessages[*protocol.EventRequest](h.env)
		require.NotEmpty(t, requests)
		for _, sent := range requests {
			// Each set is the home of one append, in descending order of position.
			position := uint64(setCount)
			for !sent.Message.Homes.Contains(protocol.PartitionID(setCount - position)) {
				position--
			}
			reply := &protocol.EventReply{ID: sent.Message.ID, Status: protocol.LookupPartial, Covered: position - 1, NextEventBytes: appendBytes}
			if !sent.Message.IsStrict || sent.Message.MaxBytes >= appendBytes {
				reply = buildAppendsReply(sent.Message.ID, position)
				fetchedCount++
			}
			h.deliverMessage(sent.To.Node, reply)
		}
	}
	require.NoError(t, page.err)
	require.Len(t, page.result.Appends, 2)
	require.EqualValues(t, 2, page.result.Covered)
	require.Equal(t, 2, fetchedCount)
}

func TestPagesOfSmallAndLargeAppendsCoverTheLog(t *testing.T) {
	c := startCluster(t, 1, 6, Config{})
	var expected, actual []string
	for index := range 40 {
		data := make([]byte, []int{10, 10, 300_000, dcb.MaxEventDataBytes}[index%4])
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(data)
		key := fmt.Sprint("key", index)
		event := dcb.Event{Type: "T", Tags: []string{key}, Data: data}
		c.runAppend(&dcb.AppendRequest{IdempotencyKey: key, Events: slices.Repeat([]dcb.Event{event}, 1+index%3)})
		expected = append(expected, fmt.Sprint(key, 1+index%3, crc32.ChecksumIEEE(data)))
	}
	archive, head := NewArchive(c.gateways[0].lane, func(step func()) { step() }), uint64(len(c.readLog()))
	for after := uint64(0); after < head; {
		page := runCall(c, archive.SubmitRecordReads, backend.RecordRange{After: after, Through: head})
		require.Greater(t, page.Covered, after)
		for _, stored := range page.Appends {
			actual = append(actual, fmt.Sprint(stored.Key, len(stored.Events), crc32.ChecksumIEEE(stored.Events[0].Data)))
		}
		after = page.Covered
	}
	require.Equal(t, expected, actual)
}

func TestRestoredAppendIsStoredButNotSubmittedBeforeItsPredecessor(t *testing.T) {
	h := newHarness(t)
	archive := NewArchive(h.lane, func(step func()) { step() })
	submit, err := archive.PrepareRestores(t.Context(), []backend.RestoreRequest{
		{Append: *newRequest("first", "x"), Link: dcb.ChainLink{ID: 1, Index: 1}, Position: initialHead + 11, Timestamp: 1, AwaitsHead: true},
		{Append: *newRequest("second", "x"), Link: dcb.ChainLink{ID: 1, Index: 2, DependsOn: []uint64{1}}, Position: initialHead + 12, Timestamp: 1},
	}, nil)
	require.NoError(t, err)
	submit()
	h.flushLane()
	h.acknowledgePrepares("a", "b")
	for _, head := range []uint64{initialHead + 9, initialHead + 10} {
		require.Empty(t, h.takeCommitRequests())
		archive.SubmitRestoreChanges([]backend.RestoreChangeCall{{Done: func(backend.RestoreState, error) {}}})
		h.answerReadHeads(head)
		h.flushLane()
	}
	require.Len(t, h.takeCommitRequests(), 2)
}

type resultRecorder struct{ codes []dcb.Code }

func (r *resultRecorder) AcceptResults(results []backend.BatchedResult) {
	for _, result := range results {
		if result.Err != nil {
			r.codes = append(r.codes, result.Err.Code)
		}
	}
}

// The sequencer tests a key before the dependencies, and a restored key is checked at the position before its own.
func TestRestoredAppendIsBeyondTheHeadOnlyAfterItsPredecessorHasCommitted(t *testing.T) {
	for predecessorVerdict, isRefused := range map[protocol.VerdictCode]bool{
		protocol.VerdictRetry: false, protocol.VerdictRestoreMismatch: false, protocol.VerdictCommitted: true,
	} {
		h, results := newHarness(t), &resultRecorder{}
		submit, err := NewArchive(h.lane, func(step func()) { step() }).PrepareRestores(t.Context(), []backend.RestoreRequest{
			{Append: *newRequest("first", "x"), Link: dcb.ChainLink{ID: 1, Index: 1}, Position: initialHead + 1, Timestamp: 1},
			{Append: *newRequest("second", "x"), Link: dcb.ChainLink{ID: 1, Index: 2, DependsOn: []uint64{1}}, Position: initialHead + 3, Timestamp: 1},
		}, results)
		require.NoError(t, err)
		submit()
		h.flushLane()
		h.acknowledgePrepares("a", "b")
		h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: predecessorVerdict, Position: initialHead + 1}, protocol.Verdict{Code: protocol.VerdictBeyondHead, Position: initialHead})
		h.flushLane()
		require.Equal(t, isRefused, slices.Contains(results.codes, dcb.CodeInvalidArgument), "verdict %d: %v", predecessorVerdict, results.codes)
	}
}

func TestRestoredAppendWhosePredecessorFailedEarlierIsNotBeyondTheHead(t *testing.T) {
	h, results := newHarness(t), &resultRecorder{}
	submit, err := NewArchive(h.lane, func(step func()) { step() }).PrepareRestores(t.Context(), []backend.RestoreRequest{
		{Append: *newRequest("second", "x"), Link: dcb.ChainLink{ID: 1, Index: 2, DependsOn: []uint64{1}}, Position: initialHead + 2, Timestamp: 1},
	}, results)
	require.NoError(t, err)
	submit()
	h.flushLane()
	h.acknowledgePrepares("a", "b")
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictBeyondHead, Position: initialHead})
	h.flushLane()
	require.Equal(t, []dcb.Code{dcb.CodeDependencyFailed}, results.codes)
}

func TestPageOfAppendsIsReservedBeforeItIsDecoded(t *testing.T) {
	c, metadata := startCluster(t, 1, 3, Config{}), map[string]string{}
	for index := range dcb.MaxMetadataEntries {
		metadata[fmt.Sprint(index)] = "v"
	}
	const eventCount, availableBytes = 200, 2 << 20
	event := dcb.Event{Type: "T", Metadata: metadata}
	c.runAppend(newRequest("small", "x"))
	for index := range 3 {
		c.runAppend(&dcb.AppendRequest{IdempotencyKey: fmt.Sprint("large", index), Events: slices.Repeat([]dcb.Event{event}, eventCount)})
	}
	archive, head, appendBytes := NewArchive(c.gateways[0].lane, func(step func()) { step() }), uint64(1+3*eventCount), eventCount*memory.EstimateEventBytes(&event)
	readPage := func(after uint64, maxBytes int) (page backend.RecordPage, requestedBytes int, err error) {
		page = runCall(c, func(calls []backend.RecordReadCall) {
			done := calls[0].Done
			calls[0].Done = func(page backend.RecordPage, failure error) {
				err = failure
				done(page, nil)
			}
			calls[0].ReserveMemory = func(_, decodedBytes int) bool {
				requestedBytes = decodedBytes
				return decodedBytes <= maxBytes
			}
			archive.SubmitRecordReads(calls)
		}, backend.RecordRange{After: after, Through: head})
		return page, requestedBytes, err
	}

	page, _, err := readPage(0, availableBytes)
	require.NoError(t, err)
	require.EqualValues(t, 1, page.Covered)
	require.Len(t, page.Appends, 1)

	_, requestedBytes, err := readPage(1, availableBytes)
	require.ErrorIs(t, err, backend.ErrNoMemory)
	require.GreaterOrEqual(t, requestedBytes, appendBytes)

	page, _, err = readPage(1, requestedBytes)
	require.NoError(t, err)
	require.Len(t, page.Appends, 1)

	page, _, err = readPage(1, math.MaxInt)
	require.NoError(t, err)
	require.Len(t, page.Appends, 2, "the page ends at maxDecodedPageBytes")
}
