package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/internal/testing/bench"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// benchOptions holds the flags of one bench subcommand.
type benchOptions struct {
	connection connectionFlags
	parameters workload.Parameters
	worker     bench.WorkerConfig
	isWorker   bool
	printJSON  bool
	nodeCount  int

	// The flags of a run on several machines.
	startAtUnix            int64
	shareText              string
	sendAddress, writePath string
	listenAddress          string
	readPaths              []string

	// resolveFlags derives these from the flags.
	share   bench.Share
	startAt time.Time
}

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run a benchmark and check every answer",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newWorkloadCommand(workload.Parameters{Workload: workload.OnSale, Rate: 1000}, "Sell tickets for one hot show and 200,000 others"),
		newWorkloadCommand(workload.Parameters{Workload: workload.Storm, Rate: 50_000}, "Send conflicting appends on one tag, beside uncontended ones"),
		newWorkloadCommand(workload.Parameters{Workload: workload.Unique, Rate: 10_000}, "Send conditional appends on unique tags"),
		newContentionCommand(),
		newBreadthCommand(),
	)
	return command
}

func newContentionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   string(workload.Contention),
		Short: "Run one shape of contention, and report each kind of writer",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	for _, scenario := range workload.Scenarios {
		command.AddCommand(newWorkloadCommand(workload.Parameters{
			Workload: workload.Contention, ScenarioName: scenario.Name, Rate: scenario.DefaultRate,
			HistoryCount: scenario.DefaultHistoryCount, Duration: scenario.DefaultDuration,
		}, scenario.Description))
	}
	return command
}

func newWorkloadCommand(defaults workload.Parameters, description string) *cobra.Command {
	o := &benchOptions{parameters: defaults}
	command := &cobra.Command{
		Use:   cmp.Or(defaults.ScenarioName, string(defaults.Workload)),
		Short: description,
		Long:  description + ".\nWithout --endpoints it starts a temporary cluster. A wrong answer makes it exit with status 1.",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return o.runBench(command) },
	}
	o.registerClusterFlags(command)
	flags := command.Flags()
	flags.Float64Var(&o.parameters.Rate, "rate", defaults.Rate, "mean arrivals per second")
	flags.DurationVar(&o.parameters.Duration, "duration", cmp.Or(defaults.Duration, 30*time.Second), "length of the run")
	flags.IntVar(&o.parameters.ProcessCount, "processes", 0, "client processes, over all machines (default: 16, and one per 18,750/s above 300,000/s)")
	flags.Uint64Var(&o.parameters.Seed, "seed", 0, "seed of the arrivals (default: a new one)")
	flags.BoolVar(&o.printJSON, "json", false, "print the report as one JSON object")
	flags.StringVar(&o.worker.ProfileDirectory, "profile-dir", "", "directory that receives a CPU profile of each client process")
	flags.BoolVar(&o.isWorker, workerFlagName, false, "run as a client process of another bench command")
	flags.Lookup(workerFlagName).Hidden = true
	flags.BoolVar(&o.parameters.AwaitsAllAnswers, "await-all-answers", false, "for tests: wait for each answer without a timeout")
	flags.Lookup("await-all-answers").Hidden = true
	switch defaults.Workload {
	case workload.Contention:
		o.registerScenarioFlags(command)
	case workload.OnSale:
		o.registerOnSaleFlags(command)
	default:
		flags.IntVar(&o.parameters.Concurrency, "concurrency", 0, "run a closed loop with this many operations in flight per process")
		command.MarkFlagsMutuallyExclusive("rate", "concurrency")
	}
	if defaults.Workload == workload.Storm {
		flags.StringVar(&o.parameters.Interface, "interface", workload.InterfaceGo, "interface of the contenders: go, grpc (unary calls) or http")
		flags.BoolVar(&o.parameters.Rereads, "reread", false, "read the whole tag before each attempt")
		flags.BoolVar(&o.parameters.ObeysRetryDelay, "obey-retry-delay", false, "make each loop of --concurrency a separate client, which waits as long as a refusal suggests")
	}
	o.registerMachineFlags(command)
	return command
}

func (o *benchOptions) registerClusterFlags(command *cobra.Command) {
	o.connection.registerFlags(command)
	flags := command.Flags()
	flags.IntVar(&o.nodeCount, "nodes", 3, "nodes of the temporary cluster")
	flags.Lookup("endpoints").Usage = "gRPC addresses, as `HOST:PORT,...` (default: a temporary cluster)"
	command.MarkFlagsMutuallyExclusive("endpoints", "nodes")
}

func (o *benchOptions) registerOnSaleFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar((*string)(&o.parameters.Style), "style", string(workload.StyleTotals), "client style: totals, decide, naive or limit; with --trust-peers the default is decide")
	flags.Uint32Var(&o.parameters.Seats, "seats", 0, "seats of the hot show (default: they never run out)")
	flags.Uint32Var(&o.parameters.Buyers, "buyers", 0, "distinct customers of the hot show (default: 2 million, or 40 million above 1.5 million hot arrivals)")
	flags.IntVar(&o.parameters.FollowerCount, "followers", 0, "subscribers that share the log (default: 1, or one per 100,000/s above 300,000/s)")
	flags.Float64Var(&o.parameters.SurgeFactor, "surge", 0, "multiply the rate by this factor in the middle half of the run")
	flags.Float64Var(&o.parameters.HotShare, "hot-share", 0, "fraction of arrivals for the hot show (default or 0: one sixth, at most 100,000/s)")
	o.registerDecideFlags(command)
}

