package lane

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// newRoutingHarness returns a lane whose epochs on both replica sets use one router, and start 20 ms apart.
func newRoutingHarness(t *testing.T) *harness {
	h := newHarnessOn(t, "gateway")
	h.lane.config = Config{MaxEpochFrames: 1, FrameInterval: 20 * time.Millisecond}
	h.setReplicas("abc", "def")
	return h
}

func TestReadyRowsOfLateEpochsShareACommitBatch(t *testing.T) {
	h := newRoutingHarness(t)
	// The first append starts an epoch by itself, and keeps the lane busy.
	h.submitAppend(h.newRequestOn(1))
	h.takePrepares()
	for range 2 {
		h.submitAppend(h.newRequestOn())
		h.submitAppend(h.newRequestOn(1))
		h.advanceTime(20 * time.Millisecond)
	}
	h.advanceTime(20 * time.Millisecond)
	for _, sent := range h.takePrepares() {
		if sent.To.Node <= "c" && sent.To.Via != "" {
			h.lane.Step(sent.To, &protocol.EpochReply{ID: sent.Message.ID, HasAcknowledgment: true, Ready: protocol.PartitionSet{math.MaxUint64}, Incarnation: 1})
		}
	}
	h.advanceTime(20 * time.Millisecond)
	require.Len(t, h.takeCommitBatch().Requests, 2)
}

func TestReplicaThatStallsIsNoRouter(t *testing.T) {
	h := newRoutingHarness(t)
	set := h.lane.topology.routes[0].routerSet.peers
	for range 20 {
		stalling := h.lane.lookups.chooseRouter(set)
		h.deliverMessage(stalling.address.Node, &protocol.EpochReply{StallLevel: 1})
		h.advanceTime(sweepInterval)
		require.NotSame(t, stalling, h.lane.lookups.chooseRouter(set))
		h.deliverMessage(stalling.address.Node, &protocol.EpochReply{})
	}
}
