package entryindex

import (
	"flag"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

var seedCount = flag.Uint64("seeds", 24, "histories that TestRandomOperationsMatchTheModel runs")

func drawSizes(random *rand.Rand, config *Config) {
	config.MemoryBytes = drawElement[int64](random, 8<<10, 40<<10, 400<<10)
	config.BlockBytes, config.MergeFanIn = drawElement(random, 1, 100, 300, 0), drawElement(random, 2, 3, 8)
	config.MaxRoutingTables, config.MaxScanPostings = 1+random.IntN(3), drawElement(random, 1, 20, 0)
	config.MaxOpenFiles = drawElement(random, 1, 5, 0)
}

func TestRandomOperationsMatchTheModel(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			config := newSmallConfig(vfs.NewCrashableMem())
			drawSizes(rand.New(rand.NewPCG(seed, 2)), &config)
			f := newFixture(t, config, seed)
			for range 600 {
				f.runRandomOperation()
			}
			for len(f.readers) > 0 {
				f.finishReader(0)
			}
			f.applyHistory(allTestPartitions, f.head)
			require.NoError(t, f.checkAll())
			f.flushAll()
			f.index.Close()
			f.openIndex()
			for partition := range testPartitionCount {
				require.Equal(t, f.head, f.index.GetFlushedPosition(partition))
			}
			require.NoError(t, f.checkAll())
		})
	}
}

func (f *fixture) runRandomOperation() {
	partition := f.random.IntN(testPartitionCount)
	switch choice := f.random.IntN(200); {
	case choice < 50:
		f.appendEvents(drawElement(f.random, 0, 1, 2, 5, 10, f.random.IntN(40)))
	case choice < 62:
		f.readers = append(f.readers, f.openRandomReader())
	case choice < 75 && len(f.readers) > 0:
		f.finishReader(f.random.IntN(len(f.readers)))
	case choice < 110:
		require.NoError(f.t, f.checkRandomLookups())
	case choice < 135:
		for job := f.index.startJobThrough(f.head); job != nil; job = f.index.startJobThrough(f.head) {
			f.jobs = append(f.jobs, job)
		}
	case choice < 170 && len(f.jobs) > 0:
		require.NoError(f.t, f.finishJob(f.random.IntN(len(f.jobs))))
	case choice < 175 && len(f.jobs) > 0:
		if job := drawElement(f.random, f.jobs...); job.err == errJobNotRun { //nolint:errorlint // It is never wrapped.
			job.Run()
		}
	case choice < 183:
		require.NoError(f.t, f.runJobs())
	case choice < 186:
		f.index.RequestFlush()
	case choice < 190:
		if job := f.index.StartScrubJob(); job != nil {
			f.jobs = append(f.jobs, job)
		}
	case choice < 198:
		f.applyHistory([]uint64{1 << partition}, drawElement(f.random, f.head, f.head, f.random.Uint64N(f.head+1)))
	case choice < 199:
		f.index.DropPartition(drawElement(f.random, partition, partition, AllPartitions))
		require.Zero(f.t, f.index.GetAppliedPosition(partition))
	default:
		f.crashAndReopen()
	}
}

// openAfterCrash opens an index on what a power loss would leave of fs, and checks that it has all that was flushed.
func (f *fixture) openAfterCrash(fs *vfs.MemFS, unsyncedPercent int) *fixture {
	recovered := *f
	recovered.config.FS, recovered.jobs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: f.random}), nil
	// The simulated power loss never keeps an unsynced removal, so the inputs of a merge would hide an output that is not durable.
	for _, s := range f.index.shards {
		for _, file := range s.listLiveFiles() {
			_, err := recovered.config.FS.Stat(file.path)
			require.NoError(f.t, err)
		}
	}
	recovered.openIndex()
	for partition := range testPartitionCount {
		if !f.index.IsDropPending(partition) {
			require.LessOrEqual(f.t, recovered.index.GetFlushedPosition(partition), f.index.GetAppliedPosition(partition))
		}
		require.NoError(f.t, recovered.index.GetDamage(partition))
		require.GreaterOrEqual(f.t, recovered.index.GetFlushedPosition(partition), f.index.GetFlushedPosition(partition))
	}
	return &recovered
}

func (f *fixture) crashAndReopen() {
	for len(f.readers) > 0 {
		f.finishReader(0)
	}
	drawSizes(f.random, &f.config)
	f.config.ReplayThrough = f.head
	recovered := f.openAfterCrash(f.config.FS.(*vfs.MemFS), drawElement(f.random, 0, 50, 100))
	f.index.Close()
	for len(f.jobs) > 0 {
		require.NoError(f.t, f.finishJob(0))
	}
	*f = *recovered
	require.NoError(f.t, f.checkRandomLookups())
	f.applyHistory(allTestPartitions, f.head)
}

// The race detector is the second assertion of this test.
func TestJobsAndReadersRunConcurrentlyWithLookups(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newSmallConfig(vfs.NewMem()), 1)
	for range 100 {
		var group sync.WaitGroup
		for job := f.index.startJobThrough(f.head); job != nil; job = f.index.startJobThrough(f.head) {
			f.jobs = append(f.jobs, job)
		}
		if job := f.index.StartScrubJob(); job != nil {
			f.jobs = append(f.jobs, job)
		}
		for _, job := range f.jobs {
			group.Go(job.Run)
		}
		f.readers = append(f.readers, f.openRandomReader())
		group.Go(f.readers[0].runReader)
		f.appendEvents(8)
		require.NoError(t, f.checkRandomLookups())
		group.Wait()
		f.finishReader(0)
		for len(f.jobs) > 0 {
			require.NoError(t, f.finishJob(0))
		}
	}
	require.NotZero(t, f.index.GetStatistics().MergedBytes)
	require.NoError(t, f.checkAll())
}
