package entryindex

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// newInterceptedFixture returns a fixture whose every file operation first calls *intercept, if that is not nil.
func newInterceptedFixture(t *testing.T, fs vfs.FS, intercept *func(errorfs.Op) error) *fixture {
	return newFixture(t, newSmallConfig(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if *intercept == nil {
			return nil
		}
		return (*intercept)(operation)
	}))), 3)
}

// readFiles returns the content of all files below directory, by path.
func readFiles(t testing.TB, fs vfs.FS, directory string) map[string][]byte {
	files := map[string][]byte{}
	names, _ := fs.List(directory) // A missing directory has no files.
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		info, err := fs.Stat(path)
		require.NoError(t, err)
		if info.IsDir() {
			maps.Copy(files, readFiles(t, fs, path))
			continue
		}
		files[path], err = durablefs.ReadFile(fs, path, 1<<20)
		require.NoError(t, err)
	}
	return files
}

// overwriteFile changes the file in place, so that an open index sees it.
func overwriteFile(t testing.TB, fs vfs.FS, path string, offset int, content []byte) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(slices.Clone(content), int64(offset))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func (f *fixture) requireNoObsoleteFiles() {
	statistics := f.index.GetStatistics()
	require.Len(f.t, readFiles(f.t, f.config.FS, f.config.Directory), statistics.RunCount+statistics.RoutingTableCount)
}

func TestCrashAtEveryFileOperationKeepsFlushedEntries(t *testing.T) {
	t.Parallel()
	var intercept func(errorfs.Op) error
	fs, crashCount := vfs.NewCrashableMem(), 0
	f := newInterceptedFixture(t, fs, &intercept)
	intercept = func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			recovered := f.openAfterCrash(fs, []int{0, 50, 100}[crashCount%3])
			require.NoError(t, recovered.checkAll())
			recovered.requireNoObsoleteFiles()
			crashCount++
		}
		return nil
	}
	for step := range 9 {
		switch step {
		case 5:
			f.index.DropPartition(1)
		case 8:
			require.Positive(t, f.index.shards[0].runs[0].level)
			f.index.DropPartition(AllPartitions)
		}
		f.applyHistory(allTestPartitions, f.head)
		f.appendEvents(8)
		require.NoError(t, f.checkTotals(f.queries))
		f.flushAll()
	}
	require.Greater(t, crashCount, 400)
}

func TestFailedOperationsAreRepeatedWithoutLoss(t *testing.T) {
	t.Parallel()
	var intercept func(errorfs.Op) error
	fs, failureCount := vfs.NewCrashableMem(), 0
	f := newInterceptedFixture(t, fs, &intercept)
	intercept = func(errorfs.Op) error {
		if f.random.IntN(40) == 0 {
			return syscall.EIO
		}
		return nil
	}
	for step := range 150 {
		if step%50 == 30 {
			f.index.DropPartition(step % testPartitionCount)
			f.applyHistory(allTestPartitions, f.head)
		}
		f.appendEvents(3)
		f.index.RequestFlush()
		for _, err := range []error{f.runJobs(), f.runJobs(), f.runJobs(), f.checkRandomLookups()} {
			if err != nil {
				require.ErrorIs(t, err, syscall.EIO)
				require.False(t, isDamage(err), err)
				failureCount++
			}
		}
		require.NoError(t, f.openAfterCrash(fs, 100*(step%2)).checkRandomLookups())
	}
	require.Greater(t, failureCount, 100)
	intercept = nil
	f.flushAll()
	require.NotZero(t, f.index.GetStatistics().MergedBytes)
	require.NoError(t, f.checkAll())
	require.NoError(t, f.openAfterCrash(fs, 0).checkAll())
}

// newFlushedFixture returns an index with several runs and routing tables in each shard.
func newFlushedFixture(t testing.TB, fs vfs.FS) *fixture {
	config := newSmallConfig(fs)
	config.MergeFanIn, config.BlockBytes, config.MaxRoutingTables = 8, 300, 3
	f := newFixture(t, config, 5)
	for range 3 {
		f.appendEvents(20)
		f.flushAll()
	}
	return f
}

func (f *fixture) reopenIndex() {
	f.index.Close()
	f.openIndex()
}

// runScrubPass returns the first error of one pass.
func (f *fixture) runScrubPass() error {
	for job := f.index.StartScrubJob(); job != nil; job = f.index.StartScrubJob() {
		job.Run()
		if err := f.index.FinishJob(job); err != nil {
			return err
		}
	}
	return nil
}

func getPartitionOfPath(path string) int {
	return slices.Index([]string{"0", "1", "2"}, strings.Split(path, "/")[2])
}