func (o *benchOptions) registerScenarioFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar((*string)(&o.parameters.Style), "style", string(workload.StyleDecide), "client style: decide, or naive for a plain retry loop in its place")
	flags.Uint32Var(&o.parameters.Seats, "seats", 0, "capacity of each contended item (default: it never runs out)")
	flags.Uint32Var(&o.parameters.HistoryCount, "history", o.parameters.HistoryCount, "events that the hot show has before the run")
	o.registerDecideFlags(command)
}

func (o *benchOptions) registerDecideFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&o.parameters.TrustsPeers, "trust-peers", false, "decide style with Options.TrustsPeers: processes forward commands and exchange states")
}

func (o *benchOptions) registerMachineFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.Int64Var(&o.startAtUnix, "start-at", 0, "several machines: the start of the run, in Unix seconds")
	flags.StringVar(&o.shareText, "share", "", "several machines: this machine's `INDEX/COUNT`, with INDEX from 0")
	flags.StringVar(&o.sendAddress, "send-records", "", "with --share: the merging process's `HOST:PORT`")
	flags.StringVar(&o.writePath, "write-records", "", "with --share: the `FILE` that receives the records")
	flags.StringVar(&o.listenAddress, "merge-listen", "", "generate no load; merge the records that are sent to `HOST:PORT`")
	flags.StringSliceVar(&o.readPaths, "merge-files", nil, "generate no load; merge these record `FILES` of a finished run")
	command.MarkFlagsMutuallyExclusive("send-records", "write-records", "merge-listen", "merge-files")
}

// resolveFlags validates the flags and derives the remaining options.
func (o *benchOptions) resolveFlags(command *cobra.Command) error {
	if o.nodeCount < 1 {
		return fmt.Errorf("--nodes is %d, expected at least 1", o.nodeCount)
	}
	if err := o.resolveMachineFlags(command.Flags().Changed("endpoints")); err != nil {
		return err
	}
	// A JSON number holds 53 bits exactly.
	runNumber := rand.Uint64N(1 << 53)
	if !o.startAt.IsZero() {
		runNumber = uint64(o.startAtUnix)
	}
	if !command.Flags().Changed("seed") {
		o.parameters.Seed = runNumber
	}
	if !command.Flags().Changed("processes") {
		o.parameters.ProcessCount = o.parameters.GetDefaultProcessCount()
	}
	if o.parameters.Workload == workload.OnSale && !command.Flags().Changed("buyers") {
		o.parameters.Buyers = o.parameters.GetDefaultBuyers()
	}
	if o.parameters.Workload == workload.OnSale && !command.Flags().Changed("followers") {
		o.parameters.FollowerCount = o.parameters.GetDefaultFollowerCount()
	}
	if o.parameters.TrustsPeers && !command.Flags().Changed("style") {
		o.parameters.Style = workload.StyleDecide
	}
	o.parameters.RunID = workload.NewRunID(runNumber)
	o.parameters.Style = workload.Style(strings.ToLower(string(o.parameters.Style)))
	o.parameters.Interface = strings.ToLower(o.parameters.Interface)
	if err := o.parameters.Validate(); err != nil {
		return fmt.Errorf("--%w", err)
	}
	return nil
}

func (o *benchOptions) resolveMachineFlags(hasEndpoints bool) (err error) {
	o.share = bench.WholeRun
	isShare := o.shareText != ""
	isDistributed := isShare || o.listenAddress != "" || len(o.readPaths) > 0
	if o.startAtUnix != 0 {
		o.startAt = time.Unix(o.startAtUnix, 0)
	}
	switch {
	case isShare != (o.sendAddress != "" || o.writePath != ""):
		return errors.New("--share must be given together with --send-records or --write-records")
	case isDistributed && (o.startAt.IsZero() || !hasEndpoints):
		return errors.New("a run on several machines needs --start-at and --endpoints")
	case isDistributed && o.parameters.HistoryCount > 0:
		return fmt.Errorf("--history is %d, expected 0 in a run on several machines", o.parameters.HistoryCount)
	case !o.startAt.IsZero() && len(o.readPaths) == 0 && time.Now().After(o.startAt):
		return fmt.Errorf("--start-at is %d (%v), which has passed", o.startAtUnix, o.startAt)
	case isShare:
		o.share, err = parseShare(o.shareText)
	}
	return err
}

func parseShare(text string) (bench.Share, error) {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count {
		return bench.Share{}, fmt.Errorf("--share is %q, expected INDEX/COUNT with 0 <= INDEX < COUNT", text)
	}
	return bench.Share{Index: index, Count: count}, nil
}
