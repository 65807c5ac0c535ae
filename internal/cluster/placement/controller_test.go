package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const testDeadTimeout = 6 * time.Second

// fixture plays the sequencer and the nodes around one Controller.
type fixture struct {
	t          require.TestingT
	env        *machinetest.Environment
	controller *Controller
	clusterMap *protocol.ClusterMap
	head       uint64
	changes    []protocol.MapChange
	// stopped nodes send nothing; stalled nodes report position 0.
	stopped, stalled map[protocol.NodeID]bool
	// fullNode reports a full disk, and so do the stalled nodes if areStalledDisksFull is set.
	fullNode            protocol.NodeID
	areStalledDisksFull bool
	// partitionBytes is nil if the partitions are empty. A learner takes its whole size at once.
	partitionBytes []int64
	diskBytes      map[protocol.NodeID]int64
	// sharingFactor is the reported size of a copy, as a multiple of partitionBytes.
	sharingFactor int64
}

func newFixture(t require.TestingT, m *protocol.ClusterMap) *fixture {
	env := machinetest.NewEnvironment(protocol.Address{Node: getNodeID(0), Actor: protocol.ActorSequencer}, 1)
	f := &fixture{t: t, env: env, clusterMap: m, sharingFactor: 3, stopped: map[protocol.NodeID]bool{}, stalled: map[protocol.NodeID]bool{}}
	f.changeLeader()
	return f
}

func (f *fixture) changeLeader() {
	f.controller = NewController(f.env, ControllerConfig{DeadTimeout: testDeadTimeout}, f.clusterMap)
}

func (f *fixture) startNode(info protocol.NodeInfo) {
	f.stopped[info.ID] = false
	f.applyChange(newRegistration(f.clusterMap, info, f.clusterMap.Version))
}

func (f *fixture) applyChange(change protocol.MapChange) {
	previous, encoded := f.clusterMap, protocol.Encode(nil, f.clusterMap)
	f.clusterMap = Apply(previous, change, previous.Version+1, f.head)
	f.changes = append(f.changes, change)
	require.Equal(f.t, encoded, protocol.Encode(nil, previous), "Apply modified a published map")
	require.Equal(f.t, f.clusterMap, ApplyDelta(previous, computeDelta(previous, f.clusterMap)))
	for index, partition := range f.clusterMap.Partitions {
		hosts := slices.DeleteFunc(append([]protocol.NodeID{partition.Learner, partition.Outgoing}, partition.Replicas...), func(id protocol.NodeID) bool { return id == "" })
		require.Len(f.t, listNodeIDs(f.clusterMap, func(node protocol.Node) bool { return slices.Contains(hosts, node.ID) }), len(hosts), "hosts must be distinct members")
		require.LessOrEqual(f.t, len(partition.Replicas), ReplicaCount)
		if before := previous.Partitions[index].Replicas; !slices.Equal(before, partition.Replicas) {
			require.Subset(f.t, hosts, before, "a replaced replica must keep its data")
			require.GreaterOrEqual(f.t, len(partition.Replicas), len(before))
			require.Equal(f.t, f.clusterMap.Version, partition.ChangedVersion)
			require.Equal(f.t, f.head, partition.SwapPosition)
		}
	}
}

func (f *fixture) reportProgress(node protocol.Node, durable uint64) {
	report := &protocol.ProgressReport{Incarnation: node.Incarnation, MapVersion: f.clusterMap.Version, SpareBytes: f.diskBytes[node.ID]}
	report.DiskFull = node.ID == f.fullNode || f.areStalledDisksFull && f.stalled[node.ID]
	for index, partition := range f.clusterMap.Partitions {
		if partition.Learner == node.ID || partition.Outgoing == node.ID || slices.Contains(partition.Replicas, node.ID) {
			progress := protocol.PartitionProgress{Partition: protocol.PartitionID(index), Durable: durable}
			if f.partitionBytes != nil {
				progress.Bytes, progress.CopyBytes = f.partitionBytes[index], f.sharingFactor*f.partitionBytes[index]
			}
			report.Partitions, report.SpareBytes = append(report.Partitions, progress), report.SpareBytes-progress.Bytes
		}
	}
	f.controller.Step(protocol.Address{Node: "relay"}, &protocol.Heartbeat{MapVersion: f.clusterMap.Version, Progress: []protocol.NodeProgress{{Node: node.ID, Report: *report}}})
}

