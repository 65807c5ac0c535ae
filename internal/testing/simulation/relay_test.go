package simulation

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
)

var (
	gatewayCountFlag       = flag.Int("gateway-count", 180, "number of gateway nodes in TestRelaysBoundTheLeadersPeers")
	activeGatewayCountFlag = flag.Int("active-gateway-count", 160, "how many of those receive calls")
)

// callGateways makes each of gateways append and count at once, and returns the time until all have succeeded.
func (s scenario) callGateways(gateways []*node) time.Duration {
	var appends []*outcome[dcb.AppendResult]
	var counts []*outcome[dcb.CountResult]
	startTime := s.now
	for _, gateway := range gateways {
		lane := gateway.process.lanes[0]
		appends = append(appends, s.submitAppend(lane, s.buildAppend()))
		counts = append(counts, s.submitCount(lane, &dcb.CountRequest{Items: []dcb.QueryItem{{Tags: []string{"absent"}}}}))
	}
	for index := range gateways {
		_, err := waitForAnswer(s.cluster, appends[index])
		s.NoError(err)
		_, err = waitForAnswer(s.cluster, counts[index])
		s.NoError(err)
	}
	return s.now - startTime
}

// sequencerTraffic describes the messages between gateways, relays and voters.
type sequencerTraffic struct {
	// messageCounts covers both directions.
	messageCounts map[protocol.Address]int
	voterPeers    map[protocol.NodeID]bool
}

func (s scenario) recordSequencerTraffic(run func()) sequencerTraffic {
	traffic := sequencerTraffic{map[protocol.Address]int{}, map[protocol.NodeID]bool{}}
	leader := s.findLeader().info.ID
	s.network.intercept = func(sent envelope) bool {
		switch sent.message.(type) {
		case *protocol.CommitBatch, *protocol.VerdictBatch, *protocol.HeadRequest, *protocol.HeadReply, *protocol.Envelope:
			if sent.to.Via != "" {
				return false // An envelope will carry it.
			}
			for _, ends := range [][2]protocol.Address{{sent.from, sent.to}, {sent.to, sent.from}} {
				if traffic.messageCounts[ends[0]]++; ends[0].Node == leader {
					traffic.voterPeers[ends[1].Node] = true
				}
			}
		}
		return false
	}
	run()
	s.network.intercept = nil
	return traffic
}

// findBusiest returns the node whose actor has the most messages.
func (t sequencerTraffic) findBusiest(actor protocol.Actor) (busiest protocol.NodeID, messageCount int) {
	for address, count := range t.messageCounts {
		if address.Actor == actor && (count > messageCount || count == messageCount && address.Node < busiest) {
			busiest, messageCount = address.Node, count
		}
	}
	return busiest, messageCount
}

const maxLeaderPeerCount = sequencer.DefaultMaxDirectGateways + placement.MaxRequestRouterCount

// runRelayedRounds returns the active gateways, and the traffic of their calls after the first.
func (s scenario) runRelayedRounds(t *testing.T) (active []*node, many sequencerTraffic) {
	const roundCount = 10
	s.extraTimerCount = uint64(*gatewayCountFlag/200) * maxTimerCount
	s.waitUntilConverged()
	active = slices.Clone(s.nodes[len(s.nodes)-*activeGatewayCountFlag:])
	few := s.recordSequencerTraffic(func() { s.callGateways(active[:sequencer.DefaultMaxDirectGateways]) })
	s.Len(few.voterPeers, sequencer.DefaultMaxDirectGateways)
	s.Zero(s.counters["sequencer_gateway_redirected"])

	s.callGateways(active)
	var duration time.Duration
	many = s.recordSequencerTraffic(func() {
		for range roundCount {
			duration += s.callGateways(active)
		}
	})
	t.Logf("%d appends and counts in %v; the leader had %d peers", roundCount*len(active), duration, len(many.voterPeers))
	return active, many
}

func TestRelaysBoundTheLeadersPeers(t *testing.T) {
	runBootstrapScenario(t, listSeparateRoles(3, 3, *gatewayCountFlag), func(s scenario) {
		active, many := s.runRelayedRounds(t)
		for role, actor := range map[string]protocol.Actor{"voter": protocol.ActorSequencer, "router": protocol.ActorRouter, "gateway": protocol.ActorGateway} {
			_, messageCount := many.findBusiest(actor)
			t.Logf("busiest %s: %d messages", role, messageCount)
		}
		s.LessOrEqual(len(many.voterPeers), maxLeaderPeerCount)

		delete(many.messageCounts, protocol.Address{Node: s.findLeader().info.ID, Actor: protocol.ActorRouter})
		router, _ := many.findBusiest(protocol.ActorRouter)
		s.killProcess(s.findNode(router))
		active = slices.DeleteFunc(active, func(n *node) bool { return n.process == nil })
		s.Less(s.callGateways(active), time.Second)
		s.Positive(s.counters["gateway.router_switched"])
	})
}

