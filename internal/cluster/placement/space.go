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
	// A review runs on the leader's commit path, so it considers only this many nodes outside the target layout.
	maxRankedNodeCount        = 32
	maxRankedNodeCountPerZone = 8
)

// spaceTable estimates from the progress reports which moves fit on which disks.
type spaceTable struct {
	progress progressTable
	// copyBytes bounds a new replica's size, by partition. It is -1 if no replica has reported.
	copyBytes    []int64
	learners     map[protocol.NodeID][]int
	learnerCount int
	// leavingCounts counts the moves of which a node is the source.
	leavingCounts map[protocol.NodeID]int
	// batches holds the learners that this review starts, and reservedBytes sums the copyBytes of the earlier ones.
	batches       map[protocol.NodeID]copyBatch
	reservedBytes map[protocol.NodeID]int64
	partitions    []protocol.Partition
	// listNodesByFreeSpace returns the running nodes with the most free space, in descending order.
	listNodesByFreeSpace func() []protocol.NodeID
}

// copyBatch is the learners that start together on one node. They copy each record once, so they
// need neither more than sumBytes, nor more than the whole data of sources, which have all their records.
type copyBatch struct {
	sumBytes, sourceBytes int64
	sources               []protocol.NodeID
}

func (b copyBatch) getBytes() int64 { return min(b.sumBytes, b.sourceBytes) }

func newSpaceTable(m *protocol.ClusterMap, progress progressTable) *spaceTable {
	t := &spaceTable{
		progress: progress, partitions: m.Partitions, leavingCounts: map[protocol.NodeID]int{},
		learners: map[protocol.NodeID][]int{}, batches: map[protocol.NodeID]copyBatch{}, reservedBytes: map[protocol.NodeID]int64{},
	}
	for index, partition := range m.Partitions {
		copyBytes := int64(-1)
		for _, id := range partition.Replicas {
			if reported, isReported := progress[id].partitions[protocol.PartitionID(index)]; isReported {
				copyBytes = max(copyBytes, reported.CopyBytes)
			}
		}
		if t.copyBytes = append(t.copyBytes, copyBytes); partition.Learner != "" {
			t.addLearner(partition.Learner, index)
			t.leavingCounts[partition.Source]++
			t.reservedBytes[partition.Learner] += max(copyBytes, 0)
		}
	}
	t.listNodesByFreeSpace = sync.OnceValue(func() []protocol.NodeID { return t.rankNodesByFreeSpace(m) })
	return t
}

func (t *spaceTable) rankNodesByFreeSpace(m *protocol.ClusterMap) (ranked []protocol.NodeID) {
	type candidate struct {
		*protocol.Node
		capacity int64
	}
	var candidates []candidate
	for index := range m.Nodes {
		if node := &m.Nodes[index]; isEligible(node, protocol.RoleStorage) {
			candidates = append(candidates, candidate{node, t.getCapacity(node.ID) - t.batches[node.ID].getBytes()})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.capacity, a.capacity) })
	zoneCounts := map[string]int{}
	for _, node := range candidates {
		if zoneCounts[node.Zone]++; zoneCounts[node.Zone] <= maxRankedNodeCountPerZone && len(ranked) < maxRankedNodeCount {
			ranked = append(ranked, node.ID)
		}
	}
	return ranked
}

func (t *spaceTable) addLearner(id protocol.NodeID, partition int) {
	t.learners[id], t.learnerCount = append(t.learners[id], partition), t.learnerCount+1
}

func (t *spaceTable) startLearner(id protocol.NodeID, partition int) {
	t.addLearner(id, partition)
	t.batches[id] = t.extendBatch(t.batches[id], partition)
}

// extendBatch returns batch with partition. Unless that has a source in batch, its replica with the most data becomes one.
func (t *spaceTable) extendBatch(batch copyBatch, partition int) copyBatch {
	batch.sumBytes += t.copyBytes[partition]
	replicas := t.partitions[partition].Replicas
	if !slices.ContainsFunc(replicas, func(id protocol.NodeID) bool { return slices.Contains(batch.sources, id) }) {
		source := slices.MaxFunc(replicas, func(a, b protocol.NodeID) int {
			return cmp.Compare(t.progress[a].storedBytes, t.progress[b].storedBytes)
		})
		batch.sources, batch.sourceBytes = append(slices.Clip(batch.sources), source), batch.sourceBytes+t.progress[source].storedBytes
	}
	return batch
}

// getCapacity returns the bytes that node id can receive beside the learners of earlier reviews, as if those had copied nothing yet.
func (t *spaceTable) getCapacity(id protocol.NodeID) int64 {
	report := t.progress[id]
	return (headroomDivisor*report.spareBytes-report.storedBytes)/(headroomDivisor+1) - t.reservedBytes[id]
}

// hasCapacity admits one learner on a node that has not reported yet, which makes it report.
func (t *spaceTable) hasCapacity(id protocol.NodeID, partition int) bool {
	if _, hasReported := t.progress[id]; !hasReported {
		return len(t.learners[id]) == 0
	}
	return t.extendBatch(t.batches[id], partition).getBytes() <= t.getCapacity(id)
}

// lacksHeadroom reports whether the learners of node id must stop.
func (t progressTable) lacksHeadroom(id protocol.NodeID) bool {
	return t[id].spareBytes < t[id].storedBytes/headroomDivisor/2
}
