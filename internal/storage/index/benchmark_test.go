package index

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

var benchmarkRecordCount = flag.Int("records", 2_000_000, "records that BenchmarkNode applies")

var (
	benchmarkHasher = protocol.Hasher{Secret: [2]uint64{3, 4}, PartitionCount: 64}
	benchmarkTypes  = []protocol.Fingerprint{benchmarkHasher.HashType("TicketsPurchased")}
)

const benchmarkBatchRecords = 1000

type purchase struct {
	RecordLocation
	record protocol.Record
}

// workload generates records shaped like those of the on-sale benchmark.
type workload struct {
	random        *rand.Rand
	shows         *rand.Zipf
	head, address uint64
	// entryCount counts the keys, postings and record listings that result.
	entryCount int
	// These stand in for the log. They hold each record's event without its trailing zeros.
	eventAddresses []uint64
	events         []string
	logReadCount   int
}

func newWorkload() *workload {
	random := newRandom()
	return &workload{random: random, shows: rand.NewZipf(random, 1.001, 1, 200_000)}
}

func (w *workload) drawShow() string { return "show:" + strconv.FormatUint(w.shows.Uint64(), 10) }
func (w *workload) drawCustomer() string {
	return "customer:" + strconv.Itoa(w.random.IntN(40_000_000))
}

func formatKey(position uint64) string { return "0123456789abcdef-" + strconv.FormatUint(position, 10) }

