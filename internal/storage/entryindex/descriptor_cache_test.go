package entryindex

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// limitedFS fails with EMFILE instead of having more than maxCount files open for reading.
type limitedFS struct {
	vfs.FS
	maxCount  int64
	openCount atomic.Int64
}

type countedFile struct {
	vfs.File
	fs *limitedFS
}

func (fs *limitedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	counted := countedFile{file, fs}
	if fs.openCount.Add(1) > fs.maxCount {
		closeReadOnlyFile(counted)
		return nil, syscall.EMFILE
	}
	return counted, nil
}

func (f countedFile) Close() error {
	f.fs.openCount.Add(-1)
	return f.File.Close()
}

func TestIndexWithMoreFilesThanDescriptorsStartsAnswersAndMerges(t *testing.T) {
	t.Parallel()
	const maxOpenFiles, flushCount = 2, 30
	config := newSmallConfig(vfs.NewMem())
	config.MergeFanIn = 1000
	f := newFixture(t, config, 1)
	for range flushCount {
		f.appendEvents(5)
		f.flushAll()
	}
	limited := &limitedFS{FS: config.FS, maxCount: maxOpenFiles}
	f.config.FS, f.config.MaxOpenFiles, f.config.MergeFanIn = limited, maxOpenFiles, 2
	f.reopenIndex()
	require.GreaterOrEqual(t, f.index.GetStatistics().RunCount, flushCount*testPartitionCount)

	var group sync.WaitGroup
	for range 16 {
		f.readers = append(f.readers, f.openRandomReader())
	}
	for _, r := range f.readers {
		group.Go(r.runReader)
	}
	require.NoError(t, f.runJobs())
	group.Wait()
	for len(f.readers) > 0 {
		f.finishReader(0)
	}
	require.NoError(t, f.runJobs())
	require.NoError(t, f.checkAll())
	require.NoError(t, f.runScrubPass())
	require.Less(t, f.index.GetStatistics().RunCount, flushCount)
	f.index.Close()
	require.Zero(t, limited.openCount.Load())
}

func TestFileThatWasReplacedWhileClosedIsDamage(t *testing.T) {
	t.Parallel()
	writeRun := func(stamp uint64) (*fixture, string) {
		config := newSmallConfig(vfs.NewMem())
		config.MaxOpenFiles, config.GetStamp, config.HasStamp = 1, func() Stamp { return Stamp{stamp} }, func(Stamp) bool { return true }
		f := newFixture(t, config, 1)
		f.applyEvents(3, func(uint64) Event { return Event{Match: Match{Locator: stamp}} })
		f.flushAll()
		return f, f.index.shards[0].runs[0].path
	}
	f, path := writeRun(1)
	other, _ := writeRun(2)
	overwriteFile(t, f.config.FS, path, 0, readFiles(t, other.config.FS, other.config.Directory)[path])
	requireDamage(t, f.checkScan(ScanQuery{Query{Tags: []Fingerprint{GetHomeTag(0)}}, f.head, 3, false}), path)
}

func TestBusyIndexMergesSmallRuns(t *testing.T) {
	t.Parallel()
	f := newUniformFixture(t, 0)
	f.index.SetBusy(true)
	for range 3 * DefaultMergeFanIn {
		f.applyEvents(10, func(uint64) Event { return Event{} })
		f.flushAll()
		require.Less(t, f.index.GetStatistics().RunCount, 2*DefaultMergeFanIn*testPartitionCount)
	}
}
