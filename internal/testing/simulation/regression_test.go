package simulation

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

func TestDelayedBatchNeverCommitsAfterItsRecordsWereDropped(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		delayed := interceptMessages(s, func(_ protocol.NodeID, batch *protocol.CommitBatch) bool { return batch.Number != 0 })
		s.requireAppendCode(dcb.CodeOutcomeUnknown, s.buildAppend("a"))
		s.waitForCounter("blockstore.fence_dropped_rows", 3)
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
			request.Condition = buildCondition("a", 0)
			request.Condition.Chain = &link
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

// Partition 0 answers before a matching event commits on it, and partition 1 afterwards.
func TestPartitionsThatAnswerAtDifferentPositionsMissNoConflict(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 6, 1), func(s scenario) {
		for range 2 * s.settings.sequencer.WindowCapacity {
			s.requireCommit(s.buildAppend())
		}
		interceptMessages(s, func(to protocol.NodeID, message protocol.Message) bool {
			return hasLookups(message) && slices.Contains(s.listReplicas(1), s.findNode(to))
		})
		request, contender := s.buildAppendTo(0), s.buildAppendTo(0)
		contender.Events[0].Type = "Rare"
		request.Condition = &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Types: []string{"Rare"}}}}}
		answer := s.submitAppend(s.getGateway().lanes[0], request)
		s.requireCommit(contender)
		s.network.intercept = nil
		_, err := waitForAnswer(s.cluster, answer)
		s.Equal(dcb.CodeConflict, dcb.GetCode(err))
	})
}

// Each record misses another replica, so no replica is complete after the power loss.
func TestIncompleteReplicasRepairEachOtherAfterTotalPowerLoss(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		for _, skipped := range s.nodes {
			interceptMessages(s, func(to protocol.NodeID, message protocol.Message) bool {
				return isPrepare(message) && to == skipped.info.ID || isTransfer(message)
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
				defer func() { n.disk.Space = disk.SpaceSufficient }()
			}
		}
		s.drainNode(s.getGateway(), drained)
		s.waitForCondition("a move starts", func() bool {
			return slices.ContainsFunc(s.observer.latestMap.Partitions, func(partition protocol.Partition) bool { return partition.Learner != "" })
		})
		s.advanceTime(time.Second)
	})
}

func TestCrashOfTheFirstVoterNeverPreventsInitialization(t *testing.T) {
	for changeCount := 1; changeCount <= 10; changeCount++ {
		t.Run(fmt.Sprint(changeCount), func(t *testing.T) {
			runBootstrapScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
				// Only the first Bootstrap arrives, as if its sender had crashed too.
				var first *protocol.Bootstrap
				interceptMessages(s, func(_ protocol.NodeID, request *protocol.Bootstrap) bool {
					first = cmp.Or(first, request)
					return request != first && request.Map == first.Map
				})
				s.nodes[0].process.changesUntilCrash = changeCount
				s.waitForCounter("crash at a file operation", 1)
				s.waitUntilConverged()
			})
		})
	}
}

func TestInitializationEndsOnceItsNodeJoinsAnotherCluster(t *testing.T) {
	runBootstrapScenario(t, repeatRoles(allRoles, 4), func(s scenario) {
		// The first voter is unreachable from its first Bootstrap on. A second request then omits it.
		lost := interceptMessages(s, func(to protocol.NodeID, _ *protocol.Bootstrap) bool { return to == s.nodes[0].info.ID })
		// Node 0 can be omitted only if it has been no initializer, and node 1 has all three seeds.
		for _, n := range s.nodes[:2] {
			s.killProcess(n)
			s.startProcess(n)
		}
		s.initializeCluster(s.nodes[1].process, 4)
		s.waitForCondition("Bootstrap is sent", func() bool { return len(*lost) > 0 })
		s.killProcess(s.nodes[0])
		s.killProcess(s.nodes[2])
		s.startProcess(s.nodes[2])
		s.hasStoppedInitializing = true
		s.initializeCluster(s.nodes[2].process, 3)
		s.waitUntilConverged()
		// Node 0 must not hear of the cluster before the next resend of Bootstrap.
		interceptMessages(s, func(to protocol.NodeID, message protocol.Message) bool {
			_, isBootstrap := message.(*protocol.Bootstrap)
			return to == s.nodes[0].info.ID && !isBootstrap
		})
		s.startProcess(s.nodes[0])
		s.advanceTime(time.Second)
		s.Zero(s.nodes[0].process.sequencer.Status().AppliedIndex, "node 0 must not store the first request's map")
	})
}