func (f *fixture) runFor(duration time.Duration) {
	for end := f.env.Time + duration; f.env.Time < end; {
		f.env.Time, f.env.Sent, f.head = f.env.Time+HeartbeatInterval, nil, f.head+100
		for _, node := range f.clusterMap.Nodes {
			if f.stopped[node.ID] {
				continue
			}
			f.controller.Step(protocol.Address{Node: node.ID}, &protocol.Heartbeat{MapVersion: f.clusterMap.Version})
			if f.stalled[node.ID] {
				f.reportProgress(node, 0)
			} else {
				f.reportProgress(node, f.head-50)
			}
		}
		for _, change := range f.controller.Flush(f.clusterMap) {
			f.applyChange(change)
		}
		f.installDesiredVoters()
	}
}

func (f *fixture) installDesiredVoters() {
	var voters []protocol.Voter
	for index, id := range ChooseVoters(f.clusterMap) {
		voters = append(voters, protocol.Voter{Node: id, MemberID: uint64(index + 1)})
	}
	if !slices.Equal(voters, f.clusterMap.Voters) {
		f.clusterMap = cloneMap(f.clusterMap, f.clusterMap.Version+1)
		f.clusterMap.Voters = voters
	}
}

func (f *fixture) countMoves(kind protocol.MoveKind) (count int) {
	for _, change := range f.changes {
		for _, move := range change.Moves {
			if move.Kind == kind {
				count++
			}
		}
	}
	return count
}

func TestDurablePositionCountsAMajorityOfCurrentIncarnations(t *testing.T) {
	f := newFixture(t, newTestMap(t, 1, 3, 3, 1))
	nodes := f.clusterMap.Nodes
	f.reportProgress(nodes[0], 30)
	require.Zero(t, f.controller.GetDurablePosition(0))
	f.reportProgress(nodes[1], 20)
	f.reportProgress(nodes[2], 10)
	require.EqualValues(t, 20, f.controller.GetDurablePosition(0))

	f.startNode(nodes[0].NodeInfo)
	f.controller.Flush(f.clusterMap)
	require.EqualValues(t, 10, f.controller.GetDurablePosition(0))
	f.reportProgress(nodes[0], 30)
	require.EqualValues(t, 10, f.controller.GetDurablePosition(0), "a delayed report of the earlier incarnation")
}

func TestNewLeaderKeepsNodeStatesUntilItHasEvidence(t *testing.T) {
	f := newFixture(t, newTestMap(t, 1, 3, 3, 1))
	f.stopped[getNodeID(2)] = true
	f.runFor(DefaultDownTimeout + time.Second)
	marked := f.clusterMap
	require.True(t, marked.Nodes[2].Down)

	f.changeLeader()
	f.runFor(2 * time.Second)
	require.Same(t, marked, f.clusterMap)
	f.stopped[getNodeID(2)] = false
	f.runFor(time.Second)
	require.False(t, f.clusterMap.Nodes[2].Down)
}

func TestSuspendedLeaderMarksNoNodeDown(t *testing.T) {
	f := newFixture(t, newTestMap(t, 1, 3, 3, 1))
	f.runFor(time.Second)
	f.env.Time += time.Hour
	require.Empty(t, f.controller.Flush(f.clusterMap))
}

func TestEachStepOfAMoveWaitsForDurableProgress(t *testing.T) {
	f := newFixture(t, newTestMap(t, 1, 4, 4, 1))
	source, learner := getNodeID(0), getNodeID(3)
	f.stalled[learner] = true
	f.controller.Step(protocol.Address{}, &protocol.Drain{Node: source})
	f.runFor(20 * time.Second)
	require.Equal(t, learner, f.clusterMap.Partitions[0].Learner)

	f.stalled[learner] = false
	f.runFor(HeartbeatInterval)
	f.stalled[learner] = true
	f.runFor(20 * time.Second)
	require.Equal(t, source, f.clusterMap.Partitions[0].Outgoing)

	f.stalled[learner] = false
	f.runFor(2 * time.Second)
	require.Nil(t, f.clusterMap.FindNode(source))
}

