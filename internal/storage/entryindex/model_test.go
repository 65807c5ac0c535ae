package entryindex

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/storage/format"
)

const testPartitionCount = 3

var allTestPartitions = []uint64{1<<testPartitionCount - 1}

// history is the naive model: all committed entries in order.
type history struct {
	keys   []Key
	events []Event
	head   uint64
}

func (h *history) selectEvents(query Query, through uint64) (selected []Event) {
	for _, event := range h.events {
		hasTags := !slices.ContainsFunc(query.Tags, func(tag Fingerprint) bool { return !slices.Contains(event.Tags, tag) && tag != GetHomeTag(event.Home) })
		if event.Position > query.After && event.Position <= through && hasTags && (len(query.Types) == 0 || slices.Contains(query.Types, event.Type)) {
			selected = append(selected, event)
		}
	}
	return selected
}

// fixture drives an index with a random history, and compares its answers with the model.
type fixture struct {
	history
	t           testing.TB
	random      *rand.Rand
	config      Config
	index       *Index
	tags, types []Fingerprint
	// queries are repeated, so that totals are cached and saved.
	queries []Query
	jobs    []*Job
	readers []*openReader
}

func newSmallConfig(fs vfs.FS) Config {
	return Config{
		FS: fs, Directory: "node/index", PartitionCount: testPartitionCount, Owner: 7,
		MemoryBytes: 16 << 10, BlockBytes: 100, MergeFanIn: 2, MaxRoutingTables: 2, MaxScanPostings: 20,
	}
}

func newFixture(t testing.TB, config Config, seed uint64) *fixture {
	f := &fixture{t: t, random: rand.New(rand.NewPCG(seed, 1)), config: config}
	f.tags = f.drawNames(12 + f.random.IntN(60))
	f.types = f.drawNames(1 + f.random.IntN(4))
	for range 12 {
		f.queries = append(f.queries, f.drawQuery())
	}
	f.openIndex()
	t.Cleanup(func() { f.index.Close() })
	return f
}