func TestDelayedRegistrationDoesNotUndoADrain(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		requester := s.getGateway()
		delayed := interceptMessages(s, func(_ protocol.NodeID, heartbeat *protocol.Heartbeat) bool { return len(heartbeat.Registrations) > 0 })
		added := s.addNode(protocol.RoleStorage)
		s.waitForCondition("the node registers", func() bool { return len(*delayed) > 0 })
		s.network.intercept = nil
		s.waitUntilConverged()
		s.drainNode(requester, added)
		s.waitForCounter("node drained", 1)
		s.deliverMessage((*delayed)[0])
		s.advanceTime(time.Second)
		s.Nil(s.observer.latestMap.FindNode(added.info.ID))
	})
}

func TestFailedFsyncDuringCompactionStopsTheNode(t *testing.T) {
	runScenario(t, listSeparateRoles(1, 1, 1), func(s scenario) {
		mount := s.listReplicas(0)[0].process.mount
		mount.FailsNextSync, mount.FailingSuffix = true, ".compact.tmp"
		s.startClients()
		s.waitForCounter("stop after a disk error", 1)
	})
}

func TestRolledBackFollowerCausesNoMessageStorm(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		follower := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n != s.findLeader() })]
		backup := follower.disk.Clone()
		s.requireCommit(s.buildAppend("a"))
		s.replaceDisk(follower, backup)
		s.requireCommit(s.buildAppend("a"))
		// Without the new term that the follower asks for, the leader's match index stays wrong.
		rejectionCount := 0
		interceptMessages(s, func(_ protocol.NodeID, wrapper *protocol.RaftMessage) bool {
			message := decodeRaftMessage(wrapper)
			if message.GetReject() {
				rejectionCount++
			}
			return message.GetType() == raftpb.MsgTimeoutNow
		})
		s.startProcess(follower)
		s.advanceTime(time.Second)
		s.Positive(rejectionCount)
		s.Less(rejectionCount, 50, "expected about one rejection per heartbeat")
	})
}

// startMove drains a replica of partition 0 in a cluster with four storage nodes.
func (s scenario) startMove() (source, successor *node, others []*node) {
	replicas := s.listReplicas(0)
	successor = s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n.process.replica != nil && !slices.Contains(replicas, n) })]
	s.drainNode(s.getGateway(), replicas[0])
	return replicas[0], successor, replicas[1:]
}

func TestDelayedEmptyPrepareDoesNotCountForAPartitionThatMovedThere(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 4, 1), func(s scenario) {
		_, successor, others := s.startMove()
		delayed := interceptMessages(s, func(to protocol.NodeID, message protocol.Message) bool {
			return isPrepare(message) && (to == successor.info.ID || to != others[0].info.ID && hasRecords(message))
		})
		// The successor receives an empty prepare, for the partition of the condition.
		hasher, request := s.observer.latestMap.Hasher, s.buildAppendTo(0)
		for request.Condition == nil {
			tag := s.clients.generator.GenerateKey()
			if replicas := s.listReplicas(hasher.GetPartition(hasher.HashTag(tag))); slices.Contains(replicas, successor) && slices.Contains(replicas, others[0]) {
				request.Condition = buildCondition(tag, 0)
			}
		}
		answer := s.submitAppend(s.getGateway().lanes[0], request)
		s.waitForCounter("node drained", 1)
		s.ErrorIs(answer.err, errUnanswered)
		s.deliverMessage((*delayed)[slices.IndexFunc(*delayed, func(sent envelope) bool { return sent.to.Node == successor.info.ID })])
		_, err := waitForAnswer(s.cluster, answer)
		s.Equal(dcb.CodeUnavailable, dcb.GetCode(err))
	})
}

