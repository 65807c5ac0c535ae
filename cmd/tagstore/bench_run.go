package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/internal/testing/bench"
	"github.com/wildgate/tagstore/internal/testing/bench/measure"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
)

// workerFlagName is the flag that a bench command adds to its own command line
// to start a client process.
const workerFlagName = "worker"

func (o *benchOptions) runBench(command *cobra.Command) (err error) {
	ctx := command.Context()
	if o.worker.Client, err = o.connection.buildConfig(); err != nil {
		return err
	}
	if o.parameters.AwaitsAllAnswers {
		o.worker.Client.RetryTimeout = bench.UnreachableTimeout
	}
	if o.isWorker {
		return bench.RunWorker(ctx, o.worker, command.InOrStdin(), command.OutOrStdout())
	}
	if err := o.resolveFlags(command); err != nil {
		return err
	}
	if o.shareText == "" {
		defer bench.TuneMergerGC()()
	} else {
		defer bench.TuneShareGC()()
	}
	return o.provideCluster(command, o.runOnCluster)
}

// provideCluster calls run, with a temporary cluster if --endpoints is not set.
func (o *benchOptions) provideCluster(command *cobra.Command, run func(*cobra.Command) error) error {
	if command.Flags().Changed("endpoints") {
		return run(command)
	}
	memoryBytes, err := getNodeMemoryBytes(nil)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "tagstore-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	fmt.Fprintf(command.ErrOrStderr(), "Starting a temporary cluster of %d nodes in %s\n", o.nodeCount, directory)
	cluster, err := localcluster.Start(command.Context(), localcluster.Config{Directory: directory, NodeCount: o.nodeCount, PreallocatedNodeBytes: memoryBytes})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	o.worker.Client.Endpoints = cluster.GRPCEndpoints()
	err = run(command)
	for index := range o.nodeCount {
		if command.Context().Err() == nil && !cluster.IsRunning(index) {
			fmt.Fprintf(command.ErrOrStderr(), "Node %d exited during the run. Its log ends with:\n%s\n", index, cluster.ReadLogTail(index))
		}
	}
	return err
}

func (o *benchOptions) runOnCluster(command *cobra.Command) error {
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	cluster, err := bench.ConnectCluster(ctx, o.worker.Client)
	if err != nil {
		return err
	}
	defer cluster.Close()
	gateways := cluster.GetGateways()
	benchmark := bench.Benchmark{Plan: workload.NewPlan(o.parameters), Target: cluster.GetTarget(), StartAt: o.startAt, Progress: command.ErrOrStderr()}
	benchmark.HasRemoteShares = o.listenAddress != "" || len(o.readPaths) > 0
	endpoints := gateways
	if benchmark.Plan.Scenario != nil {
		if endpoints, err = prepareScenario(ctx, cluster, benchmark); err != nil {
			return err
		}
	}
	if benchmark.Generator, err = o.newGenerator(benchmark.Plan, endpoints); err != nil {
		return err
	}
	if o.shareText != "" {
		return o.runShare(ctx, benchmark)
	}
	hardware, err := measure.ProbeHardware(ctx, gateways[0])
	if err != nil {
		return fmt.Errorf("probe the hardware: %w", err)
	}
	report, err := benchmark.Run(ctx)
	if err != nil {
		return err
	}
	report.Hardware = hardware
	if o.printJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(report)
	} else {
		err = report.WriteText(command.OutOrStdout())
	}
	return errors.Join(err, report.GetFailure())
}

// prepareScenario stores the scenario's history, and returns the endpoints for its workers.
func prepareScenario(ctx context.Context, cluster *bench.Cluster, benchmark bench.Benchmark) ([]string, error) {
	if plan := benchmark.Plan; plan.HistoryCount > 0 {
		fmt.Fprintf(benchmark.Progress, "Appending %d events of history\n", plan.HistoryCount)
		if err := cluster.AppendHistory(ctx, plan); err != nil {
			return nil, fmt.Errorf("append the history: %w", err)
		}
	}
	if !benchmark.Plan.Scenario.UsesLoadBalancer {
		return cluster.GetGateways(), nil
	}
	address, err := bench.StartLoadBalancer(ctx, cluster.GetGateways())
	return []string{address}, err
}

func (o *benchOptions) newGenerator(plan *workload.Plan, gateways []string) (bench.Generator, error) {
	if len(o.readPaths) > 0 {
		return bench.NewFileGenerator(o.readPaths), nil
	}
	if o.listenAddress != "" {
		listener, err := net.Listen("tcp", o.listenAddress)
		if err != nil {
			return nil, fmt.Errorf("--merge-listen: %w", err)
		}
		return bench.NewListenerGenerator(plan, listener), nil
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	workerCommand := slices.Concat([]string{executable}, os.Args[1:], []string{"--" + workerFlagName})
	return bench.NewProcessGenerator(plan, o.share, workerCommand, gateways), nil
}

func (o *benchOptions) runShare(ctx context.Context, benchmark bench.Benchmark) (err error) {
	var output io.WriteCloser
	if o.writePath != "" {
		output, err = os.Create(o.writePath)
	} else {
		output, err = bench.DialMerger(ctx, o.sendAddress, o.startAt)
	}
	if err != nil {
		return fmt.Errorf("open the destination of the records: %w", err)
	}
	return errors.Join(benchmark.RunShare(ctx, o.share, output), output.Close())
}
