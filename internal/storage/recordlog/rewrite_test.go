package recordlog

import (
	"bytes"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// writeSealedEntries returns three entries of the first segment, each in its own block.
func writeSealedEntries(t *testing.T, log *Log) (entries []Entry) {
	for index := range 3 {
		entries = append(entries, appendEntry(log, 3000+2*index))
		require.NoError(t, writeLog(log))
	}
	log.EndActiveSegment()
	appendEntry(log, 1)
	require.False(t, log.IsSealed(entries[0].Address))
	require.NoError(t, writeLog(log))
	return entries
}

func rewriteSegment(log *Log, address uint64, rewrite Rewrite) error {
	job := log.StartRewrite(address, rewrite)
	job.Run()
	if err := log.FinishCompaction(job); err != nil {
		return err
	}
	return job.RemoveOriginal()
}

// newErasure zeroes the payload of erased.
func newErasure(erased Entry) Rewrite {
	return Rewrite{KnownAddresses: []uint64{erased.Address}, Edit: func(entry Entry) ([]byte, bool) {
		if entry.Address == erased.Address {
			return make([]byte, len(entry.Payload)), true
		}
		return nil, true
	}}
}

func TestRewriteThatIsRepeatedAfterAPowerLossLeavesOnlyTheNewContent(t *testing.T) {
	for changeCount, hasCrashed := 1, true; hasCrashed; changeCount++ {
		for seed := range uint64(4) {
			device, remainingCount := disk.New(rand.New(rand.NewPCG(seed, 1))), -1
			var mount *disk.Mount
			mount = device.Mount(func(bool) {
				if remainingCount--; remainingCount == 0 {
					mount.Detach()
				}
			})
			log := openLog(t, mount, "/", 0)
			entries := writeSealedEntries(t, log)
			remainingCount = changeCount
			hasCrashed = rewriteSegment(log, entries[0].Address, newErasure(entries[0])) != nil || rewriteSegment(log, entries[0].Address, newErasure(entries[1])) != nil
			if !hasCrashed {
				require.Nil(t, log.FindInTail(entries[0].Address, 1))
			}
			mount.Detach()
			device.LosePower()

			mount = device.Mount(func(bool) {})
			log = openLog(t, mount, "/", 0)
			requireReadable(t, log, entries[2:])
			for index := range 2 {
				require.NoError(t, rewriteSegment(log, entries[0].Address, newErasure(entries[index])))
				entries[index].Payload = make([]byte, len(entries[index].Payload))
			}
			requireReadable(t, log, entries)
			names, err := mount.List("/")
			require.NoError(t, err)
			require.Len(t, names, 2)
		}
	}
}

func TestRewriteDropsALossOnlyIfTheOwnerNeedsNothingOfIt(t *testing.T) {
	for _, fault := range []string{"truncation", "unreadable block"} {
		fs := &disk.UnreadableBlockFS{FS: vfs.Default, Offset: 2 * blockBytes}
		log := openLog(t, fs, t.TempDir(), 0)
		entries := writeSealedEntries(t, log)
		if path := log.segments.getPath(entries[0].Address, framedSuffix); fault == "truncation" {
			require.NoError(t, os.Truncate(path, 2*blockBytes))
		} else {
			fs.Path = path
		}
		rewrite := newErasure(entries[0])
		require.Error(t, rewriteSegment(log, entries[0].Address, rewrite), fault)
		require.False(t, log.segments.list[0].isCompacted())
		rewrite.IsComplete = func() bool { return true }
		require.NoError(t, rewriteSegment(log, entries[0].Address, rewrite), fault)
		entries[0].Payload = make([]byte, len(entries[0].Payload))
		requireReadable(t, log, entries[:2])
		require.Empty(t, listIncompleteSegments(t, log))
		require.NoError(t, log.Close())
	}
}

func TestRewriteKeepsAnotherFileWithAnEntryThatTheLogLacks(t *testing.T) {
	l := openTruncatedLog(t)
	compactLog(t, l.Log, l.GetEnd())
	writeFile(t, l.path, l.intact)
	err := rewriteSegment(l.Log, l.entries[0].Address, newErasure(l.entries[0]))
	require.ErrorContains(t, err, "may hold entries that the log lacks")
	path, _, _ := strings.Cut(err.Error(), " ")
	require.True(t, bytes.Equal(l.intact, readFile(t, path)))
}

func TestRewriteRemovesATornWriteThatHasLostItsFrameHeader(t *testing.T) {
	for _, intactCount := range []int{0, 1} {
		directory := t.TempDir()
		log := openLog(t, vfs.Default, directory, 0)
		for range intactCount {
			appendEntry(log, blockBytes-100)
			require.NoError(t, writeLog(log))
		}
		torn := appendRandomEntry(log, blockBytes-100)
		require.NoError(t, writeLog(log))
		path, _, _ := log.DescribeSegment(torn.Address)
		require.NoError(t, log.Close())
		content := readFile(t, path)
		offset := bytes.Index(content, torn.Payload[100:200])
		clear(content[offset-offset%blockBytes : offset])
		writeFile(t, path, content)

		log = openLog(t, vfs.Default, directory, 0)
		require.NoError(t, rewriteSegment(log, torn.Address, Rewrite{Edit: func(Entry) ([]byte, bool) { return nil, true }, IsComplete: func() bool { return true }}))
		path, _, _ = log.DescribeSegment(torn.Address)
		require.False(t, bytes.Contains(readFile(t, path), torn.Payload[100:200]))
		require.NoError(t, log.Close())
	}
}
