package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/balance"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	slowMachineDelay = 100 * time.Millisecond
	// warmUpTime fills the balancers' windows of round trips.
	warmUpTime = 2 * time.Second
	loadStep   = 10 * time.Millisecond
)

// modelClient stands for a stream that costs its gateway a percentage of its processor.
type modelClient struct {
	gateway     *process
	registered  *balance.Client
	loadPercent int
	moveCount   int
}

func (s scenario) connectModelClient(gateway *node) *modelClient {
	connected := &modelClient{gateway: gateway.process}
	connected.registered, _ = gateway.process.clients.AddClient(balance.Assigned)
	return connected
}

// runModelClients lets clients cause their load and follow advice for duration.
func (s scenario) runModelClients(clients []*modelClient, duration time.Duration) {
	for end := s.now + duration; s.now < end; s.advanceTime(loadStep) {
		for _, client := range clients {
			client.registered.AddCalls(client.loadPercent)
			client.gateway.busyTimes.Process += loadStep * time.Duration(client.loadPercent) / 100
			select {
			case address := <-client.registered.Moves:
				client.registered.Close()
				client.gateway = s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n.info.GRPCAddress == address })].process
				client.registered, _ = client.gateway.clients.AddClient(balance.Assigned)
				client.moveCount++
			default:
			}
		}
	}
}

func countUsedGateways(clients []*modelClient) int {
	used := map[*process]bool{}
	for _, client := range clients {
		used[client.gateway] = true
	}
	return len(used)
}

// setMachineDelay delays everything that slow sends.
func (s scenario) setMachineDelay(slow *node, delay time.Duration) {
	for _, other := range s.nodes {
		s.network.getLink(slow.info.ID, other.info.ID).extraLatency = delay
	}
}

func (s scenario) listSlowGateways() (slow []protocol.NodeID) {
	for _, gateway := range s.getGateway().clients.GetGateways() {
		if gateway.IsSlow {
			slow = append(slow, gateway.Node)
		}
	}
	return slow
}

// measureAppendLatency returns the longest time that one of several appends takes.
func (s scenario) measureAppendLatency() (longest time.Duration) {
	for range 10 {
		startTime := s.now
		s.requireCommit(s.buildAppend())
		longest = max(longest, s.now-startTime)
	}
	return longest
}

// requireStableFor fails if the term changes, or a node is marked slow, while injectFault runs repeatedly for duration.
func (s scenario) requireStableFor(duration time.Duration, injectFault func()) {
	leader := s.findLeader()
	term := leader.process.sequencer.Status().Term
	for end := s.now + duration; s.now < end; {
		injectFault()
	}
	s.Equal(term, leader.process.sequencer.Status().Term)
	s.Zero(s.counters["balance.slow_leader"] + s.counters["balance.slow_gateway"])
}

func TestClientsSpreadBeforeAndUnderLoad(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 8), func(s scenario) {
		gateways := s.nodes[6:]
		var clients []*modelClient
		for range 2 * len(gateways) {
			clients = append(clients, s.connectModelClient(gateways[0]))
		}
		s.runModelClients(clients, time.Second)
		s.Equal(len(gateways), countUsedGateways(clients))

		// Both clients of three gateways become busy.
		busy := slices.DeleteFunc(slices.Clone(clients), func(client *modelClient) bool { return !slices.Contains(gateways[:3], client.gateway.node) })
		s.Len(busy, 6)
		for _, client := range busy {
			client.loadPercent, client.moveCount = 63, 0
		}
		s.runModelClients(clients, time.Second)
		s.Equal(len(busy), countUsedGateways(busy))

		s.runModelClients(clients, 2*time.Second)
		planCount := s.counters["balance.clients_moved"]
		s.runModelClients(clients, 15*time.Second)
		s.Equal(planCount, s.counters["balance.clients_moved"])
		for _, client := range busy {
			s.LessOrEqual(client.moveCount, 1)
		}
	})
}

