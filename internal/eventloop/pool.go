package eventloop

import (
	"sync"
	"sync/atomic"
)

// wakeupFanOut is the number of workers that each participant of a job wakes.
const wakeupFanOut = 2

// Pool runs short parallel loops on long-lived workers.
//
// The caller works on its own job, so a job never waits for a worker to become
// free. Workers are woken as a tree, and only while indexes remain: a short job
// ends before it has paid for many wakeups, and a long one reaches every core
// after a logarithmic number of them.
type Pool struct {
	// jobs is unbuffered, so a send succeeds only if a worker is idle.
	jobs   chan *job
	closed chan struct{}
}

type job struct {
	work       func(index int)
	count      int64
	nextIndex  atomic.Int64
	unfinished sync.WaitGroup
}

// NewPool starts workerCount workers. With 0, callers do all the work.
func NewPool(workerCount int) *Pool {
	pool := &Pool{jobs: make(chan *job), closed: make(chan struct{})}
	for range workerCount {
		go pool.runWorker()
	}
	return pool
}

// Run calls work for each index in [0, count) and returns when all calls have returned.
func (p *Pool) Run(count int, work func(index int)) {
	if count == 1 {
		work(0)
		return
	}
	shared := &job{work: work, count: int64(count)}
	shared.unfinished.Add(count)
	p.joinJob(shared)
	shared.unfinished.Wait()
}

// Close ends the workers.
func (p *Pool) Close() { close(p.closed) }

func (p *Pool) runWorker() {
	for {
		select {
		case shared := <-p.jobs:
			p.joinJob(shared)
		case <-p.closed:
			return
		}
	}
}

func (p *Pool) joinJob(shared *job) {
	for range min(wakeupFanOut, shared.count-shared.nextIndex.Load()-1) {
		select {
		case p.jobs <- shared:
		default:
		}
	}
	for index := shared.nextIndex.Add(1) - 1; index < shared.count; index = shared.nextIndex.Add(1) - 1 {
		shared.work(int(index))
		shared.unfinished.Done()
	}
}
