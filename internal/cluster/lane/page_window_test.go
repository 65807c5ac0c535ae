package lane

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const longHead = 1 << 20

// startLongReads starts count reads without tags, none of which can join another.
func (h *harness) startLongReads(count int) (pages []*outcome[dcb.ReadPage]) {
	for index := range count {
		pages = append(pages, h.startRead(dcb.ReadRequest{After: uint64(index)}, 0))
	}
	h.answerReadHeads(longHead)
	return pages
}

// startOverload returns 4 long reads, of which two wait, one runs, and the first was slow.
func (h *harness) startOverload() []*outcome[dcb.ReadPage] {
	pages := h.startLongReads(1)
	h.advanceTime(slowRequestLatency)
	h.answerHistory(0)
	return append(pages, h.startLongReads(3)...)
}

func TestLongPagesCompleteUnderAnyOverload(t *testing.T) {
	const serviceTime, stepCount = 50 * time.Millisecond, 600
	type task struct {
		id         uint64
		receivedAt time.Duration
	}
	for _, clientCount := range []int{8, 64, 256} {
		h := newHarness(t)
		h.setReplicas("a", "b", "c")
		pages, queues, completedCount := h.startLongReads(clientCount), map[protocol.NodeID][]task{}, 0
		for range stepCount {
			for _, sent := range machinetest.TakeMessages[*protocol.EventRequest](h.env) {
				queues[sent.To.Node] = append(queues[sent.To.Node], task{sent.Message.ID, h.env.Time})
			}
			h.advanceTime(serviceTime)
			// Each replica drops requests after 1 s, and answers one. Their orders differ, as they do with several lanes.
			for nodeIndex, node := range []protocol.NodeID{"a", "b", "c"} {
				queue := slices.DeleteFunc(queues[node], func(waiting task) bool { return h.env.Time-waiting.receivedAt >= time.Second })
				if len(queue) > 0 {
					index := len(queue) * nodeIndex / 3
					h.deliverMessage(node, &protocol.EventReply{ID: queue[index].id})
					queue = slices.Delete(queue, index, index+1)
				}
				queues[node] = queue
			}
			for index, page := range pages {
				if page.isDone() {
					if page.err == nil {
						completedCount++
					}
					pages[index] = h.startRead(dcb.ReadRequest{After: uint64(index)}, 0)
				}
			}
			h.answerReadHeads(longHead)
		}
		require.Greater(t, completedCount, stepCount*2/3, "%d clients", clientCount)
	}
}

func TestWaitingLongPagesDelayNoOtherRead(t *testing.T) {
	h := newHarness(t)
	pages := h.startOverload()
	others := []*outcome[dcb.ReadPage]{
		h.startRead(dcb.ReadRequest{Query: newTagQuery("x")}, 0), h.startRead(dcb.ReadRequest{After: longHead - 10}, 0), h.startRead(dcb.ReadRequest{Limit: 10}, 0),
	}
	h.answerReadHeads(longHead)
	require.Equal(t, 1+len(others), h.answerHistory(0))
	require.Equal(t, 2, h.answerHistory(0), "two pages replace a fast one")
	for _, page := range append(pages, others...) {
		require.True(t, page.isDone() && page.err == nil)
	}
}

func TestWaitingLongPagesOfALostSetFailTogether(t *testing.T) {
	h := newHarness(t)
	pages := append(h.startOverload()[1:], h.startLongReads(maxJoinedReads)...)
	h.setDownNodes("a", "b", "c")
	h.advanceTime(3 * replicaTimeout)
	for _, page := range pages {
		require.Error(t, page.err)
	}
}
