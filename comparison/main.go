// Command comparison runs tagstore's benchmarks, with their answer checks, on
// tagstore, PostgreSQL and etcd in turn. See docs/benchmarks.md.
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
	// The rates at which the on-sale's search starts.
	postgresFirstRate = 2000
	tagstoreFirstRate = 100_000
)

type options struct {
	tagstore, prefix, filter string
	duration                 time.Duration
	roundCount               int
	// The calls in flight that saturate each system.
	postgresCalls, etcdCalls, tagstoreCalls int
}

func main() {
	var o options
	flag.StringVar(&o.tagstore, "tagstore", "tagstore", "the tagstore executable")
	flag.StringVar(&o.prefix, "prefix", ".peers", "directory in which PostgreSQL and etcd are installed")
	flag.StringVar(&o.filter, "run", "", "regular expression that selects experiments by WORKLOAD/SYSTEM")
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "length of one run")
	flag.IntVar(&o.roundCount, "rounds", 3, "measurements per experiment, taken alternately")
	flag.IntVar(&o.postgresCalls, "postgresql-calls", 64, "connections to PostgreSQL")
	flag.IntVar(&o.etcdCalls, "etcd-calls", 1024, "appends in flight on etcd")
	flag.IntVar(&o.tagstoreCalls, "tagstore-calls", 8192, "appends on unique tags in flight on tagstore")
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
	postgres := peer{prefix: o.prefix, callCount: o.postgresCalls, startStore: startPostgres}.runWorkload
	etcd := peer{prefix: o.prefix, callCount: o.etcdCalls, startStore: startEtcd}.runWorkload
	newClosedLoop := func(name workload.Name, callCount int) workload.Parameters {
		return workload.Parameters{Workload: name, Concurrency: callCount / processCount, Duration: o.duration, ProcessCount: processCount}
	}
	newOnSale := func(style workload.Style, rate float64) workload.Parameters {
		return workload.Parameters{
			Workload: workload.OnSale, Style: style, Rate: rate, Duration: o.duration, ProcessCount: processCount, Buyers: workload.DefaultBuyers,
		}
	}
	return []experiment{
		{"postgresql", newClosedLoop(workload.Unique, o.postgresCalls), postgres},
		{"etcd", newClosedLoop(workload.Unique, o.etcdCalls), etcd},
		{"tagstore", newClosedLoop(workload.Unique, o.tagstoreCalls), tagstore},
		{"postgresql", newClosedLoop(workload.Storm, stormClientCount), postgres},
		{"tagstore", newClosedLoop(workload.Storm, stormClientCount), tagstore},
		{"postgresql", newOnSale(workload.StyleNaive, postgresFirstRate), postgres},
		{"tagstore", newOnSale(workload.StyleDecide, tagstoreFirstRate), tagstore},
	}
}

func (e experiment) String() string { return string(e.parameters.Workload) + "/" + e.system }

func (o options) runComparison(ctx context.Context) error {
	if o.roundCount < 1 || o.duration < time.Second || min(o.postgresCalls, o.etcdCalls, o.tagstoreCalls) < processCount {
		return fmt.Errorf("expected -rounds of at least 1, -duration of at least 1s and at least %d calls per system", processCount)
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
