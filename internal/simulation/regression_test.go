package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/protocol"
	"github.com/wildgate/tagstore/internal/simulation/disk"
)

func TestDelayedBatchNeverCommitsAfterItsRecordsWereDropped(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		delayed := interceptMessages(s, func(_ protocol.NodeID, batch *protocol.CommitBatch) bool { return batch.Number != 0 })
		s.requireAppendCode(dcb.CodeOutcomeUnknown, s.buildAppend("a"))
		s.waitForCounter("replica.fence_dropped_records", 3)
		s.deliverMessage((*delayed)[0])
		s.advanceTime(time.Second)
		s.Zero(s.countEvents("a"))
	})
}

// The verdicts expire with the lease, so only the keys show that the chain committed.
func TestChainWhoseVerdictsExpiredIsResolvedByItsKeys(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		lost := interceptMessages(s, func(_ protocol.NodeID, batch *protocol.VerdictBatch) bool { return batch.Number != 0 })
		var last *outcome[dcb.AppendResult]
		for _, link := range []dcb.ChainLink{{ID: 1, Index: 1}, {ID: 1, Index: 2, DependsOn: []uint64{1}, SeenCounts: []uint64{1}}} {
			request := s.buildAppend("a")
			request.Condition = &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"a"}}}}, Chain: &link}
			last = s.submitAppend(s.getGateway().lanes[0], request)
		}
		s.waitForCondition("the chain commits", func() bool { return len(*lost) > 0 })
		resume := s.getGateway().pauseProcess()
		s.waitForCounter("sequencer_lease_expired", 1)
		s.network.intercept = nil
		resume()
		result, err := waitForAnswer(s.cluster, last)
		s.NoError(err)
		s.Equal(uint64(2), result.FirstPosition)
	})
}

// Each record misses another replica, so no replica is complete after the power loss.
func TestIncompleteReplicasRepairEachOtherAfterTotalPowerLoss(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		for _, skipped := range s.nodes {
			interceptMessages(s, func(to protocol.NodeID, message protocol.Message) bool {
				_, isPrepare := message.(*protocol.PrepareBatch)
				_, isTransfer := message.(*protocol.TransferReply)
				return isPrepare && to == skipped.info.ID || isTransfer
			})
			s.requireCommit(s.buildAppend("a"))
		}
		s.cutAllPower(nil)
		s.endFaults()
		s.waitUntilConverged()
		s.Equal(len(s.nodes), s.countEvents("a"))
	})
}

func TestNodeWithFullDiskSurvivesTheAssignmentOfAPartition(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 4, 1), func(s scenario) {
		drained := s.listReplicas(0)[0]
		for _, n := range s.nodes {
			if n.process.replica != nil {
				n.disk.Space = disk.SpaceExhausted
				defer func() { n.disk.Space = disk.SpaceAmple }()
			}
		}
		s.drainNode(s.getGateway(), drained)
		s.waitForCondition("a move starts", func() bool {
			return slices.ContainsFunc(s.observer.latestMap.Partitions, func(partition protocol.Partition) bool { return partition.Learner != "" })
		})
		s.advanceTime(time.Second)
	})
}
