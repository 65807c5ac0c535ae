package entryindex

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// These are Config.MemoryBytes in nodes of 128 and 256 MiB.
const smallestNodeIndexBytes, smallNodeIndexBytes = 27 << 20, 54 << 20

func newPartitionedFixture(t *testing.T, partitionCount int, memoryBytes int64) *fixture {
	return newFixture(t, Config{FS: vfs.NewMem(), Directory: "index", PartitionCount: partitionCount, MemoryBytes: memoryBytes}, 1)
}

// applyWideEvents applies count events with dcb.MaxEventTags new tags each, and runs no job.
// It returns the bytes that the index has allocated for them.
func (f *fixture) applyWideEvents(count int) (allocatedBytes uint64) {
	events := make([]Event, count)
	for index := range events {
		f.head++
		events[index].Position = f.head
		for number := range uint64(dcb.MaxEventTags) {
			events[index].Tags = append(events[index].Tags, newName(number<<32+f.head))
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.index.Apply(slices.Repeat([]uint64{math.MaxUint64}, (f.config.PartitionCount+63)/64), nil, events, f.head)
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// Only the hash tables are copied when they grow.
func TestMemtablesLeaveLittleGarbageWhileOneAppendWithManyTagsFillsThem(t *testing.T) {
	for _, partitionCount := range []int{1, 64} {
		f := newPartitionedFixture(t, partitionCount, smallNodeIndexBytes)
		allocatedBytes := f.applyWideEvents(dcb.MaxAppendEvents)
		require.Less(t, allocatedBytes, uint64(f.index.activeBytes)*3/2, "%d partitions", partitionCount)
	}
}

// See journal/bug-many-tags-exceed-memory.md.
func TestIndexOfOneAppendWithManyTagsStaysWithinItsMemtables(t *testing.T) {
	f := newPartitionedFixture(t, 64, smallestNodeIndexBytes)
	f.applyWideEvents(dcb.MaxAppendEvents)
	var checkError error
	if f.index.IsBacklogged() {
		checkError = fmt.Errorf("the memtables exceed their share: %d bytes, expected at most %d", f.index.activeBytes, f.index.budget.memtableBytes*3/2)
	}
	knownbug.Expect(t, "the memtables exceed their share", checkError)
}

// See journal/bug-restore-with-many-tags-exceeds-memory.md.
func TestMemtablesOfManyPartitionsStayWithinTheirShareOfMemory(t *testing.T) {
	f := newPartitionedFixture(t, 1024, smallNodeIndexBytes)
	for range 120 {
		f.applyWideEvents(64)
		require.False(t, f.index.IsBacklogged())
		require.NoError(t, f.runJobs())
		require.LessOrEqual(t, f.index.GetStatistics().MemoryBytes, uint64(smallNodeIndexBytes))
	}
	require.Positive(t, f.index.GetStatistics().FlushedBytes)
}
