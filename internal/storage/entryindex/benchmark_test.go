package entryindex

import (
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wildgate/tagstore/internal/runtime/prefault"
)

var (
	purchaseCount    = flag.Uint64("purchases", 1_000_000, "purchases that BenchmarkOnSale makes")
	benchmarkMemory  = flag.Int64("memory", 1024, "Config.MemoryBytes of the benchmarks, in MiB")
	hostedCount      = flag.Int("hosted", 64, "partitions, of 64, that the benchmarks' node hosts")
	routingTableFlag = flag.Int("tables", 0, "Config.MaxRoutingTables of the benchmarks")
	blockBytesFlag   = flag.Int("block", 0, "Config.BlockBytes of the benchmarks")
	isBusyFlag       = flag.Bool("busy", true, "whether the benchmarks' index defers its merges of runs, as at a peak")
	fanInFlag        = flag.Int("fanin", 0, "Config.MergeFanIn of the benchmarks")
)

const (
	benchmarkPartitionCount = 64
	batchPurchases          = 1000
)

// The spaces of newName.
const (
	spaceShow = iota << 48
	spaceCustomer
	spacePromo
	spaceKey
	spaceOther
)

// newName stands in for a keyed hash.
func newName(number uint64) Fingerprint {
	return permuteName(permuteName(Fingerprint{Low: number}, domainType), domainTag)
}

// zipfTable draws ranks by inverting their distribution.
type zipfTable []float64

func newZipfTable(count int, exponent float64) (table zipfTable) {
	var sum float64
	for rank := range count {
		sum += math.Pow(float64(rank+1), -exponent)
		table = append(table, sum)
	}
	return table
}

func (t zipfTable) drawRank(random *rand.Rand) uint64 {
	rank, _ := slices.BinarySearch(t, random.Float64()*t[len(t)-1])
	return uint64(rank)
}

// benchmarkNode is the index of one node, with the thread's CPU time for each phase.
type benchmarkNode struct {
	b      *testing.B
	config Config
	index  *Index
	hosted []uint64
	head   uint64
	times  map[string]time.Duration
}

func newBenchmarkNode(b *testing.B) *benchmarkNode {
	// A node does this by default, and so gets huge pages.
	prefault.MapHeap(2 * int(*benchmarkMemory) << 20)
	runtime.LockOSThread()
	b.Cleanup(runtime.UnlockOSThread)
	n := &benchmarkNode{b: b, hosted: []uint64{1<<*hostedCount - 1}, times: map[string]time.Duration{}, config: Config{
		FS: vfs.Default, Directory: b.TempDir(), PartitionCount: benchmarkPartitionCount, MemoryBytes: *benchmarkMemory << 20,
		MaxRoutingTables: *routingTableFlag, BlockBytes: *blockBytesFlag, MergeFanIn: *fanInFlag,
	}}
	n.openIndex()
	b.Cleanup(func() { n.index.Close() })
	return n
}

func (n *benchmarkNode) openIndex() {
	var err error
	n.index, err = Open(n.config)
	require.NoError(n.b, err)
	n.index.SetBusy(*isBusyFlag)
}

func isHosted(name Fingerprint) bool { return name.High%benchmarkPartitionCount < uint64(*hostedCount) }

