package replica

import (
	"slices"
	"time"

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
	runningCount int
	// lastStartedAt is the start of the latest task.
	lastStartedAt time.Duration
	// runnable is scratch space for the partitions that have work.
	runnable      []*partition
	isSummarizing bool
	// usesSummaries is the latest result of shouldSummarize.
	usesSummaries bool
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
	return len(r.hosted)*summarizedShareDivisor > len(r.partitions) && backlog < r.summaries.GetSlotCount()/2
}

// startSummaries parses the newly logged records once there are minCount of them.
func (r *Replica) startSummaries(minCount int) {
	count := r.summaries.GetQueuedCount()
	if count < minCount || r.tasks.isSummarizing {
		return
	}
	job := r.summaries.StartJob()
	if count < r.config.MinBackgroundWork {
		job.Run()
		r.summaries.FinishJob(job)
		return
	}
	r.tasks.isSummarizing = true
	r.env.RunInBackground(job.Run, func() {
		r.tasks.isSummarizing = false
		r.summaries.FinishJob(job)
	})
}

// startTasks starts the work of the partitions that no task owns.
func (r *Replica) startTasks() {
	tasks := &r.tasks
	runnable, totalWork := r.listRunnable()
	switch {
	case len(runnable) == 0 || tasks.runningCount == maxTaskCount:
	case totalWork < r.config.MinBackgroundWork && tasks.runningCount == 0:
		source := r.planTask(runnable, &r.log.Reader)
		runTask(runnable, source)
		r.finishTask(runnable, source)
		if slices.ContainsFunc(runnable, func(p *partition) bool { return r.estimateWork(p) > 0 }) {
			r.requestFlush()
		}
	case tasks.runningCount >= r.getTaskCoreCount() && r.now < tasks.lastStartedAt+stalledTaskDelay:
		r.env.ScheduleFlush(tasks.lastStartedAt + stalledTaskDelay)
	case totalWork >= fullTaskWork || tasks.runningCount == 0 || r.now >= tasks.lastStartedAt+maxTaskDelay:
		r.splitIntoTasks(slices.Clone(runnable), totalWork)
	}
}

func (r *Replica) getTaskCoreCount() int {
	return min(max(r.config.CoreCount-1, 1), maxTaskCount)
}

// listRunnable returns the idle partitions that have work. The result is valid until the next call.
func (r *Replica) listRunnable() (runnable []*partition, totalWork int) {
	runnable = r.tasks.runnable[:0]
	for _, p := range r.hosted {
		r.abandonLookups(p)
		if p.isBusy {
			continue
		}
		if p.estimatedWork = r.estimateWork(p); p.estimatedWork > 0 {
			runnable, totalWork = append(runnable, p), totalWork+p.estimatedWork
		}
	}
	r.tasks.runnable = runnable
	return runnable, totalWork
}

// estimateWork covers the commits and lookups of the idle p that wait for nothing but their turn.
func (r *Replica) estimateWork(p *partition) (work int) {
	if p.damage != nil {
		return 0
	}
	p.applied = p.getPositionBefore(0)
	work = r.getCommitLimit(p)
	if p.lookups.hasRunnable(p.getPositionBefore(work)) {
		work += min(p.lookups.getLength(), maxLookupsPerTask)*lookupWork + p.expectedEventCount*eventWork
	}
	return work + r.copyServer.countListings(p)*listingWork
}

// getCommitLimit returns the most commits that the next task of the idle p can apply.
func (r *Replica) getCommitLimit(p *partition) int {
	if len(p.pending) == 0 || !r.ensureLocated(p, &p.pending[0]) || p.index.IsBacklogged() {
		return 0
	}
	return min(len(p.pending), maxCommitsPerTask)
}

// splitIntoTasks starts tasks with about equal shares of totalWork.
func (r *Replica) splitIntoTasks(partitions []*partition, totalWork int) {
	taskCount := max(min(totalWork/fullTaskWork, r.getTaskCoreCount()-r.tasks.runningCount), 1)
	log := r.log.NewSnapshot()
	for ; len(partitions) > 0; taskCount-- {
		count, work := 0, 0
		for ; work*taskCount < totalWork; count++ {
			work += partitions[count].estimatedWork
		}
		task := partitions[:count]
		partitions, totalWork = partitions[count:], totalWork-work
		source := r.planTask(task, log)
		r.tasks.runningCount, r.tasks.lastStartedAt = r.tasks.runningCount+1, r.now
		r.env.RunInBackground(func() { runTask(task, source) }, func() {
			r.tasks.runningCount--
			r.finishTask(task, source)
		})
	}
}

// planTask hands the indexes of partitions over to a task.
func (r *Replica) planTask(partitions []*partition, log *recordlog.Reader) *recordSource {
	for _, p := range partitions {
		count, limit := 0, r.getCommitLimit(p)
		for count < limit && r.ensureLocated(p, &p.pending[count]) {
			count++
		}
		work := p.work
		work.index, work.commits, work.applied = p.index, p.pending[:count], p.getPositionBefore(count)
		work.lookups, p.expectedEventCount = p.lookups.takeLookups(work.lookups, work.applied, maxLookupsPerTask), 0
		work.listings = r.copyServer.takeListings(work.listings, p)
		p.isBusy = true
	}
	return &recordSource{log: log, summaries: r.summaries.OpenView(), parseCache: &r.parseCache}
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

func (r *Replica) finishTask(partitions []*partition, source *recordSource) {
	r.now = r.env.Now()
	r.summaries.CloseView(source.summaries)
	for _, p := range partitions {
		p.isBusy = false
		r.finishCommits(p)
		r.finishLookups(p)
		for _, listing := range p.work.listings {
			r.finishListing(p, listing)
		}
		p.work.listings = nil
		deferred := p.deferred
		p.deferred = nil
		for _, run := range deferred {
			run()
		}
	}
}
