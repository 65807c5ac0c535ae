package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/internal/bench/load"
	"github.com/wildgate/tagstore/internal/bench/record"
	"github.com/wildgate/tagstore/internal/bench/workload"
)

// deliveryTimeout is how long the merging process waits for a machine after
// that machine's workers must have finished.
const deliveryTimeout = 10 * time.Second

// RunShare generates one machine's share of the load, starting at StartAt, and
// writes its records to output. It reads nothing from the merging process.
func (b Benchmark) RunShare(ctx context.Context, output io.Writer) error {
	head, err := b.Target.GetHead(ctx)
	if err != nil {
		return fmt.Errorf("get the head before the run: %w", err)
	}
	sink := record.NewStreamSink(output)
	if err := sink(&record.Message{FirstPosition: head + 1, Parameters: &b.Plan.Parameters}); err != nil {
		return err
	}
	err = b.Generator(ctx, sink, func() time.Time {
		fmt.Fprintf(b.Progress, "The workers are connected; the run starts in %v\n", time.Until(b.StartAt).Round(time.Millisecond))
		return b.StartAt
	})
	return errors.Join(err, ctx.Err())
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

// NewListenerGenerator receives the record streams of a run, until all workers
// have finished or must have. It closes listener.
func NewListenerGenerator(plan *workload.Plan, listener net.Listener) Generator {
	return func(ctx context.Context, sink record.Sink, beginRun func() time.Time) error {
		ctx, cancel := context.WithDeadline(ctx, beginRun().Add(plan.GetTotalDuration()+load.AnswerTimeout+deliveryTimeout))
		defer cancel()
		var finishedCount atomic.Int64
		countingSink := func(message *record.Message) error {
			if message.Summary != nil && finishedCount.Add(1) == int64(len(plan.Sources)) {
				defer cancel()
			}
			return sink(message)
		}
		group, ctx := errgroup.WithContext(ctx)
		context.AfterFunc(ctx, func() { listener.Close() })
		group.Go(func() error {
			for {
				connection, err := listener.Accept()
				if errors.Is(err, net.ErrClosed) {
					return nil
				} else if err != nil {
					return err
				}
				context.AfterFunc(ctx, func() { connection.Close() })
				group.Go(func() error { return receiveRecords(connection, countingSink) })
			}
		})
		return group.Wait()
	}
}

// receiveRecords treats a broken connection as a lost machine, whose arrivals
// the report counts as unanswered.
func receiveRecords(connection net.Conn, sink record.Sink) error {
	err := record.ReadStream(connection, sink)
	if _, broken := errors.AsType[*net.OpError](err); err == nil || broken || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return fmt.Errorf("records from %s: %w", connection.RemoteAddr(), err)
}