func TestSlowLeaderHandsOver(t *testing.T) {
	for name, roles := range map[string][]protocol.Roles{"shared roles": repeatRoles(allRoles, 3), "separate roles": listSeparateRoles(5, 3, 3)} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, roles, func(s scenario) {
				s.advanceTime(warmUpTime)
				slow := s.findLeader()
				s.setMachineDelay(slow, slowMachineDelay)
				s.advanceTime(3 * time.Second)
				successor := s.findLeader()
				s.NotContains([]*node{nil, slow}, successor)
				if s.getGateway().node != slow {
					s.Less(s.measureAppendLatency(), slowMachineDelay)
				}
				s.advanceTime(10 * time.Second)
				s.Same(successor, s.findLeader())
				s.Equal(1, s.counters["balance.slow_leader"])
				s.setMachineDelay(slow, 0)
			})
		})
	}
}

func TestStarvedLeaderHandsOver(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 3), func(s scenario) {
		s.advanceTime(warmUpTime)
		starved := s.findLeader()
		for end := s.now + 4*time.Second; s.now < end; s.advanceTime(20 * time.Millisecond) {
			resume := starved.process.pauseProcess()
			s.advanceTime(s.drawDuration(slowMachineDelay, slowMachineDelay*3/2))
			resume()
		}
		s.NotContains([]*node{nil, starved}, s.findLeader())
	})
}

// The followers' disks form the quorum.
func TestSlowLeaderDiskDelaysNoAppend(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		s.requireCommit(s.buildAppend())
		slow := s.findLeader()
		slow.extraSyncLatency = slowMachineDelay
		s.Less(s.measureAppendLatency(), slowMachineDelay/2)
		slow.extraSyncLatency = 0
	})
}

func TestLeaderHandsOverOnlyAfterALongDiskStall(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		stalled := s.findLeader()
		stalled.extraSyncLatency = 500 * time.Millisecond
		s.requireStableFor(3*time.Second, func() { s.requireCommit(s.buildAppend()) })
		stalled.extraSyncLatency = 5 * time.Second
		for end := s.now + 3*time.Second; s.now < end; {
			s.requireCommit(s.buildAppend())
		}
		s.NotSame(stalled, s.findLeader())
		stalled.extraSyncLatency = 0
	})
}

func TestSlowGatewayStaysMarkedAcrossAChangeOfLeader(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 4), func(s scenario) {
		s.advanceTime(warmUpTime)
		slow := s.nodes[6]
		client := s.connectModelClient(slow)
		s.setMachineDelay(slow, slowMachineDelay)
		s.advanceTime(2 * time.Second)
		s.NotContains([]string{"", slow.info.GRPCAddress}, client.registered.GetFallback())
		client.registered.Close()

		others := []*modelClient{s.connectModelClient(s.nodes[7]), s.connectModelClient(s.nodes[7]), s.connectModelClient(s.nodes[7]), s.connectModelClient(s.nodes[7])}
		s.startHandover(s.findLeader().process)
		for range 100 {
			s.runModelClients(others, 50*time.Millisecond)
			s.Equal([]protocol.NodeID{slow.info.ID}, s.listSlowGateways())
		}
		s.False(slices.ContainsFunc(others, func(other *modelClient) bool { return other.gateway == slow.process }))

		s.setMachineDelay(slow, 0)
		s.advanceTime(35 * time.Second)
		s.Empty(s.listSlowGateways())
	})
}

func TestGatewayWithFrequentShortStallsIsSlow(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 5), func(s scenario) {
		distant, stalling := s.nodes[6], s.nodes[7]
		s.setMachineDelay(distant, 15*time.Millisecond)
		for end := s.now + 15*time.Second; s.now < end; s.advanceTime(s.addJitter(25 * time.Millisecond)) {
			resume := stalling.process.pauseProcess()
			s.advanceTime(s.addJitter(25 * time.Millisecond))
			resume()
		}
		s.Equal([]protocol.NodeID{stalling.info.ID}, s.listSlowGateways())
		s.setMachineDelay(distant, 0)
	})
}

// runWithStalls runs clients for duration, while each of stalling is paused for half of the time, 15 ms on average.
func (s scenario) runWithStalls(clients []*modelClient, stalling []*node, duration time.Duration) {
	resumes := map[*node]func(){}
	for end := s.now + duration; s.now < end; s.runModelClients(clients, loadStep) {
		for _, n := range stalling {
			if s.random.IntN(3) == 0 {
				continue
			}
			if resume := resumes[n]; resume != nil {
				resume()
				delete(resumes, n)
			} else {
				resumes[n] = n.process.pauseProcess()
			}
		}
	}
	for _, n := range stalling {
		if resume := resumes[n]; resume != nil {
			resume()
		}
	}
}

