package entryindex

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// restartAndFlushTagLists replays the history, and flushes nothing but its tag lists.
func (f *fixture) restartAndFlushTagLists() {
	f.index.Close()
	f.config.ReplayThrough = f.head
	f.openIndex()
	f.applyHistory(allTestPartitions, f.head)
	f.index.RequestFlushThrough(testPartitionCount, f.index.GetAppliedPosition(testPartitionCount))
	require.NoError(f.t, f.runJobs())
	require.Zero(f.t, f.index.GetFlushedPosition(0))
}

func newUnflushedFixture(t *testing.T) *fixture {
	f := newFixture(t, Config{FS: vfs.NewMem(), Directory: "index", PartitionCount: testPartitionCount}, 1)
	f.appendEvents(2000)
	f.restartAndFlushTagLists()
	return f
}

func TestRestartsStoreNoTagListAgain(t *testing.T) {
	f := newUnflushedFixture(t)
	listBytes := f.index.GetPartitionBytes(testPartitionCount)
	for range 5 {
		f.restartAndFlushTagLists()
	}
	require.Less(t, f.index.GetPartitionBytes(testPartitionCount), listBytes*11/10)
	require.NoError(t, f.checkAll())
}

func TestReplayReplacesTheTagListsOfLostCommits(t *testing.T) {
	f := newUnflushedFixture(t)
	for index := range f.events {
		f.events[index].Tags = f.drawSubset(f.tags, len(f.events[index].Tags))
	}
	f.restartAndFlushTagLists()
	for _, tag := range f.tags[1:] {
		require.NoError(t, f.checkTotals([]Query{{Tags: []Fingerprint{f.tags[0], tag}}}))
	}
}
