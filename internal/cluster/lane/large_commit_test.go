package lane

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestLargeCommitBatchIsNotResentToASilentLeader(t *testing.T) {
	h, request := newHarness(t), &dcb.AppendRequest{Events: make([]dcb.Event, 1024)}
	for index := range len(request.Events) * 64 {
		event := &request.Events[index/64]
		event.Type, event.Tags = "T", append(event.Tags, fmt.Sprint(index))
	}
	h.submitAppend(request)
	h.acknowledgePrepares("a", "b", "c")
	h.answerChecks(initialHead)
	batch := h.takeCommitBatch()
	require.Greater(t, len(batch.CommitBatch.Requests.Encoded), maxCommitBatchBytes)
	h.advanceTime(sessionResendDelay * 5 / 4)
	require.Empty(t, h.takeCommitBatches())

	h.deliverMessage("a", &protocol.VerdictBatch{Lease: batch.Lease, Head: initialHead})
	h.advanceTime(sessionResendDelay)
	require.Equal(t, batch.Number, h.takeCommitBatch().Number, "a leader that answers heartbeats may have lost it")
}
