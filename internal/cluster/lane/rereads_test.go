package lane

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestSharedLongReadStartsTurnsBeforeAnyConflict(t *testing.T) {
	for name, first := range map[string]struct {
		readCount  int
		eventCount uint64
		startsTurn bool
	}{"shared and long": {2, turnEventCount, true}, "alone": {1, turnEventCount, false}, "short": {2, turnEventCount - 1, false}} {
		h := newHarness(t)
		const head = initialHead + turnEventCount
		reread := dcb.ReadRequest{Query: newTagQuery("x")}
		h.startRead(dcb.ReadRequest{Query: newTagQuery("other"), After: head}, 0) // The next reads share a later head request.
		for range first.readCount {
			h.startRead(reread, 0)
		}
		h.answerReadHeads(head)
		h.answerHistory(first.eventCount)

		var reads []*outcome[dcb.ReadPage]
		for range 2 * maxWaitingRereads {
			reads = append(reads, h.startRead(reread, pageBytes))
		}
		h.answerReadHeads(head)
		h.answerHistory(first.eventCount)
		require.Equal(t, !first.startsTurn, reads[len(reads)-1].isDone(), name)

		h.advanceTime(firstConflictTimeout)
		h.answerReadHeads(head)
		h.answerHistory(first.eventCount)
		for _, read := range reads {
			require.NoError(t, read.err, name)
			require.Len(t, read.result.Events, int(first.eventCount), name)
		}
	}
}

func TestReadersWithoutWritersTakeTurnsOncePerPause(t *testing.T) {
	h := newHarness(t)
	const head = initialHead + turnEventCount
	opensQueue := func() bool {
		h.startRead(dcb.ReadRequest{Query: newTagQuery("other"), After: head}, 0) // The next reads share a later head request.
		h.startRead(dcb.ReadRequest{Query: newTagQuery("x")}, 0)
		joined := h.startRead(dcb.ReadRequest{Query: newTagQuery("x")}, 0)
		h.answerReadHeads(head)
		h.answerHistory(turnEventCount)
		require.Len(t, joined.result.Events, turnEventCount)
		return len(h.lane.reader.rereads) > 0
	}
	require.True(t, opensQueue())
	h.advanceTime(firstConflictTimeout)
	require.False(t, opensQueue())
	h.advanceTime(sharedQueuePause)
	require.True(t, opensQueue())
}