func (s scenario) connectClientPerGateway(gateways []*node, loadPercent int) (clients []*modelClient) {
	for _, gateway := range gateways {
		clients = append(clients, s.connectModelClient(gateway))
		clients[len(clients)-1].loadPercent = loadPercent
	}
	return clients
}

func TestStallingGatewayIsFoundQuicklyAndStaysSlowWhileIdle(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 5), func(s scenario) {
		stalling, clients := s.nodes[10], s.connectClientPerGateway(s.nodes[6:], 35)
		s.runModelClients(clients, warmUpTime)
		s.runWithStalls(clients, []*node{stalling}, 1600*time.Millisecond)
		s.Equal([]protocol.NodeID{stalling.info.ID}, s.listSlowGateways())
		clients[4].registered.Close()
		s.runWithStalls(clients[:4], []*node{stalling}, 35*time.Second)
		s.Equal([]protocol.NodeID{stalling.info.ID}, s.listSlowGateways())
		s.Equal(1, s.counters["balance.slow_gateway"])
	})
}

func TestStallingGatewaysAreAvoidedOnlyAsFarAsOthersHaveCapacity(t *testing.T) {
	for name, test := range map[string]struct{ stallingCount, loadPercent, expectedSlowCount int }{
		"all stall":        {8, 20, 0},
		"capacity for all": {3, 35, 3},
		"capacity for one": {3, 72, 1},
		"no capacity":      {3, 90, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, listSeparateRoles(3, 3, 8), func(s scenario) {
				stalling, clients := s.nodes[14-test.stallingCount:], s.connectClientPerGateway(s.nodes[6:], test.loadPercent)
				for _, client := range clients[8-test.stallingCount:] {
					client.loadPercent = min(test.loadPercent, 40)
				}
				s.runModelClients(clients, warmUpTime)
				s.runWithStalls(clients, stalling, 5*time.Second)
				s.Equal(test.expectedSlowCount, s.counters["balance.slow_gateway"])
			})
		})
	}
}

func TestLeaderWithShortStallsHandsOverToAVoterWithout(t *testing.T) {
	for name, roles := range map[string][]protocol.Roles{"shared roles": repeatRoles(allRoles, 3), "separate roles": listSeparateRoles(5, 3, 3)} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, roles, func(s scenario) {
				s.advanceTime(warmUpTime)
				leader := s.findLeader()
				followers := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == leader || n.process.sequencer == nil })
				stalling := append(followers[:len(followers)/2-1], leader)
				s.runWithStalls(nil, stalling, 3*time.Second)
				successor := s.findLeader()
				s.NotContains(append(stalling, nil), successor)
				s.runWithStalls(nil, stalling, 35*time.Second)
				s.Same(successor, s.findLeader())
				s.Equal(1, s.counters["balance.slow_leader"])
			})
		})
	}
}

func TestLeaderStaysIfItsStallsWouldFollowTheLeadership(t *testing.T) {
	t.Run("all voters stall", func(t *testing.T) {
		runScenario(t, listSeparateRoles(3, 3, 3), func(s scenario) {
			s.advanceTime(warmUpTime)
			s.requireStableFor(10*time.Second, func() { s.runWithStalls(nil, s.nodes[:3], 10*time.Second) })
		})
	})
	t.Run("the leader is busy", func(t *testing.T) {
		runScenario(t, listSeparateRoles(3, 3, 3), func(s scenario) {
			leader := s.findLeader()
			load := s.connectClientPerGateway([]*node{leader}, 80)
			s.runModelClients(load, warmUpTime)
			s.requireStableFor(10*time.Second, func() { s.runWithStalls(load, []*node{leader}, 10*time.Second) })
		})
	})
}

func TestRecoveredGatewayReturnsEarlyOnlyIfItIsNeeded(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 3), func(s scenario) {
		s.setMachineDelay(s.nodes[6], slowMachineDelay)
		s.waitForCounter("balance.slow_gateway", 1)
		s.setMachineDelay(s.nodes[6], 0)
		clients := []*modelClient{s.connectModelClient(s.nodes[7]), s.connectModelClient(s.nodes[7]), s.connectModelClient(s.nodes[8])}
		s.runModelClients(clients, 5*time.Second)
		s.Len(s.listSlowGateways(), 1)
		for _, client := range clients {
			client.loadPercent = 45
		}
		s.runModelClients(clients, 2*time.Second)
		s.Empty(s.listSlowGateways())
		s.Equal(len(clients), countUsedGateways(clients))
	})
}