func TestGatewayLeavesItsRelayOnceTheLeaderHasCapacity(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, sequencer.DefaultMaxDirectGateways+1), func(s scenario) {
		direct, relayed := s.nodes[6:len(s.nodes)-1], s.nodes[len(s.nodes)-1:]
		listVoterPeers := func() []protocol.NodeID {
			return slices.Collect(maps.Keys(s.recordSequencerTraffic(func() { s.callGateways(relayed) }).voterPeers))
		}
		lane := relayed[0].info.ID
		s.callGateways(direct)
		s.callGateways(relayed)
		s.advanceTime(10 * time.Second)
		s.NotContains(listVoterPeers(), lane)
		s.killProcess(direct[0])
		s.advanceTime(10 * time.Second)
		s.Contains(listVoterPeers(), lane)
	})
}

// runRoutedScenario runs script on a cluster whose leader has a direct slot for only one of eight gateways.
func runRoutedScenario(t *testing.T, script func(s scenario, callFor func(time.Duration) time.Duration, router *node)) {
	runBootstrapScenario(t, listSeparateRoles(5, 3, 8), func(s scenario) {
		s.settings.sequencer.MaxDirectGateways = 1
		for _, voter := range s.nodes[:5] {
			s.killProcess(voter)
			s.startProcess(voter)
		}
		s.waitUntilConverged()
		callFor := func(duration time.Duration) (maxLatency time.Duration) {
			for end := s.now + duration; s.now < end; {
				maxLatency = max(maxLatency, s.callGateways(s.nodes[8:]))
			}
			return maxLatency
		}
		callFor(200 * time.Millisecond)
		traffic := s.recordSequencerTraffic(func() { callFor(200 * time.Millisecond) })
		s.Zero(s.counters["gateway.router_switched"])
		delete(traffic.messageCounts, protocol.Address{Node: s.findLeader().info.ID, Actor: protocol.ActorRouter})
		router, _ := traffic.findBusiest(protocol.ActorRouter)
		script(s, callFor, s.findNode(router))
	})
}

func TestRoutedGatewaysOutlastTheirRouterAndTheLeader(t *testing.T) {
	runRoutedScenario(t, func(s scenario, callFor func(time.Duration) time.Duration, router *node) {
		reconnectRouter := s.isolateNodes(router)
		s.Less(callFor(700*time.Millisecond), 250*time.Millisecond)
		reconnectLeader := s.isolateNodes(s.findLeader())
		s.Less(callFor(100*time.Millisecond), time.Second)
		reconnectRouter()
		reconnectLeader()
	})
}

func TestGatewaysLeaveASlowRouter(t *testing.T) {
	runRoutedScenario(t, func(s scenario, callFor func(time.Duration) time.Duration, router *node) {
		const delay = 15 * time.Millisecond
		s.setMachineDelay(router, delay)
		callFor(800 * time.Millisecond)
		usedRouters := map[protocol.NodeID]bool{}
		interceptMessages(s, func(_ protocol.NodeID, envelope *protocol.Envelope) bool {
			if slices.ContainsFunc(envelope.Parts, func(part protocol.Part) bool { return hasType[*protocol.CommitBatch](part.Message) }) {
				usedRouters[envelope.Router] = true
			}
			return false
		})
		callFor(50 * time.Millisecond)
		s.NotContains(usedRouters, router.info.ID)
		s.Len(usedRouters, 3)
		s.setMachineDelay(router, 0)
	})
}

func TestBusyLeaderAcceptsNoFrequentFrames(t *testing.T) {
	runBootstrapScenario(t, listSeparateRoles(5, 3, 8), func(s scenario) {
		var busyTime time.Duration
		s.settings.sequencer.GetBusyTime = func() time.Duration { return busyTime }
		for _, voter := range s.nodes[:5] {
			s.killProcess(voter)
			s.startProcess(voter)
		}
		s.waitUntilConverged()
		acceptsAfter := func(duration, busyPercent time.Duration) (isAccepted bool) {
			interceptMessages(s, func(_ protocol.NodeID, reply *protocol.VerdictBatch) bool {
				isAccepted = reply.AcceptsFrequentFrames
				return false
			})
			for end := s.now + duration; s.now < end; {
				start := s.now
				s.advanceTime(50 * time.Millisecond)
				s.callGateways(s.nodes[8:])
				busyTime += (s.now - start) * busyPercent / 100
			}
			return isAccepted
		}
		s.True(acceptsAfter(time.Second, 20))
		s.False(acceptsAfter(time.Second, 45))
		s.True(acceptsAfter(6*time.Second, 14))
	})
}
