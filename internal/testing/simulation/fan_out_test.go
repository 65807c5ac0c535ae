package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// frameCounter counts the frames of appends. The messages that a node sends to one peer at one instant share a frame.
type frameCounter struct {
	latestAt map[linkID]time.Duration
	// sent and received are by node.
	sent, received map[protocol.NodeID]int
	envelopeCount  int
	duration       time.Duration
}

func (s scenario) countFrames(run func()) *frameCounter {
	counter := &frameCounter{latestAt: map[linkID]time.Duration{}, sent: map[protocol.NodeID]int{}, received: map[protocol.NodeID]int{}}
	s.network.intercept = func(sent envelope) bool {
		switch sent.message.(type) {
		case *protocol.Envelope:
			counter.envelopeCount++
		case *protocol.EpochRequest, *protocol.EpochReply, *protocol.CommitBatch, *protocol.VerdictBatch:
		default:
			return false
		}
		if id := (linkID{sent.from.Node, sent.to.Node}); sent.to.Via == "" && id.from != id.to && counter.latestAt[id] != s.now {
			counter.latestAt[id] = s.now
			counter.sent[id.from]++
			counter.received[id.to]++
		}
		return false
	}
	start := s.now
	run()
	s.network.intercept, counter.duration = nil, s.now-start
	return counter
}

// getMaxRate returns the most frames per second that one of nodes has sent and received.
func (c *frameCounter) getMaxRate(nodes []*node) (rate int) {
	for _, n := range nodes {
		rate = max(rate, int(float64(c.sent[n.info.ID]+c.received[n.info.ID])/c.duration.Seconds()))
	}
	return rate
}

// runWideScenario runs script on 64 partitions, with the pace of machines with two cores.
func runWideScenario(t *testing.T, storageCount, gatewayCount int, script func(s scenario, storage, gateways []*node)) {
	t.Parallel()
	const voterCount = 5
	s := newScenario(t, 0, listSeparateRoles(voterCount, storageCount, gatewayCount))
	s.settings.partitionCount, s.settings.sequencer.WindowCapacity, s.settings.trustsAcknowledgments = 64, 1<<16, true
	s.settings.gateway = lane.Config{FrameInterval: 650 * time.Microsecond, MaxEpochWait: 5 * time.Millisecond}
	s.settings.replica = blockstore.Config{MemoryBytes: 16 << 20, SegmentBytes: 64 << 10, CoreCount: 2}
	s.NoError(s.runScript(func() {
		s.extraTimerCount = 20 * maxTimerCount
		s.waitUntilConverged()
		script(s, s.nodes[voterCount:][:storageCount], s.nodes[voterCount+storageCount:])
	}).Err)
}

// buildWideAppend returns an append that most replica sets store and check.
func (s scenario) buildWideAppend() *dcb.AppendRequest {
	request, condition := s.buildAppend(), new(dcb.AppendCondition)
	for index := range 32 {
		tag := fmt.Sprint(request.IdempotencyKey, ":", index)
		request.Events[0].Tags = append(request.Events[0].Tags, tag)
		condition.FailIfEventsMatch.Items = append(condition.FailIfEventsMatch.Items, dcb.QueryItem{Tags: []string{tag}})
	}
	request.Condition = condition
	return request
}

// keepLanesBusy gives each of gateways an append every 8 ms. It returns the longest time that one has taken to commit.
func (s scenario) keepLanesBusy(gateways []*node, duration time.Duration) (maxLatency time.Duration) {
	const interval, step = 8 * time.Millisecond, time.Millisecond
	startTimes := map[*outcome[dcb.AppendResult]]time.Duration{}
	for start := s.now; s.now < start+duration || len(startTimes) > 0; s.advanceTime(step) {
		s.NoError(s.err)
		for index, gateway := range gateways {
			if elapsed := s.now - start; elapsed < duration && (elapsed+time.Duration(index)*step)%interval < step {
				startTimes[s.submitAppend(gateway.process.lanes[0], s.buildWideAppend())] = s.now
			}
		}
		maps.DeleteFunc(startTimes, func(call *outcome[dcb.AppendResult], startTime time.Duration) bool {
			maxLatency = max(maxLatency, s.now-startTime)
			if errors.Is(call.err, errUnanswered) {
				return false
			}
			s.NoError(call.err)
			return true
		})
	}
	return maxLatency
}

