package entryindex

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/storage/format"
)

// openReader has one total and one scan.
type openReader struct {
	*Reader
	query   ScanQuery
	overrun uint64
	// shortWork, unless it is negative, is that of an attempt before Run.
	shortWork int
	hasRun    bool
	totals    [1]PartialTotal
	scan      ScanResult
}

func (f *fixture) openRandomReader() *openReader {
	query := drawElement(f.random, f.drawQuery(), drawElement(f.random, f.queries...))
	query.MaxPostings, query.MayDecline = drawElement[int32](f.random, 1, 30, 0), f.random.IntN(3) == 0
	applied := f.getAppliedPosition(query.Tags[0])
	r := &openReader{
		Reader: f.index.OpenReader(), overrun: drawElement[uint64](f.random, 0, 5), shortWork: drawElement(f.random, -1, 0, 100),
		query: ScanQuery{query, drawElement(f.random, applied, f.random.Uint64N(applied+1)), drawElement(f.random, 1, 3, 1000), f.random.IntN(2) == 0},
	}
	r.AddTotals([]Query{query}, r.query.Through, r.totals[:])
	r.AddScan(r.query, r.overrun, &r.scan)
	return r
}

func (r *openReader) runReader() {
	if !r.hasRun && r.shortWork >= 0 {
		r.runLookups(r.shortWork)
	}
	if !r.hasRun && !r.IsComplete() {
		r.Run()
	}
	r.hasRun = true
}

func (f *fixture) finishReader(index int) {
	r := f.readers[index]
	f.readers = slices.Delete(f.readers, index, index+1)
	r.runReader()
	require.NoError(f.t, r.Close())
	query, total, end := r.query, r.totals[0], r.query.Through
	if total.IsDeclined || r.scan.IsDeclined {
		require.True(f.t, query.MayDecline && (len(query.Tags) > 1 || r.shortWork == 0 && !r.scan.IsDeclined && !query.isOfHome()))
		return
	}
	if total.Resume != 0 {
		require.True(f.t, query.After < total.Resume && total.Resume <= end)
		end = total.Resume
	}
	var expected format.Total
	for _, event := range f.selectEvents(query.Query, end) {
		expected = expected.Add(format.NewTotal(event.Quantity))
	}
	require.Equal(f.t, expected, total.Total, "%+v", query)
	isMatch := slices.ContainsFunc(f.selectEvents(query.Query, f.head), func(event Event) bool { return event.Position == total.Position })
	require.Equal(f.t, expected.Count > 0, isMatch)

	var matches []Match
	coveredCount := 0
	for _, event := range f.selectEvents(query.Query, query.Through) {
		if matches = append(matches, event.Match); (event.Position <= r.scan.Resume) != query.IsBackward {
			coveredCount++
		}
	}
	if query.IsBackward {
		slices.Reverse(matches)
	}
	require.True(f.t, len(r.scan.Matches) == coveredCount || len(r.scan.Matches) > coveredCount && r.overrun > 0, "%+v", query)
	requireEqualSlices(f.t, matches[:len(r.scan.Matches)], r.scan.Matches, query)
}

func TestOwnerReadsNoFileForLookups(t *testing.T) {
	t.Parallel()
	var intercept func(errorfs.Op) error
	f := newInterceptedFixture(t, vfs.NewMem(), &intercept)
	f.applyEvents(100, func(uint64) Event { return Event{Tags: f.tags[:2]} })
	f.flushAll()
	var scan ScanResult
	keys, totals := make([]KeyResult, 1), make([]PartialTotal, 2)
	intercept = func(errorfs.Op) error { return syscall.EIO }
	r := f.index.OpenReader()
	r.AddKeys([]Fingerprint{f.keys[0].Key}, keys)
	r.AddTotals([]Query{{Tags: f.tags[:1]}, {Tags: f.tags[:2]}}, f.head, totals)
	r.AddScan(ScanQuery{Query: Query{Tags: f.tags[:1]}, Through: f.head, MaxCount: 10}, 0, &scan)
	require.False(t, r.IsComplete())
	intercept = nil
	r.Run()
	require.NoError(t, r.Close())
	require.Equal(t, []uint64{1, 100, 100, 10}, []uint64{keys[0].Position, totals[0].Total.Count, totals[1].Total.Count, uint64(len(scan.Matches))})

	r = f.index.OpenReader()
	r.AddTotals([]Query{{Tags: f.tags[:1]}}, f.head, totals)
	require.True(t, r.IsComplete(), "the total is cached")
	require.NoError(t, r.Close())
}