// drawNames returns names of which some share their hash, their prefix or all of Low.
func (f *fixture) drawNames(count int) (names []Fingerprint) {
	for range count {
		name := Fingerprint{High: f.random.Uint64(), Low: f.random.Uint64()}
		if len(names) > 0 && f.random.IntN(4) == 0 {
			name.Low = drawElement(f.random, names...).Low ^ name.Low>>drawElement(f.random, 32, 36, 56, 64)
		}
		names = append(names, name)
	}
	return names
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// drawSubset prefers the first names.
func (f *fixture) drawSubset(names []Fingerprint, count int) (subset []Fingerprint) {
	for len(subset) < min(count, len(names)) {
		if name := names[f.random.IntN(1+f.random.IntN(1+f.random.IntN(len(names))))]; !slices.Contains(subset, name) {
			subset = append(subset, name)
		}
	}
	return subset
}

func (f *fixture) drawQuery() Query {
	tags := f.drawSubset(f.tags, drawElement(f.random, 0, 1, 1, 1, 2, 2, 3))
	if len(tags) == 0 {
		tags = append(tags, GetHomeTag(f.random.IntN(testPartitionCount)))
	}
	return Query{
		Tags: tags, Types: f.drawSubset(f.types, f.random.IntN(3)),
		After: drawElement(f.random, 0, f.random.Uint64N(f.head+2)),
	}
}

func (f *fixture) drawNumber() uint64 {
	return drawElement(f.random, 0, 1, f.head, math.MaxInt64, 1<<63, math.MaxUint64, f.random.Uint64()>>f.random.IntN(64))
}

// appendEvents commits count events, and applies them to the partitions that are current.
func (f *fixture) appendEvents(count int) {
	var current uint64
	for partition := range testPartitionCount {
		if f.index.GetAppliedPosition(partition) == f.head {
			current |= 1 << partition
		}
	}
	keyCount, eventCount := len(f.keys), len(f.events)
	for range count {
		f.head += drawElement[uint64](f.random, 1, 1, 1, 2, 300)
		tags := f.drawSubset(f.tags, drawElement(f.random, 0, 1, 2, 2, 2, 3, 4, 5, 9))
		f.events = append(f.events, Event{Match{f.head, int64(f.drawNumber()), f.drawNumber()}, int(f.head % testPartitionCount), f.drawSubset(f.types, 1)[0], int64(f.drawNumber()), tags})
		if f.random.IntN(2) == 0 {
			// Some keys collide with a tag.
			key := Fingerprint{High: f.random.Uint64(), Low: drawElement(f.random, f.random.Uint64(), f.random.Uint64(), drawElement(f.random, f.tags...).Low)}
			f.keys = append(f.keys, Key{key, KeyResult{f.head, f.drawNumber(), f.drawNumber()}})
		}
	}
	f.head += f.random.Uint64N(2)
	f.index.Apply([]uint64{current}, f.keys[keyCount:], f.events[eventCount:], f.head)
}

// applyHistory applies all entries through a position, of which the index must ignore those that it has.
func (f *fixture) applyHistory(partitions []uint64, through uint64) {
	keys := slices.DeleteFunc(slices.Clone(f.keys), func(key Key) bool { return key.Position > through })
	events := slices.DeleteFunc(slices.Clone(f.events), func(event Event) bool { return event.Position > through })
	f.index.Apply(partitions, keys, events, through)
}

func (f *fixture) openIndex() {
	var err error
	f.index, err = Open(f.config)
	require.NoError(f.t, err)
}

// runJobs runs all pending and due jobs, and returns the first error.
func (f *fixture) runJobs() error {
	for {
		if job := f.index.startJobThrough(f.head); job != nil {
			f.jobs = append(f.jobs, job)
		}
		if len(f.jobs) == 0 {
			return nil
		}
		if err := f.finishJob(0); err != nil {
			return err
		}
	}
}

func (f *fixture) finishJob(index int) error {
	job := f.jobs[index]
	f.jobs = slices.Delete(f.jobs, index, index+1)
	if job.err == errJobNotRun { //nolint:errorlint // It is never wrapped.
		job.Run()
	}
	return f.index.FinishJob(job)
}

func (f *fixture) flushAll() {
	f.index.RequestFlush()
	require.NoError(f.t, f.runJobs())
}

func (f *fixture) getAppliedPosition(name Fingerprint) uint64 {
	return f.index.GetAppliedPosition(int(name.High % testPartitionCount))
}

// The check methods fail the test for a wrong answer, and return the errors of the index.

func (f *fixture) checkKeys(keys []Key) error {
	var names []Fingerprint
	var expected []KeyResult
	for _, key := range keys {
		if key.Position > f.getAppliedPosition(key.Key) {
			key.KeyResult = KeyResult{}
		}
		names = append(names, key.Key, Fingerprint{High: key.Key.High + testPartitionCount, Low: key.Key.Low})
		expected = append(expected, key.KeyResult, KeyResult{})
	}
	names, expected = append(names, f.tags[0]), append(expected, KeyResult{})
	actual := slices.Repeat([]KeyResult{{Position: 1}}, len(names))
	if err := f.index.LookupKeys(names, actual); err != nil {
		return err
	}
	requireEqualSlices(f.t, expected, actual, names)
	return nil
}

func (f *fixture) checkTotals(queries []Query) error {
	expected, actual := make([]TotalResult, len(queries)), slices.Repeat([]TotalResult{{Position: 1}}, len(queries))
	for index, query := range queries {
		for _, event := range f.selectEvents(query, f.getAppliedPosition(query.Tags[0])) {
			expected[index] = TotalResult{expected[index].Total.Add(format.NewTotal(event.Quantity)), event.Position}
		}
	}
	if err := f.index.LookupTotals(queries, actual); err != nil {
		return err
	}
	requireEqualSlices(f.t, expected, actual, queries)
	return nil
}

// checkScan follows a scan to its end, and checks each of its parts.
func (f *fixture) checkScan(query ScanQuery) error {
	for query.After < query.Through {
		actual, resume, err := f.index.Scan(query, nil)
		if err != nil {
			return err
		}
		covered, rest := query, query
		if query.IsBackward {
			covered.After, rest.Through = resume, resume
		} else {
			covered.Through, rest.After = resume, resume
		}
		if covered.After >= covered.Through || covered.After < query.After || covered.Through > query.Through || len(actual) > query.MaxCount {
			f.t.Fatalf("scan %+v returned %d matches and resume %d", query, len(actual), resume)
		}
		var expected []Match
		for _, event := range f.selectEvents(covered.Query, covered.Through) {
			expected = append(expected, event.Match)
		}
		if query.IsBackward {
			slices.Reverse(expected)
		}
		requireEqualSlices(f.t, expected, actual, query)
		query = rest
	}
	return nil
}

func requireEqualSlices[T comparable](t testing.TB, expected, actual []T, input any) {
	if !slices.Equal(expected, actual) {
		require.Equal(t, expected, actual, fmt.Sprintf("%+v", input))
	}
}

func (f *fixture) checkRandomLookups() error {
	first := f.random.IntN(len(f.keys) + 1)
	if err := f.checkKeys(f.keys[first:min(first+3, len(f.keys))]); err != nil {
		return err
	}
	if err := f.checkTotals([]Query{f.drawQuery(), drawElement(f.random, f.queries...), drawElement(f.random, f.queries...)}); err != nil {
		return err
	}
	query := drawElement(f.random, f.drawQuery(), drawElement(f.random, f.queries...))
	applied := f.getAppliedPosition(query.Tags[0])
	return f.checkScan(ScanQuery{query, drawElement(f.random, applied, f.random.Uint64N(applied+1)), drawElement(f.random, 1, 3, 17, 1000), f.random.IntN(2) == 0})
}

// checkAll reads every key and every posting.
func (f *fixture) checkAll() error {
	if err := f.checkKeys(f.keys); err != nil {
		return err
	}
	queries := slices.Clone(f.queries)
	for index, tag := range f.tags {
		queries = append(queries, Query{Tags: []Fingerprint{tag}})
		if err := f.checkScan(ScanQuery{queries[len(queries)-1], f.getAppliedPosition(tag), 1000, index%2 == 0}); err != nil {
			return err
		}
	}
	return f.checkTotals(queries)
}
