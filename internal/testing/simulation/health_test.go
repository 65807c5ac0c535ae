package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

func (s scenario) getStatus(n *node) dcb.Status {
	status, err := waitForAnswer(s.cluster, s.requestStatus(n.process, s.captureTruth(nil)))
	s.NoError(s.err)
	s.NoError(err)
	return status
}

func (s scenario) probeReadiness(n *node) bool {
	isReady, err := waitForAnswer(s.cluster, s.requestReadiness(n.process, s.captureTruth(nil)))
	s.NoError(s.err)
	s.NoError(err)
	return isReady
}

// requireProblem requires a status through n with a problem that contains text.
func (s scenario) requireProblem(n *node, expected dcb.Health, text string) dcb.Status {
	status := s.getStatus(n)
	s.Equal(expected, status.Health, "%+v", status.Problems)
	s.Contains(fmt.Sprint(status.Problems), text)
	return status
}

func (s scenario) isForcedRecoveryAdvised(n *node) bool {
	return strings.Contains(fmt.Sprint(s.getStatus(n).Problems), "recover-sequencer")
}

// listFollowers requires that all nodes are voters.
func (s scenario) listFollowers() []*node {
	leader := s.findLeader()
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == leader })
}

func TestLaggingReplicaIsNotReadyAndEveryPeerReportsIt(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		lagging := s.nodes[3]
		s.True(s.probeReadiness(lagging))
		// Without the feed the replica does not know that it is behind.
		interceptMessages(s, func(to protocol.NodeID, _ *protocol.FeedFrame) bool { return to == lagging.info.ID })
		for range 5 {
			s.requireCommit(s.buildAppend("a"))
		}
		s.False(s.probeReadiness(lagging))
		for _, n := range s.nodes {
			status := s.requireProblem(n, dcb.HealthDegraded, "Node n3: 4 of its partitions are up to 5 events behind")
			s.Equal(n != lagging, status.Ready)
			s.Equal(dcb.NodeNotReady, status.Nodes[3].State)
			s.EqualValues(5, status.Nodes[3].Lag)
			s.Equal(2, status.Partitions[0].CurrentCount)
		}
	})
}

func TestNodeThatHasJustStoppedIsUnknown(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		leader, stopped := s.findLeader(), s.listFollowers()[0]
		s.Equal(dcb.HealthHealthy, s.getStatus(leader).Health)
		s.killProcess(stopped)
		status := s.requireProblem(leader, dcb.HealthDegraded, fmt.Sprintf("[%s] did not answer", stopped.info.ID))
		s.Equal(dcb.NodeUnknown, status.Nodes[slices.Index(s.nodes, stopped)].State)
	})
}

func TestCutBetweenFollowersIsReported(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		followers := s.listFollowers()
		defer s.cutLinks(func(from, to *node) bool { return from == followers[0] && to == followers[1] })()
		s.requireProblem(s.findLeader(), dcb.HealthDegraded, "cannot exchange messages")
	})
}

func TestVoterWithStalledDiskIsNotReady(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		leader, stalled := s.findLeader(), s.listFollowers()[0]
		stalled.extraSyncLatency = 10 * time.Second
		defer func() { stalled.extraSyncLatency = 0 }()
		s.False(s.probeReadiness(stalled))
		s.requireProblem(leader, dcb.HealthDegraded, fmt.Sprintf("Node %s: its sequencer log is", stalled.info.ID))
	})
}

func TestLeaderThatCannotCommitIsNotNamed(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		// The followers still answer heartbeats, so the leader keeps its term.
		leader := s.findLeader()
		for _, stalled := range s.listFollowers()[:2] {
			stalled.extraSyncLatency = 10 * time.Second
			defer func() { stalled.extraSyncLatency = 0 }()
		}
		s.Empty(s.requireProblem(leader, dcb.HealthUnavailable, "unavailable").Leader)
	})
}

func TestReplicasThatCannotWriteMakeTheClusterUnavailable(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		full, stalled := s.nodes[3], s.nodes[4]
		full.disk.Space = disk.SpaceLow
		defer func() { full.disk.Space, stalled.extraSyncLatency = disk.SpaceSufficient, 0 }()
		s.advanceTime(fullDiskDetectionTimeout)
		s.True(s.probeReadiness(full), "a load balancer must keep sending reads")
		s.requireProblem(s.nodes[0], dcb.HealthDegraded, "Node n3: the disk")

		stalled.extraSyncLatency = 20 * time.Second
		s.requireAppendCode(dcb.CodeUnavailable, s.buildAppend("a"))
		s.requireProblem(s.nodes[0], dcb.HealthUnavailable, "Node n4: a write to its record log")
	})
}

