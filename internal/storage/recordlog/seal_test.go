package recordlog

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// adviceIgnoringFS has no space for a new file, and ignores POSIX_FADV_DONTNEED.
type adviceIgnoringFS struct{ vfs.FS }

type adviceIgnoringFile struct{ vfs.File }

func (adviceIgnoringFS) Create(string, vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, syscall.ENOSPC
}

func (fs adviceIgnoringFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return adviceIgnoringFile{file}, err
}

func TestRestartOnFullDiskDoesNotRelyOnEviction(t *testing.T) {
	// With sufficient space, only an overwrite succeeds. Otherwise no write does.
	for _, space := range []disk.Space{disk.SpaceSufficient, disk.SpaceExhausted} {
		t.Run(fmt.Sprint("space ", space), func(t *testing.T) {
			refusalCount := 0
			for seed := range uint64(20) {
				device, mount := mountNewDisk(seed)
				log := openLogWithFailedSync(t, mount)

				device.Space = space
				config := log.config
				config.FS = adviceIgnoringFS{mount}
				log, err := Open(config, 0)
				if err != nil {
					require.ErrorContains(t, err, "never written")
					refusalCount++
					continue
				}
				replayed := replayLog(t, log, 0)
				device.LosePower()
				require.Equal(t, replayed, replayLog(t, openLog(t, mount, "/", 0), 0), "seed %d", seed)
			}
			require.Equal(t, space == disk.SpaceExhausted, refusalCount > 0)
		})
	}
}

// readMeasuringFS records the length of the largest read.
type readMeasuringFS struct {
	vfs.FS
	maxLength *int
}

type readMeasuringFile struct {
	vfs.File
	maxLength *int
}

func (fs readMeasuringFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	return readMeasuringFile{file, fs.maxLength}, err
}

func (fs readMeasuringFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return readMeasuringFile{file, fs.maxLength}, err
}

func (f readMeasuringFile) ReadAt(buffer []byte, offset int64) (int, error) {
	*f.maxLength = max(*f.maxLength, len(buffer))
	return f.File.ReadAt(buffer, offset)
}

func TestRecoveryHoldsNoWholeSegmentInMemory(t *testing.T) {
	var maxReadLength int
	config := Config{FS: vfs.Default, Directory: t.TempDir(), SegmentBytes: 64 << 20}
	log, err := Open(config, 0)
	require.NoError(t, err)
	var entries []Entry
	for _, payloadLength := range []int{3 << 20, 3 << 20, maxChunkBytes + 1, 100, 3 << 20, 3 << 20} {
		entries = append(entries, appendRandomEntry(log, payloadLength))
	}
	require.NoError(t, writeLog(log))
	require.NoError(t, log.Close())

	config.FS = readMeasuringFS{vfs.Default, &maxReadLength}
	log, err = Open(config, 0)
	require.NoError(t, err)
	require.NoError(t, log.Replay(0, func(entry Entry) {
		require.Equal(t, entries[0], entry)
		require.LessOrEqual(t, log.tailBytes, maxChunkBytes+blockBytes)
		entries = entries[1:]
	}))
	require.Empty(t, entries)
	require.Empty(t, log.ListReplayGaps())
	require.LessOrEqual(t, maxReadLength, maxUnsyncedFileBytes)
	require.NoError(t, log.Close())
}

// openLogWithFailedSync returns a log with one durable entry, and another whose sync has failed.
func openLogWithFailedSync(t *testing.T, mount *disk.Mount) *Log {
	log := openLog(t, mount, "/", 0)
	appendEntry(log, 100)
	require.NoError(t, writeLog(log))
	appendRandomEntry(log, 3000)
	mount.FailsNextSync = true
	require.ErrorIs(t, writeLog(log), durablefs.ErrSyncFailed)
	return log
}
