package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/internal/server/admin"
	"github.com/wildgate/tagstore/internal/testing/verify"
)

type verifyOptions struct {
	config          verify.Config
	connection      connectionFlags
	faultKinds      []string
	faultCount      int
	outputDirectory string
	checkPath       string
	useJSON         bool
}

func newVerifyCommand() *cobra.Command {
	var options verifyOptions
	command := &cobra.Command{
		Use:   "verify [flags] [-- SERVE_FLAGS]",
		Short: "Check the guarantees on a real cluster under faults",
		Long: "Run random operations on a temporary cluster while injecting faults, and check every answer.\n" +
			"With --endpoints, use an existing empty cluster and inject no faults. It keeps the random events.",
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q; flags for the nodes follow --", arguments[0])
			}
			options.config.Cluster.ServeArguments = arguments
			report, err := options.runVerification(command)
			if report.OperationCounts == nil {
				return err // No history was checked.
			}
			return errors.Join(err, options.printReport(command.OutOrStdout(), report, err == nil))
		},
	}
	options.registerFlags(command)
	return command
}

func (o *verifyOptions) registerFlags(command *cobra.Command) {
	flags, config := command.Flags(), &o.config
	flags.SortFlags = false
	flags.Uint64Var(&config.Seed, "seed", 0, "seed of the fault schedule and the requests (default: random)")
	flags.IntVar(&o.faultCount, "faults", len(verify.ListFaultKinds()), "number of faults")
	flags.StringSliceVar(&o.faultKinds, "fault-kinds", verify.ListFaultKinds(), "kinds of faults")
	flags.IntVar(&config.Cluster.NodeCount, "nodes", verify.MinNodeCount, "initial number of nodes")
	flags.IntVar(&config.Cluster.PartitionCount, "partitions", admin.DefaultPartitionCount, "number of partitions")
	flags.IntVar(&config.Rate, "rate", verify.DefaultRate, "maximum operations per second")
	flags.IntVar(&config.WorkerCount, "concurrency", verify.DefaultWorkerCount, "maximum concurrent operations")
	flags.BoolVar(&config.Erases, "erasures", false, "also erase events, and search the nodes' files for their bytes")
	flags.BoolVar(&config.HasStandby, "standby", false, "also run a standby under faults, promote it, and check the history against its log")
	flags.DurationVar(&config.Duration, "duration", 0, "time to run after the last fault (default with --endpoints: 1m)")
	flags.DurationVar(&config.RecoveryTimeout, "recovery-timeout", verify.DefaultRecoveryTimeout, "time without progress that counts as a stall")
	flags.StringVar(&o.outputDirectory, "output-dir", "", "new `directory` for the history, logs and data (default: temporary, kept after a failure)")
	flags.StringVar(&o.checkPath, "check", "", "only check this history `file` of an earlier run")
	flags.BoolVar(&o.useJSON, "json", false, "print the report as JSON")
	flags.StringSliceVar(&o.connection.endpoints, "endpoints", nil, "gRPC addresses of an existing empty cluster, as `HOST:PORT,...`")
	o.connection.registerCredentials(command)
	for _, name := range []string{"faults", "fault-kinds", "nodes", "partitions", "erasures", "standby"} {
		command.MarkFlagsMutuallyExclusive("endpoints", "check", name)
	}
}

func (o *verifyOptions) completeConfig(command *cobra.Command) (err error) {
	config := &o.config
	config.Progress = command.ErrOrStderr()
	if !command.Flags().Changed("seed") {
		config.Seed = uint64(rand.Uint32())
	}
	if len(o.connection.endpoints) == 0 {
		config.Schedule, err = verify.BuildSchedule(config.Seed, o.faultKinds, o.faultCount)
		return err
	}
	if config.Duration == 0 {
		config.Duration = time.Minute
	}
	config.Client, err = o.connection.buildConfig()
	return err
}

func (o *verifyOptions) runVerification(command *cobra.Command) (verify.Report, error) {
	if o.checkPath != "" {
		return verify.CheckFile(o.checkPath)
	}
	if err := o.completeConfig(command); err != nil {
		return verify.Report{}, err
	}
	directory, err := o.createOutputDirectory()
	if err != nil {
		return verify.Report{}, fmt.Errorf("--output-dir: %w", err)
	}
	o.config.Cluster.Directory, o.config.HistoryPath = directory, filepath.Join(directory, "history.jsonl.gz")
	fmt.Fprintf(o.config.Progress, "seed %d, output directory %s\n", o.config.Seed, directory)
	report, err := verify.Run(command.Context(), o.config)
	if err == nil && o.outputDirectory == "" {
		err = os.RemoveAll(directory)
	}
	return report, err
}

// createOutputDirectory refuses an existing directory, because faults delete
// and corrupt the node data in it.
func (o *verifyOptions) createOutputDirectory() (string, error) {
	if o.outputDirectory == "" {
		return os.MkdirTemp("", "tagstore-verify-")
	}
	return o.outputDirectory, os.Mkdir(o.outputDirectory, 0o750)
}

func (o *verifyOptions) printReport(output io.Writer, report verify.Report, passed bool) error {
	if o.useJSON {
		return json.NewEncoder(output).Encode(struct {
			verify.Report
			Passed bool `json:"passed"`
		}{report, passed})
	}
	operationCount, faultCount := 0, 0
	for _, name := range slices.Sorted(maps.Keys(report.OperationCounts)) {
		operationCount += report.OperationCounts[name]
		fmt.Fprintf(output, "%-32s %10d\n", name, report.OperationCounts[name])
	}
	if report.ErasureCount > 0 {
		fmt.Fprintf(output, "%-32s %10d\n", "erasure", report.ErasureCount)
	}
	for _, count := range report.FaultCounts {
		faultCount += count
	}
	_, err := fmt.Fprintf(output, "%d operations, %d events, %d faults, %d violations\n", operationCount, report.EventCount, faultCount, report.ViolationCount)
	return err
}