func (n *benchmarkNode) measurePhase(phase string, work func() error) {
	var start, end unix.Timespec
	pprof.Do(context.Background(), pprof.Labels("phase", phase), func(context.Context) {
		require.NoError(n.b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
		require.NoError(n.b, work())
		require.NoError(n.b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	})
	n.times[phase] += time.Duration(end.Nano() - start.Nano())
}

var jobPhases = [jobKindCount]string{jobFlush: "flush", jobTableMerge: "table-merge", jobRunMerge: "run-merge", jobRemoval: "removal"}

// applyBatch applies entries through head, and runs the jobs that become due.
func (n *benchmarkNode) applyBatch(keys []Key, events []Event) {
	var job *Job
	n.measurePhase("apply", func() error {
		n.index.Apply(n.hosted, keys, events, n.head)
		job = n.index.startJobThrough(n.head)
		return nil
	})
	for job != nil {
		n.measurePhase(jobPhases[job.kind], func() error {
			job.Run()
			err := n.index.FinishJob(job)
			job = n.index.startJobThrough(n.head)
			return err
		})
	}
}

func (n *benchmarkNode) reportCosts(b *testing.B, unit string) {
	for phase, cpuTime := range n.times {
		b.ReportMetric(float64(cpuTime)/float64(n.head), phase+"-ns/"+unit)
	}
	statistics := n.index.GetStatistics()
	b.ReportMetric(float64(statistics.RunBytes+statistics.RoutingBytes)/float64(n.head), "stored-B/"+unit)
	b.ReportMetric(float64(statistics.RoutingBytes)/float64(n.head), "routing-B/"+unit)
	b.ReportMetric(float64(statistics.FlushedBytes+statistics.MergedBytes)/float64(n.head), "written-B/"+unit)
	b.ReportMetric(float64(statistics.RunCount)/float64(*hostedCount), "runs/partition")
	b.ReportMetric(float64(statistics.MemoryBytes>>20), "memory-MiB")
	b.ReportMetric(0, "ns/op")
}

// onSale makes the purchases of the on-sale benchmark.
type onSale struct {
	*benchmarkNode
	random        *rand.Rand
	shows, promos zipfTable
	types         []Fingerprint
	// recent holds the tags of earlier purchases.
	recent [1 << 16][3]Fingerprint

	keys    []Key
	events  []Event
	names   []Fingerprint
	queries []Query
}

func (w *onSale) drawShow() Fingerprint {
	if w.random.IntN(6) == 0 {
		return newName(spaceShow)
	}
	return newName(spaceShow + 1 + w.shows.drawRank(w.random))
}

func (w *onSale) drawCustomer() Fingerprint {
	return newName(spaceCustomer + w.random.Uint64N(40_000_000))
}

// drawBatch fills the entries of the next purchases, and their lookups. Equal totals of one tag are asked once per batch.
func (w *onSale) drawBatch() {
	w.keys, w.events, w.names, w.queries = w.keys[:0], w.events[:0], w.names[:0], w.queries[:0]
	isAsked := map[Fingerprint]bool{}
	for range batchPurchases {
		w.head++
		tags := w.recent[w.head%uint64(len(w.recent))][:2]
		if tags[0], tags[1] = w.drawCustomer(), w.drawShow(); w.head > 1 && w.random.IntN(20) == 0 {
			copy(tags, w.recent[(w.head-1-w.random.Uint64N(min(w.head-1, uint64(len(w.recent)))))%uint64(len(w.recent))][:])
		}
		if w.random.IntN(10) == 0 {
			tags = append(tags, newName(spacePromo+w.promos.drawRank(w.random)))
		}
		// The locator and the timestamp grow as those of a log with 300 bytes per purchase, at 300,000 purchases a second.
		match := Match{w.head, int64(w.head / 300 * 1000), w.head/16*4800<<8 | w.head%16}
		w.events = append(w.events, Event{match, int(tags[int(w.head)%len(tags)].High % 64), w.types[0], 1 + w.random.Int64N(4), tags})
		if key := newName(spaceKey + w.head); isHosted(key) {
			w.keys, w.names = append(w.keys, Key{key, KeyResult{Position: w.head, Digest: w.random.Uint64()}}), append(w.names, key)
		}
		if isHosted(tags[0]) {
			w.queries = append(w.queries, Query{Tags: tags[:2], Types: w.types})
		}
		for index := 1; index < len(tags); index++ {
			if isHosted(tags[index]) && !isAsked[tags[index]] {
				isAsked[tags[index]], w.queries = true, append(w.queries, Query{Tags: tags[index : index+1], Types: w.types})
			}
		}
	}
}

// makePurchases reports lookups as their cost per purchase on the one replica of three that answers them, in the last tenth of the run.
func (w *onSale) makePurchases(b *testing.B) {
	keyResults, totalResults := make([]KeyResult, batchPurchases), make([]TotalResult, 3*batchPurchases)
	var early Statistics
	var askedCount float64
	for batch := 0; w.head < *purchaseCount; batch++ {
		if w.head <= *purchaseCount/10*9 {
			w.times["keys"], w.times["totals"], askedCount, early = 0, 0, 0, w.index.GetStatistics()
		}
		if w.drawBatch(); batch%3 == 0 {
			w.measurePhase("keys", func() error { return w.index.LookupKeys(w.names, keyResults) })
			w.measurePhase("totals", func() error { return w.index.LookupTotals(w.queries, totalResults) })
			askedCount += batchPurchases
		}
		w.applyBatch(w.keys, w.events)
	}
	w.reportCosts(b, "purchase")
	b.ReportMetric(float64(w.times["keys"])/askedCount, "keys-ns/purchase")
	b.ReportMetric(float64(w.times["totals"])/askedCount, "totals-ns/purchase")
	late := w.index.GetStatistics()
	b.ReportMetric(float64(late.BlockReadCount-early.BlockReadCount)/askedCount, "blocks/purchase")
	b.ReportMetric(float64(late.PageReadCount-early.PageReadCount)/askedCount, "pages/purchase")
}

// measureLookups reports the CPU time and the reads of one lookup. prepare draws a batch, and returns the function that looks it up.
func (n *benchmarkNode) measureLookups(b *testing.B, name string, prepare func() func() error) {
	b.Run(name, func(b *testing.B) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		const batchCount = 200
		before := n.index.GetStatistics()
		n.times[name] = 0
		for range batchCount {
			n.measurePhase(name, prepare())
		}
		after := n.index.GetStatistics()
		b.ReportMetric(float64(n.times[name])/batchCount/batchPurchases, "ns/op")
		b.ReportMetric(float64(after.BlockReadCount-before.BlockReadCount)/batchCount/batchPurchases, "blocks/op")
		b.ReportMetric(float64(after.PageReadCount-before.PageReadCount)/batchCount/batchPurchases, "pages/op")
	})
}

// drawHosted returns a batch of lists whose first names are hosted.
func drawHosted(draw func() []Fingerprint) (batch [][]Fingerprint) {
	for len(batch) < batchPurchases {
		if names := draw(); isHosted(names[0]) {
			batch = append(batch, names)
		}
	}
	return batch
}

func (n *benchmarkNode) measureKeys(b *testing.B, name string, draw func() Fingerprint) {
	n.measureLookups(b, name, func() func() error {
		keys, results := slices.Concat(drawHosted(func() []Fingerprint { return []Fingerprint{draw()} })...), make([]KeyResult, batchPurchases)
		return func() error { return n.index.LookupKeys(keys, results) }
	})
}

func (n *benchmarkNode) measureTotals(b *testing.B, name string, types []Fingerprint, draw func() []Fingerprint) {
	n.measureLookups(b, name, func() func() error {
		queries, results := make([]Query, batchPurchases), make([]TotalResult, batchPurchases)
		for index, tags := range drawHosted(draw) {
			queries[index] = Query{Tags: tags, Types: types}
		}
		return func() error { return n.index.LookupTotals(queries, results) }
	})
}

func (w *onSale) measureScans(b *testing.B, name string, after uint64, isBackward bool) {
	w.measureLookups(b, name, func() func() error {
		batch, buffer := drawHosted(func() []Fingerprint { return []Fingerprint{w.drawShow()} }), make([]Match, 1)
		return func() (err error) {
			for index := 0; index < len(batch) && err == nil; index++ {
				_, _, err = w.index.Scan(ScanQuery{Query{Tags: batch[index], Types: w.types, After: after}, w.head, 1, isBackward}, buffer[:0])
			}
			return err
		}
	})
}

// BenchmarkOnSale measures the index of one node on one core. Run it with -benchtime 1x.
func BenchmarkOnSale(b *testing.B) {
	w := &onSale{
		benchmarkNode: newBenchmarkNode(b), random: rand.New(rand.NewPCG(rand.Uint64(), 0)),
		shows: newZipfTable(200_000, 0.99), promos: newZipfTable(50_000, 0.6), types: []Fingerprint{newName(spaceOther)},
	}
	b.Run("Purchases", func(b *testing.B) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		w.makePurchases(b)
	})
	w.measureKeys(b, "AbsentKey", func() Fingerprint { return newName(w.random.Uint64() | 1<<63) })
	w.measureKeys(b, "PresentKey", func() Fingerprint { return newName(spaceKey + 1 + w.random.Uint64N(w.head)) })
	w.measureTotals(b, "AbsentTag", w.types, func() []Fingerprint { return []Fingerprint{newName(w.random.Uint64() | 1<<63)} })
	w.measureTotals(b, "CustomerAndShow", w.types, func() []Fingerprint { return []Fingerprint{w.drawCustomer(), w.drawShow()} })
	w.measureTotals(b, "ShowTotal", w.types, func() []Fingerprint { return []Fingerprint{w.drawShow()} })
	w.measureScans(b, "ShowRecentEvent", w.head-30_000, false)
	w.measureScans(b, "ShowLastEvent", 0, true)
	w.measureTotals(b, "CustomerTotal", w.types, func() []Fingerprint { return []Fingerprint{w.drawCustomer()} })
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			w.index.Close()
			w.openIndex()
		}
	})
	w.measureTotals(b, "ShowTotalAfterOpen", w.types, func() []Fingerprint { return []Fingerprint{w.drawShow()} })
}

