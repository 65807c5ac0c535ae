package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/testing/bench/load"
	"github.com/wildgate/tagstore/internal/testing/bench/measure"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// WorkerConfig holds the settings that a worker takes from its command line.
type WorkerConfig struct {
	Client client.Config
	// ProfileDirectory, if not empty, receives a CPU profile of the run.
	ProfileDirectory string
}

// RunWorker is the body of a process that NewProcessGenerator starts.
func RunWorker(ctx context.Context, config WorkerConfig, input io.Reader, output io.Writer) error {
	decoder := json.NewDecoder(input)
	var task assignment
	if err := decoder.Decode(&task); err != nil {
		return fmt.Errorf("read the worker's assignment: %w", err)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(task.ThreadCount)
	}
	config.Client.Endpoints = task.Endpoints
	worker := &load.Worker{Plan: workload.NewPlan(task.Parameters), Index: task.Worker, Sink: newWorkerSink(output)}
	disconnect, err := connectWorker(ctx, worker, config)
	if err != nil {
		return err
	}
	defer disconnect()
	if err := worker.Sink(&record.Message{Parameters: &task.Parameters}); err != nil {
		return err
	}
	return runUntilInputEnds(ctx, worker, decoder, config.ProfileDirectory)
}

// connectWorker connects to the store and sets the worker's driver.
func connectWorker(ctx context.Context, worker *load.Worker, config WorkerConfig) (disconnect func(), err error) {
	if worker.Plan.Scenario != nil {
		return worker.StartScenario(ctx, config.Client)
	}
	connection, err := client.Connect(ctx, config.Client)
	if err != nil {
		return nil, err
	}
	releaseDecider := func() {}
	if !worker.Plan.Style.UsesDecide() {
		var store load.Store
		store, err = worker.SelectStore(ctx, connection, config.Client)
		worker.Driver = load.NewPlainDriver(worker.Plan, store)
	} else {
		releaseDecider, err = worker.RegisterDecider(connection)
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return func() {
		releaseDecider()
		connection.Close()
	}, nil
}

type countingWriter struct {
	io.Writer
	byteCount uint64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.byteCount += uint64(len(data))
	return w.Writer.Write(data)
}

// newWorkerSink encodes messages to output, from one goroutine at a time. It sets the
// summary's NetworkBytes to all that the process read and wrote apart from these messages.
func newWorkerSink(output io.Writer) record.Sink {
	stream := &countingWriter{Writer: output, byteCount: measure.GetTransferredBytes()}
	sink := record.NewStreamSink(stream)
	return func(message *record.Message) error {
		if message.Summary != nil {
			message.Summary.NetworkBytes = max(measure.GetTransferredBytes(), stream.byteCount) - stream.byteCount
		}
		return sink(message)
	}
}

// runUntilInputEnds returns only when the parent closes the input: a worker
// that has all its answers may still own a tag that other workers forward to.
func runUntilInputEnds(ctx context.Context, worker *load.Worker, input *json.Decoder, profileDirectory string) error {
	var start time.Time
	if err := input.Decode(&start); err != nil {
		return fmt.Errorf("read the start time: %w", err)
	}
	// Adding to the current time attaches a monotonic clock reading.
	now := time.Now()
	start = now.Add(start.Sub(now))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		input.More()
	}()
	if err := profileCPU(profileDirectory, worker.Index, func() error { return worker.Run(ctx, start) }); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func profileCPU(directory string, worker uint16, run func() error) error {
	if directory == "" {
		return run()
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(directory, fmt.Sprintf("worker-%d.pprof", worker)))
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		err = run()
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}
