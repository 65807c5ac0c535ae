package index

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

var testHasher = protocol.Hasher{Secret: [2]uint64{11, 12}, PartitionCount: 2}

// The tags and types of generated events. localTags belong to partition 0.
var (
	localTags  = findTags(0, 6)
	remoteTags = findTags(1, 2)
	allTags    = slices.Concat(localTags, remoteTags)
	allTypes   = []string{"A", "B", "C", "D", "E"}
)

func findTags(partition protocol.PartitionID, count int) (tags []string) {
	for number := 0; len(tags) < count; number++ {
		if tag := fmt.Sprint("tag:", number); testHasher.GetPartition(testHasher.HashTag(tag)) == partition {
			tags = append(tags, tag)
		}
	}
	return tags
}

func newSmallConfig(fs vfs.FS, directory string) Config {
	return Config{FS: fs, Directory: directory, Hasher: testHasher, MemtableBytes: 4000, MergeFanIn: 3, BlockRows: 4, MaxScanPostings: 7}
}

type modelRecord struct {
	RecordLocation
	key    string
	digest uint64
	events []dcb.Event
	stored []protocol.StoredEvent
}

func (r *modelRecord) isHome() bool { return testHasher.GetPartition(testHasher.HashKey(r.key)) == 0 }

// fixture drives the index of partition 0 beside a plain list of records,
// which it searches with the matcher of package dcb.
type fixture struct {
	t       require.TestingT
	config  Config
	index   *Index
	log     []byte
	records []modelRecord
	head    uint64
}

func newFixture(t require.TestingT, config Config) *fixture {
	f := &fixture{t: t, config: config}
	require.NoError(t, f.openIndex())
	return f
}

// openIndex replaces the index with one opened from config, and replays the log into it.
func (f *fixture) openIndex() error {
	opened, err := Open(f.config)
	if err != nil {
		return err
	}
	if f.index != nil {
		f.index.Close()
	}
	f.index = opened
	for _, record := range f.records {
		f.applyRecord(record.RecordLocation)
	}
	return nil
}

func (f *fixture) applyRecord(location RecordLocation) {
	require.NoError(f.t, f.index.ApplyRecord(location.Position, location.Timestamp, location.Address, f.log[location.Address:][:location.Length]))
}

// appendRecord commits events after skipping gap positions.
func (f *fixture) appendRecord(gap uint64, events ...dcb.Event) {
	record := modelRecord{key: fmt.Sprint("key:", len(f.records)), events: events}
	encoded := protocol.EncodeRecord(record.key, events)
	record.RecordLocation = RecordLocation{
		Position: f.head + gap + 1, Timestamp: 1_800_000_000_000_000 + int64(len(f.log))*977,
		Address: uint64(len(f.log)), Length: uint32(len(encoded)), Hash: HashRecord(encoded),
	}
	reader, err := encoded.Open()
	require.NoError(f.t, err)
	record.digest = reader.ComputeDigest(testHasher)
	for offset := range uint64(len(events)) {
		event, _, err := reader.ReadEvent()
		require.NoError(f.t, err)
		record.stored = append(record.stored, protocol.StoredEvent{
			Position: record.Position + offset, Timestamp: record.Timestamp, Event: event,
			IndexInAppend: uint16(offset), MayContinueAppend: int(offset) < len(events)-1,
		})
	}
	f.log, f.records = append(f.log, encoded...), append(f.records, record)
	f.head += gap + uint64(len(events))
	f.applyRecord(record.RecordLocation)
}

// appendRandomRecords commits count records and runs the jobs that become due.
func (f *fixture) appendRandomRecords(random *rand.Rand, count int) error {
	for range count {
		events := make([]dcb.Event, 1+random.IntN(3))
		for index := range events {
			events[index] = dcb.Event{
				Type:     allTypes[random.IntN(len(allTypes))],
				Tags:     []string{allTags[random.IntN(len(allTags))], allTags[random.IntN(len(allTags))]},
				Quantity: new(random.Int64N(9) - 3),
			}
		}
		f.appendRecord(random.Uint64N(3), events...)
		if err := runJobs(f.index, false); err != nil {
			return err
		}
	}
	return nil
}

// runJobs runs flushes and merges until none is due.
func runJobs(x *Index, force bool) error {
	for {
		job := x.PlanFlush(force, nil)
		if job == nil {
			job = x.PlanMerge(nil)
		}
		if job == nil {
			return nil
		}
		if err := runJob(x, job); err != nil {
			return err
		}
	}
}

func runJob(x *Index, job *Job) error {
	job.Run()
	return x.InstallJob(job)
}

// finishScrubPass scrubs until the pass count grows.
func finishScrubPass(x *Index, maxBytes int) error {
	for start := x.GetStatistics().ScrubPassCount; x.GetStatistics().ScrubPassCount == start; {
		if err := runJob(x, x.PlanScrub(maxBytes)); err != nil {
			return err
		}
	}
	return nil
}

func (f *fixture) readLog(address uint64, buffer []byte) error {
	if address > uint64(len(f.log)) || copy(buffer, f.log[address:]) < len(buffer) {
		return errors.New("read is beyond the end of the log")
	}
	return nil
}

func hashItem(item dcb.QueryItem) (hashed protocol.Item) {
	for _, tag := range item.Tags {
		hashed.Tags = append(hashed.Tags, testHasher.HashTag(tag))
	}
	for _, eventType := range item.Types {
		hashed.Types = append(hashed.Types, testHasher.HashType(eventType))
	}
	return hashed
}

// answer is a lookup's result after all its partial results are joined.
type answer struct {
	events []protocol.StoredEvent
	total  protocol.Total
	latest uint64
}

