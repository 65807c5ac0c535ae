package blockstore

import (
	"slices"
	"sort"
	"time"

	"github.com/wildgate/tagstore/internal/runtime/bulk"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
)

// readClass separates background reads, so that none waits behind a slower kind. See journal/columnar-reads.md.
type readClass int

const (
	// checkClass has the lookups of appends and counts, shortClass the index and a few items, and longClass all else.
	checkClass readClass = iota
	shortClass
	longClass
	readClassCount
)

const (
	// maxRunningReads of a class bound the disk's queue depth.
	maxRunningReads = 32
	// maxTaskWork is the work of the longest task, in events. maxWaitingWork bounds that of a class, and so the matches in memory.
	maxTaskWork    = 16 << 10
	maxWaitingWork = 128 * maxTaskWork
	// longSearchWork is the work of a search of the index, which holds no matches while it waits.
	longSearchWork = maxTaskWork / 16
)

// readTask is background work for a request.
type readTask struct {
	receivedAt time.Duration
	work       int
	run        func()
	// finish is a step of the machine. A task has not run if it has timed out or found no capacity.
	finish func(hasRun bool)
}

// getDueTime lets a small task pass large ones, for up to half of their timeout.
func (t *readTask) getDueTime() time.Duration {
	return t.receivedAt + time.Duration(t.work)*lookupTimeout/2/maxTaskWork
}

type taskQueue struct {
	// waiting is in order of receivedAt.
	waiting                   []readTask
	waitingWork, runningCount int
}

// takeTask removes the oldest task that is due at now, or else the one that is due next.
// In order of getDueTime alone, every large task would time out once small ones wait for half of lookupTimeout.
func (q *taskQueue) takeTask(now time.Duration) readTask {
	selected := 0
	for index := 1; index < len(q.waiting) && q.waiting[selected].getDueTime() > now; index++ {
		if q.waiting[index].getDueTime() < q.waiting[selected].getDueTime() {
			selected = index
		}
	}
	task := q.waiting[selected]
	copy(q.waiting[1:], q.waiting[:selected])
	q.waiting[0], q.waiting, q.waitingWork = readTask{}, q.waiting[1:], q.waitingWork-task.work
	return task
}

// readPool runs all reads of files that requests need.
type readPool struct {
	*node
	queues [readClassCount]taskQueue
}

// hasCapacity reports whether a task of class would start at once.
func (p *readPool) hasCapacity(class readClass) bool {
	// Each running read may hold a reply, and its buffers.
	maxCount := min(max(int(p.config.MemoryBytes/(4*maxReplyBytes)), 4), maxRunningReads)
	if class == longClass {
		maxCount = min(maxCount, p.config.CoreCount)
	}
	return p.queues[class].runningCount < maxCount
}

func (p *readPool) addTask(class readClass, task readTask) {
	q := &p.queues[class]
	if task.work = min(task.work, maxTaskWork); q.waitingWork+task.work > maxWaitingWork {
		p.env.Probe("blockstore.read_refused_overloaded")
		task.finish(false)
		return
	}
	index := sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].receivedAt > task.receivedAt })
	q.waiting, q.waitingWork = slices.Insert(q.waiting, index, task), q.waitingWork+task.work
	p.startTasks(class)
}

// addSearch completes reader. It starts in class, and continues in longClass if it proves expensive, so that it delays no cheap
// search. afterRun, unless it is nil, follows a complete search without an error in the same task.
func (p *readPool) addSearch(class readClass, receivedAt time.Duration, reader *entryindex.Reader, afterRun func(), finish func(hasRun bool)) {
	withAfterRun := func(run func()) func() {
		return func() {
			if run(); afterRun != nil && reader.IsComplete() && reader.GetError() == nil {
				afterRun()
			}
		}
	}
	p.addTask(class, readTask{receivedAt: receivedAt, work: 1, run: withAfterRun(reader.RunShort), finish: func(hasRun bool) {
		if !hasRun || reader.IsComplete() {
			finish(hasRun)
			return
		}
		p.env.Probe("blockstore.long_search")
		p.addTask(longClass, readTask{receivedAt: receivedAt, work: longSearchWork, run: withAfterRun(reader.Run), finish: finish})
	}})
}

func (p *readPool) startTasks(class readClass) {
	for q := &p.queues[class]; len(q.waiting) > 0 && p.hasCapacity(class); {
		now := p.env.Now()
		task := q.takeTask(now)
		if now >= task.receivedAt+lookupTimeout {
			task.finish(false)
			continue
		}
		run := task.run
		if q.runningCount++; class == longClass {
			p.env.Probe("blockstore.long_read")
			run = func() { bulk.Run(task.run) }
		}
		p.env.RunInBackground(run, func() {
			q.runningCount--
			task.finish(true)
			p.startTasks(class)
		})
	}
}
