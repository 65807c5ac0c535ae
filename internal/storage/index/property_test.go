package index

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func drawSubset(t *rapid.T, names []string, maxCount int) []string {
	return rapid.SliceOfNDistinct(rapid.SampledFrom(names), 0, maxCount, rapid.ID).Draw(t, "names")
}

// saturatingTags fill a signature, so that only the log tells whether an event matches.
var saturatingTags = findTags(1, 24)[len(remoteTags):]

var eventGenerator = rapid.Custom(func(t *rapid.T) dcb.Event {
	return dcb.Event{
		Type:     rapid.SampledFrom(allTypes).Draw(t, "type"),
		Tags:     append(drawSubset(t, allTags, 4), rapid.SampledFrom([][]string{nil, nil, nil, saturatingTags}).Draw(t, "more tags")...),
		Data:     rapid.SliceOfN(rapid.Byte(), 0, 5).Draw(t, "data"),
		Quantity: rapid.Ptr(rapid.Int64(), true).Draw(t, "quantity"),
	}
})

// indexMachine interleaves appends, lookups, the phases of jobs, and crashes.
type indexMachine struct {
	*fixture
	planned, finished []*Job
}

func (m *indexMachine) appendRecords(t *rapid.T) {
	for range rapid.IntRange(1, 8).Draw(t, "record count") {
		gap := rapid.SampledFrom([]uint64{0, 0, 1, 5, 1 << 40}).Draw(t, "gap")
		m.appendRecord(gap, rapid.SliceOfN(eventGenerator, 1, 4).Draw(t, "events")...)
		if rapid.Bool().Draw(t, "run jobs") {
			require.NoError(t, runJobs(m.index, false))
		}
	}
	require.Equal(t, m.head, m.index.GetLastPosition())
}

func (m *indexMachine) planJobs(t *rapid.T) {
	for _, job := range []*Job{m.index.PlanMerge(nil), m.index.PlanFlush(rapid.Bool().Draw(t, "force"), nil), m.index.PlanScrub(500)} {
		if job != nil {
			m.planned = append(m.planned, job)
		}
	}
	require.Equal(t, len(m.planned)+len(m.finished), m.index.GetJobCount())
}

func (m *indexMachine) runPlannedJobs(*rapid.T) {
	for _, job := range m.planned {
		job.Run()
	}
	m.planned, m.finished = nil, append(m.finished, m.planned...)
}

func (m *indexMachine) installJobs(t *rapid.T) {
	m.finished = slices.DeleteFunc(m.finished, func(job *Job) bool {
		if rapid.IntRange(0, 3).Draw(t, "delay") == 3 {
			return false
		}
		require.NoError(t, m.index.InstallJob(job))
		return true
	})
}

func (m *indexMachine) crashAndReopen(t *rapid.T) {
	flushed := m.index.GetFlushedPosition()
	m.config.FS = m.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{
		UnsyncedDataPercent: rapid.SampledFrom([]int{0, 100}).Draw(t, "unsynced percent"), RNG: rand.New(rand.NewPCG(0, 0)),
	})
	drawSizes(t, &m.config)
	m.planned, m.finished = nil, nil
	require.NoError(t, m.openIndex())
	require.GreaterOrEqual(t, m.index.GetFlushedPosition(), flushed)
}

// drawPosition returns 0 or a position at or next to a record.
func (m *indexMachine) drawPosition(t *rapid.T) uint64 {
	if len(m.records) == 0 || rapid.Bool().Draw(t, "unbounded") {
		return 0
	}
	record := m.records[rapid.IntRange(0, len(m.records)-1).Draw(t, "record")]
	return min(m.head, record.Position-1+rapid.Uint64Range(0, 3).Draw(t, "offset"))
}

func (m *indexMachine) checkInvariants(t *rapid.T) {
	item := dcb.QueryItem{Types: drawSubset(t, allTypes, 3)}
	if rapid.IntRange(0, 3).Draw(t, "shape") > 0 {
		first := rapid.SampledFrom(localTags).Draw(t, "tag")
		item.Tags = append([]string{first}, slices.DeleteFunc(drawSubset(t, allTags, 2), func(tag string) bool { return tag == first })...)
	}
	lookup := protocol.Lookup{
		ID:    7,
		Kind:  rapid.SampledFrom([]protocol.LookupKind{protocol.LookupTotal, protocol.LookupForward, protocol.LookupBackward}).Draw(t, "kind"),
		After: m.drawPosition(t), Through: m.drawPosition(t),
		MaxEvents:      rapid.Uint32Range(0, 5).Draw(t, "max events"),
		MaxBytes:       rapid.SampledFrom([]uint32{0, 1, 100}).Draw(t, "max bytes"),
		StrictMaxBytes: rapid.Bool().Draw(t, "strict"),
	}
	if lookup.Kind != protocol.LookupTotal && rapid.Bool().Draw(t, "has group") {
		lookup.Group = &dcb.Group{TagPrefix: rapid.SampledFrom(allTags).Draw(t, "prefix"), MemberCount: 3, MemberIndex: rapid.Uint32Range(0, 2).Draw(t, "member")}
	}
	require.NoError(t, m.checkItem(item, lookup))
	through := rapid.SampledFrom([]uint64{m.drawPosition(t), math.MaxUint64}).Draw(t, "through")
	require.NoError(t, m.checkRecords(m.drawPosition(t), through, rapid.IntRange(0, 20).Draw(t, "max count")))
}

func drawSizes(t *rapid.T, config *Config) {
	config.MemtableBytes = rapid.SampledFrom([]int{1, 2000, 10000}).Draw(t, "memtable bytes")
	config.MappedBytes = rapid.SampledFrom([]int{0, 1, 500}).Draw(t, "mapped bytes")
	config.MergeFanIn = rapid.IntRange(2, 4).Draw(t, "fan-in")
	config.BlockRows = rapid.SampledFrom([]int{1, 2, 3, 8, 64}).Draw(t, "block rows")
	config.MaxRunBytes = rapid.SampledFrom([]int{0, 8000}).Draw(t, "max run bytes")
	config.MaxScanPostings = rapid.SampledFrom([]int{0, 1, 4}).Draw(t, "max scan postings")
}

func TestIndexMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		config := newSmallConfig(vfs.NewCrashableMem(), "node/index/0")
		drawSizes(t, &config)
		m := &indexMachine{fixture: newFixture(t, config)}
		for range 4 {
			t.Repeat(map[string]func(*rapid.T){
				"append": m.appendRecords, "append more": m.appendRecords, "plan": m.planJobs, "run": m.runPlannedJobs,
				"install": m.installJobs, "crash": m.crashAndReopen, "": m.checkInvariants,
			})
			require.NoError(t, m.checkAll())
		}
	})
}

func TestBlockRoundTripsEveryWidth(t *testing.T) {
	t.Parallel()
	random := newRandom()
	for width := range 65 {
		for _, rowCount := range []int{1, 2, 7, 64, 1 << maxBlockShift} {
			rows := make([]row, rowCount)
			for column := range maxColumns {
				base := random.Uint64() >> 1
				for index := range rows {
					rows[index][column] = base + random.Uint64()>>(64-(width+column*13)%65)
				}
			}
			var decoded block
			require.True(t, decoded.parseHeader(appendBlock(nil, rows), rowCount))
			actual := make([]row, rowCount)
			decoded.decodeRows(actual)
			require.Equal(t, rows, actual)
		}
	}
}
