package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// All durations in these tests are simulated, and so independent of the machine.

func TestCrashingGatewaysLeaveNoRecordInDoubtForFiveSeconds(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 2), func(s scenario) {
		s.startClients()
		var oldest time.Duration
		for round := range 60 {
			s.submitBurst()
			s.advanceTime(s.getAppendLatency())
			gateway := s.nodes[len(s.nodes)-1-round%2]
			s.killProcess(gateway)
			s.startProcess(gateway)
			s.advanceTime(200 * time.Millisecond)
			for _, n := range s.listReplicas(0) {
				oldest = max(oldest, n.process.replica.Status().OldestInDoubt)
			}
		}
		s.Greater(oldest, time.Second, "no crash left a record in doubt")
		s.Less(oldest, inDoubtTimeout)
	})
}

func TestPartitionWithoutQuorumStopsNoOtherAndGrowsNoState(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 6, 1), func(s scenario) {
		s.requireCommit(s.buildAppendTo(0))
		stopped := s.listReplicas(0)[:2]
		for _, n := range stopped {
			s.killProcess(n)
		}
		live := protocol.PartitionID(slices.IndexFunc(s.observer.latestMap.Partitions, func(partition protocol.Partition) bool {
			return !slices.Contains(partition.Replicas, stopped[0].info.ID)
		}))
		// The file sequencer/peers is created with its final size.
		const peersFileBytes = 32 << 10
		// Each bound is a small part of what the 1,000 rounds would accumulate.
		for range 1000 {
			s.submitAppend(s.getGateway().lanes[0], s.buildAppendTo(0))
			s.requireCommit(s.buildAppendTo(live))
			s.advanceTime(30 * time.Millisecond)
			leader := s.findLeader()
			s.Less(leader.process.sequencer.Status().FeedCommitCount, 100)
			s.Less(leader.disk.MeasureBytes(sequencerDirectory)-peersFileBytes, 16<<10)
			s.Less(s.listReplicas(0)[2].process.replica.Status().InDoubtCount, 150)
			s.Less(s.getGateway().lanes[0].unansweredCount, 150)
		}
		s.requireAppendCode(dcb.CodeUnavailable, s.buildAppendTo(0))
	})
}

func TestEmptyDiskOnEachNodeInTurnLosesNothing(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		s.startClients()
		for round := range 3 {
			s.advanceTime(time.Second)
			s.wipeDisksInTurn(s.nodes)
			s.waitForCounter("disk wiped", (round+1)*len(s.nodes))
		}
	})
}

func TestOneSlowDiskDelaysNoAppend(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		for _, n := range s.nodes {
			n.extraSyncLatency = 2 * time.Second
			for range 100 {
				start := s.now
				s.requireCommit(s.buildAppend("a", "b"))
				s.Less(s.now-start, 250*time.Millisecond)
			}
			n.extraSyncLatency = 0
			s.advanceTime(5 * time.Second)
		}
	})
}

func TestFullDisksRefuseAppendsAndServeReads(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		s.requireCommit(s.buildAppend("a"))
		for _, space := range []disk.Space{disk.SpaceLow, disk.SpaceExhausted, disk.SpaceSufficient} {
			for _, n := range s.nodes {
				n.disk.Space = space
			}
			s.advanceTime(3 * time.Second)
			if space != disk.SpaceSufficient {
				s.requireAppendCode(dcb.CodeUnavailable, s.buildAppend("a"))
			}
			s.advanceTime(3 * time.Second)
			s.Equal(1, s.countEvents("a"))
		}
	})
}
