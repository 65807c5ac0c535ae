package replica

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/index"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// A learner must not take the space that is kept for appends. It writes copied
// ranges, fetched records and index runs, and each of them needs getSpareBytes first.

const (
	// indexOutputFactor bounds the output of a flush or merge, as a multiple of its input.
	indexOutputFactor = 2
	// maxAppliedRecordBytes bounds one record's part of an applied batch: four varints.
	maxAppliedRecordBytes = 35
	// entryOverheadBytes precede each record in the log.
	entryOverheadBytes = recordlog.HeaderBytes + attemptBytes
	// transferPaddingBytes covers the padding of a transfer's log write and of its applied batch, and the checkpoint.
	transferPaddingBytes = 16 << 10
	// noSpaceRetryDelay follows a transfer that did not fit.
	noSpaceRetryDelay = time.Second
)

// partitionSize is a snapshot of a partition's index.
type partitionSize struct {
	// indexBytes includes the memtables, and jobBytes bounds the outputs of one flush and one merge.
	indexBytes, jobBytes int64
	// recordBytes bounds what its records add to a log, if hasRecordBytes.
	recordBytes    int64
	hasRecordBytes bool
}

func measurePartition(measured *index.Index) partitionSize {
	statistics := measured.GetStatistics()
	volume, isKnown := measured.GetRecordVolume()
	return partitionSize{
		indexBytes:  int64(statistics.DiskBytes + statistics.MemtableBytes),
		jobBytes:    indexOutputFactor * int64(statistics.MemtableBytes+min(statistics.DiskBytes, index.DefaultMaxRunBytes)),
		recordBytes: int64(volume.ByteCount + volume.RecordCount*(entryOverheadBytes+maxAppliedRecordBytes)), hasRecordBytes: isKnown,
	}
}

// getCopyBytes bounds the space that a learner needs, where logBytes is the size of this node's log.
func (s partitionSize) getCopyBytes(logBytes int64) int64 {
	if s.hasRecordBytes {
		logBytes = min(logBytes, s.recordBytes)
	}
	return logBytes + s.indexBytes + s.jobBytes
}

func (n *nodeState) isLearner(p *partition) bool {
	return !p.isReplica && n.view.Map.Partitions[p.id].Learner == n.env.Address().Node
}

// getSpareBytes returns the space that learners may use. They leave half of Config.MinFreeBytes to
// appends. It excludes what was logged after the measurement, and what the learners' records will still cause.
func (w *logWriter) getSpareBytes() int64 {
	const maxFreeBytes = 1 << 56
	spareBytes := int64(min(w.freeBytes, maxFreeBytes)) - int64(w.config.MinFreeBytes+w.config.MinFreeBytes/2)
	if w.freeBytes < maxFreeBytes {
		spareBytes -= int64(w.log.GetEnd() - w.measuredLogEnd)
	}
	for _, p := range w.hosted {
		if w.isLearner(p) {
			spareBytes -= p.size.jobBytes + int64(len(p.pending)+len(p.unlogged))*maxAppliedRecordBytes
		}
	}
	return spareBytes
}

// canLogFor reports whether p may log byteCount bytes of transferred records.
func (w *logWriter) canLogFor(p *partition, byteCount int64) bool {
	return p.isReplica || byteCount+transferPaddingBytes <= w.getSpareBytes()
}

// getLoggedBytes bounds what records add to the log.
func getLoggedBytes(records []protocol.CommittedRecord) (byteCount int64) {
	for index := range records {
		byteCount += int64(entryOverheadBytes + len(records[index].Record))
	}
	return byteCount
}