func TestUniformDelayAndNoiseMoveNothing(t *testing.T) {
	runScenario(t, listSeparateRoles(5, 3, 4), func(s scenario) {
		s.advanceTime(warmUpTime)
		for _, baseDelay := range []time.Duration{0, slowMachineDelay / 2, 0} {
			s.requireStableFor(5*time.Second, func() {
				for _, n := range s.nodes {
					s.setMachineDelay(n, baseDelay+s.drawDuration(time.Microsecond, 15*time.Millisecond))
				}
				s.advanceTime(100 * time.Millisecond)
			})
		}
	})
}

func TestPauseOfOneGatewayDoesNotMakeItSlow(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 4), func(s scenario) {
		s.advanceTime(warmUpTime)
		s.requireStableFor(5*time.Second, func() {
			resume := s.nodes[6].process.pauseProcess()
			s.advanceTime(2 * time.Second)
			resume()
			s.advanceTime(time.Second)
		})
	})
}

// Voters that share a host, or that start the same work at once, stall together.
func TestSimultaneousStallsCauseNoElection(t *testing.T) {
	runScenario(t, listSeparateRoles(5, 3, 1), func(s scenario) {
		s.requireStableFor(10*time.Second, func() {
			leader := s.findLeader()
			s.NotNil(leader)
			resumeLeader := leader.process.pauseProcess()
			var resumes []func()
			for _, voter := range s.nodes[:5] {
				resumes = append(resumes, voter.process.pauseProcess())
			}
			s.advanceTime(600 * time.Millisecond)
			for _, resume := range resumes {
				resume()
			}
			s.advanceTime(100 * time.Millisecond)
			resumeLeader()
			s.advanceTime(time.Second)
		})
	})
}

func TestCommitsResumeWithinASecondOfALeaderLoss(t *testing.T) {
	runScenario(t, listSeparateRoles(5, 3, 1), func(s scenario) {
		for range 10 {
			s.requireCommit(s.buildAppend())
			reconnect := s.isolateNodes(s.findLeader())
			s.Less(s.measureAppendLatency(), time.Second)
			reconnect()
			s.waitUntilConverged()
		}
	})
}

// addBusyTimes adds the busy times of each 100 ms for 3 s.
func (s scenario) addBusyTimes(timesByNode map[*node]balance.BusyTimes) {
	for range 30 {
		for n, times := range timesByNode {
			totals := &n.process.busyTimes
			totals.Process, totals.Sequencer, totals.Machine = totals.Process+times.Process, totals.Sequencer+times.Sequencer, totals.Machine+times.Machine
		}
		s.advanceTime(100 * time.Millisecond)
	}
}

func TestBusyLeaderHandsOverOnlyIfItLacksProcessorTime(t *testing.T) {
	const percent = time.Millisecond
	for name, test := range map[string]struct{ busy, starved balance.BusyTimes }{
		"preempted loop": {balance.BusyTimes{Process: 80 * percent, Sequencer: 75 * percent}, balance.BusyTimes{Process: 40 * percent, Sequencer: 75 * percent}},
		"taken machine":  {balance.BusyTimes{Process: 50 * percent, Machine: 100 * percent}, balance.BusyTimes{Process: 26 * percent, Machine: 100 * percent}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
				leader := s.findLeader()
				followers := slices.DeleteFunc(slices.Clone(s.nodes[:3]), func(n *node) bool { return n == leader })
				s.addBusyTimes(map[*node]balance.BusyTimes{leader: test.busy})
				s.addBusyTimes(map[*node]balance.BusyTimes{leader: test.starved, followers[0]: test.busy, followers[1]: test.busy})
				s.Same(leader, s.findLeader())
				s.addBusyTimes(map[*node]balance.BusyTimes{leader: test.starved, followers[0]: test.busy})
				s.Same(followers[1], s.findLeader())
				s.Equal(1, s.counters["balance.slow_leader"])
			})
		})
	}
}

