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
	// maxConcurrentSteps, or the core count, read consecutive ranges at once. Their reading takes seven times as long as their application.
	maxConcurrentSteps = 4
)

// reindexer applies the node's own log to the partitions of the index that are behind the
// directory: after a start, and after damage. The node acknowledges blocks meanwhile, but refuses lookups.
type reindexer struct {
	*node
	directory *directory
	indexer   *indexer
	repairer  *repairer

	runningCount int
	// stepLength is the number of positions that fill three quarters of a step, or 0 if that is unknown.
	stepLength uint64
	// batches are only kept for their memory.
	batches [maxConcurrentSteps]entryBatch
	retryAt time.Duration
	// unreadableUntil is 0 unless the device has failed every step since deviceFailureTimeout before it.
	unreadableUntil time.Duration
	isPaused        bool
}

// findLaggingPartitions drops the damaged partitions, and separates those that are behind from the others.
func (r *reindexer) findLaggingPartitions() {
	x := r.indexer
	x.mayBeDamaged, x.lagging = false, nil
	// The tag lists that all partitions share may be damaged while none is hosted.
	for id := range r.view.Map.Partitions {
		if damage, isDamaged := errors.AsType[*entryindex.DamageError](x.index.GetDamage(id)); isDamaged {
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
	// The step ends before the first append that starts above lastStart. That position may lie inside an append, unlike through.
	lastStart uint64
	err       error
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
	if x.lagging == nil || r.isPaused || r.runningCount > 0 || r.env.Now() < r.retryAt || x.index.IsBacklogged() {
		return
	}
	steps, dropCount := r.splitStep(r.planStep()), x.dropCount
	r.runningCount = len(steps)
	for _, step := range steps {
		r.env.RunInBackground(step.readEntries, func() {
			if r.runningCount--; r.runningCount == 0 {
				r.applySteps(steps, dropCount)
			}
		})
	}
}

// splitStep returns consecutive steps, of which the first is first.
func (r *reindexer) splitStep(first *reindexStep) []*reindexStep {
	steps := []*reindexStep{first}
	for len(steps) < min(maxConcurrentSteps, r.config.CoreCount) && r.stepLength > 0 {
		previous := steps[len(steps)-1]
		boundary := previous.reader.after + r.stepLength
		if boundary >= previous.through {
			break
		}
		next := *previous
		previous.lastStart, next.reader.after = boundary, boundary
		steps = append(steps, &next)
	}
	for index, step := range steps {
		step.entryBatch = entryBatch{r.batches[index].keys[:0], r.batches[index].events[:0]}
	}
	return steps
}

// applySteps ends after the first incomplete step. Only the first step reports its error, since only its range starts between two appends.
func (r *reindexer) applySteps(steps []*reindexStep, dropCount int) {
	x := r.indexer
	for index, step := range steps {
		if x.dropCount != dropCount || index > 0 && (step.err != nil || x.index.IsBacklogged()) {
			break
		}
		if r.applyStep(step); step.err != nil {
			break
		}
		if step.through == step.reader.through {
			// The directory has advanced meanwhile, so only a step of the machine can reach it. That one reads the log's tail.
			if x.lagging != nil {
				last := r.planStep()
				last.readEntries()
				r.applyStep(last)
			}
			break
		}
		const targetEntries = maxReindexedEntries * 3 / 4
		r.stepLength = (step.through - step.reader.after) * targetEntries / uint64(max(step.getLength(), targetEntries/2))
		if r.batches[index] = step.entryBatch; step.through < step.lastStart {
			break
		}
	}
	if x.lagging == nil {
		r.env.Logger().Info("the index has caught up with the log")
		r.stepLength, r.batches = 0, [maxConcurrentSteps]entryBatch{}
	}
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
	return &reindexStep{hasher: r.view.Map.Hasher, partitions: next.partitions, reader: reader, through: next.through, lastStart: next.through}
}

func (s *reindexStep) readEntries() {
	err := s.reader.visitRuns(func(block *loadedBlock, timestamp int64, rows []committedRow) bool {
		// The run may continue in a range for which another chain counts.
		if rows = slices.DeleteFunc(rows, func(row committedRow) bool { return row.position > s.through }); len(rows) == 0 {
			return false
		}
		if s.getLength() >= maxReindexedEntries || rows[0].position > s.lastStart {
			s.through = rows[0].position - 1
			return false
		}
		excessIndex := slices.IndexFunc(rows, func(row committedRow) bool { return row.position > s.lastStart })
		if excessIndex > 0 {
			s.through, rows = rows[excessIndex].position-1, rows[:excessIndex]
		}
		if s.err = block.extent.wrapError(s.hasher.DeriveTags(block.encoded, &block.Columns)); s.err != nil {
			s.reader.failedAfter = rows[0].position - 1
			return false
		}
		// The reader reuses the memory of the columns.
		columns := block.Columns
		columns.Tags = slices.Clone(columns.Tags)
		s.addRows(&columns, block.extent, timestamp, rows)
		return excessIndex < 0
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
