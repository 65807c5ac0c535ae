package forwarding

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

var lane = protocol.Address{Node: "gateway", Actor: protocol.ActorGateway}

func getReplica(index uint64) protocol.Address {
	return protocol.Address{Node: protocol.NodeID(fmt.Sprint("replica", index)), Actor: protocol.ActorReplica}
}

// fixture is the router of replica0.
type fixture struct {
	*Router
	env *machinetest.Environment
}

func newFixture() fixture {
	env := machinetest.NewEnvironment(getRouterAddress(getReplica(0).Node), 1)
	return fixture{NewRouter(env), env}
}

func (f fixture) receiveParts(parts ...protocol.Part) {
	f.Step(protocol.Address{}, &protocol.Envelope{Router: f.env.Address().Node, Parts: parts})
}

// flushAfter returns the number of parts that the router sends to each node.
func (f fixture) flushAfter(delay time.Duration) map[protocol.NodeID]int {
	f.env.Time += delay
	f.Flush()
	counts := map[protocol.NodeID]int{}
	for _, sent := range machinetest.TakeMessages[*protocol.Envelope](f.env) {
		counts[sent.To.Node] += len(sent.Message.Parts)
	}
	return counts
}

// startEpoch sends one request to each of three replicas, and a lookup to the second. Their IDs follow firstID.
func (f fixture) startEpoch(firstID uint64) {
	var parts []protocol.Part
	for index := range uint64(3) {
		request := &protocol.EpochRequest{ID: firstID + index, QuorumID: firstID}
		if index == 1 {
			request.Totals = make([]protocol.TotalLookup, 1)
		}
		parts = append(parts, protocol.Part{From: lane, To: getReplica(index), Message: request})
	}
	f.receiveParts(parts...)
}

// countReplies passes reply to the router, and returns the number of replies that it then sends to the lane.
func (f fixture) countReplies(reply protocol.EpochReply) int {
	f.receiveParts(protocol.Part{From: getReplica(reply.ID % 10), To: lane, Message: &reply})
	return f.flushAfter(0)[lane.Node]
}

func buildAcknowledgment(id uint64) protocol.EpochReply {
	return protocol.EpochReply{ID: id, HasAcknowledgment: true, Ready: protocol.PartitionSet{1}, HasResults: id%10 == 1}
}

func TestReplyReturnsThroughTheRouterOfItsRequest(t *testing.T) {
	var outbox Outbox
	outbox.AddMessage(lane, getReplica(0).WithRouter("replica0"), &protocol.EpochRequest{ID: 1})
	outbox.AddMessage(lane, getReplica(1).WithRouter("replica0"), &protocol.EpochRequest{ID: 2})
	var receivers []protocol.Actor
	outbox.SendEnvelopes(func(to protocol.Address, message protocol.Message) {
		OpenEnvelope(to.Node, message.(*protocol.Envelope), func(from protocol.Address, actor protocol.Actor, _ protocol.Message) {
			if receivers = append(receivers, actor); actor == protocol.ActorReplica {
				require.Equal(t, lane.WithRouter("replica0"), from)
			}
		})
	})
	require.Equal(t, []protocol.Actor{protocol.ActorRouter, protocol.ActorReplica}, receivers)
}

func TestBusyRouterBatchesRequests(t *testing.T) {
	f := newFixture()
	f.startEpoch(10)
	require.Equal(t, map[protocol.NodeID]int{"replica1": 1, "replica2": 1}, f.flushAfter(0))
	for _, firstID := range []uint64{20, 30} {
		f.startEpoch(firstID)
		require.Empty(t, f.flushAfter(minRequestInterval/3))
	}
	require.Equal(t, minRequestInterval, f.env.FlushAt)
	require.Equal(t, map[protocol.NodeID]int{"replica1": 2, "replica2": 2}, f.flushAfter(minRequestInterval/3))
	require.Empty(t, f.flushAfter(roundTimeout))
	require.Empty(t, f.hops)
}

func TestOneFrameAnswersAnEpoch(t *testing.T) {
	f := newFixture()
	f.startEpoch(10)
	require.Zero(t, f.countReplies(buildAcknowledgment(10)))
	require.Equal(t, 2, f.countReplies(buildAcknowledgment(11)))
	f.startEpoch(20)
	require.Zero(t, f.countReplies(buildAcknowledgment(12)))
	require.Zero(t, f.countReplies(buildAcknowledgment(21)))
	require.Equal(t, 3, f.countReplies(buildAcknowledgment(22)))
	require.Zero(t, f.countReplies(buildAcknowledgment(20)))
	require.Equal(t, 1, f.flushAfter(maxSpareReplyDelay)[lane.Node])
}

func TestQuorumWaitsBrieflyForALookup(t *testing.T) {
	f := newFixture()
	f.startEpoch(10)
	require.Zero(t, f.countReplies(buildAcknowledgment(10)))
	require.Zero(t, f.countReplies(buildAcknowledgment(12)))
	require.Equal(t, 2, f.flushAfter(maxResultDelay)[lane.Node])
	require.Equal(t, 1, f.countReplies(buildAcknowledgment(11)))
}

func TestRefusalLeavesAtOnceAndIsNoPartOfAQuorum(t *testing.T) {
	f := newFixture()
	f.startEpoch(10)
	require.Equal(t, 1, f.countReplies(protocol.EpochReply{ID: 10, HasAcknowledgment: true, Status: protocol.PrepareNotReady}))
	require.Zero(t, f.countReplies(buildAcknowledgment(11)))
	require.Equal(t, 2, f.countReplies(buildAcknowledgment(12)))
}