func requireDamage(t testing.TB, err error, path string) {
	var damage *DamageError
	require.ErrorAs(t, err, &damage, path)
	require.Equal(t, getPartitionOfPath(path), damage.Partition, "%s: %v", path, err)
}

func TestFlippedBitsAreErrorsAndNeverWrongAnswers(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	f := newFlushedFixture(t, fs)
	files, lookupErrorCount := readFiles(t, fs, f.config.Directory), 0
	for _, path := range slices.Sorted(maps.Keys(files)) {
		content := files[path]
		for offset := f.random.IntN(50); offset < len(content); offset++ {
			// Most of a page is padding.
			if offset < len(content)-footerBytes-32 && content[offset] == 0 {
				offset += f.random.IntN(600)
			} else {
				offset += f.random.IntN(40)
			}
			offset = min(offset, len(content)-1)
			overwriteFile(t, fs, path, offset, []byte{content[offset] ^ 1<<f.random.IntN(8)})
			f.reopenIndex()
			if err := f.index.GetDamage(max(getPartitionOfPath(path), 0)); err != nil {
				requireDamage(t, err, path)
			} else if err := f.checkAll(); err != nil {
				requireDamage(t, err, path)
				lookupErrorCount++
				f.reopenIndex()
			}
			if f.index.GetDamage(max(getPartitionOfPath(path), 0)) == nil {
				requireDamage(t, f.runScrubPass(), path)
			}
			overwriteFile(t, fs, path, offset, content[offset:offset+1])
		}
	}
	require.Greater(t, lookupErrorCount, 200)
	f.reopenIndex()
	require.NoError(t, f.runScrubPass())
	require.Equal(t, uint64(1), f.index.GetStatistics().ScrubPassCount)
}

// rebuildDamaged does what the owner of a damaged index must do.
func (f *fixture) rebuildDamaged(err error, path string) {
	requireDamage(f.t, err, path)
	partition := getPartitionOfPath(path)
	f.index.DropPartition(partition)
	require.True(f.t, f.index.IsDropPending(partition))
	f.applyHistory(allTestPartitions, f.head)
	require.NoError(f.t, f.checkAll())
	f.flushAll()
	require.False(f.t, f.index.IsDropPending(partition))
	f.requireNoObsoleteFiles()
	f.reopenIndex()
	require.NoError(f.t, f.checkAll())
}

func TestMergesDoNotCopyDamage(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{".run", ".map"} {
		fs := vfs.NewMem()
		f := newFlushedFixture(t, fs)
		files := readFiles(t, fs, f.config.Directory)
		paths := slices.Sorted(maps.Keys(files))
		path := paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, extension) })]
		overwriteFile(t, fs, path, 20, []byte{^files[path][20]})
		f.config.MergeFanIn, f.config.MaxRoutingTables = 2, 1
		f.reopenIndex()
		err := f.runJobs()
		require.NoError(t, f.runJobs(), "the merge must not be repeated")
		require.Error(t, f.checkAll())
		f.rebuildDamaged(err, path)
	}
}

func TestMissingTruncatedAndForeignFilesGiveNoWrongAnswers(t *testing.T) {
	t.Parallel()
	original := vfs.NewCrashableMem()
	source := newFlushedFixture(t, original)
	files, damageCount := readFiles(t, original, source.config.Directory), 0
	paths := slices.Sorted(maps.Keys(files))
	for index, path := range paths {
		for _, replacement := range [][]byte{nil, files[path][:len(files[path])/2], files[paths[(index+2)%len(paths)]]} {
			f := source.openAfterCrash(original, 100)
			require.NoError(t, f.config.FS.Remove(path))
			if replacement != nil {
				overwriteFile(t, f.config.FS, path, 0, replacement)
			}
			f.reopenIndex()
			err := f.index.GetDamage(max(getPartitionOfPath(path), 0))
			if err == nil {
				// Without one of its last files, a shard only loses a flush. Postings may then miss their tag lists.
				require.Nil(t, replacement, path)
				f.applyHistory(allTestPartitions, f.head)
				err = f.checkAll()
			}
			if err != nil {
				f.rebuildDamaged(err, path)
				damageCount++
			}
		}
	}
	require.GreaterOrEqual(t, damageCount, 3*len(paths)-2*len(source.index.shards))
}

func TestMissingTagListIsDamage(t *testing.T) {
	t.Parallel()
	f := newFlushedFixture(t, vfs.NewMem())
	require.NoError(t, f.config.FS.RemoveAll("node/index/tags"))
	f.reopenIndex()
	wide := f.events[slices.IndexFunc(f.events, func(event Event) bool { return len(event.Tags) > maxNarrowTags })]
	f.rebuildDamaged(f.checkTotals([]Query{{Tags: wide.Tags[:2]}}), "node/index/tags")
}