// addPurchase appends a new record to the batch of each partition that stores it.
func (w *workload) addPurchase(batches [][]purchase) {
	tags := []string{w.drawShow(), w.drawCustomer()}
	if w.random.IntN(6) == 0 {
		tags[0] = "show:hot"
	}
	if w.random.IntN(10) == 0 {
		tags = append(tags, "promo:"+strconv.Itoa(w.random.IntN(50_000)))
	}
	w.head++
	event := dcb.Event{Type: "TicketsPurchased", Tags: tags, Data: make([]byte, 200), Quantity: new(1 + w.random.Int64N(4))}
	record := protocol.EncodeRecord(formatKey(w.head), []dcb.Event{event})
	reader, _ := record.Open()
	encoded, offset, _ := reader.ReadEvent()
	w.eventAddresses, w.events = append(w.eventAddresses, w.address+uint64(offset)), append(w.events, string(bytes.TrimRight(encoded, "\x00")))

	partitions := []protocol.PartitionID{benchmarkHasher.GetPartition(benchmarkHasher.HashKey(reader.Key))}
	for _, tag := range tags {
		partitions = append(partitions, benchmarkHasher.GetPartition(benchmarkHasher.HashTag(tag)))
	}
	slices.Sort(partitions)
	partitions = slices.Compact(partitions)
	location := RecordLocation{Position: w.head, Timestamp: int64(w.head / 300 * 1000), Address: w.address, Length: uint32(len(record))}
	for _, partition := range partitions {
		batches[partition] = append(batches[partition], purchase{location, record})
	}
	w.address += uint64(len(record))
	w.entryCount += len(partitions) + len(tags) + 3
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// applyRecords passes all records to apply, and reports the process's CPU time
// without that of generating them.
func (w *workload) applyRecords(b *testing.B, apply func(partition int, batch []purchase)) {
	batches := make([][]purchase, benchmarkHasher.PartitionCount)
	cpuTime := -getCPUTime(b)
	for w.head < uint64(*benchmarkRecordCount) {
		start := time.Now()
		for range benchmarkBatchRecords {
			w.addPurchase(batches)
		}
		cpuTime -= time.Since(start)
		for partition, batch := range batches {
			apply(partition, batch)
			batches[partition] = batch[:0]
		}
	}
	cpuTime += getCPUTime(b)
	b.ReportMetric(float64(cpuTime)/float64(w.head), "cpu-ns/record")
	b.ReportMetric(float64(cpuTime)/float64(w.entryCount), "cpu-ns/entry")
}

func (w *workload) readLog(address uint64, buffer []byte) error {
	w.logReadCount++
	index, _ := slices.BinarySearch(w.eventAddresses, address)
	clear(buffer[copy(buffer, w.events[index]):])
	return nil
}

func newKeyLookup(position uint64) protocol.Lookup {
	key := benchmarkHasher.HashKey(formatKey(position))
	return protocol.Lookup{Kind: protocol.LookupKey, Partition: benchmarkHasher.GetPartition(key), Key: key}
}

func newTagLookup(kind protocol.LookupKind, name string, after uint64) protocol.Lookup {
	tag := benchmarkHasher.HashTag(name)
	return protocol.Lookup{
		Kind: kind, Partition: benchmarkHasher.GetPartition(tag), After: after, MaxEvents: 1,
		Item: protocol.Item{Types: benchmarkTypes, Tags: []protocol.Fingerprint{tag}},
	}
}

func (w *workload) runLookups(b *testing.B, execute func(*protocol.Lookup) (protocol.LookupResult, error)) {
	for _, shape := range []struct {
		name string
		draw func() protocol.Lookup
	}{
		{"AbsentKey", func() protocol.Lookup { return newKeyLookup(w.head + 1 + w.random.Uint64N(1<<40)) }},
		{"PresentKey", func() protocol.Lookup { return newKeyLookup(1 + w.random.Uint64N(w.head)) }},
		{"AbsentTag", func() protocol.Lookup { return newTagLookup(protocol.LookupTotal, "no "+w.drawCustomer(), 0) }},
		{"CustomerTotal", func() protocol.Lookup { return newTagLookup(protocol.LookupTotal, w.drawCustomer(), 0) }},
		{"CustomerAndShow", func() protocol.Lookup {
			lookup := newTagLookup(protocol.LookupForward, w.drawCustomer(), 0)
			lookup.Item.Tags = append(lookup.Item.Tags, benchmarkHasher.HashTag(w.drawShow()))
			return lookup
		}},
		{"ShowTotal", func() protocol.Lookup { return newTagLookup(protocol.LookupTotal, w.drawShow(), 0) }},
		{"ShowRecentEvent", func() protocol.Lookup { return newTagLookup(protocol.LookupForward, w.drawShow(), w.head-30_000) }},
		{"HotTotal", func() protocol.Lookup { return newTagLookup(protocol.LookupTotal, "show:hot", 0) }},
		{"HotLastEvent", func() protocol.Lookup { return newTagLookup(protocol.LookupBackward, "show:hot", 0) }},
	} {
		b.Run(shape.name, func(b *testing.B) {
			lookups := make([]protocol.Lookup, 1<<19)
			for index := range lookups {
				lookups[index] = shape.draw()
			}
			foundCount := 0
			w.logReadCount = 0
			for index := 0; b.Loop(); index++ {
				result, err := execute(&lookups[index%len(lookups)])
				if err != nil {
					b.Fatal(err)
				}
				if result.Position != 0 || len(result.Events) > 0 {
					foundCount++
				}
			}
			b.ReportMetric(float64(foundCount)/float64(b.N), "found/op")
			b.ReportMetric(float64(w.logReadCount)/float64(b.N), "log-reads/op")
		})
	}
}

func openPartitions(b *testing.B, directory string) (indexes []*Index) {
	for partition := range protocol.PartitionID(benchmarkHasher.PartitionCount) {
		x, err := Open(Config{
			FS: vfs.Default, Directory: filepath.Join(directory, strconv.Itoa(int(partition))),
			Hasher: benchmarkHasher, Partition: partition,
		})
		require.NoError(b, err)
		indexes = append(indexes, x)
	}
	return indexes
}

func closePartitions(indexes []*Index) {
	for _, x := range indexes {
		x.Close()
	}
}

// BenchmarkNode measures, on one core, the 64 indexes of a node. Apply builds
// the state that the other sub-benchmarks use, so it must be selected too.
func BenchmarkNode(b *testing.B) {
	directory, w := b.TempDir(), newWorkload()
	indexes := openPartitions(b, directory)
	defer closePartitions(indexes)
	b.Run("Apply", func(b *testing.B) {
		w.applyRecords(b, func(partition int, batch []purchase) {
			for _, p := range batch {
				if err := indexes[partition].ApplyRecord(p.Position, p.Timestamp, p.Address, p.record); err != nil {
					b.Fatal(err)
				}
			}
			if err := runJobs(indexes[partition], false); err != nil {
				b.Fatal(err)
			}
		})
		var diskBytes, writtenBytes, runCount float64
		for _, x := range indexes {
			statistics := x.GetStatistics()
			diskBytes += float64(statistics.DiskBytes)
			writtenBytes += float64(statistics.WrittenBytes)
			runCount += float64(statistics.RunCount)
		}
		b.ReportMetric(diskBytes/float64(w.head), "disk-B/record")
		b.ReportMetric(writtenBytes/float64(w.head), "written-B/record")
		b.ReportMetric(runCount/float64(len(indexes)), "runs/partition")
	})
	w.runLookups(b, func(lookup *protocol.Lookup) (protocol.LookupResult, error) {
		return indexes[lookup.Partition].ExecuteLookup(lookup, w.head, w.readLog)
	})
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			closePartitions(openPartitions(b, directory))
		}
	})
}
