package placement

import (
	"maps"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// progressTable holds the latest report of each node's current incarnation. An
// earlier incarnation's report says nothing about the disk that the node has now.
type progressTable map[protocol.NodeID]nodeProgress

type nodeProgress struct {
	incarnation uint64
	mapVersion  uint64
	partitions  map[protocol.PartitionID]protocol.PartitionProgress
	// storedBytes is the sum over partitions.
	spareBytes, storedBytes int64
	isDiskFull              bool
}

func hasIncarnation(m *protocol.ClusterMap, id protocol.NodeID, incarnation uint64) bool {
	node := m.FindNode(id)
	return node != nil && node.Incarnation == incarnation
}

func (t progressTable) recordReport(m *protocol.ClusterMap, id protocol.NodeID, report *protocol.ProgressReport) (isCurrent bool) {
	if !hasIncarnation(m, id, report.Incarnation) || report.MapVersion < t[id].mapVersion {
		return false
	}
	recorded := nodeProgress{
		incarnation: report.Incarnation, mapVersion: report.MapVersion, spareBytes: report.SpareBytes, isDiskFull: report.DiskFull,
		partitions: make(map[protocol.PartitionID]protocol.PartitionProgress, len(report.Partitions)),
	}
	for _, progress := range report.Partitions {
		recorded.partitions[progress.Partition], recorded.storedBytes = progress, recorded.storedBytes+progress.Bytes
	}
	t[id] = recorded
	return true
}

func (t progressTable) dropOutdatedReports(m *protocol.ClusterMap) {
	maps.DeleteFunc(t, func(id protocol.NodeID, progress nodeProgress) bool {
		return !hasIncarnation(m, id, progress.incarnation)
	})
}

// hasReached reports whether node id has reported partition as durable up to position.
func (t progressTable) hasReached(id protocol.NodeID, partition protocol.PartitionID, position uint64) bool {
	progress, reported := t[id].partitions[partition]
	return reported && progress.Durable >= position
}

// getPositions returns the position that is durable on a majority of replicas,
// and the highest that is durable on any.
func (t progressTable) getPositions(replicas []protocol.NodeID, partition protocol.PartitionID) (majority, highest uint64) {
	if len(replicas) == 0 {
		return 0, 0
	}
	positions := make([]uint64, 0, ReplicaCount)
	for _, id := range replicas {
		positions = append(positions, t[id].partitions[partition].Durable)
	}
	slices.Sort(positions)
	return positions[(len(positions)-1)/2], positions[len(positions)-1]
}
