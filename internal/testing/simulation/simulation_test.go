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
	"testing"
	"time"

	"github.com/wildgate/tagstore/internal/testing/race"
)

const (
	fixedSeedCount = 400
	// raceSeedCount is lower, because a simulation has one thread and is ten times slower with the race detector.
	raceSeedCount = 20
	// garbageCollectionPercent is high because the live heap is a few megabytes.
	garbageCollectionPercent = 800
)

var (
	firstSeed   = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount   = flag.Uint64("seed-count", getDefaultSeedCount(), "number of seeds of TestSeeds")
	seedStep    = flag.Uint64("seed-step", 1, "distance between the seeds of TestSeeds; only multiples of 4 concentrate on applications")
	maxFailures = flag.Int("max-failures", 20, "number of failed seeds after which TestSeeds starts no more")
	isTracing   = flag.Bool("print-trace", false, "print every message, fault and log line; use with one seed or one scenario")
)

func getDefaultSeedCount() uint64 {
	if race.IsEnabled {
		return raceSeedCount
	}
	return fixedSeedCount
}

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

// campaign runs the selected seeds on all cores.
type campaign struct {
	// mutex guards the other fields.
	mutex         sync.Mutex
	startedCount  uint64
	failureCount  int
	simulatedTime time.Duration
	// seedCounts holds, for each counter, the number of seeds that reached it.
	seedCounts map[string]int
}

func (c *campaign) takeSeed() (seed uint64, ok bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.startedCount == *seedCount || c.failureCount >= *maxFailures {
		return 0, false
	}
	c.startedCount++
	return *firstSeed + (c.startedCount-1)**seedStep, true
}

func (c *campaign) runSeed(t *testing.T, seed uint64) {
	result := Run(seed, openTrace(t))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.simulatedTime += result.Duration
	for name := range result.Counters {
		c.seedCounts[name]++
	}
	if result.Err != nil {
		c.failureCount++
		t.Errorf("seed %d: %v", seed, result.Err)
	}
}

func TestSeeds(t *testing.T) {
	c := campaign{seedCounts: map[string]int{}}
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed, ok := c.takeSeed(); ok; seed, ok = c.takeSeed() {
				c.runSeed(t, seed)
			}
		})
	}
	workers.Wait()
	if testing.Verbose() {
		for _, name := range slices.Sorted(maps.Keys(c.seedCounts)) {
			t.Logf("%7d seeds reached %s", c.seedCounts[name], name)
		}
	}
	t.Logf("%d of %d seeds from %d failed; %v simulated", c.failureCount, c.startedCount, *firstSeed, c.simulatedTime.Round(time.Second))
	for minSeedCount, names := range requiredCounters {
		for _, name := range names {
			if *seedStep == 1 && c.startedCount >= minSeedCount && c.seedCounts[name] == 0 {
				t.Errorf("none of %d seeds reached %q", c.startedCount, name)
			}
		}
	}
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
