package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

// newForwardingHarness returns a lane that forwards, and its two remote peers in rank order.
func newForwardingHarness(t *testing.T) (h *harness, forwarder, target *peer) {
	h = newHarness(t)
	h.gateway.config = Config{ForwardingBytesPerSecond: 1, ForwardingNodeCount: 3}
	h.advanceTime(rateInterval)
	peers := h.gateway.topology.replicas[0]
	return h, peers[1], peers[2]
}

// takePrepares returns the sent prepare batches by receiving node.
func (h *harness) takePrepares() map[protocol.NodeID]*protocol.PrepareBatch {
	batches := map[protocol.NodeID]*protocol.PrepareBatch{}
	for _, sent := range machinetest.TakeMessages[*protocol.PrepareBatch](h.env) {
		require.NotContains(h, batches, sent.To.Node)
		batches[sent.To.Node] = sent.Message
	}
	return batches
}

func (h *harness) acknowledgeBatch(node protocol.NodeID, id uint64) {
	h.deliverMessage(node, &protocol.PrepareReply{ID: id, Incarnation: 1, Ready: protocol.PartitionSet{1}})
}

func TestForwardedCopyCountsTowardTheQuorum(t *testing.T) {
	h, forwarder, target := newForwardingHarness(t)
	h.submitAppend(newRequest("", "x"))
	sent := h.takePrepares()
	require.Len(t, sent, 2)
	require.Empty(t, sent["a"].ForwardTo, "the local node shares the gateway's network link")
	targets := sent[forwarder.address.Node].ForwardTo
	require.Len(t, targets, 1)
	require.Equal(t, target.address.Node, targets[0].Node)

	h.acknowledgeBatch(forwarder.address.Node, sent[forwarder.address.Node].ID)
	require.Empty(t, h.takeCommitBatches(), "the forwarder acknowledges only its own copy")
	h.acknowledgeBatch(targets[0].Node, targets[0].ID)
	require.Len(t, h.takeCommitBatch().Requests, 1)
}

func TestForwardedCopyIsResentOnlyWithoutQuorum(t *testing.T) {
	for _, hasQuorum := range []bool{false, true} {
		h, forwarder, target := newForwardingHarness(t)
		h.submitAppend(newRequest("key whose lookup stays unanswered", "x"))
		sent := h.takePrepares()
		forwarded := sent[forwarder.address.Node]
		h.acknowledgeBatch(forwarder.address.Node, forwarded.ID)
		expected := map[protocol.NodeID]*protocol.PrepareBatch{}
		if hasQuorum {
			h.acknowledgeBatch("a", sent["a"].ID)
		} else {
			expected[target.address.Node] = &protocol.PrepareBatch{ID: forwarded.ForwardTo[0].ID, Lease: firstLease, Records: forwarded.Records}
		}
		h.advanceTime(minForwardTimeout + machine.TickInterval)
		require.Equal(t, expected, h.takePrepares())
		require.Equal(t, hasQuorum, h.gateway.canForward(forwarder, 0))
		require.Empty(t, h.gateway.forwarding.outstanding)
	}
}

func TestUnhealthyPeerDoesNotForward(t *testing.T) {
	for name, degradePeer := range map[string]func(*peer){
		"down":        func(p *peer) { p.down = true },
		"silent":      func(p *peer) { p.recordRequest(p.answeredAt) },
		"slow":        func(p *peer) { p.answeredAt -= avoidDuration },
		"restarted":   func(p *peer) { p.incarnation++ },
		"not current": func(p *peer) { p.lastReply.Ready = nil },
	} {
		t.Run(name, func(t *testing.T) {
			h, first, second := newForwardingHarness(t)
			degradePeer(first)
			h.submitAppend(newRequest("", "x"))
			require.Equal(t, first.address.Node, h.takePrepares()[second.address.Node].ForwardTo[0].Node)
		})
	}
}

func TestSetWithoutForwarderGetsDirectBatches(t *testing.T) {
	h, _, _ := newForwardingHarness(t)
	h.advanceTime(avoidDuration)
	h.submitAppend(newRequest("", "x"))
	require.True(t, h.gateway.isForwarding())
	require.Len(t, h.takePrepares(), 3)
}

func TestForwardingFollowsRateAndNodeCount(t *testing.T) {
	h := newHarness(t)
	isForwardingAt := func(ratePercent int) bool {
		for range 2 * forwardingHoldDuration / machine.TickInterval {
			h.gateway.forwarding.byteCount += defaultForwardingBytesPerSecond / 100 * ratePercent / int(time.Second/machine.TickInterval)
			h.advanceTime(machine.TickInterval)
		}
		return h.gateway.isForwarding()
	}
	require.False(t, isForwardingAt(200), "three nodes never forward by default")
	require.False(t, isForwardingAt(0))
	h.gateway.config.ForwardingNodeCount = 3
	require.False(t, isForwardingAt(90))
	require.True(t, isForwardingAt(110))
	require.True(t, isForwardingAt(60))
	require.False(t, isForwardingAt(40))
}
