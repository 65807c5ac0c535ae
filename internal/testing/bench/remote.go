package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/internal/testing/bench/load"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

const (
	// deliveryTimeout is how long the merging process waits for a silent machine
	// after that machine's workers must have finished.
	deliveryTimeout = 20 * time.Second
	// The log is final once its head has not moved for stableHeadDuration.
	stableHeadDuration = time.Second
)

// RunShare generates one machine's share of the load, starting at StartAt, and
// writes its records and its share of the final log to output. It reads nothing
// from the merging process.
func (b Benchmark) RunShare(ctx context.Context, share Share, output io.Writer) error {
	base, err := b.Target.GetHead(ctx)
	if err != nil {
		return fmt.Errorf("get the head before the run: %w", err)
	}
	sink := record.NewStreamSink(output)
	if err := sink(&record.Message{FirstPosition: base + 1, Parameters: &b.Plan.Parameters}); err != nil {
		return err
	}
	group := &followers{cancel: func() {}}
	if b.getFollowerCount() > 1 {
		group = b.startFollowers(ctx, share, base, sink)
	}
	defer group.stopTasks()
	err = b.Generator(ctx, b.delayClosing(ctx, sink), func() time.Time {
		fmt.Fprintf(b.Progress, "The workers are connected; the run starts in %v\n", time.Until(b.StartAt).Round(time.Millisecond))
		return b.StartAt
	})
	if err := errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	head, err := b.waitForFinalHead(ctx)
	if err != nil {
		return fmt.Errorf("get the head after the run: %w", err)
	}
	group.waitForPosition(ctx, head)
	group.stopTasks()
	fmt.Fprintf(b.Progress, "Reading 1/%d of %d events\n", share.Count, head-base)
	return b.newLogReader(base, head).SendShare(ctx, share.Index, share.Count, sink)
}

// delayClosing keeps a worker running after its summary while other machines still commit, since it may own their
// items. Otherwise the last machine would inherit all items, and fold their histories for its last commands.
func (b Benchmark) delayClosing(ctx context.Context, sink record.Sink) record.Sink {
	return func(message *record.Message) error {
		err := sink(message)
		if err == nil && message.Summary != nil && b.Plan.TrustsPeers {
			_, _ = b.waitForFinalHead(ctx) // RunShare calls it again, and reports a lasting error.
		}
		return err
	}
}

// waitForFinalHead keeps this machine's reads from delaying the last answers of other machines.
func (b Benchmark) waitForFinalHead(ctx context.Context) (head uint64, err error) {
	arrivalsEnd := b.StartAt.Add(b.Plan.GetTotalDuration())
	changeTime := time.Now()
	waitUntil(ctx, arrivalsEnd.Add(load.AnswerTimeout), func() bool {
		previous := head
		if head, err = b.Target.GetHead(ctx); head != previous {
			changeTime = time.Now()
		}
		return err != nil || min(time.Since(changeTime), time.Since(arrivalsEnd)) >= stableHeadDuration
	})
	return head, err
}

// DialMerger connects to the merging process, which may start as late as deadline.
func DialMerger(ctx context.Context, address string, deadline time.Time) (connection net.Conn, err error) {
	waitUntil(ctx, deadline, func() bool {
		connection, err = (&net.Dialer{Deadline: deadline}).DialContext(ctx, "tcp", address)
		return err == nil
	})
	return connection, err
}

// NewFileGenerator reads the record files of a finished run.
func NewFileGenerator(paths []string) Generator {
	return func(_ context.Context, sink record.Sink, _ func() time.Time) error {
		var group errgroup.Group
		for _, path := range paths {
			group.Go(func() error {
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				defer file.Close()
				if err := record.ReadStream(file, sink); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
				return nil
			})
		}
		return group.Wait()
	}
}

// NewListenerGenerator receives the record streams of a run. It accepts them
// until all workers have finished or must have, and then closes listener.
func NewListenerGenerator(plan *workload.Plan, listener net.Listener) Generator {
	return func(ctx context.Context, sink record.Sink, beginRun func() time.Time) error {
		answerDeadline := beginRun().Add(plan.GetTotalDuration() + load.AnswerTimeout)
		group, ctx := errgroup.WithContext(ctx)
		accepting, stopAccepting := context.WithDeadline(ctx, answerDeadline)
		defer stopAccepting()
		context.AfterFunc(accepting, func() { listener.Close() })
		var finishedCount atomic.Int64
		countingSink := func(message *record.Message) error {
			if message.Summary != nil && finishedCount.Add(1) == int64(len(plan.Sources)) {
				stopAccepting()
			}
			return sink(message)
		}
		group.Go(func() error {
			for {
				connection, err := listener.Accept()
				if errors.Is(err, net.ErrClosed) {
					return nil
				} else if err != nil {
					return err
				}
				context.AfterFunc(ctx, func() { connection.Close() })
				group.Go(func() error { return receiveRecords(connection, answerDeadline, countingSink) })
			}
		})
		return group.Wait()
	}
}

// receiveRecords treats a broken or silent connection as a lost machine. The
// report counts its arrivals as unanswered, and its log parts are read again.
func receiveRecords(connection net.Conn, answerDeadline time.Time, sink record.Sink) error {
	extendDeadline := func() error {
		return connection.SetReadDeadline(time.Now().Add(max(time.Until(answerDeadline), 0) + deliveryTimeout))
	}
	err := extendDeadline()
	if err == nil {
		err = record.ReadStream(connection, func(message *record.Message) error { return cmp.Or(sink(message), extendDeadline()) })
	}
	if _, broken := errors.AsType[*net.OpError](err); err == nil || broken || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return fmt.Errorf("records from %s: %w", connection.RemoteAddr(), err)
}