func TestReportFromBeforeAReleaseDoesNotSwapTheNodeIn(t *testing.T) {
	f := newFixture(t, newTestMap(t, 1, 4, 4, 1))
	released := f.clusterMap.Nodes[3]
	// The report dates from when the node still hosted the partition, and the head has not moved since.
	outdated := protocol.NodeProgress{Node: released.ID, Report: protocol.ProgressReport{
		Incarnation: released.Incarnation, MapVersion: f.clusterMap.Version, Partitions: []protocol.PartitionProgress{{Durable: 100}},
	}}
	planMoves := func() {
		f.env.Time += planInterval
		for _, change := range f.controller.Flush(f.clusterMap) {
			f.applyChange(change)
		}
	}
	f.reportProgress(f.clusterMap.Nodes[1], 100)
	f.reportProgress(f.clusterMap.Nodes[2], 100)
	f.controller.Step(protocol.Address{}, &protocol.Drain{Node: getNodeID(0)})
	for range 4 {
		f.controller.Step(protocol.Address{Node: "relay"}, &protocol.Heartbeat{Progress: []protocol.NodeProgress{outdated}})
		planMoves()
	}
	require.Equal(t, released.ID, f.clusterMap.Partitions[0].Learner)

	f.reportProgress(released, 100)
	planMoves()
	require.Contains(t, f.clusterMap.Partitions[0].Replicas, released.ID)
}

func TestNewLeaderSwapsInNoLearnerOnTheReportOfAReplicaThatIsBehind(t *testing.T) {
	for _, isEmptied := range []bool{false, true} {
		f := newFixture(t, newTestMap(t, 1, 4, 4, 1))
		learner := getNodeID(3)
		f.stalled[learner] = true
		f.controller.Step(protocol.Address{}, &protocol.Drain{Node: getNodeID(0)})
		f.runFor(2 * time.Second)
		if isEmptied {
			f.startNode(f.clusterMap.Nodes[1].NodeInfo)
		}
		f.changeLeader()
		f.reportProgress(f.clusterMap.Nodes[1], 0)
		f.reportProgress(f.clusterMap.Nodes[3], 0)
		f.env.Time += planInterval
		for _, change := range f.controller.Flush(f.clusterMap) {
			f.applyChange(change)
		}
		require.Equal(t, learner, f.clusterMap.Partitions[0].Learner)

		f.stalled[learner] = false
		f.runFor(2 * time.Second)
		require.Contains(t, f.clusterMap.Partitions[0].Replicas, learner)
	}
}

// drainStalledReplicas restarts the replicas, which then make nothing durable, and drains them onto three other nodes.
func drainStalledReplicas(t *testing.T, areDisksFull bool) *fixture {
	f := newFixture(t, newTestMap(t, 1, 6, 6, 1))
	f.areStalledDisksFull = areDisksFull
	f.runFor(time.Second)
	for _, id := range f.clusterMap.Partitions[0].Replicas {
		f.stalled[id] = true
		f.startNode(f.clusterMap.FindNode(id).NodeInfo)
		f.controller.Step(protocol.Address{}, &protocol.Drain{Node: id})
	}
	f.runFor(time.Minute)
	return f
}

func TestLearnerReplacesReplicasThatHaveRestartedOnAFullDisk(t *testing.T) {
	require.Positive(t, drainStalledReplicas(t, false).countMoves(protocol.MoveSwap))
}

func TestDrainReplacesThreeFullReplicas(t *testing.T) {
	require.Equal(t, ReplicaCount, drainStalledReplicas(t, true).countMoves(protocol.MoveRelease))
}

