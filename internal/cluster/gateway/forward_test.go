package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

// newForwardingHarness returns a lane that stores nothing and forwards every batch, and its peers in rank order.
func newForwardingHarness(t *testing.T) (*harness, []*peer) {
	h := newHarnessOn(t, "gateway")
	h.gateway.config.MinForwardedBytes = 1
	return h, h.gateway.topology.replicas[0]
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
	h, peers := newForwardingHarness(t)
	h.submitAppend(newRequest("", "x"))
	sent := h.takePrepares()
	require.Len(t, sent, 1)
	forwarded := sent[peers[0].address.Node]
	require.Len(t, forwarded.ForwardTo, 2)

	h.acknowledgeBatch(peers[0].address.Node, forwarded.ID)
	require.Empty(t, h.takeCommitBatches(), "the forwarder acknowledges only its own copy")
	h.acknowledgeBatch(forwarded.ForwardTo[1].Node, forwarded.ForwardTo[1].ID)
	require.Len(t, h.takeCommitBatch().Requests, 1)
}

func TestForwardedCopyIsResentOnlyWithoutQuorum(t *testing.T) {
	for _, hasQuorum := range []bool{false, true} {
		h, peers := newForwardingHarness(t)
		forwarder := peers[0]
		h.submitAppend(newRequest("key whose lookup stays unanswered", "x"))
		forwarded := h.takePrepares()[forwarder.address.Node]
		h.acknowledgeBatch(forwarder.address.Node, forwarded.ID)
		expected := map[protocol.NodeID]*protocol.PrepareBatch{}
		for _, target := range forwarded.ForwardTo {
			expected[target.Node] = &protocol.PrepareBatch{ID: target.ID, Lease: firstLease, Records: forwarded.Records}
		}
		if hasQuorum {
			h.acknowledgeBatch(forwarded.ForwardTo[0].Node, forwarded.ForwardTo[0].ID)
			clear(expected)
		}
		h.advanceTime(forwardTimeout + machine.TickInterval)
		require.Equal(t, expected, h.takePrepares())
		require.Equal(t, hasQuorum, h.env.Time >= forwarder.noForwardingUntil)
		require.Empty(t, h.gateway.forwarded)
	}
}

func TestUnhealthyPeerDoesNotForward(t *testing.T) {
	for name, degradePeer := range map[string]func(*peer){
		"down":         func(p *peer) { p.down = true },
		"unresponsive": func(p *peer) { p.recordRequest(-maxHedgeDelay / 2) },
		"not storing":  func(p *peer) { p.answeredAt -= avoidDuration },
	} {
		t.Run(name, func(t *testing.T) {
			h, peers := newForwardingHarness(t)
			degradePeer(peers[0])
			h.submitAppend(newRequest("", "x"))
			require.Len(t, h.takePrepares()[peers[1].address.Node].ForwardTo, 2)
		})
	}
}

func TestBatchesAreSentDirectly(t *testing.T) {
	withoutForwarder, _ := newForwardingHarness(t)
	withoutForwarder.advanceTime(avoidDuration)
	storing := newHarness(t)
	storing.gateway.config.MinForwardedBytes = 1
	for name, h := range map[string]*harness{"no peer can forward": withoutForwarder, "the node stores": storing, "the batch is small": newHarnessOn(t, "gateway")} {
		h.submitAppend(newRequest("", "x"))
		require.Len(t, h.takePrepares(), 3, name)
	}
}
