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
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/internal/testing/bench/load"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// WorkerConfig holds the settings that a worker takes from its command line.
type WorkerConfig struct {
	Client client.Config
	Decide decide.Options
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
	config.Client.Endpoints = rotateEndpoints(task.Endpoints, int(task.Worker))
	connection, err := client.Connect(ctx, config.Client)
	if err != nil {
		return err
	}
	defer connection.Close()
	worker := &load.Worker{Plan: workload.NewPlan(task.Parameters), Index: task.Worker, Sink: record.NewStreamSink(output)}
	if worker.Plan.Style == workload.StyleDecide {
		releaseDecider, err := worker.RegisterDecider(connection, config.Decide)
		if err != nil {
			return err
		}
		defer releaseDecider()
	} else {
		worker.Driver = load.NewPlainDriver(worker.Plan, connection)
	}
	if err := worker.Sink(&record.Message{Parameters: &task.Parameters}); err != nil {
		return err
	}
	return runUntilInputEnds(ctx, worker, decoder, config.ProfileDirectory)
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
