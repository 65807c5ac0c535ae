package entryindex

import (
	"errors"
	"slices"
)

type jobKind int

// A shard has at most one pending job of each kind.
const (
	jobFlush jobKind = iota
	jobTableMerge
	jobRunMerge
	// jobRemoval closes and removes files, which can take long for large ones.
	jobRemoval
	jobScrub
	jobKindCount
)

// maxPendingJobs bounds the cores, the disk bandwidth and the buffers that the jobs of a node take.
var maxPendingJobs = [jobKindCount]int{jobFlush: 8, jobTableMerge: 4, jobRunMerge: 1, jobRemoval: 1, jobScrub: 1}

// A busy index waits for busyFanInFactor times as many runs, unless they average less than minDeferredRunBytes.
// The number of its files then follows their bytes, and not only the number of partitions.
const (
	busyFanInFactor     = 4
	minDeferredRunBytes = 64 << 10
)

// maxFreeBuffers are kept for each kind of job.
const maxFreeBuffers = 2

// maxMemtableAge is the applied data, in memtable budgets, after which a memtable is flushed however small it is.
// It bounds the replay after a restart.
const maxMemtableAge = 3

// Job is disk work: a flush, a merge, a removal or a step of the scrub.
type Job struct {
	kind  jobKind
	shard *shard
	// work reads only state that is immutable while the job is pending, and commit publishes its success.
	work    func(*jobBuffers) error
	commit  func()
	buffers *jobBuffers
	err     error
}

// IsMerge reports whether the index can do without the job, at the cost of slower lookups.
func (j *Job) IsMerge() bool { return j.kind == jobTableMerge || j.kind == jobRunMerge }

// Run does the job's I/O. It may be called on any goroutine, concurrently with the index and its other jobs.
func (j *Job) Run() {
	defer recoverDamage(&j.err, j.shard.directory.partition)
	j.err = j.work(j.buffers)
}

func (x *Index) newJob(kind jobKind, s *shard, work func(*jobBuffers) error, commit func()) *Job {
	job := &Job{kind: kind, shard: s, work: work, commit: commit, buffers: new(jobBuffers), err: errJobNotRun}
	if free := x.freeBuffers[kind]; len(free) > 0 {
		job.buffers, x.freeBuffers[kind] = free[len(free)-1], free[:len(free)-1]
	}
	s.isPending[kind] = true
	x.pendingCounts[kind]++
	return job
}

// StartJob returns a job that is due, or nil. Several may be pending at once. A flush covers no position above the durable one of its partition.
func (x *Index) StartJob(getDurablePosition func(partition int) uint64) *Job {
	if x.isClosed {
		return nil
	}
	if job := x.startFlush(getDurablePosition); job != nil || !x.mayNeedMaintenance {
		return job
	}
	job := x.startMaintenance()
	x.mayNeedMaintenance = job != nil
	return job
}

// FinishJob publishes the outcome of job, and must be called once for each started job, also after Close. A job that
// failed leaves the index unchanged, and is due again at once unless it found damage.
func (x *Index) FinishJob(job *Job) error {
	s := job.shard
	s.isPending[job.kind] = false
	x.pendingCounts[job.kind]--
	if len(x.freeBuffers[job.kind]) < maxFreeBuffers {
		x.freeBuffers[job.kind] = append(x.freeBuffers[job.kind], job.buffers)
	}
	if job.err == nil {
		job.commit()
		s.snapshot = nil
	}
	x.mayNeedMaintenance = true
	x.measureMemtables()
	x.measureFiles()
	if x.isClosed {
		x.releaseFiles()
	}
	if errors.Is(job.err, errJobCanceled) || s.isCanceled.Load() {
		return nil
	}
	return s.recordDamage(job.err)
}

func (x *Index) canStartJob(kind jobKind, s *shard) bool {
	return x.pendingCounts[kind] < maxPendingJobs[kind] && !s.isPending[kind] && s.damage == nil && len(s.dropped) == 0
}

