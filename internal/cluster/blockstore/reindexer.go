package blockstore

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
)

const (
	// maxReindexedEntries ends a step after the run that reaches it.
	maxReindexedEntries = 8192
)

// reindexer applies the node's own log to the partitions of the index that are behind the
// directory: after a start, and after damage. The node acknowledges blocks meanwhile, but refuses lookups.
type reindexer struct {
	*node
	directory *directory
	indexer   *indexer
	repairer  *repairer

	isRunning bool
	retryAt   time.Duration
	// unreadableUntil is 0 unless the device has failed every step since deviceFailureTimeout before it.
	unreadableUntil time.Duration
}

// findLaggingPartitions drops the damaged partitions, and separates those that are behind from the others.
func (r *reindexer) findLaggingPartitions() {
	x := r.indexer
	x.mayBeDamaged, x.lagging = false, nil
	for _, id := range r.listHosted() {
		if damage, isDamaged := errors.AsType[*entryindex.DamageError](x.index.GetDamage(int(id))); isDamaged {
			r.env.Probe("blockstore.index_damaged")
			r.env.Logger().Error("the index is damaged, and will be rebuilt from the log", "error", damage)
			x.dropPartition(damage.Partition)
		}
	}
	for _, g := range r.groups {
		for id := range iteratePartitions(g.partitions) {
			if x.index.GetAppliedPosition(int(id)) < g.getApplied() {
				x.lagging.Add(id)
			}
		}
	}
}

// reindexStep holds the entries of partitions in the positions (reader.after, through].
type reindexStep struct {
	entryBatch
	hasher     protocol.Hasher
	partitions protocol.PartitionSet
	reader     rangeReader
	through    uint64
	err        error
}

func (r *reindexer) advanceReindexing() {
	x := r.indexer
	if len(x.holes) > 0 && len(r.repairer.suspects)+len(r.disk.failedAddresses) == 0 {
		r.env.Logger().Info("the index omits data that may be intact again, and will be rebuilt from the log")
		for _, id := range slices.Sorted(maps.Keys(x.holes)) {
			x.dropPartition(int(id))
		}
		x.mayBeDamaged = true
	}
	if x.mayBeDamaged {
		r.findLaggingPartitions()
	}
	if x.lagging == nil || r.isRunning || r.env.Now() < r.retryAt || x.index.IsBacklogged() {
		return
	}
	step, dropCount := r.planStep(), x.dropCount
	r.isRunning = true
	r.env.RunInBackground(step.readEntries, func() {
		if r.isRunning = false; x.dropCount != dropCount {
			return
		}
		// The directory has advanced meanwhile, so only a step of the machine can reach it. That one reads the log's tail.
		if r.applyStep(step); step.err == nil && step.through == step.reader.through && x.lagging != nil {
			step = r.planStep()
			step.readEntries()
			r.applyStep(step)
		}
	})
}

// planStep continues the partition that is furthest behind, and the lagging ones that share its section.
func (r *reindexer) planStep() *reindexStep {
	x := r.indexer
	last := slices.MinFunc(listPartitions(x.lagging), func(a, b protocol.PartitionID) int {
		return cmp.Compare(x.index.GetAppliedPosition(int(a)), x.index.GetAppliedPosition(int(b)))
	})
	after := x.index.GetAppliedPosition(int(last))
	sections := r.directory.listSections(x.lagging, after, maxPosition)
	next := sections[slices.IndexFunc(sections, func(next section) bool { return next.after == after && next.partitions.Contains(last) })]
	reader := rangeReader{directoryState: next.directoryState, log: r.log.NewSnapshot(), after: after, through: next.through, needsOnlyColumns: true}
	return &reindexStep{hasher: r.view.Map.Hasher, partitions: next.partitions, reader: reader, through: next.through}
}

func (s *reindexStep) readEntries() {
	err := s.reader.visitRuns(func(block *loadedBlock, timestamp int64, rows []committedRow) bool {
		// The run may continue in a range for which another chain counts.
		if rows = slices.DeleteFunc(rows, func(row committedRow) bool { return row.position > s.through }); len(rows) == 0 {
			return false
		}
		if s.getLength() >= maxReindexedEntries {
			s.through = rows[0].position - 1
			return false
		}
		if s.err = block.extent.wrapError(s.hasher.DeriveTags(block.encoded, &block.Columns)); s.err != nil {
			s.reader.failedAfter = rows[0].position - 1
			return false
		}
		// The reader reuses the memory of the columns.
		columns := block.Columns
		columns.Tags = slices.Clone(columns.Tags)
		s.addRows(&columns, block.extent, timestamp, rows)
		return true
	})
	s.err = cmp.Or(err, s.err)
}

func (r *reindexer) applyStep(step *reindexStep) {
	if step.err != nil {
		step.through = min(step.through, max(step.reader.after, step.reader.failedAfter))
		r.reportReadFailure(step.err)
	}
	if !durablefs.IsDeviceError(step.err) {
		r.unreadableUntil = 0
	} else if r.unreadableUntil == 0 {
		r.unreadableUntil = r.env.Now() + deviceFailureTimeout
	}
	r.indexer.index.Apply(step.partitions, step.keys, step.events, step.through)
	if step.err != nil && !r.skipDamage(step) {
		r.retryAt = r.env.Now() + writeRetryDelay
	}
	r.findLaggingPartitions()
}

// skipDamage reports whether it has added a hole for the failure of step. An audit must have confirmed that, and no peer may exist.
func (r *reindexer) skipDamage(step *reindexStep) bool {
	if !isLogDamage(step.err) || r.env.Now() < r.unreadableUntil {
		return false
	}
	var partitions protocol.PartitionSet
	for id := range iteratePartitions(r.selectUnreplicated(step.partitions)) {
		if r.indexer.index.GetAppliedPosition(int(id)) == step.through {
			partitions.Add(id)
		}
	}
	for _, damaged := range r.repairer.listDamagedRanges() {
		if damaged.overlaps(positionRange{partitions, step.through, step.through + 1}) {
			r.indexer.addHole(intersectSets(partitions, damaged.partitions), min(damaged.through, step.reader.through))
			return true
		}
	}
	return false
}
