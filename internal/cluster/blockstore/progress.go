package blockstore

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// progressInterval separates two reports of the durable positions, and spaceReportInterval those of a node without partitions.
	progressInterval    = 500 * time.Millisecond
	spaceReportInterval = 5 * time.Second
	// unknownFreeBytes stands for a failed measurement.
	unknownFreeBytes = 1 << 56
	// reservedSegmentCount segments of free space are not available to learners: two at which appends are refused, and one for appends.
	reservedSegmentCount = 3
	// indexGrowthFactor bounds the files of an index during a merge, as a multiple of their size.
	indexGrowthFactor = 3
	// pieceOverheadBytes covers the padding and the span of a copied piece.
	pieceOverheadBytes = 16 << 10
)

// spaceMeter keeps learners from taking the disk space that appends need.
type spaceMeter struct {
	*node
	indexer *indexer
	// freeBytes was measured when the log ended at measuredLogEnd.
	freeBytes, measuredLogEnd uint64
	// learnerIndexBytes bounds what the learners' index will still write.
	learnerIndexBytes int64
}

// measureSpace follows measureFreeSpace.
func (m *spaceMeter) measureSpace() {
	m.freeBytes, m.measuredLogEnd, m.learnerIndexBytes = m.disk.freeBytes, m.log.GetDurableEnd(), 0
	for id := range iteratePartitions(m.hosted) {
		if m.isLearner(id) {
			m.learnerIndexBytes += (indexGrowthFactor - 1) * int64(m.indexer.index.GetPartitionBytes(int(id)))
		}
	}
}

func (n *node) isLearner(id protocol.PartitionID) bool {
	return n.view.Map.Partitions[id].Learner == n.env.Address().Node
}

func (m *spaceMeter) getSpareBytes() int64 {
	return int64(m.freeBytes) - reservedSegmentCount*int64(m.config.SegmentBytes) - int64(m.log.GetEnd()-m.measuredLogEnd) - m.learnerIndexBytes
}

// canCopy reports whether g may log piece, or request one if that is nil.
func (m *spaceMeter) canCopy(g *group, piece *protocol.SpanReply) bool {
	if g.isReplica {
		return true
	}
	var byteCount int64
	if piece != nil {
		for _, block := range piece.Blocks {
			byteCount += int64(len(block))
		}
	}
	return byteCount+pieceOverheadBytes <= m.getSpareBytes()
}

// reportProgress divides the log among the partitions in proportion to their indexes.
func (s *Store) reportProgress() {
	if s.space.measureSpace(); s.hosted == nil && !s.isDue(&s.spaceReportDueAt, spaceReportInterval) {
		return
	}
	var logBytes, indexBytes int64
	for _, segment := range s.log.ListSegmentSizes() {
		logBytes += max(segment.FileBytes, 0)
	}
	for id := range iteratePartitions(s.hosted) {
		indexBytes += int64(s.indexer.index.GetPartitionBytes(int(id)))
	}
	logBytesPerIndexByte := float64(logBytes) / float64(max(indexBytes, 1))
	report := &protocol.ProgressReport{Incarnation: s.view.Incarnation, MapVersion: s.view.Map.Version, DiskFull: s.writer.isDiskFull(), SpareBytes: s.space.getSpareBytes()}
	s.directory.updateDurablePositions()
	for id := range iteratePartitions(s.hosted) {
		ownBytes := int64(s.indexer.index.GetPartitionBytes(int(id)))
		report.Partitions = append(report.Partitions, protocol.PartitionProgress{
			Partition: id, Durable: s.directory.partitions[id].durable, Bytes: int64(float64(ownBytes) * (1 + logBytesPerIndexByte)),
			CopyBytes: min(logBytes, int64(s.sizeCounter.sizes[id])) + indexGrowthFactor*ownBytes,
		})
	}
	for index := range report.Partitions {
		if progress := &report.Partitions[index]; s.uncompared.Contains(progress.Partition) {
			progress.Durable = 0
		}
	}
	s.env.Send(protocol.Address{Node: s.env.Address().Node, Actor: protocol.ActorMembership}, report)
}