// sellFor gives each of gateways an append with two tags every millisecond, which keeps its lane at the pace of its frames.
func (s scenario) sellFor(gateways []*node, duration time.Duration) {
	for end := s.now + duration; s.now < end; s.advanceTime(time.Millisecond) {
		for _, gateway := range gateways {
			customer := fmt.Sprint("customer:", s.random.Uint64())
			request := s.buildAppend(customer, fmt.Sprint("show:", s.random.Uint64()))
			request.Condition = buildCondition(customer, 0)
			call := s.submitAppend(gateway.process.lanes[0], request)
			s.scheduleAction(150*time.Millisecond, func() { s.NoError(call.err) })
		}
	}
}

func TestFramesPerNodeStayBounded(t *testing.T) {
	// Each bound is of the frames that one node sends and receives in a second.
	const maxStorageRate, maxLeaderRate = 7000, 11_000
	for _, size := range []struct {
		storageCount, gatewayCount int
		latency                    time.Duration
		maxGatewayRate             int
	}{
		// Direct epochs that commit this fast have their shortest interval.
		{24, 19, time.Millisecond, 6000},
		{48, 43, time.Millisecond, 6000},
		// Slower commits restore the full interval.
		{24, 19, 10 * time.Millisecond, 4000},
		// Every epoch is late.
		{66, 57, 6 * time.Millisecond, 4000},
		{135, 110, time.Millisecond, 4000},
	} {
		t.Run(fmt.Sprint(size.storageCount, "+", size.gatewayCount, "_", size.latency), func(t *testing.T) {
			runWideScenario(t, size.storageCount, size.gatewayCount, func(s scenario, storage, gateways []*node) {
				s.sellFor(gateways, 20*time.Millisecond)
				s.settings.networkLatency = size.latency
				s.sellFor(gateways, 80*time.Millisecond)
				frames := s.countFrames(func() { s.sellFor(gateways, 100*time.Millisecond) })
				gatewayRate, storageRate, leaderRate := frames.getMaxRate(gateways), frames.getMaxRate(storage), frames.getMaxRate([]*node{s.findLeader()})
				t.Logf("frames per second: gateway %d, storage node %d, leader %d", gatewayRate, storageRate, leaderRate)
				s.Equal(size.storageCount > 2*lane.DefaultMaxEpochFrames, frames.envelopeCount > 0)
				s.Less(gatewayRate, size.maxGatewayRate)
				s.Less(storageRate, maxStorageRate)
				s.Less(leaderRate, maxLeaderRate)
			})
		})
	}
}

func TestFailedRouterCostsOnlyAShortDelay(t *testing.T) {
	faults := map[string]func(s scenario, storage []*node){
		"isolated": func(s scenario, storage []*node) { s.isolateNodes(storage[0]) },
		"slow":     func(s scenario, storage []*node) { s.setMachineDelay(storage[0], 100*time.Millisecond) },
		"cut from the other replicas": func(s scenario, storage []*node) {
			s.cutLinks(func(from, to *node) bool { return from == storage[0] && slices.Contains(storage, to) })
		},
		"one replica of every set": func(s scenario, _ []*node) {
			var zone []*node
			for partition := range protocol.PartitionID(64) {
				zone = append(zone, s.listReplicas(partition)[0])
			}
			s.isolateNodes(zone...)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWideScenario(t, 96, 16, func(s scenario, storage, gateways []*node) {
				s.keepLanesBusy(gateways, 100*time.Millisecond)
				s.Zero(s.counters["gateway.router_bypassed"])
				injectFault(s, storage)
				latency := s.keepLanesBusy(gateways, 200*time.Millisecond)
				t.Logf("latency %v; %d requests bypassed a router", latency, s.counters["gateway.router_bypassed"])
				s.Positive(s.counters["gateway.router_bypassed"])
				s.Less(latency, 100*time.Millisecond)
				for _, route := range s.network.links {
					route.cutCount, route.extraLatency = 0, 0
				}
			})
		})
	}
}

