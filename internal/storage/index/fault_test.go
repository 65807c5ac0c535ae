package index

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// newInterceptedFixture returns a fixture whose every file operation first
// calls the function that interceptor points to, if that is not nil.
func newInterceptedFixture(t *testing.T, fs vfs.FS, interceptor *func() error) *fixture {
	return newFixture(t, newSmallConfig(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		if *interceptor == nil {
			return nil
		}
		return (*interceptor)()
	})), "node/index"))
}

// openCopy opens a second index on fs, with the same records as f.
func (f *fixture) openCopy(fs vfs.FS) (*fixture, error) {
	other := *f
	other.config.FS, other.index = fs, nil
	return &other, other.openIndex()
}

func TestCrashAtEveryFileOperationKeepsFlushedEntries(t *testing.T) {
	t.Parallel()
	var interceptor func() error
	fs, random, crashCount := vfs.NewCrashableMem(), newRandom(), 0
	f := newInterceptedFixture(t, fs, &interceptor)
	interceptor = func() error {
		for _, percent := range []int{0, 50, 100} {
			recovered, err := f.openCopy(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			require.NoError(t, err)
			require.GreaterOrEqual(t, recovered.index.GetFlushedPosition(), f.index.GetFlushedPosition())
			require.NoError(t, recovered.checkAll())
			names, err := recovered.config.FS.List(f.config.Directory)
			if err != nil {
				require.ErrorIs(t, err, os.ErrNotExist)
			}
			require.Len(t, names, recovered.index.GetStatistics().RunCount)
			crashCount++
		}
		return nil
	}
	require.NoError(t, f.appendRandomRecords(newRandom(), 80))
	require.Greater(t, crashCount, 300)
	require.Equal(t, uint8(2), f.index.runs[0].footer.Level)
}

func TestFailedJobsAreRepeatedWithoutLoss(t *testing.T) {
	t.Parallel()
	var interceptor func() error
	fs, random, failureCount := vfs.NewCrashableMem(), newRandom(), 0
	f := newInterceptedFixture(t, fs, &interceptor)
	interceptor = func() error {
		if random.IntN(8) == 0 {
			return syscall.ENOSPC
		}
		return nil
	}
	for range 250 {
		f.index.config.MergeFanIn, f.index.mergeChecked = f.config.MergeFanIn*(1+random.IntN(2)), false
		if err := f.appendRandomRecords(random, 1); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			failureCount++
		}
		_, err := f.openCopy(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newRandom()}))
		require.NoError(t, err)
	}
	require.Greater(t, failureCount, 20)
	require.NoError(t, f.checkAll())
	interceptor = nil
	require.NoError(t, runJobs(f.index, true))
	require.NoError(t, f.openIndex())
	require.Equal(t, f.head, f.index.GetFlushedPosition())
	require.NoError(t, f.checkAll())
}

// newFlushedFixture returns an index of runCount runs of three records each.
func newFlushedFixture(t require.TestingT, fs vfs.FS, directory string, runCount int) *fixture {
	f := newFixture(t, newSmallConfig(fs, directory))
	for range runCount {
		for number := range 3 {
			f.appendRecord(1, dcb.Event{Type: allTypes[number%2], Tags: localTags[number : number+2], Quantity: new(int64(number - 1))})
		}
		require.NoError(t, runJob(f.index, f.index.PlanFlush(true, nil)))
	}
	return f
}

func writeFile(t require.TestingT, fs vfs.FS, path string, content []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	// In race builds, Write modifies its argument.
	_, err = file.Write(slices.Clone(content))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestBitFlipInEveryByteIsDetectedAndNeverServed(t *testing.T) {
	t.Parallel()
	f := newFlushedFixture(t, vfs.NewCrashableMem(), "index", 3)
	target := f.index.runs[1]
	require.NotZero(t, target.keys.getRowCount())
	for offset := range target.data {
		fs, content := f.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), slices.Clone(target.data)
		content[offset] ^= 1 << (offset % 8)
		writeFile(t, fs, target.path, content)
		damaged, err := f.openCopy(fs)
		if err != nil {
			requireIndexDamage(t, err)
			continue
		}
		if err := damaged.checkAll(); err != nil {
			requireIndexDamage(t, err)
		}
		requireIndexDamage(t, finishScrubPass(damaged.index, 300))
		// A merge either refuses the damage or does not read it.
		if err := runJobs(damaged.index, false); err != nil {
			requireIndexDamage(t, err)
		} else {
			require.NoError(t, damaged.checkAll())
		}
	}
}

func TestDamageUnderALiveMappingIsReported(t *testing.T) {
	t.Parallel()
	for name, damageFile := range map[string]func(path string, size int) error{
		"zeroed":    func(path string, size int) error { return os.WriteFile(path, make([]byte, size), 0o600) },
		"truncated": func(path string, _ int) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFlushedFixture(t, vfs.Default, t.TempDir(), 3)
			defer f.index.Close()
			require.NoError(t, f.checkAll())
			require.NoError(t, damageFile(f.index.runs[0].path, f.index.runs[0].size))
			requireIndexDamage(t, f.checkAll())
			requireIndexDamage(t, runJobs(f.index, false))
			requireIndexDamage(t, finishScrubPass(f.index, 1<<20))
			requireIndexDamage(t, f.openIndex())
		})
	}
}

func TestMissingRunIsReported(t *testing.T) {
	t.Parallel()
	f := newFlushedFixture(t, vfs.NewMem(), "index", 3)
	require.NoError(t, finishScrubPass(f.index, 100))
	require.NoError(t, f.config.FS.Remove(f.index.runs[1].path))
	requireIndexDamage(t, finishScrubPass(f.index, 100))
	requireIndexDamage(t, f.openIndex())
}

func TestRunOfAnotherPartitionIsRefused(t *testing.T) {
	t.Parallel()
	f := newFlushedFixture(t, vfs.NewMem(), "index", 1)
	f.config.Partition = 1
	requireIndexDamage(t, f.openIndex())
}

func TestNewerFormatVersionIsNotDamage(t *testing.T) {
	t.Parallel()
	f := newFlushedFixture(t, vfs.NewMem(), "index", 1)
	content := slices.Clone(f.index.runs[0].data)
	binary.LittleEndian.PutUint32(content[len(content)-12:], formatVersion+1)
	writeChecksum(content[len(content)-footerBytes:], len(content)-footerBytes)
	writeFile(t, f.config.FS, f.index.runs[0].path, content)
	err := f.openIndex()
	require.ErrorContains(t, err, fmt.Sprint("format version is ", formatVersion+1))
	require.NotErrorAs(t, err, new(*DamageError))
}

func TestLogDamageNamesTheEvent(t *testing.T) {
	t.Parallel()
	f := newFlushedFixture(t, vfs.NewMem(), "index", 1)
	f.log[len(f.log)-1] ^= 1
	length := len(f.records[2].stored[0].Event)
	for _, tags := range [][]string{localTags[2:3], localTags[2:4]} {
		var damage *DamageError
		require.ErrorAs(t, f.checkItem(dcb.QueryItem{Tags: tags}, protocol.Lookup{Kind: protocol.LookupForward}), &damage)
		require.Equal(t, DamageError{
			InLog: true, Position: f.head, Address: uint64(len(f.log) - length), Length: uint32(length), Cause: protocol.ErrCorruptRecord,
		}, *damage)
	}
}
