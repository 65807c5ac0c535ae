package recordlog

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func listIncompleteSegments(t *testing.T, log *Log) []SegmentSize {
	incomplete, err := log.ListIncompleteSegments(log.GetDurableEnd())
	require.NoError(t, err)
	return incomplete
}

func TestSweptSegmentIsCompleteUntilItIsTruncated(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, vfs.Default, directory, 0)
	entries := writeFixtureEntries(t, log)
	sizes := log.ListSegmentSizes()
	isLostAfterRestart := func() bool {
		require.NoError(t, log.Close())
		log = openLog(t, vfs.Default, directory, 0)
		return slices.ContainsFunc(sizes, func(size SegmentSize) bool {
			isComplete, err := log.CheckSegment(size)
			require.NoError(t, err)
			return !isComplete
		})
	}
	sweep := startRemoval(log, log.segments.list[0].base, func(entry Entry) bool { return bytes.Equal(entry.Payload, entries[1].Payload) })
	sweep.Run()
	require.Empty(t, listIncompleteSegments(t, log))
	require.NoError(t, log.FinishCompaction(sweep))
	require.NoError(t, sweep.RemoveOriginal())
	require.Empty(t, listIncompleteSegments(t, log))
	require.False(t, isLostAfterRestart())

	swept := log.ListSegmentSizes()[0]
	require.Less(t, swept.FileBytes, sizes[0].FileBytes)
	swept.FileBytes--
	require.NoError(t, os.Truncate(log.segments.getPath(swept.Base, log.segments.list[0].suffix), swept.FileBytes))
	require.Equal(t, []SegmentSize{swept}, listIncompleteSegments(t, log))
	require.True(t, isLostAfterRestart())
	require.Positive(t, countDamagedOnDevice(t, log, entries[2:]))
	require.NoError(t, log.Close())
}

func TestSweepDoesNotHideATruncation(t *testing.T) {
	log := openLog(t, vfs.Default, t.TempDir(), 0)
	writeUncompactedEntries(t, log)
	require.NoError(t, os.Truncate(log.segments.getPath(log.segments.list[0].base, framedSuffix), blockBytes))
	sweep := startRemoval(log, log.segments.list[0].base, func(Entry) bool { return false })
	sweep.Run()
	require.ErrorIs(t, log.FinishCompaction(sweep), ErrDamaged)
	require.Len(t, listIncompleteSegments(t, log), 1)
	require.NoError(t, log.Close())
}