func TestAnotherKindOfFullDiskRestartsTheDetectionTimeout(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 1), func(s scenario) {
		full := s.nodes[0]
		defer func() { full.disk.Space = disk.SpaceSufficient }()
		s.limitSpace(full.disk, disk.SpaceLow)
		previous := s.captureTruth(nil)
		s.advanceTime(fullDiskDetectionTimeout)
		s.limitSpace(full.disk, disk.SpaceLow)
		s.True(s.hadFullDisk(full, s.captureTruth(previous)))
		s.limitSpace(full.disk, disk.SpaceOverQuota)
		previous = s.captureTruth(previous)
		s.False(s.hadFullDisk(full, previous))
		s.advanceTime(fullDiskDetectionTimeout)
		s.True(s.hadFullDisk(full, s.captureTruth(previous)))
	})
}

func TestForcedRecoveryIsAdvisedOnlyAfterTheAwaitedVoterIsDead(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		survivor, followers := s.findLeader(), s.listFollowers()
		s.killProcess(followers[0])
		s.killProcess(followers[1])
		s.startProcess(followers[0])
		for _, n := range []*node{survivor, followers[0]} {
			s.Empty(s.requireProblem(n, dcb.HealthUnavailable, fmt.Sprintf("Node %s: its sequencer may not vote", followers[0].info.ID)).Leader)
			s.False(s.isForcedRecoveryAdvised(n))
		}
		s.advanceTime(placement.DefaultDeadTimeout)
		s.requireProblem(survivor, dcb.HealthUnavailable, "can lose data")
	})
}

func TestForcedRecoveryIsNotAdvisedForANetworkFault(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		leader, followers := s.findLeader(), s.listFollowers()
		restarted := followers[0]
		defer s.cutLinks(func(from, to *node) bool { return from == restarted && to == leader })()
		s.killProcess(restarted)
		s.startProcess(restarted)
		s.advanceTime(placement.DefaultDeadTimeout + time.Second)
		s.False(s.isForcedRecoveryAdvised(followers[1]))
		s.False(s.isForcedRecoveryAdvised(restarted))
		defer s.isolateNodes(restarted)()
		s.advanceTime(time.Second)
		s.False(s.isForcedRecoveryAdvised(restarted))
	})
}

func TestReplacingEachDiskOnceHealthyFailsNoAppend(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		s.startClients()
		for index, replaced := range s.nodes {
			peer := s.nodes[(index+1)%len(s.nodes)]
			s.replaceDisk(replaced, disk.New(s.random))
			_, err := waitForAnswer(s.cluster, s.submitAppend(peer.process.lanes[0], s.buildAppend("a")))
			s.NoError(err)
			s.startProcess(replaced)
			s.waitForCondition("there is no problem", func() bool { return len(s.getStatus(peer).Problems) == 0 })
		}
	})
}

func TestSurveyOfALargeClusterUsesTheRelays(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 144), func(s scenario) {
		tree := placement.NewRelayTree(s.observer.latestMap)
		requester := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return tree.GetRelays(n.info.ID) != nil })]
		requestCount, receivers, leaderPeers := 0, map[protocol.NodeID]bool{}, map[protocol.NodeID]bool{}
		s.network.intercept = func(sent envelope) bool {
			switch sent.message.(type) {
			case *protocol.BarrierRequest, *protocol.Barrier, *protocol.HealthPing, *protocol.HealthRequest, *protocol.HealthReply:
				// A routed message crosses two links.
				if requestCount++; sent.to.Via != "" {
					requestCount, sent.to.Node = requestCount+1, sent.to.Via
				}
				if sent.to.Actor == protocol.ActorSequencer {
					leaderPeers[sent.from.Node] = true
				}
				if sent.from.Node == requester.info.ID {
					receivers[sent.to.Node] = true
				}
			}
			return false
		}
		s.advanceTime(time.Second)
		s.Zero(requestCount, "expected no messages without a request")
		s.Equal(dcb.HealthHealthy, s.getStatus(requester).Health)
		s.LessOrEqual(len(receivers), placement.MaxRelayCount+4)
		s.LessOrEqual(len(leaderPeers), placement.MaxRelayCount+3)
		s.Less(requestCount, 7*len(s.nodes))
	})
}
