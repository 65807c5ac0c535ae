// Command comparison runs tagstore's benchmarks, with their answer checks, on
// tagstore, PostgreSQL, Valkey, etcd and NATS JetStream in turn.
// See README.md.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

const (
	processCount     = 16
	stormClientCount = 2000
	// firstSearchRate is the rate at which the on-sale's search starts.
	firstSearchRate = 100_000
)

type options struct {
	tagstore, prefix, filter string
	duration                 time.Duration
	roundCount               int
	callCount                int
	// laneCount and maxBatchSize, if not 0, replace those of every peer.
	laneCount, maxBatchSize int
}

func main() {
	var o options
	flag.StringVar(&o.tagstore, "tagstore", "tagstore", "the tagstore executable")
	flag.StringVar(&o.prefix, "prefix", ".peers", "directory in which the other systems are installed")
	flag.StringVar(&o.filter, "run", "", "regular expression that selects experiments by WORKLOAD/SYSTEM")
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "length of one run")
	flag.IntVar(&o.roundCount, "rounds", 3, "measurements per experiment, taken alternately")
	flag.IntVar(&o.callCount, "calls", 8192, "appends on unique tags in flight, on every system")
	flag.IntVar(&o.laneCount, "lanes", 0, "batches in flight on a peer (default: the best known for each)")
	flag.IntVar(&o.maxBatchSize, "batch", 0, "appends per batch on a peer (default: the best known for each)")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.runComparison(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "comparison:", err)
		os.Exit(1)
	}
}

func (o options) listExperiments() []experiment {
	tagstore := tagstoreBinary(o.tagstore).runWorkload
	// journal/peer-comparison.md gives the other numbers of lanes and batch sizes that were tried.
	newPeer := func(startStore startFunction, laneCount, maxBatchSize int) func(context.Context, workload.Parameters) (result, error) {
		return peer{o.prefix, cmp.Or(o.laneCount, laneCount), cmp.Or(o.maxBatchSize, maxBatchSize), startStore}.runWorkload
	}
	newClosedLoop := func(name workload.Name, callCount int) workload.Parameters {
		return workload.Parameters{Workload: name, Concurrency: callCount / processCount, Duration: o.duration, ProcessCount: processCount}
	}
	newOnSale := func(style workload.Style) workload.Parameters {
		return workload.Parameters{Workload: workload.OnSale, Style: style, Rate: firstSearchRate, Duration: o.duration, ProcessCount: processCount}
	}
	unique, storm := newClosedLoop(workload.Unique, o.callCount), newClosedLoop(workload.Storm, stormClientCount)
	return []experiment{
		{"postgresql", unique, newPeer(startPostgres, 4, 2048)},
		{"valkey", unique, newPeer(startValkey, 4, 512)},
		{"etcd", unique, newPeer(startEtcd, 32, etcdBatchSize)},
		{"nats", unique, newPeer(startNATS, 8, 1000)},
		{"tagstore", unique, tagstore},
		{"postgresql", storm, newPeer(startPostgres, 64, 1)},
		{"tagstore", storm, tagstore},
		{"postgresql", newOnSale(workload.StyleLimit), newPeer(startPostgres, 16, 512)},
		{"valkey", newOnSale(workload.StyleLimit), newPeer(startValkey, 4, 800)},
		{"tagstore-limit", newOnSale(workload.StyleLimit), tagstore},
		{"tagstore-decide", newOnSale(workload.StyleDecide), tagstore},
	}
}

func (e experiment) String() string { return string(e.parameters.Workload) + "/" + e.system }

func (o options) runComparison(ctx context.Context) error {
	if o.roundCount < 1 || o.duration < time.Second || o.callCount < processCount {
		return fmt.Errorf("expected -rounds of at least 1, -duration of at least 1s and -calls of at least %d", processCount)
	}
	if o.laneCount < 0 || o.maxBatchSize < 0 {
		return fmt.Errorf("-lanes is %d and -batch is %d, expected at least 0", o.laneCount, o.maxBatchSize)
	}
	filter, err := regexp.Compile(o.filter)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	if o.prefix, err = filepath.Abs(o.prefix); err != nil {
		return err
	}
	if err := installPeers(ctx, o.prefix); err != nil {
		return err
	}
	experiments := slices.DeleteFunc(o.listExperiments(), func(e experiment) bool { return !filter.MatchString(e.String()) })
	results := make([][]result, len(experiments))
	for round := range o.roundCount {
		for i, e := range experiments {
			figures, err := e.measureOnce(ctx)
			if err != nil {
				return fmt.Errorf("%v: %w", e, err)
			}
			fmt.Fprintf(os.Stderr, "round %d, %v: %.0f commits/s\n", round+1, e, figures.CommitsPerSecond)
			results[i] = append(results[i], figures)
		}
	}
	return printResults(experiments, results)
}

func printResults(experiments []experiment, results [][]result) error {
	columns := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "experiment\tmedian commits/s\tlowest\thighest\tmedian run")
	for i, e := range experiments {
		runs := results[i]
		slices.SortFunc(runs, func(a, b result) int { return cmp.Compare(a.CommitsPerSecond, b.CommitsPerSecond) })
		median := runs[(len(runs)-1)/2]
		detail := fmt.Sprintf("%d in flight", e.parameters.Concurrency*processCount)
		switch e.parameters.Workload {
		case workload.OnSale:
			detail = fmt.Sprintf("%s style, %.0f/s on the hot show", e.parameters.Style, median.HotPurchasesPerSecond)
		case workload.Storm:
			detail += fmt.Sprintf(", lone writer %.0f/s", median.LoneWriterCommitsPerSecond)
		case workload.Unique:
		}
		fmt.Fprintf(columns, "%v\t%.0f\t%.0f\t%.0f\t%s\n", e, median.CommitsPerSecond, runs[0].CommitsPerSecond, runs[len(runs)-1].CommitsPerSecond, detail)
	}
	return columns.Flush()
}
