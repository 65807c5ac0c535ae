package replica

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/index"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// After a partition has moved away, a sweep reads the whole log and drops the
// records that no hosted partition stores. It decides by a record's own key and
// tags, so a damaged or incomplete index cannot make it drop a needed record.
//
// A partition that arrives later can find an old record only in the prepared
// table and in the transfer cache. A segment is swept only when neither refers to it.

// sweepMarkerName is an empty file that makes a restart repeat an unfinished sweep.
const sweepMarkerName = "sweep-pending"

// sweepPauseFactor, times Config.ScrubInterval, is the least time between two segments of a sweep.
const sweepPauseFactor = 4

// sweepState: the segments in [cursor, end) remain. It is zero if there is no sweep.
type sweepState struct {
	cursor, end uint64
	dueAt       time.Duration
}

// destroyMovedIndex removes the index of a partition that has moved away. It is safe on any goroutine.
func destroyMovedIndex(config index.Config) error {
	// On a full disk the index must still go. Without the marker, a restart only leaves garbage.
	if marker, err := config.FS.Create(config.FS.PathJoin(config.FS.PathDir(config.Directory), sweepMarkerName), vfs.WriteCategoryUnspecified); err == nil {
		_ = marker.Close()
	}
	return index.Destroy(config.FS, config.Directory)
}

func (k *compactor) restartSweep() { k.sweep = sweepState{end: k.log.GetEnd()} }

// planSweepStep returns the job for the sweep's next segment, or nil.
func (k *compactor) planSweepStep() (compaction *recordlog.Compaction) {
	sweep := &k.sweep
	// After a crash, the index of a retired partition could be opened again.
	if sweep.end == 0 || len(k.retired) > 0 || !k.isDue(&sweep.dueAt, sweepPauseFactor*k.config.ScrubInterval) {
		return nil
	}
	if sweep.cursor >= sweep.end {
		k.env.Probe("replica.sweep_finished")
		*sweep = sweepState{}
		_ = k.config.FS.Remove(k.getPath(sweepMarkerName)) // A remaining marker only repeats the sweep.
		return nil
	}
	limit := k.log.GetEnd()
	for _, record := range k.records.prepared.listRecords() {
		limit = min(limit, record.address)
	}
	var hosted protocol.PartitionSet
	for _, p := range k.hosted {
		hosted.Add(p.id)
	}
	compaction, sweep.cursor = k.log.StartSweep(sweep.cursor, limit, newGarbageTest(k.view.Map.Hasher, hosted))
	k.records.transferred.minAddress = max(k.records.transferred.minAddress, sweep.cursor)
	return compaction
}

// newGarbageTest returns a test for applied batches and for records that none of hosted stores.
func newGarbageTest(hasher protocol.Hasher, hosted protocol.PartitionSet) func(recordlog.Entry) bool {
	isHosted := newMembershipTest(hasher, hosted)
	return func(entry recordlog.Entry) bool {
		if entry.Kind != kindRecord || len(entry.Payload) < attemptBytes {
			return entry.Kind == kindApplied
		}
		isStored, err := isHosted(entry.Payload[attemptBytes:])
		return err == nil && !isStored
	}
}