func TestFilesOfAnotherOwnerAreDamage(t *testing.T) {
	t.Parallel()
	f := newFlushedFixture(t, vfs.NewMem())
	f.config.Owner++
	f.reopenIndex()
	require.ErrorContains(t, f.index.GetDamage(0), "Owner:7")
	_, _, err := f.index.Scan(ScanQuery{Query: f.queries[0], MaxCount: 1}, nil)
	require.True(t, isDamage(err), err)
}

func TestNewerVersionFailsOpenAndIsNoDamage(t *testing.T) {
	t.Parallel()
	f := newFlushedFixture(t, vfs.NewMem())
	path := f.index.shards[0].runs[0].path
	content := readFiles(t, f.config.FS, f.config.Directory)[path]
	footer := content[len(content)-footerBytes:]
	binary.LittleEndian.PutUint32(footer[footerBytes-8:], formatVersion+1)
	binary.LittleEndian.PutUint32(footer[footerBytes-4:], crc32.Checksum(footer[:footerBytes-4], castagnoliTable))
	overwriteFile(t, f.config.FS, path, 0, content)
	_, err := Open(f.config)
	require.ErrorContains(t, err, "has version 2, but this binary reads version 1")
	require.False(t, isDamage(err))
}

func TestFullDiskCausesABacklogAndNoWrongAnswer(t *testing.T) {
	t.Parallel()
	intercept := func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}
	f := newInterceptedFixture(t, vfs.NewMem(), &intercept)
	for !f.index.IsBacklogged() {
		require.Less(t, len(f.events), 1000)
		f.appendEvents(2)
		if err := f.runJobs(); err != nil {
			require.True(t, durablefs.IsOutOfSpace(err), err)
		}
	}
	require.NoError(t, f.checkAll())
	intercept = nil
	require.NoError(t, f.runJobs())
	require.False(t, f.index.IsBacklogged())
	require.NoError(t, f.checkAll())
	require.Nil(t, f.index.startJobThrough(math.MaxUint64))
}

// failEachOperation calls check with a new fixture for each file operation of prepare's jobs. That operation and all later ones have failed.
func failEachOperation(t *testing.T, prepare func(*fixture), check func(*fixture, *vfs.MemFS)) {
	for operationCount, hasFailed := 0, true; hasFailed; operationCount++ {
		fs, remaining := vfs.NewCrashableMem(), operationCount
		var intercept func(errorfs.Op) error
		f := newInterceptedFixture(t, fs, &intercept)
		prepare(f)
		intercept = func(errorfs.Op) error {
			if remaining--; remaining < 0 {
				return syscall.EIO
			}
			return nil
		}
		hasFailed, intercept = f.runJobs() != nil, nil
		check(f, fs)
	}
}

func prepareFirstFlush(f *fixture) {
	f.appendEvents(5)
	f.index.RequestFlush()
}

func TestRepeatedFirstFlushIsDurable(t *testing.T) {
	t.Parallel()
	failEachOperation(t, prepareFirstFlush, func(f *fixture, fs *vfs.MemFS) {
		f.flushAll()
		require.NoError(t, f.openAfterCrash(fs, 0).checkAll())
	})
}

func TestOpenAfterAKilledProcessMakesWhatItFindsDurable(t *testing.T) {
	t.Parallel()
	prepareDrop := func(f *fixture) {
		prepareFirstFlush(f)
		f.flushAll()
		f.index.DropPartition(0)
	}
	for _, prepare := range []func(*fixture){prepareFirstFlush, prepareDrop} {
		failEachOperation(t, prepare, func(f *fixture, fs *vfs.MemFS) {
			f.reopenIndex()
			f.requireNoObsoleteFiles()
			durable := readFiles(t, fs.CrashClone(vfs.CrashCloneCfg{}), f.config.Directory)
			maps.DeleteFunc(durable, func(path string, _ []byte) bool { return strings.Contains(path, droppedSuffix) })
			require.Equal(t, readFiles(t, fs, f.config.Directory), durable)
		})
	}
}

