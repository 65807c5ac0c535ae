package blockstore

import (
	"errors"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
)

const (
	// maxReindexedEntries ends a step after the run that reaches it.
	maxReindexedEntries = 8192
	reindexRetryDelay   = time.Second
)

// reindexer applies the node's own log to the partitions of the index that are behind the
// directory: after a start, and after damage. The node acknowledges blocks meanwhile, but refuses lookups.
type reindexer struct {
	*node
	directory *directory
	indexer   *indexer

	isRunning bool
	retryAt   time.Duration
	// dropCount voids a step during which a further partition was dropped.
	dropCount int
}

// findLaggingPartitions drops the damaged partitions, and separates those that are behind from the others.
func (r *reindexer) findLaggingPartitions() {
	x := r.indexer
	x.mayBeDamaged, x.current, x.lagging = false, nil, nil
	for _, id := range r.listHosted() {
		if damage, isDamaged := errors.AsType[*entryindex.DamageError](x.index.GetDamage(int(id))); isDamaged {
			r.env.Probe("blockstore.index_damaged")
			r.env.Logger().Error("the index is damaged, and will be rebuilt from the log", "error", damage)
			x.index.DropPartition(damage.Partition)
			r.dropCount++
		}
	}
	for _, id := range r.listHosted() {
		if x.index.GetAppliedPosition(int(id)) < r.directory.applied {
			x.lagging.Add(id)
		} else {
			x.current.Add(id)
		}
	}
}

// reindexStep holds the entries of the positions (reader.after, through].
type reindexStep struct {
	entryBatch
	reader  rangeReader
	through uint64
	err     error
}

func (r *reindexer) advanceReindexing() {
	x := r.indexer
	if x.mayBeDamaged {
		r.findLaggingPartitions()
	}
	if x.lagging == nil || r.isRunning || r.env.Now() < r.retryAt || x.index.IsBacklogged() {
		return
	}
	step, dropCount := r.planStep(), r.dropCount
	r.isRunning = true
	r.env.RunInBackground(step.readEntries, func() {
		if r.isRunning = false; r.dropCount != dropCount {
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

func (r *reindexer) planStep() *reindexStep {
	reader := rangeReader{directoryState: r.directory.directoryState, log: r.log.NewSnapshot(), after: r.directory.applied, through: r.directory.applied}
	for id := range r.view.Map.Partitions {
		if r.indexer.lagging.Contains(protocol.PartitionID(id)) {
			reader.after = min(reader.after, r.indexer.index.GetAppliedPosition(id))
		}
	}
	return &reindexStep{reader: reader, through: reader.through}
}

func (s *reindexStep) readEntries() {
	s.err = s.reader.visitRuns(func(block *loadedBlock, timestamp int64, rows []committedRow) bool {
		if s.getLength() >= maxReindexedEntries {
			s.through = rows[0].position - 1
			return false
		}
		// The reader reuses the memory of the columns.
		columns := block.Columns
		columns.Tags = slices.Clone(columns.Tags)
		s.addRows(&columns, block.extent, timestamp, rows)
		return true
	})
}

func (r *reindexer) applyStep(step *reindexStep) {
	if step.err != nil {
		r.env.Logger().Error("the index cannot be brought up to date from the log", "error", step.err)
		r.retryAt = r.env.Now() + reindexRetryDelay
		return
	}
	r.indexer.index.Apply(r.indexer.lagging, step.keys, step.events, step.through)
	r.findLaggingPartitions()
}