// The outgoing replica holds one of the only two copies of the record. If it
// reported readiness without it, the second wipe would destroy the other.
func TestWipedOutgoingReplicaIsReadyOnlyWithItsRecords(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 4, 1), func(s scenario) {
		source, successor, others := s.startMove()
		// Without progress reports from the two holders, the empty learner counts as caught up.
		s.network.intercept = func(sent envelope) bool {
			if isPrepare(sent.message) || isTransfer(sent.message) {
				return sent.to.Node == successor.info.ID || sent.to.Node == others[1].info.ID || source.isRecovering
			}
			return hasType[*protocol.ProgressReport](sent.message) && (sent.from.Node == source.info.ID || sent.from.Node == others[0].info.ID)
		}
		s.requireCommit(s.buildAppendTo(0))
		s.waitForCondition("the learner is swapped in", func() bool { return s.observer.latestMap.Partitions[0].Outgoing != "" })
		s.wipeDisk(source)
		s.startProcess(source)
		s.advanceTime(3 * time.Second)
		s.False(source.isReady())
		s.wipeDisksInTurn(others[:1])
		s.network.intercept = nil
		s.waitForCounter("disk wiped", 2)
	})
}

func TestDeadLearnerDoesNotBlockTheDrainOfAVoter(t *testing.T) {
	runScenario(t, listSeparateRoles(4, 3, 1), func(s scenario) {
		requester := s.getGateway()
		// The fifth machine makes node 3 a learner, just before it is marked down.
		s.killProcess(s.nodes[3])
		s.nodes[3].isRetired = true
		s.addNode(protocol.RoleSequencer)
		s.addNode(protocol.RoleSequencer)
		s.waitForCondition("node 3 is a learner", func() bool { return s.isVoter(s.nodes[3]) })
		s.drainNode(requester, s.nodes[0])
		s.advanceTime(placement.DefaultDeadTimeout)
		s.waitForCounter("node drained", 1)
	})
}

func TestOverlappingInitializationsOfDifferentNodesBlockNone(t *testing.T) {
	runBootstrapScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		// Node 0 stores the first map, but the other voters never hear of it.
		s.hasStoppedInitializing = true
		stranded := s.nodes[0]
		var reconnect func()
		interceptMessages(s, func(_ protocol.NodeID, reply *protocol.BootstrapReply) bool {
			if reply.ClusterID != 0 && reconnect == nil {
				reconnect = s.isolateNodes(stranded)
			}
			return false
		})
		s.waitForCondition("the first voter has stored a map", func() bool { return reconnect != nil })
		for _, n := range s.nodes {
			s.killProcess(n)
			s.startProcess(n)
		}
		s.initializeCluster(s.addNode(allRoles).process, 3)
		reconnect()
		reconnect = s.isolateNodes(stranded)
		s.waitForCondition("the second cluster has formed", s.nodes[1].isReady)
		reconnect()
		s.waitUntilConverged()
		s.Equal(1, s.counters["sequencer_bootstrap_abandoned"])

		s.restartNode(stranded, true)
		s.waitForCondition("the node is ready again", stranded.isReady)
		s.Equal(1, s.counters["sequencer_bootstrap_abandoned"], "the empty log must be durable")
	})
}

func TestClusterIsNotAbandonedForAMapThatIsNotDurable(t *testing.T) {
	runBootstrapScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		s.hasStoppedInitializing = true
		contested := s.nodes[1]
		var claim envelope
		s.network.intercept = func(sent envelope) bool {
			if sent.to.Node != contested.info.ID {
				return false
			}
			if request, isBootstrap := sent.message.(*protocol.Bootstrap); isBootstrap && request.Nonce != 0 {
				// This is the request of an overlapping call, whose higher ID takes precedence.
				otherMap := *request.Map
				otherMap.ClusterID = math.MaxUint64
				claim = sent
				claim.message = &protocol.Bootstrap{Map: &otherMap, Nonce: request.Nonce}
				return true
			}
			_, isRecovery := sent.message.(*protocol.RecoveryRequest)
			return isRecovery
		}
		s.waitForCondition("the voter's nonce is known", func() bool { return claim.message != nil })
		contested.extraSyncLatency, s.network.intercept = time.Minute, nil
		s.deliverMessage(claim)
		s.advanceTime(time.Second)
		s.Positive(s.counters["sequencer_foreign_cluster"])
		contested.extraSyncLatency = 0
		s.killProcess(contested)
		contested.disk.LosePower()
		s.startProcess(contested)
		s.waitUntilConverged()
	})
}

