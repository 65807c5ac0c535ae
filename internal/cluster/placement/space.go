package placement

import (
	"cmp"
	"slices"
	"sync"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// A move leaves a node at least its stored bytes divided by headroomDivisor, for appends and index
	// merges. A learner is canceled once less than half of that is left.
	headroomDivisor = 4
	// A node stores a record once for all its partitions, so a partition may take
	// sharingFactor times its reported bytes on a node that lacks the others.
	sharingFactor = 3
	// A review runs on the leader's commit path, so it considers only this many nodes outside the goal.
	maxRoomiestCount        = 32
	maxRoomiestCountPerZone = 8
)

// spaceTable estimates from the progress reports which moves fit on which disks.
type spaceTable struct {
	progress progressTable
	// copyBytes is an upper estimate of a new replica's size, by partition. It is -1 if no replica has reported.
	copyBytes    []int64
	learners     map[protocol.NodeID][]int
	learnerCount int
	// listRoomiestNodes returns the running nodes with the most room, in descending order.
	listRoomiestNodes func() []protocol.NodeID
}

func newSpaceTable(m *protocol.ClusterMap, progress progressTable) *spaceTable {
	t := &spaceTable{progress: progress, learners: map[protocol.NodeID][]int{}}
	for index, partition := range m.Partitions {
		copyBytes := int64(-1)
		for _, id := range partition.Replicas {
			if reported, isReported := progress[id].partitions[protocol.PartitionID(index)]; isReported {
				copyBytes = max(copyBytes, min(sharingFactor*reported.Bytes, progress[id].storedBytes))
			}
		}
		if t.copyBytes = append(t.copyBytes, copyBytes); partition.Learner != "" {
			t.addLearner(partition.Learner, index)
		}
	}
	t.listRoomiestNodes = sync.OnceValue(func() []protocol.NodeID { return t.findRoomiestNodes(m) })
	return t
}

func (t *spaceTable) findRoomiestNodes(m *protocol.ClusterMap) (roomiest []protocol.NodeID) {
	type candidate struct {
		*protocol.Node
		room int64
	}
	var candidates []candidate
	for index := range m.Nodes {
		if node := &m.Nodes[index]; isEligible(node, protocol.RoleStorage) {
			candidates = append(candidates, candidate{node, t.getRoom(node.ID)})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.room, a.room) })
	zoneCounts := map[string]int{}
	for _, node := range candidates {
		if zoneCounts[node.Zone]++; zoneCounts[node.Zone] <= maxRoomiestCountPerZone && len(roomiest) < maxRoomiestCount {
			roomiest = append(roomiest, node.ID)
		}
	}
	return roomiest
}

func (t *spaceTable) addLearner(id protocol.NodeID, partition int) {
	t.learners[id], t.learnerCount = append(t.learners[id], partition), t.learnerCount+1
}

// getRoom returns the bytes that node id can receive beside its learners, as if those had copied nothing yet.
func (t *spaceTable) getRoom(id protocol.NodeID) int64 {
	report := t.progress[id]
	room := (headroomDivisor*report.spareBytes - report.storedBytes) / (headroomDivisor + 1)
	for _, index := range t.learners[id] {
		room -= t.copyBytes[index]
	}
	return room
}

// hasRoom admits one learner on a node that has not reported yet, which makes it report.
func (t *spaceTable) hasRoom(id protocol.NodeID, partition int) bool {
	if _, hasReported := t.progress[id]; !hasReported {
		return len(t.learners[id]) == 0
	}
	return t.copyBytes[partition] <= t.getRoom(id)
}

// lacksHeadroom reports whether the learners of node id must stop.
func (t progressTable) lacksHeadroom(id protocol.NodeID) bool {
	return t[id].spareBytes < t[id].storedBytes/headroomDivisor/2
}
