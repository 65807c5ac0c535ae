package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wildgate/tagstore/internal/testing/bench/measure"
)

const (
	// progressDelay lets the records of a second arrive before it is printed.
	progressDelay = 400 * time.Millisecond
	pollInterval  = 20 * time.Millisecond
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

	// base is the head before the run.
	base          uint64
	started       bool
	serversBefore measure.ServerSample
	cpuBefore     time.Duration
	// followers is nil if none runs in this process.
	followers *followers
}

func newObserver(ctx context.Context, benchmark Benchmark, records *collector, report *Report) *observer {
	o := &observer{Benchmark: benchmark, records: records, report: report, base: records.base}
	o.ctx, o.cancel = context.WithCancel(ctx)
	return o
}

func (o *observer) beginRun() time.Time {
	o.started = true
	if o.Target.ScrapeServers != nil {
		o.serversBefore = o.Target.ScrapeServers(o.ctx)
	}
	o.cpuBefore, _ = measure.GetProcessUsage()
	if count := o.getFollowerCount(); count == 1 || count > 1 && !o.HasRemoteShares {
		o.followers = o.startFollowers(o.ctx, WholeRun, o.base, o.records.addMessage)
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
	if o.followers == nil {
		return nil
	}
	head, err := o.Target.GetHead(o.ctx)
	if err != nil {
		return fmt.Errorf("get the head for the follower: %w", err)
	}
	o.followers.waitForPosition(o.ctx, head)
	return nil
}

func (o *observer) stopTasks() {
	o.cancel()
	o.tasks.Wait()
	if o.followers != nil {
		o.followers.stopTasks()
	}
}

// waitUntil returns when condition holds, deadline has passed or ctx has ended.
func waitUntil(ctx context.Context, deadline time.Time, condition func() bool) {
	for !condition() && ctx.Err() == nil && time.Now().Before(deadline) {
		time.Sleep(pollInterval)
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
		fmt.Fprintln(o.Progress, formatProgress(sample, totals))
	}
}

func formatProgress(sample measure.Sample, totals measure.Totals) string {
	p99 := sample.P99.String()
	if sample.P99 == 0 {
		p99 = "unknown" // No arrival of that second has ended yet.
	}
	return fmt.Sprintf("%4d s  %7d commits/s (%d hot)  p99 %s  total: %d committed, %d refused, %d unanswered",
		sample.Second+1, sample.CommitCount, sample.HotCommitCount, p99, totals.CommitCount, totals.RefusalCount, totals.UnansweredCount)
}
