package index

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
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
