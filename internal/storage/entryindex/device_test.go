package entryindex

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

func TestFailedReadIsNotDamage(t *testing.T) {
	t.Parallel()
	for _, injected := range []syscall.Errno{syscall.EMFILE, syscall.ENOMEM, syscall.EACCES, syscall.EIO} {
		for _, failingKind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileReadAt} {
			isFailing := false
			f := newFlushedFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing && operation.Kind == failingKind {
					return injected
				}
				return nil
			})))
			f.config.MergeFanIn = 2
			f.reopenIndex()
			isFailing = true
			_, openError := Open(f.config)
			failures := []error{openError, f.runScrubPass()}
			if failingKind == errorfs.OpFileReadAt {
				failures = append(failures, f.checkAll(), f.runJobs())
			}
			for index, err := range failures {
				require.ErrorIs(t, err, durablefs.ErrReadFailed, "operation %d", index)
				require.ErrorIs(t, err, injected)
				require.False(t, isDamage(err), err)
			}
			isFailing = false
			require.NoError(t, f.checkAll())
			f.reopenIndex()
			require.NoError(t, f.checkAll())
		}
	}
}

func TestScrubFindsDamageBelowThePageCache(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		device := disk.New(rand.New(rand.NewPCG(seed, 1)))
		f := newFlushedFixture(t, device.Mount(func(bool) {}))
		require.NoError(t, f.runScrubPass())
		path := device.FlipBit("/")
		require.NotEmpty(t, path)
		require.True(t, isDamage(f.runScrubPass()), path)
		f.reopenIndex()
		require.NoError(t, f.checkAll(), "the cached pages are intact")
	}
}

// findUnitEnds returns the end of each unit of an intact file. The footer follows the last one.
func findUnitEnds(file *sealedFile, content []byte) (ends []int) {
	for start, end := 0, 0; end+checksumBytes <= len(content)-footerBytes; end++ {
		if binary.LittleEndian.Uint32(content[end:]) == file.computeChecksum(content[start:end], start) {
			start = end + checksumBytes
			ends, end = append(ends, start), start-1
		}
	}
	return ends
}

// exerciseIndex returns the errors of all kinds of lookups. It checks no result.
func (f *fixture) exerciseIndex() (failures []error) {
	for _, key := range f.keys {
		failures = append(failures, f.index.LookupKeys([]Fingerprint{key.Key}, make([]KeyResult, 1)))
	}
	queries := slices.Clone(f.queries)
	for _, tag := range f.tags {
		queries = append(queries, Query{Tags: []Fingerprint{tag}})
	}
	for index, query := range queries {
		_, _, err := f.index.Scan(ScanQuery{query, f.getAppliedPosition(query.Tags[0]), 1000, index%2 == 0}, nil)
		failures = append(failures, err, f.index.LookupTotals([]Query{query}, make([]TotalResult, 1)))
	}
	return failures
}

// FuzzRun repairs the checksums of what it overwrites, so that the decoders get it.
func FuzzRun(fuzzer *testing.F) {
	source := vfs.NewCrashableMem()
	original := newFlushedFixture(fuzzer, source)
	files, described := readFiles(fuzzer, source, original.config.Directory), map[string]*sealedFile{}
	for _, s := range original.index.shards {
		for _, r := range s.runs {
			described[r.path] = &r.sealedFile
		}
		for _, table := range s.tables {
			described[table.path] = &table.sealedFile
		}
	}
	paths, unitEnds := slices.Sorted(maps.Keys(files)), map[string][]int{}
	for number, path := range paths {
		content := files[path]
		unitEnds[path] = findUnitEnds(described[path], content)
		require.Equal(fuzzer, len(content)-footerBytes, slices.Max(unitEnds[path]), path)
		for offset := number; offset < len(content); offset += 29 {
			if content[offset] != 0 {
				fuzzer.Add(uint8(number), uint16(offset), []byte{0xff, 0xff, 0x7f})
			}
		}
	}
	fuzzer.Fuzz(func(t *testing.T, fileNumber uint8, offset uint16, patch []byte) {
		path := paths[int(fileNumber)%len(paths)]
		content, start := slices.Clone(files[path]), 0
		// A changed version has its own test.
		copy(content[int(offset)%(len(content)-8):len(content)-8], patch)
		for _, end := range unitEnds[path] {
			binary.LittleEndian.PutUint32(content[end-checksumBytes:], described[path].computeChecksum(content[start:end-checksumBytes], start))
			start = end
		}
		binary.LittleEndian.PutUint32(content[len(content)-checksumBytes:], crc32.Checksum(content[start:len(content)-checksumBytes], castagnoliTable))
		f := *original
		f.t, f.config.FS, f.config.MergeFanIn = t, source.CrashClone(vfs.CrashCloneCfg{}), 2
		overwriteFile(t, f.config.FS, path, 0, content)
		f.openIndex()
		defer f.index.Close()
		for _, err := range append(f.exerciseIndex(), f.runScrubPass(), f.runJobs()) {
			require.True(t, err == nil || isDamage(err), err)
		}
	})
}