// runWithStolenTime runs clients for duration, while the host of each node takes its percentage of the time. No timer shows that.
func (s scenario) runWithStolenTime(clients []*modelClient, percents map[*node]int, duration time.Duration) {
	for end := s.now + duration; s.now < end; s.runModelClients(clients, loadStep) {
		for n, percent := range percents {
			stolen, totals := loadStep*time.Duration(percent)/100, &n.process.busyTimes
			totals.Machine, totals.Stolen = totals.Machine+stolen, totals.Stolen+stolen
		}
	}
}

func TestLeaderThatLosesAFifthOfItsTimeHandsOverToTheBestVoter(t *testing.T) {
	runScenario(t, listSeparateRoles(5, 3, 3), func(s scenario) {
		s.advanceTime(warmUpTime)
		leader := s.findLeader()
		followers := slices.DeleteFunc(slices.Clone(s.nodes[:5]), func(n *node) bool { return n == leader })
		// Followers that lose 10% would lose nearly as much as the leader under its load.
		percents := map[*node]int{leader: 20, followers[0]: 10, followers[1]: 30, followers[2]: 10, followers[3]: 10}
		s.requireStableFor(10*time.Second, func() { s.runWithStolenTime(nil, percents, 10*time.Second) })
		percents[followers[2]] = 1
		s.runWithStolenTime(nil, percents, 6*time.Second)
		s.Same(followers[2], s.findLeader())
		percents[leader], percents[followers[2]] = 14, 5
		s.runWithStolenTime(nil, percents, 35*time.Second)
		s.Same(followers[2], s.findLeader())
		s.Equal(1, s.counters["balance.slow_leader"])
	})
}

func TestBusyLeaderHandsOverIfItsHostTakesItsTime(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 3), func(s scenario) {
		leader := s.findLeader()
		load := s.connectClientPerGateway([]*node{leader}, 60)
		s.runModelClients(load, warmUpTime)
		s.runWithStolenTime(load, map[*node]int{leader: 20}, 6*time.Second)
		s.NotContains([]*node{nil, leader}, s.findLeader())
	})
}

func TestBriefLossOfTimeMovesNothing(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 4), func(s scenario) {
		s.advanceTime(warmUpTime)
		s.requireStableFor(15*time.Second, func() {
			s.runWithStolenTime(nil, map[*node]int{s.findLeader(): 50, s.nodes[6]: 50}, 600*time.Millisecond)
			s.advanceTime(5 * time.Second)
		})
	})
}

func TestGatewaysThatLoseAFifthOfTheirTimeAreSlowUpToHalfOfAll(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 8), func(s scenario) {
		gateways, clients := s.nodes[6:], s.connectClientPerGateway(s.nodes[6:], 10)
		s.runModelClients(clients, warmUpTime)
		percents := map[*node]int{gateways[0]: 20, gateways[1]: 10}
		s.runWithStolenTime(clients, percents, 5*time.Second)
		s.Equal([]protocol.NodeID{gateways[0].info.ID}, s.listSlowGateways())
		for _, gateway := range gateways[:6] {
			percents[gateway] = 25
		}
		s.runWithStolenTime(clients, percents, 10*time.Second)
		s.Len(s.listSlowGateways(), 4)
		s.Equal(4, s.counters["balance.slow_gateway"])
	})
}

func TestHeavyClientsGetOneGatewayEach(t *testing.T) {
	for _, size := range []struct{ gatewayCount, clientCount int }{{19, 16}, {110, 100}} {
		t.Run(fmt.Sprint(size.gatewayCount), func(t *testing.T) {
			runScenario(t, listSeparateRoles(3, 3, size.gatewayCount), func(s scenario) {
				s.advanceTime(warmUpTime)
				var clients []*modelClient
				for range size.clientCount {
					clients = append(clients, s.connectModelClient(drawElement(s.random, s.nodes[6:]...)))
					clients[len(clients)-1].loadPercent = 36
				}
				s.runModelClients(clients, 2*balance.RoundInterval+loadStep)
				s.Equal(size.clientCount, countUsedGateways(clients))
				s.runModelClients(clients, 3*time.Second)
				for _, client := range clients {
					s.LessOrEqual(client.moveCount, 1)
					s.NotContains([]string{"", client.gateway.node.info.GRPCAddress}, client.registered.GetFallback())
				}
			})
		})
	}
}
