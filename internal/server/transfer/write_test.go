package transfer

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// laggingArchive commits appends at once, and indexes them only when a read needs them.
type laggingArchive struct {
	backend.Archive
	mutex                             sync.Mutex
	head, indexedPosition, maxBacklog uint64
	readCount                         int
	links                             []dcb.ChainLink
}

func (a *laggingArchive) PrepareRestores(_ context.Context, requests []backend.RestoreRequest, sink backend.ResultSink) (func(), error) {
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		for index, request := range requests {
			a.head, a.links = a.head+1, append(a.links, request.Link)
			sink.AcceptResults([]backend.BatchedResult{{Label: backend.CallLabel{ID: uint64(index)}, Result: dcb.AppendResult{FirstPosition: a.head, LastPosition: a.head}}})
		}
		a.maxBacklog = max(a.maxBacklog, a.head-a.indexedPosition)
	}, nil
}

func (a *laggingArchive) SubmitRecordReads(calls []backend.RecordReadCall) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.indexedPosition, a.readCount = a.head, a.readCount+1
	calls[0].Done(backend.RecordPage{}, nil)
}

func newTaggedAppends(appendCount, tagCount int) []*storedAppend {
	event := &tagstorev1.Event{Type: "Sold"}
	for index := range tagCount {
		event.Tags = append(event.Tags, strconv.Itoa(index))
	}
	return slices.Repeat([]*storedAppend{{IdempotencyKey: "key", Events: []*tagstorev1.Event{event}}}, appendCount)
}

func TestWriteBoundsTheBacklogOfTheIndexes(t *testing.T) {
	const tagCount, batchLength, batchCount = 24, 150, 200
	archive := &laggingArchive{}
	writer := NewWriter(t.Context(), archive, memory.NewPlan(memory.MinBytes, memory.Roles{}))
	for range batchCount {
		// A restore opens a new stream whenever its input is late.
		batch, err := writer.OpenChain().SubmitBatch(t.Context(), newTaggedAppends(batchLength, tagCount), BatchOptions{})
		require.NoError(t, err)
		outcome, err := batch.AwaitOutcome(t.Context())
		require.NoError(t, err)
		require.Equal(t, Outcome{AppendCount: batchLength}, outcome)
	}
	archive.mutex.Lock()
	defer archive.mutex.Unlock()
	require.LessOrEqual(t, archive.maxBacklog*tagCount, uint64(memory.MinUnindexedTagCount))
	require.LessOrEqual(t, archive.readCount, batchCount*batchLength*tagCount/probeIntervalTags)
}

// A lane forgets a chain that is idle, as that of a standby with a quiet source is.
func TestBatchDoesNotDependOnOneThatHasCommitted(t *testing.T) {
	archive := &laggingArchive{}
	chain := NewWriter(t.Context(), archive, memory.NewPlan(memory.MinBytes, memory.Roles{})).OpenChain()
	for range 2 {
		batch, err := chain.SubmitBatch(t.Context(), newTaggedAppends(2, 1), BatchOptions{})
		require.NoError(t, err)
		_, err = batch.AwaitOutcome(t.Context())
		require.NoError(t, err)
	}
	require.Empty(t, archive.links[2].DependsOn)
	require.Equal(t, []uint64{archive.links[2].Index}, archive.links[3].DependsOn)
}

func TestBatchesReachTheLaneInOrder(t *testing.T) {
	archive := &laggingArchive{}
	chain := NewWriter(t.Context(), archive, memory.NewPlan(memory.MinBytes, memory.Roles{})).OpenChain()
	var last *Batch
	for _, length := range []int{2000, 1, 1000, 1} {
		var err error
		last, err = chain.SubmitBatch(t.Context(), newTaggedAppends(length, 8), BatchOptions{})
		require.NoError(t, err)
	}
	_, err := last.AwaitOutcome(t.Context())
	require.NoError(t, err)
	require.Len(t, archive.links, 3002)
	for index, link := range archive.links {
		require.EqualValues(t, index+1, link.Index)
	}
}

func TestInvalidBatchCommitsNothingAndBindsItsSuccessor(t *testing.T) {
	archive := &laggingArchive{}
	chain := NewWriter(t.Context(), archive, memory.NewPlan(memory.MinBytes, memory.Roles{})).OpenChain()
	invalid, err := chain.SubmitBatch(t.Context(), append(newTaggedAppends(1, 1), &storedAppend{}), BatchOptions{})
	require.NoError(t, err)
	outcome, err := invalid.AwaitOutcome(t.Context())
	require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(err))
	require.Zero(t, outcome)

	successor, err := chain.SubmitBatch(t.Context(), newTaggedAppends(1, 1), BatchOptions{})
	require.NoError(t, err)
	_, err = successor.AwaitOutcome(t.Context())
	require.NoError(t, err)
	require.Equal(t, []dcb.ChainLink{{ID: chain.id, Index: 3, DependsOn: []uint64{2}}}, archive.links)
}
