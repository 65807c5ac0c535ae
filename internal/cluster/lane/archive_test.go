package lane

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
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
	reply.Chunks = []format.Chunk{writer.AppendChunk(nil, false)}
	return reply
}

func TestPageOfAppendsSharesItsBytesAmongTheReplicaSets(t *testing.T) {
	h := newHarness(t)
	h.setReplicas("abc", "def")
	page := &outcome[backend.RecordPage]{}
	NewArchive(h.lane, func(step func()) { step() }).SubmitRecordReads([]backend.RecordReadCall{{Request: backend.RecordRange{Through: 9}, Done: page.recordResult}})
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
