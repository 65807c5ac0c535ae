package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

// newForwardingHarness returns the lane of node, which is "origin" or "forwarder". It forwards every epoch to the other.
func newForwardingHarness(t *testing.T, node protocol.NodeID) *harness {
	h := newHarnessOn(t, node)
	h.gateway.config.MinForwardedBytes = 1
	next := *h.clusterMap
	next.Version++
	for _, id := range []protocol.NodeID{"forwarder", "origin"} {
		next.Nodes = append(next.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: id, Machine: string(id), Roles: protocol.RoleGateway}, Incarnation: 1})
	}
	h.deliverMessage("a", &protocol.View{Map: &next, Leader: "a"})
	return h
}

// transferMessages delivers the sent messages of type M, and returns their number.
func transferMessages[M protocol.Message](from, to *harness) int {
	sent := machinetest.TakeMessages[M](from.env)
	for _, envelope := range sent {
		to.deliverMessage(from.env.Address().Node, envelope.Message)
	}
	return len(sent)
}

func TestForwardedEpochTakesOneFrameEachWay(t *testing.T) {
	origin, forwarder := newForwardingHarness(t, "origin"), newForwardingHarness(t, "forwarder")
	origin.submitAppend(newRequest("key", "x"))
	require.Zero(t, origin.acknowledgePrepares()+origin.answerLookups(findNothing))
	require.Equal(t, 1, transferMessages[*protocol.ForwardRequest](origin, forwarder))
	require.Equal(t, 3, forwarder.acknowledgePrepares("a", "b"))
	require.Zero(t, transferMessages[*protocol.ForwardReply](forwarder, origin), "the lookup is unanswered")
	require.Equal(t, 1, forwarder.answerLookups(findNothing))
	require.Equal(t, 1, transferMessages[*protocol.ForwardReply](forwarder, origin))
	origin.takeCommitBatch()
}

func TestForwarderHoldsRepliesBrieflyAndGrantsNoQuorum(t *testing.T) {
	origin, forwarder := newForwardingHarness(t, "origin"), newForwardingHarness(t, "forwarder")
	origin.submitAppend(newRequest("", "x"))
	transferMessages[*protocol.ForwardRequest](origin, forwarder)
	forwarder.acknowledgePrepares("a")
	forwarder.advanceTime(maxReplyHold)
	require.Equal(t, 1, transferMessages[*protocol.ForwardReply](forwarder, origin))
	require.Empty(t, origin.takeCommitBatches())
}

func TestSilentForwarderIsBypassed(t *testing.T) {
	h := newForwardingHarness(t, "origin")
	h.submitAppend(newRequest("", "x"))
	h.advanceTime(minForwardTimeout - machine.TickInterval)
	require.Zero(t, h.acknowledgePrepares())
	h.advanceTime(machine.TickInterval)
	require.Equal(t, 3, h.acknowledgePrepares("a", "b", "c"))
	h.takeCommitBatch()
	h.advanceTime(2 * avoidDuration)
	h.submitAppend(newRequest("", "x"))
	require.Equal(t, 3, h.acknowledgePrepares())
}

func TestUnhealthyGatewayDoesNotForward(t *testing.T) {
	for name, degradeForwarder := range map[string]func(h *harness){
		"unresponsive": func(h *harness) { h.advanceTime(minForwardTimeout - machine.TickInterval) },
		"busy":         func(h *harness) { h.gateway.SetLoads(false, []protocol.NodeID{"forwarder"}) },
		"down": func(h *harness) {
			next := *h.gateway.topology.clusterMap
			next.Version, next.Nodes = next.Version+1, slices.Clone(next.Nodes)
			next.FindNode("forwarder").Down = true
			h.deliverMessage("a", &protocol.View{Map: &next, Leader: "a"})
		},
	} {
		h := newForwardingHarness(t, "origin")
		h.submitAppend(newRequest("", "x"))
		degradeForwarder(h)
		h.submitAppend(newRequest("", "x"))
		require.Equal(t, 3, h.acknowledgePrepares(), name)
	}
}

func TestBatchesAreSentDirectly(t *testing.T) {
	withoutForwarder, small := newHarnessOn(t, "origin"), newForwardingHarness(t, "origin")
	withoutForwarder.gateway.config.MinForwardedBytes, small.gateway.config.MinForwardedBytes = 1, defaultMinForwardedBytes
	for name, h := range map[string]*harness{"no other gateway": withoutForwarder, "the node stores": newForwardingHarness(t, "a"), "the batch is small": small} {
		h.submitAppend(newRequest("", "x"))
		require.Equal(t, 3, h.acknowledgePrepares(), name)
	}
}

func TestBurstIsNotForwarded(t *testing.T) {
	h := newForwardingHarness(t, "origin")
	h.gateway.config.MinForwardedBytes = defaultMinForwardedBytes
	request := newRequest("", "x")
	request.Events[0].Data = make([]byte, 4*defaultMinForwardedBytes)
	h.submitAppend(request)
	require.Equal(t, 3, h.acknowledgePrepares())
}

func TestSheddingLaneForwardsSmallEpochs(t *testing.T) {
	h := newForwardingHarness(t, "origin")
	h.gateway.config.MinForwardedBytes = defaultMinForwardedBytes
	h.gateway.SetLoads(true, nil)
	h.submitAppend(newRequest("", "x"))
	require.Len(t, machinetest.TakeMessages[*protocol.ForwardRequest](h.env), 1)
}

func TestForwardedLookupIsNotHedgedWithinTheUsualLatency(t *testing.T) {
	h := newForwardingHarness(t, "origin")
	for range 100 {
		h.gateway.forwards.all.RecordLatency(minForwardTimeout / 2)
	}
	h.submitAppend(newRequest("key", "x"))
	h.advanceTime(minForwardTimeout - machine.TickInterval)
	require.Zero(t, h.answerLookups(findNothing))
}
