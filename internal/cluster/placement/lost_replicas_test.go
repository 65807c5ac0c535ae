package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// See journal/bug-drained-lost-replicas-block-release.md.
func TestDrainOfTwoLostReplicasDoesNotAwaitTheDeadTimeout(t *testing.T) {
	f := newFixture(t, newTestMap(t, 1, 6, 6, 1))
	f.controller = NewController(f.env, ControllerConfig{}, f.clusterMap)
	hasLostReplica := func() bool {
		return slices.ContainsFunc(f.clusterMap.Partitions[0].Replicas, func(id protocol.NodeID) bool { return f.stopped[id] })
	}
	f.stopped[getNodeID(0)], f.stopped[getNodeID(1)] = true, true
	// The first drain moves the only running replica.
	for _, index := range []int{2, 0, 1} {
		f.controller.Step(protocol.Address{}, &protocol.Drain{Node: getNodeID(index)})
		f.runFor(DefaultDeadTimeout / 6)
	}
	require.False(t, hasLostReplica())
}

func TestReleaseSkipsOnlyDrainedDownReplicasBesideARunningSuccessor(t *testing.T) {
	for name, c := range map[string]struct{ isDown, isDraining, isSuccessorDown, isSuccessorBehind, expected bool }{
		"down and draining": {isDown: true, isDraining: true, expected: true},
		"only down":         {isDown: true},
		"only draining":     {isDraining: true},
		"successor down":    {isDown: true, isDraining: true, isSuccessorDown: true},
		"successor behind":  {isDown: true, isDraining: true, isSuccessorBehind: true},
	} {
		m := newTestMap(t, 1, 6, 6, 1)
		partition := &m.Partitions[0]
		for _, id := range partition.Replicas[:2] {
			m.FindNode(id).Down, m.FindNode(id).Draining = c.isDown, c.isDraining
		}
		successor := m.FindNode(partition.Replicas[2])
		successor.Down, partition.SwapPosition = c.isSuccessorDown, 10
		planner := newMovePlanner(m)
		progress := planner.progress[successor.ID]
		progress.partitions = map[protocol.PartitionID]protocol.PartitionProgress{0: {Durable: partition.SwapPosition}}
		planner.progress[successor.ID] = progress
		if c.isSuccessorBehind {
			partition.SwapPosition++
		}
		require.Equal(t, c.expected, planner.canRelease(m, 0), name)
	}
}

func TestReleaseSkipsADrainedDownSuccessorOnlyBesideAMajority(t *testing.T) {
	for name, c := range map[string]struct {
		reachedCount                 int
		isDown, isDraining, expected bool
	}{
		"down and draining": {reachedCount: 2, isDown: true, isDraining: true, expected: true},
		"only down":         {reachedCount: 2, isDown: true},
		"only draining":     {reachedCount: 2, isDraining: true},
		"no majority":       {reachedCount: 1, isDown: true, isDraining: true},
	} {
		m := newTestMap(t, 1, 6, 6, 1)
		partition := &m.Partitions[0]
		successor := m.FindNode(partition.Replicas[2])
		successor.Down, successor.Draining, partition.SwapPosition = c.isDown, c.isDraining, 10
		planner := newMovePlanner(m)
		for _, id := range partition.Replicas[:c.reachedCount] {
			planner.progress[id] = nodeProgress{partitions: map[protocol.PartitionID]protocol.PartitionProgress{0: {Durable: partition.SwapPosition}}}
		}
		require.Equal(t, c.expected, planner.canRelease(m, 0), name)
	}
}