// RequestFlush makes flushes due for all that has been applied.
func (x *Index) RequestFlush() {
	for _, s := range x.shards {
		s.flushThrough = s.active.through
	}
	x.measureMemtables()
}

// RequestFlushThrough makes a flush due unless partition is durable through position.
func (x *Index) RequestFlushThrough(partition int, position uint64) {
	s := x.shards[partition]
	s.flushThrough = max(s.flushThrough, min(position, s.active.through))
	x.measureMemtables()
}

// RequestOldestFlush makes a flush due for the memtable that has been active for the most entries.
func (x *Index) RequestOldestFlush() {
	var oldest *shard
	for _, s := range x.usedShards {
		if m := s.active; m.through > m.after && m.after >= s.flushThrough && s.damage == nil && (oldest == nil || m.startBytes < oldest.active.startBytes) {
			oldest = s
		}
	}
	if oldest != nil {
		oldest.flushThrough = oldest.active.through
		x.measureMemtables()
	}
}

// SuspendMerges starts none while isSuspended is set.
func (x *Index) SuspendMerges(isSuspended bool) {
	x.areMergesSuspended, x.mayNeedMaintenance = isSuspended, x.mayNeedMaintenance || x.areMergesSuspended != isSuspended
}

// startFlush freezes the largest memtable whenever all together exceed their budget. Partitions that fill at the
// same rate therefore flush in turn, each at twice its share of the budget.
func (x *Index) startFlush(getDurablePosition func(partition int) uint64) *Job {
	if !x.hasDueFlush && x.frozenCount == 0 && !x.exceedsMemtableBudget() {
		return nil
	}
	var largest *shard
	for _, s := range x.usedShards {
		if m := s.active; s.frozen == nil && m.through > m.after && s.damage == nil && len(s.dropped) == 0 {
			if x.isFlushDue(s) {
				x.freezeMemtable(s)
			} else if x.exceedsMemtableBudget() && (largest == nil || m.getByteCount() > largest.active.getByteCount()) {
				largest = s
			}
		}
	}
	// Small flushes mostly wait for the disk, so several run at once. Large ones would take several cores.
	hasCapacity := x.frozenCount < 2 || x.frozenCount < maxPendingJobs[jobFlush] && x.frozenBytes < maxMemtableBytes
	if largest != nil && x.exceedsMemtableBudget() && hasCapacity {
		x.freezeMemtable(largest)
	}
	if x.frozenCount == 0 {
		return nil
	}
	// The memtable that starts at the lowest position goes first, so that none waits forever.
	var next *shard
	shared := x.getSharedShard()
	for _, s := range x.usedShards {
		if s.frozen == nil || !x.canStartJob(jobFlush, s) || s != shared && s.frozen.through > getDurablePosition(slices.Index(x.shards, s)) {
			continue
		}
		if s.frozen.lastTagList > shared.getFlushedPosition() {
			// The tag lists of wide events must be durable before their postings.
			if shared.flushThrough = max(shared.flushThrough, s.frozen.lastTagList); shared.frozen == nil {
				x.freezeMemtable(shared)
			}
		} else if next == nil || s.frozen.after < next.frozen.after {
			next = s
		}
	}
	if next == nil {
		return nil
	}
	return x.newFlushJob(next)
}

func (x *Index) isFlushDue(s *shard) bool {
	m := s.active
	return m.after < s.flushThrough || m.getByteCount() >= x.staggerBytes(maxMemtableBytes) ||
		x.appliedBytes-m.startBytes > maxMemtableAge*uint64(x.budget.memtableBytes)
}

func (x *Index) freezeMemtable(s *shard) {
	// The next memtable probably gets as many names, and then never grows its table.
	s.setMemtables(s.active, newMemtable(s.active.through, s.active.usedCount*9/4))
	s.frozenTotals = slices.Clone(s.totals.totals)
	x.measureMemtables()
}

