package replica

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// This file groups the partitions' commits and lookups into tasks, and takes
// over their outcomes. A task owns the indexes of its partitions until it ends.
// Nothing waits for a task but the further work of those partitions.
// journal/replica.md explains the limits.

const (
	// A unit of work is one applied commit. lookupWork is the mean of a lookup,
	// and eventWork that of each event that it returns.
	lookupWork = 8
	eventWork  = 2
	// listingWork is the mean of one partition's part of a copy for a peer.
	listingWork = 64
	// fullTaskWork, about 0.4 ms, justifies waking one more core.
	fullTaskWork = 1024
	// A smaller task waits for more work while another task runs that started
	// less than maxTaskDelay ago.
	maxTaskDelay = 300 * time.Microsecond
	// Go has no priorities, and polls the network only on an idle core. Tasks therefore leave one core to
	// the prepares, unless none has started for stalledTaskDelay: the running ones may then wait for the disk.
	stalledTaskDelay = 2 * time.Millisecond
	// maxTaskCount bounds the running tasks.
	maxTaskCount = 16
	// A feed frame brings milliseconds of commits, for which most lookups need not wait. A task therefore applies
	// only a slice of them: commitSliceWork per core over all partitions, or a fraction of a longer backlog.
	commitSliceWork    = fullTaskWork / 4
	commitSliceDivisor = 4
	minCommitSlice     = prefetchCount
	// maxCommitsPerTask bounds how long a partition's commits delay its lookups.
	maxCommitsPerTask = 8 << 10
	maxLookupsPerTask = maxLookupCost / lookupBaseCost
	// A node with at most 1/summarizedShareDivisor of the partitions indexes most records only once.
	summarizedShareDivisor = 4
	// summaryBatchCount records are summarized without waiting for the log's next write.
	summaryBatchCount = 512
	// maxDeferredRequests bounds the requests of peers that wait for a partition's task.
	maxDeferredRequests = 64
)

// taskScheduler tracks the tasks that run in the background.
type taskScheduler struct {
	*nodeState
	checkpoints *checkpointer
	diskErrors  *diskErrorReporter
	copyServer  *copyServer
	records     *recordStore
	replies     *replyQueue
	scrub       *scrubber

	runningCount int
	// lastStartedAt is the start of the latest task.
	lastStartedAt time.Duration
	// runnable is scratch space for the partitions that have work.
	runnable []*partition
}

// runWhenIdle calls run as soon as no task owns the index of p, in the order of
// the calls. The partition may have been retired by then, but its index is still open.
func (p *partition) runWhenIdle(run func()) {
	if p.isBusy {
		p.deferred = append(p.deferred, run)
	} else {
		run()
	}
}

// serveWhenIdle is runWhenIdle for the request of a peer, who resends it if it is dropped.
func (r *Replica) serveWhenIdle(p *partition, serve func()) {
	if p == nil {
		serve()
	} else if len(p.deferred) < maxDeferredRequests {
		p.runWhenIdle(serve)
	}
}

// shouldSummarize reports whether the summary of a new record saves work. That needs several hosted
// partitions per record, and a backlog so short that the summary is not evicted before its commit is applied.
func (r *Replica) shouldSummarize() bool {
	backlog := int(r.feed.head - min(r.feed.cursor, r.feed.head))
	for _, p := range r.hosted {
		backlog += len(p.pending)
	}
	return len(r.hosted)*summarizedShareDivisor > len(r.partitions) && backlog < r.records.summaries.GetSlotCount()/2
}

// startTasks starts the work of the partitions that no task owns. While isGroupOpen, only a full task starts.
func (t *taskScheduler) startTasks(isGroupOpen bool) {
	runnable, totalWork := t.listRunnable()
	switch {
	case len(runnable) == 0 || t.runningCount == maxTaskCount || isGroupOpen && totalWork < fullTaskWork:
	case totalWork < t.config.MinBackgroundWork && t.runningCount == 0:
		source := t.planTask(runnable, &t.log.Reader)
		runTask(runnable, source)
		t.finishTask(runnable, source)
		if t.records.largeBacklog.horizon != math.MaxUint64 || slices.ContainsFunc(runnable, func(p *partition) bool { return t.estimateWork(p) > 0 }) {
			t.requestFlush()
		}
	case t.runningCount >= t.getTaskCoreCount() && t.now < t.lastStartedAt+stalledTaskDelay:
		t.env.ScheduleFlush(t.lastStartedAt + stalledTaskDelay)
	case totalWork >= fullTaskWork || t.runningCount == 0 || t.now >= t.lastStartedAt+maxTaskDelay:
		t.splitIntoTasks(slices.Clone(runnable), totalWork)
	}
}

func (n *nodeState) getTaskCoreCount() int {
	return min(max(n.config.CoreCount-1, 1), maxTaskCount)
}

// listRunnable returns the idle partitions that have work. The result is valid until the next call.
func (t *taskScheduler) listRunnable() (runnable []*partition, totalWork int) {
	t.records.updateLargeBacklog()
	runnable = t.runnable[:0]
	for _, p := range t.hosted {
		t.abandonLookups(p)
		if p.isBusy {
			continue
		}
		if p.estimatedWork = t.estimateWork(p); p.estimatedWork > 0 {
			runnable, totalWork = append(runnable, p), totalWork+p.estimatedWork
		}
	}
	t.runnable = runnable
	return runnable, totalWork
}

