package recordlog

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func openFixtureLog(t *testing.T, name string) *Log {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("testdata", name))))
	return openLog(t, vfs.Default, directory, 0)
}

// writeFixtureEntries fills and compacts one segment, and returns the entries that it retains.
func writeFixtureEntries(t *testing.T, log *Log) (entries []Entry) {
	for _, payloadLength := range []int{100, 5000, 700} {
		entries = append(entries, appendEntry(log, payloadLength))
		appendGarbage(log, 1500)
	}
	appendEntry(log, 4*blockBytes)
	require.NoError(t, writeLog(log))
	compactLog(t, log, log.GetEnd())
	return entries
}

// The files in testdata are what writeFixtureEntries left in each version. They must never change.
func TestCompactedFilesOfEveryVersionAreReadAndSwept(t *testing.T) {
	entries := writeFixtureEntries(t, openLog(t, vfs.NewMem(), "/", 0))
	for _, version := range []string{"v1", "v2"} {
		log := openFixtureLog(t, version)
		requireReadable(t, log, entries)

		writeFixtureEntries(t, log)
		compaction := startRemoval(log, entries[1].Address, func(entry Entry) bool { return bytes.Equal(entry.Payload, entries[1].Payload) })
		runCompaction(t, log, compaction)
		requireReadable(t, log, []Entry{entries[0], entries[2]})
		_, err := log.ReadEntry(entries[1].Address, len(entries[1].Payload))
		require.ErrorIs(t, err, ErrDamaged)
		require.NoError(t, log.Close())
	}
}

// writeUncompactedEntries fills one segment and starts another.
func writeUncompactedEntries(t *testing.T, log *Log) (entries []Entry) {
	for _, payloadLength := range []int{100, 9000, 700} {
		entries = append(entries, appendEntry(log, payloadLength))
		require.NoError(t, writeLog(log))
	}
	return entries
}

// The files in testdata are what writeUncompactedEntries left in each format. They must never change.
func TestUncompactedFilesOfEveryFormatAreReplayed(t *testing.T) {
	entries := writeUncompactedEntries(t, openLog(t, vfs.NewMem(), "/", 0))
	for _, format := range []string{"plain", "framed"} {
		log := openFixtureLog(t, format)
		requireReadable(t, log, entries)
		require.Equal(t, entries, replayLog(t, log, 0))
		added := writeUncompactedEntries(t, log)
		compactLog(t, log, log.GetEnd())
		requireReadable(t, log, slices.Concat(entries, added))
		require.NoError(t, log.Close())
	}
}