func (x *Index) newFlushJob(s *shard) *Job {
	var output *run
	var table *routingTable
	m, totals, storedLists, blockBytes := s.frozen, s.frozenTotals, x.newStoredListFilter(s), x.config.BlockBytes
	return x.newJob(jobFlush, s, func(buffers *jobBuffers) (err error) {
		output, table, err = s.directory.writeFlush(m, totals, storedLists, blockBytes, buffers)
		return err
	}, func() {
		s.runs, s.tables, s.frozenTotals = append(s.runs, output), append(s.tables, table), nil
		s.setMemtables(nil, s.active)
		s.totals.installTotals(totals)
		x.flushedChunks = append(x.flushedChunks, flushedChunks{m.chunks, x.readerCount})
		x.recycleChunks()
		x.statistics.FlushedBytes += uint64(output.size + table.size)
	})
}

// flushedChunks may still be read by the readers up to readerCount.
type flushedChunks struct {
	chunks      chunkList
	readerCount uint64
}

func (x *Index) recycleChunks() {
	for len(x.flushedChunks) > 0 && !x.hasReaderSince(x.flushedChunks[0].readerCount) {
		x.chunks.returnChunks(x.flushedChunks[0].chunks, min(2*maxMemtableBytes, x.budget.memtableBytes/8))
		x.flushedChunks = slices.Delete(x.flushedChunks, 0, 1)
	}
}

func (x *Index) startMaintenance() *Job {
	var tableShard, runShard *shard
	var runInputs []*run
	for _, s := range x.shards {
		if job := x.startRemoval(s); job != nil {
			return job
		} else if x.areMergesSuspended {
			continue
		}
		if x.canStartJob(jobTableMerge, s) && len(s.tables) > x.config.MaxRoutingTables && (tableShard == nil || len(s.tables) > len(tableShard.tables)) {
			tableShard = s
		}
		if x.canStartJob(jobRunMerge, s) {
			if inputs := x.selectMergeInputs(s); len(inputs) > len(runInputs) {
				runShard, runInputs = s, inputs
			}
		}
	}
	if tableShard != nil {
		return x.newTableMergeJob(tableShard)
	} else if runShard != nil {
		return x.newRunMergeJob(runShard, slices.Clone(runInputs))
	}
	return nil
}

// SetBusy makes a merge of runs wait for busyFanInFactor times as many inputs. The lookups of
// appends do not depend on the number of runs, so that work can wait for the end of a peak.
func (x *Index) SetBusy(isBusy bool) {
	x.isBusy, x.mayNeedMaintenance = isBusy, x.mayNeedMaintenance || x.isBusy != isBusy
}

func (x *Index) selectPause(hasBacklog bool) func() {
	if hasBacklog {
		return nil
	}
	return x.config.PauseMerge
}

// selectMergeInputs returns the oldest runs of the lowest level that is due. A merge that has waited takes more
// runs, so a backlog makes merging cheaper per byte. The thresholds of partitions differ, so they do not merge at once.
func (x *Index) selectMergeInputs(s *shard) []*run {
	fanIn := x.config.MergeFanIn
	fanIn += (s.directory.partition + 1 + x.config.StaggerOffset) * 7 % fanIn
	for end := len(s.runs); end > 0; {
		start := end - 1
		for start > 0 && s.runs[start-1].level == s.runs[start].level {
			start--
		}
		inputs, byteCount := s.runs[start:min(end, start+maxMergeInputs)], 0
		for index, r := range inputs {
			if byteCount += r.size; byteCount > maxMergeBytes {
				inputs = inputs[:index]
				break
			}
		}
		dueCount := fanIn
		if x.isBusy && byteCount >= len(inputs)*minDeferredRunBytes {
			dueCount *= busyFanInFactor
		}
		// Runs that are too large to merge at least fanIn/4 of them stay as they are.
		if end-start >= dueCount && len(inputs) >= max(2, fanIn/4) {
			return inputs
		}
		end = start
	}
	return nil
}