func TestNewLeaderRepairsAPartitionWithTwoLostReplicas(t *testing.T) {
	f := newFixture(t, newTestMap(t, 1, 6, 6, 1))
	f.stopped[getNodeID(0)], f.stopped[getNodeID(1)] = true, true
	f.controller.Step(protocol.Address{}, &protocol.Drain{Node: getNodeID(2)})
	f.runFor(DefaultDownTimeout + time.Minute)
	require.ElementsMatch(t, []protocol.NodeID{getNodeID(3), getNodeID(4), getNodeID(5)}, f.clusterMap.Partitions[0].Replicas)
}

func TestLearnerWithAFullDiskIsReplaced(t *testing.T) {
	f := newFixture(t, newTestMap(t, 1, 5, 5, 1))
	learner := getNodeID(3)
	f.fullNode, f.stalled[learner], f.stopped[getNodeID(0)] = learner, true, true
	f.runFor(2 * testDeadTimeout)
	require.Equal(t, []protocol.NodeID{getNodeID(1), getNodeID(2), getNodeID(4)}, f.clusterMap.Partitions[0].Replicas)

	f.fullNode, f.stalled[learner], f.stopped[getNodeID(1)] = "", false, true
	f.runFor(time.Minute)
	require.Equal(t, []protocol.NodeID{getNodeID(2), getNodeID(4), learner}, f.clusterMap.Partitions[0].Replicas)
}

func TestPartitionWithoutARunningReplicaKeepsItsReplicas(t *testing.T) {
	f := newFixture(t, newTestMap(t, 1, 6, 6, 1))
	replicas := f.clusterMap.Partitions[0].Replicas
	for _, id := range replicas {
		f.stopped[id] = true
	}
	f.runFor(time.Minute)
	require.Equal(t, replicas, f.clusterMap.Partitions[0].Replicas)
}

func TestTwoDeadReplicasDoNotBlockTheReleaseThatTheirRepairNeeds(t *testing.T) {
	f := newFixture(t, newTestMap(t, 1, 6, 6, 1))
	f.runFor(HeartbeatInterval) // The leader has a report of each replica.
	f.stopped[getNodeID(0)], f.stopped[getNodeID(1)] = true, true
	f.controller.Step(protocol.Address{}, &protocol.Drain{Node: getNodeID(2)})
	f.runFor(DefaultDownTimeout)
	require.Equal(t, getNodeID(2), f.clusterMap.Partitions[0].Outgoing)
	f.runFor(time.Minute)
	require.Equal(t, []protocol.NodeID{getNodeID(3), getNodeID(4), getNodeID(5)}, f.clusterMap.Partitions[0].Replicas)
}

// A record may be on the outgoing replica and the one running replica only.
func TestOutgoingReplicaKeepsTheSecondCopyWhileItsSuccessorIsDead(t *testing.T) {
	f := newFixture(t, newTestMap(t, 1, 6, 6, 1))
	outgoing, successor := getNodeID(2), getNodeID(3)
	f.controller.Step(protocol.Address{}, &protocol.Drain{Node: outgoing})
	for f.countMoves(protocol.MoveSwap) == 0 {
		f.runFor(HeartbeatInterval)
	}
	f.stopped[getNodeID(1)], f.stopped[successor] = true, true
	f.runFor(time.Minute)
	require.Equal(t, outgoing, f.clusterMap.Partitions[0].Outgoing)

	f.drainDeadSuccessors()
	f.runFor(time.Minute)
	require.ElementsMatch(t, []protocol.NodeID{getNodeID(0), getNodeID(4), getNodeID(5)}, f.clusterMap.Partitions[0].Replicas)
}

// drainDeadSuccessors is the operator's statement that those nodes are lost.
// A partition with a quorum must recover without it.
func (f *fixture) drainDeadSuccessors() {
	for _, partition := range f.clusterMap.Partitions {
		running := slices.DeleteFunc(slices.Clone(partition.Replicas), func(id protocol.NodeID) bool { return f.stopped[id] })
		if len(running) > len(partition.Replicas)/2 {
			continue
		}
		if successor := partition.Replicas[len(partition.Replicas)-1]; partition.Outgoing != "" && f.clusterMap.FindNode(successor).Dead {
			f.controller.Step(protocol.Address{}, &protocol.Drain{Node: successor})
		}
	}
}