// A voter that has won an election has left recovery, although its cluster has committed nothing.
func TestFormerLeaderAbandonsClusterThatCannotForm(t *testing.T) {
	runBootstrapScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		s.replaceUnformedCluster(func(message protocol.Message) bool {
			return decodeRaftMessage(message).GetType() == raftpb.MsgApp
		})
	})
}

func TestFirstMapDoesNotBindAgentToAbandonedCluster(t *testing.T) {
	runBootstrapScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		s.replaceUnformedCluster(func(message protocol.Message) bool {
			update, isUpdate := message.(*protocol.MapUpdate)
			return isUpdate && update.Map != nil
		})
	})
}

// replaceUnformedCluster drops the first cluster's Raft messages once isLastMessage
// holds. A second cluster then claims one of its voters, and all nodes must join that one.
func (s scenario) replaceUnformedCluster(isLastMessage func(protocol.Message) bool) {
	s.hasStoppedInitializing = true
	// This voter answers recovery requests, and then loses the first map with its disk.
	claimed := s.nodes[1]
	var firstClusterID uint64
	var isStalled bool
	s.network.intercept = func(sent envelope) bool {
		isStalled = isStalled || isLastMessage(sent.message)
		switch message := sent.message.(type) {
		case *protocol.Bootstrap:
			firstClusterID = cmp.Or(firstClusterID, message.Map.ClusterID)
		case *protocol.RaftMessage:
			return message.ClusterID == firstClusterID && (isStalled || sent.to.Node == claimed.info.ID)
		}
		return false
	}
	s.waitForCondition("the first cluster has stalled", func() bool { return isStalled })
	s.replaceDisk(claimed, disk.New(s.random))
	// With the list of seeds, the second initialization would be refused.
	s.network.usesSeedName = true
	s.addNode(allRoles)
	initializer := s.addNode(allRoles)
	reconnect := s.isolateNodes(s.nodes[0], s.nodes[2])
	s.advanceTime(time.Second)
	s.startProcess(claimed)
	s.initializeCluster(initializer.process, 3)
	s.waitForCondition("the second cluster has formed", claimed.isReady)
	reconnect()
	s.waitUntilConverged()
	s.Equal(2, s.counters["sequencer_bootstrap_abandoned"])
}

// The partitions share the index's tag lists, which stay on a node that has none left. No flush of a later copy ends while those are damaged.
func TestNodeWithoutPartitionsDropsItsDamagedTagLists(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		s.settings.replica.Index.MemoryBytes = 6 << 10
		replicas := s.listReplicas(0)
		damaged := replicas[0]
		s.killProcess(damaged)
		s.startProcess(damaged)
		s.waitUntilConverged()
		for number := range 60 {
			var tags []string
			for index := range 20 {
				tags = append(tags, fmt.Sprint(number, ":", index))
			}
			s.requireCommit(s.buildAppend(tags...))
		}
		s.advanceTime(time.Second)
		s.killProcess(damaged)
		damaged.isRetired = true
		s.addNode(protocol.RoleStorage)
		s.advanceTime(placement.DefaultDeadTimeout)
		s.waitForCondition("the node has no partition", func() bool { return !s.isHost(damaged) })

		damaged.isRetired, damaged.hasFlippedBits = false, true
		s.NotEmpty(damaged.disk.TruncateFile(s.getStoreDirectory() + "index/tags"))
		s.startProcess(damaged)
		s.advanceTime(5 * time.Second)
		s.drainNode(s.getGateway(), replicas[1])
		s.waitForCounter("node drained", 1)
		s.Positive(s.counters["blockstore.index_damaged"])
	})
}
