package transfer

import (
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
)

// laggingArchive commits appends at once, and indexes them only when a read needs them.
type laggingArchive struct {
	backend.Archive
	mutex                             sync.Mutex
	head, indexedPosition, maxBacklog uint64
	readCount                         int
	links                             []dcb.ChainLink
}

func (a *laggingArchive) SubmitRestores(calls []backend.RestoreCall) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, call := range calls {
		a.head, a.links = a.head+1, append(a.links, call.Request.Link)
		call.Done(dcb.AppendResult{FirstPosition: a.head, LastPosition: a.head}, nil)
	}
	a.maxBacklog = max(a.maxBacklog, a.head-a.indexedPosition)
}

func (a *laggingArchive) SubmitRecordReads(calls []backend.RecordReadCall) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.indexedPosition, a.readCount = a.head, a.readCount+1
	calls[0].Done(backend.RecordPage{}, nil)
}

func newTaggedRequests(appendCount, tagCount int) []backend.RestoreRequest {
	event, requests := dcb.Event{Type: "Sold"}, make([]backend.RestoreRequest, appendCount)
	for index := range tagCount {
		event.Tags = append(event.Tags, strconv.Itoa(index))
	}
	for index := range requests {
		requests[index].Append.Events = []dcb.Event{event}
	}
	return requests
}

func TestWriteBoundsTheBacklogOfTheIndexes(t *testing.T) {
	const tagCount, batchLength, batchCount = 24, 150, 200
	archive := &laggingArchive{}
	writer := NewWriter(t.Context(), archive)
	for range batchCount {
		// A restore opens a new stream whenever its input is late.
		batch, err := writer.OpenChain().SubmitBatch(t.Context(), newTaggedRequests(batchLength, tagCount))
		require.NoError(t, err)
		outcome, err := batch.AwaitOutcome(t.Context())
		require.NoError(t, err)
		require.Equal(t, Outcome{AppendCount: batchLength}, outcome)
	}
	archive.mutex.Lock()
	defer archive.mutex.Unlock()
	require.LessOrEqual(t, archive.maxBacklog*tagCount, uint64(maxUnindexedTags))
	require.LessOrEqual(t, archive.readCount, batchCount*batchLength*tagCount/probeIntervalTags)
}

// A lane forgets a chain that is idle, as that of a standby with a quiet source is.
func TestBatchDoesNotDependOnOneThatHasCommitted(t *testing.T) {
	archive := &laggingArchive{}
	chain := NewWriter(t.Context(), archive).OpenChain()
	for range 2 {
		_, err := chain.SubmitBatch(t.Context(), newTaggedRequests(2, 1))
		require.NoError(t, err)
	}
	require.Empty(t, archive.links[2].DependsOn)
	require.Equal(t, []uint64{archive.links[2].Index}, archive.links[3].DependsOn)
}