func (x *Index) newRunMergeJob(s *shard, inputs []*run) *Job {
	var output *run
	blockBytes, pause := x.config.BlockBytes, x.selectPause(len(inputs) == maxMergeInputs)
	return x.newJob(jobRunMerge, s, func(buffers *jobBuffers) (err error) {
		if output, err = s.directory.writeMerge(inputs, blockBytes, &buffers.output, &s.isCanceled, pause); err != nil {
			return err
		}
		return s.directory.syncName(&output.sealedFile)
	}, func() {
		start := findRunAbove(s.runs, inputs[0].after)
		s.runs = slices.Replace(s.runs, start, start+len(inputs), output)
		for _, r := range inputs {
			x.cache.evictPages(r.pages)
			x.retireFiles(s, &r.sealedFile)
		}
		x.statistics.MergedBytes += uint64(output.size)
	})
}

// newTableMergeJob merges the newest tables, so that MaxRoutingTables remain. It includes an older table
// once the merges above that table have written as many routes as it has.
func (x *Index) newTableMergeJob(s *shard) *Job {
	start, routeCount := x.config.MaxRoutingTables-1, 0
	for _, t := range s.tables[start:] {
		routeCount += t.routeCount
	}
	for index := start - 1; index >= 0; index-- {
		if t := s.tables[index]; t.mergedAbove+routeCount >= t.routeCount {
			start = index
		}
	}
	var output *routingTable
	inputs, blockBytes := slices.Clone(s.tables[start:]), x.config.BlockBytes
	runEnds, pause := selectRunEnds(inputs, s.runs), x.selectPause(len(s.tables) > 2*x.config.MaxRoutingTables)
	return x.newJob(jobTableMerge, s, func(buffers *jobBuffers) (err error) {
		output, err = s.directory.writeRoutingTable(inputs[0].after, runEnds, blockBytes, &buffers.output, func(w *routingWriter) error {
			w.pause = pause
			return mergeRoutingTables(w, inputs, runEnds, &s.isCanceled)
		})
		if err != nil {
			return err
		}
		return s.directory.syncName(&output.sealedFile)
	}, func() {
		s.tables = slices.Replace(s.tables, start, start+len(inputs), output)
		for _, t := range s.tables[:start] {
			t.mergedAbove += output.routeCount
		}
		for _, t := range inputs {
			x.cache.evictPages(t.pages)
			x.retireFiles(s, &t.sealedFile)
		}
		x.statistics.MergedBytes += uint64(output.size)
	})
}

// retireFiles delays the removal of files, and of the dropped predecessors of s, until the open readers have ended.
func (x *Index) retireFiles(s *shard, files ...*sealedFile) {
	s.retired, s.retiredAt, x.retiredAt = append(s.retired, files...), x.readerCount, x.readerCount
}

func (x *Index) startRemoval(s *shard) *Job {
	if x.pendingCounts[jobRemoval] >= maxPendingJobs[jobRemoval] || x.hasReaderSince(s.retiredAt) || slices.ContainsFunc(s.dropped, (*shard).hasPendingJob) {
		return nil
	}
	var files []*sealedFile
	if droppedCount := len(s.dropped); droppedCount > 0 {
		// The tag lists go last, so that a restart finds no posting without its list.
		if s == x.getSharedShard() && slices.ContainsFunc(x.shards[:x.config.PartitionCount], (*shard).hasDroppedFiles) {
			return nil
		}
		for _, old := range s.dropped {
			files = append(files, old.takeFiles()...)
		}
		return x.newJob(jobRemoval, s, func(*jobBuffers) error {
			closeFiles(files)
			return s.directory.removeDirectory()
		}, func() { s.dropped = s.dropped[droppedCount:] })
	}
	if len(s.retired) == 0 || s.isPending[jobScrub] || s.isPending[jobFlush] && s.frozen.lastReplayedList > 0 {
		return nil
	}
	files, s.retired = s.retired, nil
	return x.newJob(jobRemoval, s, func(*jobBuffers) error {
		closeFiles(files)
		for _, file := range files {
			_ = s.directory.fs.Remove(file.path) // It is never read, and the next Open removes it.
		}
		return nil
	}, func() {})
}
