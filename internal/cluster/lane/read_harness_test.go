package lane

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

func newTagQuery(tags ...string) dcb.Query { return dcb.Query{Items: []dcb.QueryItem{{Tags: tags}}} }

func (h *harness) startRead(request dcb.ReadRequest, maxBytes int) *outcome[dcb.ReadPage] {
	page := new(outcome[dcb.ReadPage])
	h.backend.SubmitReads([]backend.ReadCall{{Request: &request, Done: page.recordResult, MaxResultBytes: maxBytes}})
	h.flushLane()
	return page
}

func (h *harness) startCount(request dcb.CountRequest) *outcome[dcb.CountResult] {
	count := new(outcome[dcb.CountResult])
	h.backend.SubmitCounts([]backend.CountCall{{Request: &request, Done: count.recordResult}})
	h.flushLane()
	return count
}

// answerHistory answers each read with the first eventCount positions, and returns the number of requests.
func (h *harness) answerHistory(eventCount uint64) int {
	requests := machinetest.TakeMessages[*protocol.EventRequest](h.env)
	encoded := protocol.AppendEvents(nil, []dcb.Event{{Type: "T", Tags: []string{"x"}}})[2:]
	for _, sent := range requests {
		reply := &protocol.EventReply{ID: sent.Message.ID}
		for position := sent.Message.After + 1; position <= eventCount; position++ {
			var writer format.ChunkWriter
			reply.Events = append(reply.Events, protocol.EventLocation{Position: position, Chunk: uint32(len(reply.Chunks)), Item: writer.AddItem(format.Item{Data: encoded, EndsAppend: true})})
			reply.Chunks = append(reply.Chunks, writer.AppendChunk(nil))
		}
		if sent.Message.IsBackward {
			slices.Reverse(reply.Events)
		}
		h.deliverMessage(sent.To.Node, reply)
	}
	h.env.CompleteTasks()
	h.flushLane()
	return len(requests)
}

// takeCheckTargets drops the sent checks, and returns their destinations.
func (h *harness) takeCheckTargets() (nodes []protocol.NodeID) {
	h.sortRequests()
	for _, sent := range h.checks {
		nodes = append(nodes, sent.To.Node)
	}
	h.checks = nil
	return nodes
}