func TestPagesOfTheWholeLogDoNotLengthenRoutedEpochs(t *testing.T) {
	runWideScenario(t, 192, 1, func(s scenario, _, gateways []*node) {
		const duration = 500 * time.Millisecond
		gateway := gateways[0].process.lanes[0]
		measureEpochWait := func() time.Duration {
			getSum := func() time.Duration {
				return gateways[0].process.environments[protocol.ActorGateway].machine.(*lane.Lane).Status().Stages[lane.StageEpoch].Sum
			}
			before := getSum()
			s.sellFor(gateways, duration)
			return (getSum() - before) / (duration / time.Millisecond)
		}
		s.sellFor(gateways, 100*time.Millisecond)
		calmWait, pageCount, end := measureEpochWait(), 0, s.now+duration
		var followLog func(after uint64)
		followLog = func(after uint64) {
			submitCall(s.cluster, gateway, gateway.SubmitReads, &dcb.ReadRequest{After: after}, func(page dcb.ReadPage, err error) {
				s.NoError(err)
				if pageCount++; s.now < end {
					s.scheduleAction(0, func() { followLog(page.Position) })
				}
			})
		}
		followLog(s.clients.head - 1)
		wait := measureEpochWait()
		t.Logf("an append waits %v for its epoch, and %v beside %d pages", calmWait, wait, pageCount)
		s.GreaterOrEqual(pageCount, 6)
		s.Less(wait, calmWait*5/4)
	})
}

func TestIdleMachinesRouteAndMayAllFail(t *testing.T) {
	const storageCount, groupCount, laneCount = 96, 16, 16
	runWideScenario(t, storageCount, placement.MaxPreferredGatewayCount+3*groupCount, func(s scenario, storage, _ []*node) {
		var gateways, routers []*node
		for _, id := range placement.ChoosePreferredGateways(s.observer.latestMap, "")[:laneCount] {
			gateways = append(gateways, s.findNode(id))
		}
		groups := placement.ChooseEpochRouters(s.observer.latestMap, groupCount)
		for _, router := range groups[0] {
			routers = append(routers, s.findNode(router.ID))
		}
		s.sellFor(gateways, 100*time.Millisecond)
		frames := s.countFrames(func() { s.sellFor(gateways, 100*time.Millisecond) })
		t.Logf("frames per second: storage node %d, router %d", frames.getMaxRate(storage), frames.getMaxRate(routers))
		s.Less(frames.getMaxRate(storage), frames.getMaxRate(routers)/2)

		// Every answer now takes longer than the least timeout.
		s.settings.networkLatency = 10 * time.Millisecond
		s.keepLanesBusy(gateways[:2], time.Second)
		bypassCount := s.counters["gateway.router_bypassed"]
		s.keepLanesBusy(gateways[:2], 300*time.Millisecond)
		s.Less(s.counters["gateway.router_bypassed"]-bypassCount, 2*storageCount, "at most one epoch's requests per lane")
		s.settings.networkLatency, gateways = time.Millisecond, gateways[2:]

		s.isolateNodes(routers[0])
		s.Less(s.keepLanesBusy(gateways, 300*time.Millisecond), 100*time.Millisecond)
		s.isolateNodes(routers...)
		s.Less(s.keepLanesBusy(gateways, 300*time.Millisecond), 100*time.Millisecond)

		s.waitForCondition("the routers are down", func() bool {
			clusterMap := gateways[0].process.view.Map
			return !slices.ContainsFunc(routers, func(n *node) bool { return !clusterMap.FindNode(n.info.ID).Down })
		})
		s.advanceTime(time.Second)
		bypassCount = s.counters["gateway.router_bypassed"]
		s.keepLanesBusy(gateways, 100*time.Millisecond)
		s.Equal(bypassCount, s.counters["gateway.router_bypassed"], "replicas route instead")
		for _, route := range s.network.links {
			route.cutCount = 0
		}
	})
}
