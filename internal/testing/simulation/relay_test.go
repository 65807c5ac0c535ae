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
	voterPeers    map[protocol.Address]bool
}

func (s scenario) recordSequencerTraffic(run func()) sequencerTraffic {
	traffic := sequencerTraffic{map[protocol.Address]int{}, map[protocol.Address]bool{}}
	s.network.intercept = func(sent envelope) bool {
		switch sent.message.(type) {
		case *protocol.CommitBatch, *protocol.VerdictBatch, *protocol.HeadRequest, *protocol.HeadReply, *protocol.RelayRequests, *protocol.RelayReplies:
			for _, ends := range [][2]protocol.Address{{sent.from, sent.to}, {sent.to, sent.from}} {
				if traffic.messageCounts[ends[0]]++; ends[0].Actor == protocol.ActorSequencer {
					traffic.voterPeers[ends[1]] = true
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

const maxLeaderPeerCount = sequencer.DefaultMaxDirectGateways + placement.MaxRequestRelayCount

// runRelayedRounds returns the active gateways, and the traffic of their calls after the first.
func (s scenario) runRelayedRounds(t *testing.T) (active []*node, many sequencerTraffic) {
	const roundCount = 10
	s.extraTimerCount = uint64(*gatewayCountFlag/200) * maxTimerCount
	s.waitUntilConverged()
	active = slices.Clone(s.nodes[len(s.nodes)-*activeGatewayCountFlag:])
	few := s.recordSequencerTraffic(func() { s.callGateways(active[:64]) })
	s.Len(few.voterPeers, 64)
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
		for role, actor := range map[string]protocol.Actor{"voter": protocol.ActorSequencer, "relay": protocol.ActorMembership, "gateway": protocol.ActorGateway} {
			_, messageCount := many.findBusiest(actor)
			t.Logf("busiest %s: %d messages", role, messageCount)
		}
		s.LessOrEqual(len(many.voterPeers), maxLeaderPeerCount)

		relay, _ := many.findBusiest(protocol.ActorMembership)
		s.killProcess(s.findNode(relay))
		active = slices.DeleteFunc(active, func(n *node) bool { return n.process == nil })
		s.Less(s.callGateways(active), time.Second)
		s.Positive(s.counters["gateway.relay_switched"])
	})
}

func TestGatewayLeavesItsRelayOnceTheLeaderHasRoom(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, sequencer.DefaultMaxDirectGateways+1), func(s scenario) {
		direct, relayed := s.nodes[6:len(s.nodes)-1], s.nodes[len(s.nodes)-1:]
		listVoterPeers := func() []protocol.Address {
			return slices.Collect(maps.Keys(s.recordSequencerTraffic(func() { s.callGateways(relayed) }).voterPeers))
		}
		lane := protocol.Address{Node: relayed[0].info.ID, Actor: protocol.ActorGateway}
		s.callGateways(direct)
		s.callGateways(relayed)
		s.advanceTime(10 * time.Second)
		s.NotContains(listVoterPeers(), lane)
		s.killProcess(direct[0])
		s.advanceTime(10 * time.Second)
		s.Contains(listVoterPeers(), lane)
	})
}

func TestFollowersRelayOnlyForABusyLeader(t *testing.T) {
	runScenario(t, listSeparateRoles(5, 3, 8), func(s scenario) {
		gateways := s.nodes[8:]
		callFor := func(duration time.Duration) (maxLatency time.Duration) {
			for end := s.now + duration; s.now < end; {
				maxLatency = max(maxLatency, s.callGateways(gateways))
			}
			return maxLatency
		}
		countDirectBatches := func() (count int) {
			s.network.intercept = func(sent envelope) bool {
				if batch, isBatch := sent.message.(*protocol.CommitBatch); isBatch && batch.Number != 0 {
					count++
				}
				return false
			}
			s.callGateways(gateways)
			s.network.intercept = nil
			return count
		}
		callFor(400 * time.Millisecond)
		s.Zero(countDirectBatches())

		follower := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n != s.findLeader() })]
		reconnectFollower := s.isolateNodes(follower)
		s.Less(callFor(700*time.Millisecond), 250*time.Millisecond)
		s.Zero(countDirectBatches(), "the other followers take over")
		reconnectLeader := s.isolateNodes(s.findLeader())
		s.Less(callFor(100*time.Millisecond), time.Second)
		reconnectFollower()
		reconnectLeader()

		s.advanceTime(7 * time.Second)
		s.GreaterOrEqual(countDirectBatches(), len(gateways))
	})
}

func TestSlowFollowerStopsRelaying(t *testing.T) {
	runScenario(t, listSeparateRoles(5, 3, 8), func(s scenario) {
		const delay = 15 * time.Millisecond
		callFor := func(duration time.Duration) {
			for end := s.now + duration; s.now < end; {
				s.callGateways(s.nodes[8:])
			}
		}
		callFor(400 * time.Millisecond)
		follower := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n != s.findLeader() })]
		s.setMachineDelay(follower, delay)
		callFor(800 * time.Millisecond)
		relays := map[protocol.NodeID]bool{}
		interceptMessages(s, func(to protocol.NodeID, requests *protocol.RelayRequests) bool {
			if to != requests.Sequencer {
				relays[to] = true
			}
			return false
		})
		callFor(50 * time.Millisecond)
		s.Len(relays, 3)
		s.NotContains(relays, follower.info.ID)
		s.setMachineDelay(follower, 0)
	})
}

func TestFollowersRelayOnlyWhileTheLoopIsBusy(t *testing.T) {
	runBootstrapScenario(t, listSeparateRoles(5, 3, 8), func(s scenario) {
		var busyTime time.Duration
		s.settings.sequencer.GetBusyTime = func() time.Duration { return busyTime }
		for _, voter := range s.nodes[:5] {
			s.killProcess(voter)
			s.startProcess(voter)
		}
		s.waitUntilConverged()
		relaysAfter := func(duration time.Duration, busyPercent time.Duration) (isRelayed bool) {
			for end := s.now + duration; s.now < end; {
				start := s.now
				if end-start > 500*time.Millisecond {
					s.advanceTime(50 * time.Millisecond)
				} else {
					s.callGateways(s.nodes[8:])
				}
				busyTime += (s.now - start) * busyPercent / 100
			}
			interceptMessages(s, func(protocol.NodeID, *protocol.RelayRequests) bool {
				isRelayed = true
				return false
			})
			s.callGateways(s.nodes[8:])
			return isRelayed
		}
		s.False(relaysAfter(time.Second, 45))
		s.True(relaysAfter(time.Second, 80))
		s.True(relaysAfter(12*time.Second, 45))
		s.False(relaysAfter(12*time.Second, 25))
	})
}