// BenchmarkEmptyBatch measures the fixed cost of a batch.
func BenchmarkEmptyBatch(b *testing.B) {
	n := newBenchmarkNode(b)
	for b.Loop() {
		n.head++
		n.index.Apply(n.hosted, nil, nil, n.head)
		n.index.startJobThrough(n.head)
	}
}

// BenchmarkTagsPerEvent shows that costs are linear in the tags of an event. Each tag has 100,000 values.
func BenchmarkTagsPerEvent(b *testing.B) {
	for _, shape := range []struct {
		name     string
		tagCount int
	}{{"2", 2}, {"4", 4}, {"5", 5}, {"24", 24}, {"64", 64}} {
		b.Run(shape.name, func(b *testing.B) {
			n, random := newBenchmarkNode(b), rand.New(rand.NewPCG(rand.Uint64(), 0))
			events, tags := make([]Event, batchPurchases), make([]Fingerprint, batchPurchases*shape.tagCount)
			for n.head*uint64(shape.tagCount) < 20_000_000 {
				for index := range tags {
					tags[index] = newName(uint64(index%shape.tagCount)<<32 + random.Uint64N(100_000))
				}
				for index := range events {
					n.head++
					events[index] = Event{Match: Match{n.head, int64(n.head / 300 * 1000), n.head / 16 * 4800 << 9}, Tags: tags[index*shape.tagCount:][:shape.tagCount]}
				}
				n.applyBatch(nil, events)
			}
			n.index.RequestFlush()
			n.applyBatch(nil, nil)
			n.reportCosts(b, "event")
		})
	}
}