// estimateWork covers the commits and lookups of the idle p that wait for nothing but their turn.
func (t *taskScheduler) estimateWork(p *partition) (work int) {
	if p.damage != nil {
		return 0
	}
	p.applied = p.getPositionBefore(0)
	work = t.getCommitLimit(p)
	if p.lookups.hasRunnable(p.getPositionBefore(work)) {
		work += min(p.lookups.getLength(), maxLookupsPerTask)*lookupWork + p.expectedEventCount*eventWork
	}
	return work + t.copyServer.countListings(p)*listingWork
}

// getCommitLimit returns the most commits that the next task of the idle p can apply.
func (t *taskScheduler) getCommitLimit(p *partition) int {
	if len(p.pending) == 0 || !t.records.ensureLocated(p, &p.pending[0]) || p.index.IsBacklogged() {
		return 0
	}
	awaitedCount, _ := searchCommits(p.pending, p.lookups.maxPosition+1)
	sliceCount := max(commitSliceWork*t.getTaskCoreCount()/len(t.hosted), len(p.pending)/commitSliceDivisor, minCommitSlice)
	return min(t.records.largeBacklog.countCommitsWithinHorizon(p), max(awaitedCount, sliceCount), maxCommitsPerTask)
}

// splitIntoTasks starts tasks with about equal shares of totalWork.
func (t *taskScheduler) splitIntoTasks(partitions []*partition, totalWork int) {
	taskCount := max(min(totalWork/fullTaskWork, t.getTaskCoreCount()-t.runningCount), 1)
	log := t.log.NewSnapshot()
	for ; len(partitions) > 0; taskCount-- {
		count, work := 0, 0
		for ; work*taskCount < totalWork; count++ {
			work += partitions[count].estimatedWork
		}
		task := partitions[:count]
		partitions, totalWork = partitions[count:], totalWork-work
		source := t.planTask(task, log)
		t.runningCount, t.lastStartedAt = t.runningCount+1, t.now
		t.env.RunInBackground(func() { runTask(task, source) }, func() {
			t.runningCount--
			t.finishTask(task, source)
		})
	}
}

// planTask hands the indexes of partitions over to a task.
func (t *taskScheduler) planTask(partitions []*partition, log *recordlog.Reader) *recordSource {
	for _, p := range partitions {
		count, limit := 0, t.getCommitLimit(p)
		for count < limit && t.records.ensureLocated(p, &p.pending[count]) {
			count++
		}
		work := p.work
		work.index, work.commits, work.applied = p.index, p.pending[:count], p.getPositionBefore(count)
		work.lookups, p.expectedEventCount = p.lookups.takeLookups(work.lookups, work.applied, maxLookupsPerTask), 0
		work.listings = t.copyServer.takeListings(work.listings, p)
		p.isBusy = true
	}
	return &recordSource{log: log, summaries: t.records.summaries.OpenView(), parseCache: &t.records.parseCache}
}

// runTask uses no field of partitions but work.
func runTask(partitions []*partition, source *recordSource) {
	for _, p := range partitions {
		p.work.applyCommits(source)
		p.work.executeLookups(source)
		for _, listing := range p.work.listings {
			listing.listRecords(p.work.index)
		}
	}
}

func (t *taskScheduler) finishTask(partitions []*partition, source *recordSource) {
	t.now = t.env.Now()
	t.records.summaries.CloseView(source.summaries)
	for _, p := range partitions {
		p.isBusy = false
		t.finishCommits(p)
		t.finishLookups(p)
		for _, listing := range p.work.listings {
			t.copyServer.finishListing(p, listing)
		}
		p.work.listings = nil
		deferred := p.deferred
		p.deferred = nil
		for _, run := range deferred {
			run()
		}
	}
}

// finishCommits moves the commits that a task has applied from p.pending to p.unlogged.
func (t *taskScheduler) finishCommits(p *partition) {
	work := p.work
	for index := range work.commits {
		p.unlogged = append(p.unlogged, work.commits[index].getRecordLocation())
	}
	if len(p.unlogged) >= maxUnloggedRecords {
		t.checkpoints.appliedDueAt = 0
	}
	p.pending = slices.Delete(p.pending, 0, len(work.commits))
	p.applied, p.lastPosition = work.applied, work.lastPosition
	if len(work.commits) > 0 {
		p.applyFailure = deviceFailure{}
	}
	if work.nextRecordError != nil {
		t.delayUnreadableCommit(p, p.applyFailure.escalateError(work.nextRecordError, t.now))
	}
	work.commits, work.nextRecordError = nil, nil
}

// delayUnreadableCommit takes the error of the first pending commit's record.
func (t *taskScheduler) delayUnreadableCommit(p *partition, err error) {
	p.unreadablePosition, p.unreadableUntil = p.pending[0].Position, t.now+unreadableRetryDelay
	if errors.Is(err, durablefs.ErrReadFailed) {
		// The location stays: after the attempt's fence, nothing else refers to the record.
		t.diskErrors.reportDiskError(err)
		return
	}
	t.env.Probe("replica.unapplied_record_damaged")
	p.pending[0].location = location{}
}
