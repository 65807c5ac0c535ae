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

// truncatedLog has lost the last of entries from the file at path, which also holds garbage.
type truncatedLog struct {
	*Log
	directory, path   string
	entries           []Entry
	truncated, intact []byte
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func writeFile(t *testing.T, path string, content []byte) {
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func openTruncatedLog(t *testing.T) *truncatedLog {
	l := &truncatedLog{directory: t.TempDir()}
	l.Log = openLog(t, vfs.Default, l.directory, 0)
	t.Cleanup(func() { require.NoError(t, l.Close()) })
	l.path = l.segments.getPath(l.activeSegment, framedSuffix)
	appendGarbage(l.Log, 3000)
	l.entries = []Entry{appendRandomEntry(l.Log, 100)}
	require.NoError(t, writeLog(l.Log))
	l.truncated = readFile(t, l.path)
	l.entries = append(l.entries, appendRandomEntry(l.Log, 200))
	require.NoError(t, writeLog(l.Log))
	l.intact = readFile(t, l.path)
	writeFile(t, l.path, l.truncated)
	l.reopenLog(t)
	replayLog(t, l.Log, 0)
	appendEntry(l.Log, 100)
	require.NoError(t, writeLog(l.Log))
	return l
}

func (l *truncatedLog) reopenLog(t *testing.T) {
	require.NoError(t, l.Close())
	l.Log = openLog(t, vfs.Default, l.directory, 0)
}

func (l *truncatedLog) getCompactedPath() string {
	return l.segments.getPath(l.segments.list[0].base, l.segments.list[0].suffix)
}

func TestIntactFileSurvivesEachStepOfTheCompactionOfATruncatedOne(t *testing.T) {
	for putBackIndex := range 3 {
		l := openTruncatedLog(t)
		compaction := startRemoval(l.Log, l.entries[0].Address, isGarbageKind)
		for index, step := range []func(){compaction.Run, func() { _ = l.FinishCompaction(compaction) }, func() { _ = compaction.RemoveOriginal() }} {
			if step(); index == putBackIndex {
				writeFile(t, l.path, l.intact)
			}
		}
		require.FileExists(t, l.getCompactedPath())
		for range 2 {
			l.reopenLog(t)
			requireReadable(t, l.Log, l.entries)
			require.Empty(t, l.ListUnusedFiles())
		}
	}
}

func TestOriginalThatLacksACompactedEntryIsNeitherUsedNorRemoved(t *testing.T) {
	for _, isTruncated := range []bool{true, false} {
		l := openTruncatedLog(t)
		compactLog(t, l.Log, l.GetEnd())
		original := bytes.Clone(l.intact)
		if offset := bytes.Index(original, l.entries[0].Payload[50:60]); isTruncated {
			original = original[:offset]
		} else {
			original[offset]++
		}
		writeFile(t, l.path, original)
		l.reopenLog(t)
		requireReadable(t, l.Log, l.entries[:1])
		require.Equal(t, original, readFile(t, l.path))
		require.Equal(t, []string{filepath.Base(l.path)}, l.ListUnusedFiles())
	}
}

// A directory that was rolled back assigns the same addresses again.
func TestOriginalWithOtherIntactEntriesRemovesNoCompactedFile(t *testing.T) {
	l, other := openTruncatedLog(t), openLog(t, vfs.Default, t.TempDir(), 0)
	compactLog(t, l.Log, l.GetEnd())
	appendEntry(other, 3000)
	require.Equal(t, l.entries[0].Address, appendEntry(other, 100).Address)
	require.NoError(t, writeLog(other))
	require.NoError(t, other.Close())
	writeFile(t, l.path, readFile(t, other.segments.getPath(other.activeSegment, framedSuffix)))
	l.reopenLog(t)
	requireReadable(t, l.Log, l.entries[:1])
	require.Equal(t, []string{filepath.Base(l.path)}, l.ListUnusedFiles())
}

// renameObserver calls beforeRename, which stands for an operator who wins every race.
type renameObserver struct {
	vfs.FS
	beforeRename func()
}

func (o renameObserver) Rename(oldPath, newPath string) error {
	o.beforeRename()
	return o.FS.Rename(oldPath, newPath)
}

func requireFileWithContent(t *testing.T, directory string, content []byte) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(paths, func(path string) bool { return bytes.Equal(content, readFile(t, path)) }), "no file has the content")
}

