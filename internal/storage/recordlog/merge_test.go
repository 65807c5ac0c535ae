package recordlog

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// writeSmallSegments returns count entries, each of which starts a segment. All but the last are sealed.
func writeSmallSegments(t *testing.T, log *Log, count int) (entries []Entry) {
	for index := range count {
		log.EndActiveSegment()
		entries = append(entries, appendEntry(log, 100+2*index))
		require.NoError(t, writeLog(log))
	}
	return entries
}

func newMerge(end uint64, isComplete bool) Rewrite {
	return Rewrite{Edit: func(Entry) ([]byte, bool) { return nil, true }, IsComplete: func() bool { return isComplete }, MergeEnd: end}
}

func requireFileCount(t *testing.T, fs vfs.FS, expected int) {
	names, err := fs.List("/")
	require.NoError(t, err)
	require.Len(t, names, expected)
}

func TestMergeSurvivesAPowerLossAfterEachChange(t *testing.T) {
	for changeCount, hasCrashed := 1, true; hasCrashed; changeCount++ {
		for seed := range uint64(8) {
			device, remainingCount := disk.New(rand.New(rand.NewPCG(seed, 1))), -1
			var mount *disk.Mount
			mount = device.Mount(func(bool) {
				if remainingCount--; remainingCount == 0 {
					mount.Detach()
				}
			})
			log := openLog(t, mount, "/", 0)
			entries := writeSmallSegments(t, log, 5)
			end := entries[4].Address
			remainingCount = changeCount
			hasCrashed = rewriteSegment(log, entries[2].Address, newMerge(end, true)) != nil || rewriteSegment(log, entries[0].Address, newMerge(end, true)) != nil
			if !hasCrashed {
				requireReadable(t, log, entries)
				requireFileCount(t, mount, 2)
			}
			mount.Detach()
			device.LosePower()

			mount = device.Mount(func(bool) {})
			log = openLog(t, mount, "/", 0)
			var replayed []Entry
			require.NoError(t, log.ReplayWithCompacted(0, func(entry Entry) {
				entry.Payload = slices.Clone(entry.Payload)
				replayed = append(replayed, entry)
			}))
			require.Equal(t, entries, replayed)
			names, err := log.ListFileNames()
			require.NoError(t, err)
			require.Empty(t, log.AdoptSegments(names))
			// No superseded file may keep the erased bytes.
			for index := range entries {
				require.NoError(t, rewriteSegment(log, entries[index].Address, newErasure(entries[index])))
				entries[index].Payload = make([]byte, len(entries[index].Payload))
			}
			requireReadable(t, openLog(t, mount, "/", 0), entries)
			requireFileCount(t, mount, len(log.ListSegments()))
		}
	}
}

func TestMergeKeepsTheFilesUnlessTheOwnerHasAllItsEntries(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, fs, "/", 0)
	entries := writeSmallSegments(t, log, 4)
	require.NoError(t, fs.Remove(log.segments.getPath(entries[1].Address, framedSuffix)))
	require.NoError(t, rewriteSegment(log, entries[0].Address, newMerge(entries[3].Address, false)))
	requireFileCount(t, fs, 3)
	require.Len(t, log.ListSegments(), 4)
	require.NoError(t, rewriteSegment(log, entries[0].Address, newMerge(entries[3].Address, true)))
	requireFileCount(t, fs, 2)
	requireReadable(t, log, slices.Delete(entries, 1, 2))
}

func TestMergeFailsNoConcurrentReadOrListing(t *testing.T) {
	log := openLog(t, vfs.NewMem(), "/", 0)
	entries := writeSmallSegments(t, log, 200)
	var isDone atomic.Bool
	var firstIndex atomic.Int64
	var readers sync.WaitGroup
	durableEnd := log.GetDurableEnd()
	for _, reader := range []*Reader{log.NewSnapshot(), log.NewSnapshot(), log.NewDiskReader()} {
		readers.Go(func() {
			defer reader.Close()
			for !isDone.Load() {
				for _, entry := range entries[firstIndex.Load():][:4] {
					payload, err := reader.ReadEntry(entry.Address, len(entry.Payload))
					assert.NoError(t, err)
					assert.Equal(t, entry.Payload, payload)
				}
				incomplete, err := reader.ListIncompleteSegments(durableEnd)
				assert.NoError(t, err)
				assert.Empty(t, incomplete)
			}
		})
	}
	for index := 0; index+4 < len(entries); index += 4 {
		firstIndex.Store(int64(index))
		assert.NoError(t, rewriteSegment(log, entries[index].Address, newMerge(entries[index+4].Address, true)))
	}
	isDone.Store(true)
	readers.Wait()
}
