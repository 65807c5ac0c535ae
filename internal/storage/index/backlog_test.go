package index

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestMemtableThatWaitsForAFlushIsBounded(t *testing.T) {
	f := newFixture(t, newSmallConfig(vfs.NewMem(), "/index"))
	for !f.index.IsBacklogged() {
		require.Less(t, f.index.GetStatistics().MemtableBytes, uint64(2*f.config.MemtableBytes))
		f.appendRecord(0, dcb.Event{Type: "A", Tags: localTags})
	}
	require.Equal(t, maxFlushUrgency, f.index.GetFlushUrgency())
	require.NoError(t, runJobs(f.index, false))
	require.False(t, f.index.IsBacklogged())
}

func TestMemtableGrowsOnceForARecordWithManyTags(t *testing.T) {
	f, cache := newFixture(t, newSmallConfig(vfs.NewMem(), "/index")), new(ParseCache)
	events := make([]dcb.Event, dcb.MaxAppendEvents)
	for number := range events {
		events[number] = dcb.Event{Type: fmt.Sprint(number), Tags: localTags}
	}
	record := protocol.EncodeRecord("key", events)
	location := RecordLocation{Position: 1, Length: uint32(len(record))}
	read := func() (protocol.Record, error) { return record, nil }
	require.NoError(t, cache.getEntry(location).parseOnce(&f.config, location, read))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, f.index.ApplyShared(cache, location, read))
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, 3*f.index.GetStatistics().MemtableBytes)
}

func TestRecordLargerThanBothMemtablesIsFlushedBeforeTheNext(t *testing.T) {
	f := newFixture(t, newSmallConfig(vfs.NewMem(), "/index"))
	var events []dcb.Event
	for number := range 100 {
		events = append(events, dcb.Event{Type: fmt.Sprint(number), Tags: localTags})
	}
	f.appendRecord(0, events...)
	job := f.index.PlanFlush(false, nil)
	require.True(t, f.index.IsBacklogged())
	job.Run()
	require.NoError(t, f.index.InstallJob(job))
	require.False(t, f.index.IsBacklogged())
}