func TestCompactedFileThatIsMovedInBeforeAnyRenameSurvives(t *testing.T) {
	for _, isSweep := range []bool{false, true} {
		for renameIndex := range 2 {
			l, returned := openTruncatedLog(t), []byte("another compacted file")
			path, compaction := l.segments.getPath(l.segments.list[0].base, compactSuffix), startRemoval(l.Log, l.entries[0].Address, isGarbageKind)
			if isSweep {
				runCompaction(t, l.Log, compaction)
				path = l.getCompactedPath()
				compaction = startRemoval(l.Log, l.entries[0].Address, func(Entry) bool { return true })
			}
			l.segments.fs = renameObserver{vfs.Default, func() {
				if renameIndex--; renameIndex == -1 {
					writeFile(t, path, returned)
				}
			}}
			if compaction.Run(); l.FinishCompaction(compaction) == nil {
				_ = compaction.RemoveOriginal()
			}
			requireFileWithContent(t, l.directory, returned)
		}
	}
}

func TestRewriteRemovesNoFileWithMoreEntriesThatIsPutBackMeanwhile(t *testing.T) {
	l := openTruncatedLog(t)
	compactLog(t, l.Log, l.GetEnd())
	complete := openTruncatedLog(t)
	writeFile(t, complete.path, complete.intact)
	complete.reopenLog(t)
	compactLog(t, complete.Log, complete.segments.list[1].base)
	requireReadable(t, complete.Log, complete.entries)
	returned := readFile(t, complete.getCompactedPath())
	sweep := startRemoval(l.Log, l.entries[0].Address, func(Entry) bool {
		writeFile(t, l.getCompactedPath(), returned)
		return true
	})
	sweep.Run()
	require.NoError(t, l.FinishCompaction(sweep))
	require.ErrorContains(t, sweep.RemoveOriginal(), "may hold entries that the log lacks")
	requireFileWithContent(t, l.directory, returned)
}

func TestFileThatReplacesTheActiveSegmentIsKept(t *testing.T) {
	l, returned := openTruncatedLog(t), []byte("another copy")
	path := l.segments.getPath(l.activeSegment, framedSuffix)
	require.NoError(t, os.Remove(path))
	writeFile(t, path, returned)
	added := appendEntry(l.Log, 100)
	require.NoError(t, writeLog(l.Log))
	l.reopenLog(t)
	requireReadable(t, l.Log, []Entry{added})
	require.Len(t, l.ListUnusedFiles(), 1)
	require.Equal(t, returned, readFile(t, filepath.Join(l.directory, l.ListUnusedFiles()[0])))
}

func TestIntactCopyThatIsMovedOverATruncatedActiveSegmentIsUsed(t *testing.T) {
	l := openTruncatedLog(t)
	entries := []Entry{appendRandomEntry(l.Log, 5000)}
	require.NoError(t, writeLog(l.Log))
	path := l.segments.getPath(l.activeSegment, framedSuffix)
	intact := readFile(t, path)
	require.NoError(t, os.Truncate(path, int64(len(intact)/2)))
	require.NoError(t, os.Remove(path))
	writeFile(t, path, intact)
	entries = append(entries, appendEntry(l.Log, 100))
	require.NoError(t, writeLog(l.Log))
	require.Equal(t, 1, l.GetRestoredFileCount())
	l.reopenLog(t)
	requireReadable(t, l.Log, entries)
}

func TestOpenSucceedsAfterACrashDuringTheCopyOfAnOriginal(t *testing.T) {
	l := openTruncatedLog(t)
	compactLog(t, l.Log, l.GetEnd())
	writeFile(t, l.path, l.intact)
	writeFile(t, l.path+"."+temporarySuffix, l.intact[:100])
	l.reopenLog(t)
	requireReadable(t, l.Log, l.entries)
}