func TestDropWaitsForPendingJobsAndRemovesTheTagListsLast(t *testing.T) {
	t.Parallel()
	fs := vfs.NewCrashableMem()
	f := newFlushedFixture(t, fs)
	f.head++
	f.index.Apply([]uint64{1}, nil, nil, f.head)
	f.index.RequestFlush()
	late := f.index.startJobThrough(f.head)
	f.index.DropPartition(AllPartitions)
	require.NoError(t, f.runJobs())
	require.True(t, f.index.IsDropPending(0))
	require.False(t, f.index.IsDropPending(1))
	require.Contains(t, readFiles(t, fs, "node/index/tags"), f.index.getSharedShard().dropped[0].runs[0].path)

	f.jobs = append(f.jobs, late)
	require.NoError(t, f.runJobs())
	require.False(t, f.index.IsDropPending(AllPartitions))
	require.Empty(t, readFiles(t, f.openAfterCrash(fs, 0).config.FS, f.config.Directory))
}

func TestScrubIsNotAffectedByAMerge(t *testing.T) {
	t.Parallel()
	f := newFlushedFixture(t, vfs.NewMem())
	f.config.MergeFanIn = 2
	f.reopenIndex()
	scrub := f.index.StartScrubJob()
	require.NoError(t, f.runJobs())
	require.Len(t, f.index.shards[0].runs, 1)
	f.jobs = append(f.jobs, scrub)
	require.NoError(t, f.runJobs())
	f.requireNoObsoleteFiles()
}

func TestIntactPageFromAnotherOffsetOrFileIsDamage(t *testing.T) {
	t.Parallel()
	for source := range 2 {
		f := newUniformFixture(t, 0)
		f.applyEvents(5000, func(uint64) Event { return Event{} })
		f.flushAll()
		files, path := readFiles(t, f.config.FS, f.config.Directory), f.index.shards[0].tables[0].path
		overwriteFile(t, f.config.FS, path, pageBytes, files[f.index.shards[source].tables[0].path][source*pageBytes:][:pageBytes])
		require.True(t, isDamage(f.checkKeys(f.keys)))
	}
}

func TestDamagedBlockDoesNotReplaceTheOneReadBefore(t *testing.T) {
	t.Parallel()
	f := newUniformFixture(t, 0)
	f.applyEvents(30, func(uint64) Event { return Event{} })
	f.flushAll()
	keys := slices.SortedFunc(slices.Values(f.keys), func(left, right Key) int {
		return int(left.Key.High%testPartitionCount) - int(right.Key.High%testPartitionCount)
	})
	// checkKeys also looks up the first tag.
	f.tags[0].High = 0
	overwriteFile(t, f.config.FS, f.index.shards[2].runs[0].path, 0, make([]byte, 100))
	require.NoError(t, f.checkKeys(keys[:1]))
	require.Error(t, f.checkKeys(keys[len(keys)-1:]))
	require.NoError(t, f.checkKeys(keys[:1]))
}

func TestFailedReadOfATagListLosesAndRepeatsNoMatch(t *testing.T) {
	t.Parallel()
	var intercept func(errorfs.Op) error
	f := newInterceptedFixture(t, vfs.NewMem(), &intercept)
	f.config.MemoryBytes = 0
	f.reopenIndex()
	f.applyEvents(2*maxChainSteps, func(uint64) Event { return Event{Tags: f.tags[:maxNarrowTags+1]} })
	// Only the tag lists are flushed, because no position is durable.
	f.index.RequestFlush()
	f.jobs = append(f.jobs, f.index.startJobThrough(0))
	require.NoError(t, f.finishJob(0))
	readCount := 0
	intercept = func(errorfs.Op) error {
		if readCount++; readCount == maxChainSteps {
			return syscall.EIO
		}
		return nil
	}
	require.ErrorIs(t, f.checkTotals([]Query{{Tags: f.tags[:2]}}), durablefs.ErrReadFailed)
	require.NoError(t, f.checkTotals([]Query{{Tags: f.tags[:2]}}))
}

// FuzzRun overwrites part of one file. Each lookup must be right, or fail with DamageError.
// It does not repair the checksums, because the decoders trust a unit that has passed its checksum.
func FuzzChecksums(fuzzer *testing.F) {
	for number := range uint16(30) {
		fuzzer.Add(uint8(number), 131*number, []byte{0xff, 0xff, 0x7f})
	}
	fuzzer.Fuzz(func(t *testing.T, fileNumber uint8, offset uint16, patch []byte) {
		fs := vfs.NewMem()
		f := newFlushedFixture(t, fs)
		files := readFiles(t, fs, f.config.Directory)
		path := slices.Sorted(maps.Keys(files))[int(fileNumber)%len(files)]
		overwriteFile(t, fs, path, int(offset)%len(files[path]), patch)
		f.reopenIndex()
		err := f.index.GetDamage(max(getPartitionOfPath(path), 0))
		if err == nil {
			err = f.checkAll()
		}
		if err != nil {
			requireDamage(t, err, path)
		}
	})
}
