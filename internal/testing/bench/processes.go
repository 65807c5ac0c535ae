package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/internal/testing/bench/load"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// minWorkerThreads leaves a worker that owns a hot tag capacity for its extra work.
const minWorkerThreads = 3

// assignment is the first JSON value on a worker's standard input. The second
// is the start time. The worker writes its record stream to standard output.
type assignment struct {
	Parameters  workload.Parameters
	Worker      uint16
	ThreadCount int
	Endpoints   []string
}

// Share selects the workers of one machine: those whose index modulo Count is Index.
type Share struct{ Index, Count int }

// WholeRun is the share of a machine that runs all workers.
var WholeRun = Share{Count: 1}

// workerProcesses starts the workers of one machine together.
type workerProcesses struct {
	command []string
	sink    record.Sink
	// connected receives one value per worker.
	connected chan struct{}
	// start is set before released is closed.
	start    time.Time
	released chan struct{}
	// unfinished counts the workers that have neither sent a summary nor exited.
	unfinished sync.WaitGroup
}

// NewProcessGenerator runs each worker of share as a process. command is an
// argument vector that calls RunWorker.
func NewProcessGenerator(plan *workload.Plan, share Share, command, endpoints []string) Generator {
	return func(ctx context.Context, sink record.Sink, beginRun func() time.Time) error {
		workerCount := (len(plan.Sources) - share.Index + share.Count - 1) / share.Count
		// Idle threads spin, so a thread per core in every worker would waste CPU.
		threadCount := min(max(runtime.GOMAXPROCS(0)/max(workerCount, 1), minWorkerThreads), runtime.GOMAXPROCS(0))
		p := &workerProcesses{command: command, sink: sink, connected: make(chan struct{}, workerCount), released: make(chan struct{})}
		p.unfinished.Add(workerCount)
		group, ctx := errgroup.WithContext(ctx)
		for worker := share.Index; worker < len(plan.Sources); worker += share.Count {
			group.Go(func() error {
				return p.runProcess(ctx, assignment{Parameters: plan.Parameters, Worker: uint16(worker), ThreadCount: threadCount, Endpoints: endpoints})
			})
		}
		for range workerCount {
			select {
			case <-p.connected:
			case <-ctx.Done():
				return group.Wait()
			}
		}
		p.start = beginRun()
		close(p.released)
		return group.Wait()
	}
}

func (p *workerProcesses) runProcess(ctx context.Context, task assignment) error {
	markFinished := sync.OnceFunc(p.unfinished.Done)
	defer markFinished()
	ctx, killProcess := context.WithCancel(ctx)
	defer killProcess()
	process := exec.CommandContext(ctx, p.command[0], p.command[1:]...)
	process.Stderr = os.Stderr
	input, inputErr := process.StdinPipe()
	output, outputErr := process.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, process.Start()); err != nil {
		return fmt.Errorf("start worker %d: %w", task.Worker, err)
	}
	go func() {
		p.unfinished.Wait()
		input.Close()
	}()
	started, err := p.exchangeMessages(ctx, task, json.NewEncoder(input), output, markFinished)
	if err != nil {
		killProcess()
	}
	exitErr := process.Wait()
	// A worker that dies during the run does not end it, since faults are part
	// of some runs. The report counts the worker and its unanswered arrivals.
	if started && (err == nil || errors.Is(err, io.ErrUnexpectedEOF)) {
		return nil
	}
	return errors.Join(fmt.Errorf("worker %d failed", task.Worker), err, exitErr)
}

func (p *workerProcesses) exchangeMessages(ctx context.Context, task assignment, input *json.Encoder, output io.Reader, markFinished func()) (started bool, err error) {
	if err := input.Encode(task); err != nil {
		return false, err
	}
	err = record.ReadStream(output, func(message *record.Message) error {
		if message.Summary != nil {
			defer markFinished()
		}
		if err := p.sink(message); err != nil || started {
			return err
		}
		p.connected <- struct{}{}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-p.released:
			started = true
			return input.Encode(p.start)
		}
	})
	return started, err
}

// NewInProcessGenerator runs all workers in this process, in a plain style.
// It serves stores other than tagstore.
func NewInProcessGenerator(plan *workload.Plan, store load.Store) Generator {
	return func(ctx context.Context, sink record.Sink, beginRun func() time.Time) error {
		start := beginRun()
		group, ctx := errgroup.WithContext(ctx)
		for index := range plan.Sources {
			worker := &load.Worker{Plan: plan, Index: uint16(index), Driver: load.NewPlainDriver(plan, store), Sink: sink}
			group.Go(func() error { return worker.Run(ctx, start) })
		}
		return group.Wait()
	}
}
