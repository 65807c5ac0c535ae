// Package bench runs a workload against a store, merges the records of its
// client processes, checks every answer and reports the figures. It reaches
// tagstore only through the public client. See `tagstore bench --help`.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/check"
	"github.com/wildgate/tagstore/internal/testing/bench/measure"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

const (
	// startDelay is the time that workers get to receive the start time.
	startDelay = 100 * time.Millisecond
	// The assumed bounds on the difference between two workers' clocks.
	localClockTolerance  = 10 * time.Millisecond
	remoteClockTolerance = time.Second
)

// Target is the store under test, as the merging process sees it.
type Target struct {
	GetHead   func(ctx context.Context) (uint64, error)
	ReadRange check.RangeReader
	// FollowLog, if set, delivers the updates of a subscription until ctx ends or deliver fails.
	FollowLog func(ctx context.Context, request dcb.SubscribeRequest, deliver func(dcb.Update) error) error
	// ScrapeServers, if set, samples the servers' metrics.
	ScrapeServers func(ctx context.Context) measure.ServerSample
}

// Generator passes the records of a run to sink and returns when they have
// ended. If the run is yet to happen, it calls beginRun once when it is ready,
// and gets the start time.
type Generator func(ctx context.Context, sink record.Sink, beginRun func() time.Time) error

// Benchmark is one run.
type Benchmark struct {
	Plan      *workload.Plan
	Target    Target
	Generator Generator
	// StartAt is the start time that several machines agreed on. If it is
	// zero, the run starts as soon as the generator is ready.
	StartAt time.Time
	// HasRemoteShares is set if Generator only receives records, from machines that call RunShare.
	HasRemoteShares bool
	// Progress receives one line per second.
	Progress io.Writer
}

// Run generates the load and checks the answers. Violations are part of the
// report, and not an error.
func (b Benchmark) Run(ctx context.Context) (*Report, error) {
	base, err := b.Target.GetHead(ctx)
	if err != nil {
		return nil, fmt.Errorf("get the head before the run: %w", err)
	}
	records := newCollector(b.Plan, base)
	report := &Report{Parameters: b.Plan.Parameters}
	observer := newObserver(ctx, b, records, report)
	if err := b.collectRecords(ctx, records, observer); err != nil {
		return nil, err
	}
	records.addMissingAnswers()
	head, err := b.Target.GetHead(ctx)
	if err != nil {
		return nil, fmt.Errorf("get the head after the run: %w", err)
	}
	fmt.Fprintf(b.Progress, "Checking %d arrivals, %d of them unanswered, against %d events\n",
		records.timeline.ArrivalCount, records.timeline.UnansweredCount, head-records.base)
	log, err := b.newLogReader(records.base, head).ReadLog(ctx, records.logParts, &report.Violations)
	if err != nil {
		return nil, fmt.Errorf("read the final log: %w", err)
	}
	// A lone follower does not exist in a run that is merged afterwards.
	if b.getFollowerCount() > 1 || observer.followers != nil {
		report.FollowerLag = records.checkFollowers(head, &report.Violations)
	}
	// The checker's tables reuse the memory of the log parts.
	records.logParts, records.deliveries = nil, nil
	debug.FreeOSMemory()
	input := check.Input{Plan: b.Plan, Log: log, Batches: records.batches, ClockTolerance: localClockTolerance}
	if !b.StartAt.IsZero() {
		input.ClockTolerance = remoteClockTolerance
	}
	report.fillFigures(records, check.VerifyRun(input, &report.Violations))
	return report, nil
}

func (b Benchmark) newLogReader(base, head uint64) check.LogReader {
	return check.LogReader{Plan: b.Plan, ReadRange: b.Target.ReadRange, Base: base, Head: head}
}

func (b Benchmark) collectRecords(ctx context.Context, records *collector, observer *observer) error {
	var generatorErr, observerErr error
	generatorEnded := make(chan struct{})
	go func() {
		defer close(generatorEnded)
		generatorErr = cmp.Or(b.Generator(ctx, records.addMessage, observer.beginRun), ctx.Err())
	}()
	select {
	case <-records.workersFinished:
		// The measurement ends before other machines read the final log.
		observerErr = observer.endRun()
	case <-generatorEnded:
		if generatorErr == nil {
			observerErr = observer.endRun()
		}
	}
	observer.stopTasks()
	<-generatorEnded
	return errors.Join(generatorErr, observerErr)
}