func TestAddedNodeTakesItsShareInThrottledMoves(t *testing.T) {
	f := newFixture(t, newTestMap(t, 128, 3, 3, 1))
	f.startNode(newNodeInfo(3, 4, 1))
	f.stalled[getNodeID(3)] = true
	f.runFor(10 * time.Second)
	require.Equal(t, maxLearnersPerNode, f.countMoves(protocol.MoveStart))

	clear(f.stalled)
	f.runFor(time.Minute)
	require.Zero(t, measureImbalance(f.clusterMap))
	require.Equal(t, 96, f.countMoves(protocol.MoveStart))
}

func TestGrowingFrom3To12NodesCopiesLittleMoreThanRequired(t *testing.T) {
	f := newFixture(t, newTestMap(t, 64, 3, 3, 1))
	for index := 3; index < 12; index++ {
		f.startNode(newNodeInfo(index, 6, 1))
	}
	f.runFor(time.Minute)
	require.Zero(t, measureImbalance(f.clusterMap))
	t.Logf("%d moves; 144 are required", f.countMoves(protocol.MoveSwap))
	require.LessOrEqual(t, f.countMoves(protocol.MoveSwap), 160)
}

func TestPlacementConvergesAfterRandomOperations(t *testing.T) {
	const maxNodeIndex = 11
	rapid.Check(t, func(t *rapid.T) {
		machineCount, zoneCount := rapid.IntRange(1, 12).Draw(t, "machineCount"), rapid.IntRange(1, 4).Draw(t, "zoneCount")
		partitionCount := rapid.SampledFrom([]int{1, 8, 70}).Draw(t, "partitionCount")
		f := newFixture(t, newTestMap(t, partitionCount, rapid.IntRange(1, 8).Draw(t, "nodeCount"), machineCount, zoneCount))
		drawNode := func(t *rapid.T) protocol.NodeInfo {
			return newNodeInfo(rapid.IntRange(0, maxNodeIndex).Draw(t, "node"), machineCount, zoneCount)
		}
		t.Repeat(map[string]func(*rapid.T){
			"start":        func(t *rapid.T) { f.startNode(drawNode(t)) },
			"stop":         func(t *rapid.T) { f.stopped[drawNode(t).ID] = true },
			"drain":        func(t *rapid.T) { f.controller.Step(protocol.Address{}, &protocol.Drain{Node: drawNode(t).ID}) },
			"changeLeader": func(*rapid.T) { f.changeLeader() },
			"run": func(t *rapid.T) {
				f.runFor(time.Duration(rapid.IntRange(1, 20).Draw(t, "tickCount")) * HeartbeatInterval)
			},
			"replayChange": func(t *rapid.T) {
				if len(f.changes) > 0 {
					f.applyChange(rapid.SampledFrom(f.changes).Draw(t, "change"))
				}
			},
		})
		// Every repair is possible given one running replica and five new nodes.
		for _, partition := range f.clusterMap.Partitions {
			if !slices.ContainsFunc(partition.Replicas, func(id protocol.NodeID) bool { return !f.stopped[id] }) {
				f.startNode(f.clusterMap.FindNode(partition.Replicas[0]).NodeInfo)
			}
		}
		for index := range largeVoterCount {
			f.startNode(newNodeInfo(maxNodeIndex+1+index, machineCount, zoneCount))
		}
		f.runFor(2 * testDeadTimeout)
		f.drainDeadSuccessors()
		f.runFor(time.Minute)
		settled := f.clusterMap
		f.changeLeader()
		f.runFor(10 * time.Second)
		require.Same(t, settled, f.clusterMap)

		requireMaximalSpread(t, settled)
		require.Empty(t, listNodeIDs(settled, func(node protocol.Node) bool { return node.Draining }))
		require.Subset(t, listNodeIDs(settled, isHealthy), ChooseVoters(settled))
		for _, partition := range settled.Partitions {
			require.False(t, isMoving(&partition))
			require.Len(t, partition.Replicas, ReplicaCount)
			require.Subset(t, listNodeIDs(settled, isHealthy), partition.Replicas)
		}
		if machineCount == 1 {
			require.LessOrEqual(t, measureImbalance(settled), 1)
		}
	})
}