func (f *fixture) computeExpected(kind protocol.LookupKind, item dcb.QueryItem, group *dcb.Group, after, through uint64) (expected answer) {
	for _, record := range f.records {
		for index, stored := range record.stored {
			event := &record.events[index]
			switch {
			case stored.Position <= after || stored.Position > cmp.Or(through, f.head):
			case !item.Matches(event) || !group.Includes(event.Tags) || (len(item.Tags) == 0 && !record.isHome()):
			case kind == protocol.LookupTotal:
				expected.total, expected.latest = expected.total.Add(protocol.NewTotal(event.GetQuantity())), stored.Position
			default:
				expected.events = append(expected.events, stored)
			}
		}
	}
	if kind == protocol.LookupBackward {
		slices.Reverse(expected.events)
	}
	return expected
}

func (f *fixture) executeDetached(lookup *protocol.Lookup) (protocol.LookupResult, error) {
	scan, err := f.index.PlanScan(lookup, f.head)
	if err != nil {
		return protocol.LookupResult{ID: lookup.ID, Status: protocol.LookupUnavailable}, err
	}
	return scan.Run(f.readLog)
}

// checkItem continues lookup as a gateway does, and compares the joined answer
// with the model's. At each step, a detached scan must give the same result.
func (f *fixture) checkItem(item dcb.QueryItem, lookup protocol.Lookup) error {
	expected := f.computeExpected(lookup.Kind, item, lookup.Group, lookup.After, lookup.Through)
	lookup.Item = hashItem(item)
	var actual answer
	for isStrict := lookup.StrictMaxBytes; ; {
		result, err := f.index.ExecuteLookup(&lookup, f.head, f.readLog)
		if err != nil {
			require.Equal(f.t, protocol.LookupResult{ID: lookup.ID, Status: protocol.LookupUnavailable}, result)
			return err
		}
		detached, err := f.executeDetached(&lookup)
		if err != nil {
			return err
		}
		require.Equal(f.t, result, detached)
		f.checkBounds(&lookup, &result)
		lookup.StrictMaxBytes = isStrict && len(result.Events) > 0
		actual = answer{append(actual.events, result.Events...), actual.total.Add(result.Total), max(actual.latest, result.Position)}
		switch {
		case result.Status == protocol.LookupComplete:
			require.Equal(f.t, expected, actual)
			return nil
		case lookup.Kind == protocol.LookupBackward:
			lookup.Through = result.Covered - 1
		default:
			lookup.After = result.Covered
		}
	}
}

func (f *fixture) checkBounds(lookup *protocol.Lookup, result *protocol.LookupResult) {
	through := cmp.Or(lookup.Through, f.head)
	require.Equal(f.t, lookup.ID, result.ID)
	if result.Status == protocol.LookupComplete {
		require.Equal(f.t, through, result.Covered)
	} else {
		require.Equal(f.t, protocol.LookupPartial, result.Status)
		mayBeOversized := lookup.StrictMaxBytes && len(result.Events) == 0
		require.True(f.t, mayBeOversized || lookup.After < result.Covered && result.Covered <= through, "partial result made no progress")
	}
	require.LessOrEqual(f.t, len(result.Events), min(int(cmp.Or(lookup.MaxEvents, math.MaxInt32)), f.index.config.MaxScanPostings))
	byteCount := 0
	for _, stored := range result.Events {
		require.Less(f.t, byteCount, int(cmp.Or(lookup.MaxBytes, math.MaxInt32)))
		byteCount += len(stored.Event)
	}
	if lookup.StrictMaxBytes && lookup.MaxBytes != 0 {
		require.LessOrEqual(f.t, byteCount, int(lookup.MaxBytes))
	}
}

func (f *fixture) checkKey(record *modelRecord) error {
	result, err := f.index.ExecuteLookup(&protocol.Lookup{Kind: protocol.LookupKey, Key: testHasher.HashKey(record.key)}, f.head, nil)
	if err != nil {
		return err
	}
	expected := protocol.LookupResult{Covered: f.head}
	if record.isHome() {
		expected.Position, expected.Digest = record.Position, record.digest
	}
	require.Equal(f.t, expected, result)
	return nil
}

func (f *fixture) checkRecords(after, through uint64, maxCount int) error {
	var expected []RecordLocation
	for _, record := range f.records {
		if after < record.Position && record.Position <= through && len(expected) < maxCount {
			expected = append(expected, record.RecordLocation)
		}
	}
	actual, err := f.index.ListRecords(after, through, maxCount)
	if err == nil {
		require.Equal(f.t, expected, actual)
	}
	return err
}

// checkAll reads every entry of the index. It fails the test on a wrong answer,
// and returns the errors that the index reported.
func (f *fixture) checkAll() error {
	errs := []error{f.checkRecords(0, f.head, math.MaxInt)}
	for index := range f.records {
		errs = append(errs, f.checkKey(&f.records[index]))
	}
	items := []dcb.QueryItem{{}, {Types: allTypes}}
	for _, tag := range localTags {
		items = append(items, dcb.QueryItem{Tags: []string{tag}})
	}
	for _, item := range items {
		errs = append(errs,
			f.checkItem(item, protocol.Lookup{Kind: protocol.LookupForward}),
			f.checkItem(item, protocol.Lookup{Kind: protocol.LookupTotal, After: f.head / 3}))
	}
	return errors.Join(errs...)
}

func requireIndexDamage(t require.TestingT, err error) {
	var damage *DamageError
	require.ErrorAs(t, err, &damage)
	require.False(t, damage.InLog, "expected index damage, got %v", damage)
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }
