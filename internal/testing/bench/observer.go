package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/check"
	"github.com/wildgate/tagstore/internal/testing/bench/measure"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

const (
	// progressDelay lets the records of a second arrive before it is printed.
	progressDelay = 400 * time.Millisecond
	// followerTimeout is how long the follower may take to reach the final
	// head. The events that it still lacks then have infinite lag.
	followerTimeout = 5 * time.Second
	pollInterval    = 20 * time.Millisecond
)

// observer does what the merging process can do only while the load runs:
// it prints progress, follows the log and samples the servers.
type observer struct {
	Benchmark
	records *collector
	report  *Report

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	started       bool
	following     bool
	serversBefore measure.ServerSample
	cpuBefore     time.Duration
	// followerLag belongs to the follower until the tasks have stopped.
	followerLag      measure.Distribution
	followerPosition atomic.Uint64
}

func newObserver(ctx context.Context, benchmark Benchmark, records *collector, report *Report) *observer {
	o := &observer{Benchmark: benchmark, records: records, report: report}
	o.ctx, o.cancel = context.WithCancel(ctx)
	o.followerPosition.Store(records.base)
	return o
}

func (o *observer) beginRun() time.Time {
	o.started = true
	if o.Target.ScrapeServers != nil {
		o.serversBefore = o.Target.ScrapeServers(o.ctx)
	}
	o.cpuBefore, _ = measure.GetProcessUsage()
	if o.following = o.Plan.Workload == workload.OnSale && o.Target.FollowLog != nil; o.following {
		o.tasks.Go(o.followLog)
	}
	start := o.StartAt
	if start.IsZero() {
		start = time.Now().Add(startDelay)
	}
	o.tasks.Go(func() { o.printProgress(start) })
	return start
}

func (o *observer) endRun() error {
	if !o.started {
		return nil
	}
	if o.Target.ScrapeServers != nil {
		o.report.Servers = o.Target.ScrapeServers(o.ctx).GetUsageSince(o.serversBefore)
	}
	cpuTime, _ := measure.GetProcessUsage()
	o.report.Clients.MergerCPUSeconds = (cpuTime - o.cpuBefore).Seconds()
	if !o.following {
		return nil
	}
	head, err := o.Target.GetHead(o.ctx)
	if err != nil {
		return fmt.Errorf("get the head for the follower: %w", err)
	}
	waitUntil(o.ctx, time.Now().Add(followerTimeout), func() bool { return o.followerPosition.Load() >= head })
	o.stopTasks()
	for position := o.followerPosition.Load(); position < head; position++ {
		o.followerLag.AddUnanswered()
	}
	o.report.FollowerLag = new(o.followerLag.Summarize())
	return nil
}

func (o *observer) stopTasks() {
	o.cancel()
	o.tasks.Wait()
}

// waitUntil returns when condition holds, deadline has passed or ctx has ended.
func waitUntil(ctx context.Context, deadline time.Time, condition func() bool) {
	for !condition() && ctx.Err() == nil && time.Now().Before(deadline) {
		time.Sleep(pollInterval)
	}
}

func (o *observer) followLog() {
	position := o.followerPosition.Load()
	err := o.Target.FollowLog(o.ctx, position, func(events []dcb.SequencedEvent) {
		now := time.Now().UnixNano()
		for i := range events {
			if events[i].Position != position+1 {
				o.report.Addf(check.PositionGap, "the follower got position %d after %d", events[i].Position, position)
			}
			position = events[i].Position
			o.followerLag.AddLatency(time.Duration(now - events[i].Timestamp.UnixNano()))
		}
		o.followerPosition.Store(position)
	})
	if o.ctx.Err() == nil {
		fmt.Fprintf(o.Progress, "The follower stopped at position %d: %v\n", position, err)
	}
}

func (o *observer) printProgress(start time.Time) {
	for second := 1; ; second++ {
		select {
		case <-o.ctx.Done():
			return
		case <-time.After(time.Until(start.Add(time.Duration(second)*time.Second + progressDelay))):
		}
		o.records.mutex.Lock()
		sample, totals := o.records.timeline.GetSample(second-1), o.records.timeline.Totals
		o.records.mutex.Unlock()
		fmt.Fprintf(o.Progress, "%4d s  %7d commits/s (%d hot)  p99 %v  total: %d committed, %d refused, %d failed\n",
			second, sample.CommitCount, sample.HotCommitCount, sample.P99, totals.CommitCount, totals.RefusalCount, totals.UnansweredCount)
	}
}
