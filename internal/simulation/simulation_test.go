package simulation

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	fixedSeedCount = 300
	// garbageCollectionPercent is high because the live heap is a few megabytes.
	garbageCollectionPercent = 800
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount = flag.Uint64("seed-count", fixedSeedCount, "number of consecutive seeds of TestSeeds")
	isTracing = flag.Bool("print-trace", false, "print every message, fault and log line; use with one seed or one scenario")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(garbageCollectionPercent)
	m.Run()
}

// openTrace returns nil unless -print-trace is set.
func openTrace(t *testing.T) io.Writer {
	if !*isTracing {
		return nil
	}
	output := bufio.NewWriter(os.Stdout)
	t.Cleanup(func() { _ = output.Flush() })
	return output
}

func TestSeeds(t *testing.T) {
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	// mutex guards the totals.
	var mutex sync.Mutex
	counters, simulatedTime, failureCount := map[string]int{}, time.Duration(0), 0
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= *seedCount; number = startedCount.Add(1) {
				seed := *firstSeed + number - 1
				result := Run(seed, openTrace(t))
				mutex.Lock()
				simulatedTime += result.Duration
				for name := range result.Counters {
					counters[name]++
				}
				if result.Err != nil {
					failureCount++
					t.Errorf("seed %d: %v", seed, result.Err)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		t.Logf("%7d seeds reached %s", counters[name], name)
	}
	t.Logf("%d of %d seeds from %d failed; %v simulated", failureCount, *seedCount, *firstSeed, simulatedTime.Round(time.Second))
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			// Tracing must not change the run either.
			if first, second := Run(seed, nil), Run(seed, io.Discard); !reflect.DeepEqual(first, second) {
				t.Errorf("the first run gave %+v, and the second %+v", first, second)
			}
		})
	}
}
