package recordlog

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

func mountNewDisk(seed uint64) (*disk.Disk, *disk.Mount) {
	device := disk.New(rand.New(rand.NewPCG(seed, 0)))
	return device, device.Mount(func(bool) {})
}

func TestRestartAfterFailedWritebackReplaysOnlyDurableEntries(t *testing.T) {
	for _, space := range []disk.Space{disk.SpaceSufficient, disk.SpaceExhausted, disk.SpaceOverQuota} {
		for seed := range uint64(20) {
			device, mount := mountNewDisk(seed)
			log := openLog(t, mount, "/", 0)
			synced := appendEntry(log, 100)
			require.NoError(t, writeLog(log))
			appendRandomEntry(log, 3000)
			mount.FailsNextSync = true
			require.ErrorIs(t, writeLog(log), durablefs.ErrSyncFailed)

			device.Space = space
			replayed := replayLog(t, openLog(t, mount, "/", 0), 0)
			require.Contains(t, replayed, synced)
			device.LosePower()
			require.Equal(t, replayed, replayLog(t, openLog(t, mount, "/", 0), 0))
		}
	}
}

// countDamagedOnDevice counts the entries that a disk reader finds damaged.
func countDamagedOnDevice(t *testing.T, log *Log, entries []Entry) (count int) {
	reader := log.NewDiskReader()
	defer reader.Close()
	for _, entry := range entries {
		if _, err := reader.ReadEntry(entry.Address, len(entry.Payload)); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			count++
		}
	}
	return count
}

func TestDiskReaderFindsWhatARebootWouldFindDamaged(t *testing.T) {
	for name, writeEntries := range map[string]func(*testing.T, *Log) []Entry{"framed": writeUncompactedEntries, "compacted": writeFixtureEntries} {
		damagedCount := 0
		for seed := range uint64(100) {
			device, mount := mountNewDisk(seed)
			log := openLog(t, mount, "/", 0)
			entries := writeEntries(t, log)
			requireReadable(t, log, entries)
			device.FlipBit("/")
			foundCount := countDamagedOnDevice(t, log, entries)
			// The reader has evicted nothing.
			requireReadable(t, log, entries)

			device.LosePower()
			require.Equal(t, countDamagedOnDevice(t, openLog(t, mount, "/", 0), entries), foundCount, "%s, seed %d", name, seed)
			damagedCount += foundCount
		}
		require.Positive(t, damagedCount, name)
	}
}

func TestDiskReaderFindsADamagedPatch(t *testing.T) {
	device, mount := mountNewDisk(1)
	log := openLog(t, mount, "/", 0)
	entries := []Entry{appendRandomEntry(log, 3000)}
	require.NoError(t, writeLog(log))
	for _, suffix := range []string{framedSuffix, patchSuffix} {
		require.NotEmpty(t, device.FlipBit(log.segments.getPath(log.activeSegment, suffix)))
		require.Equal(t, 1, countDamagedOnDevice(t, log, entries), suffix)
		writePatch(t, log, entries[0])
		require.Zero(t, countDamagedOnDevice(t, log, entries), suffix)
	}
}

// failNthOperation fails the file operation at which *remainingCount reaches 0.
func failNthOperation(fs vfs.FS, remainingCount *int, err error, isSelected func(errorfs.Op) bool) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isSelected(operation) {
			if *remainingCount--; *remainingCount == 0 {
				return err
			}
		}
		return nil
	}))
}

func TestFailedReadIsNotDamageAndLosesNoPatch(t *testing.T) {
	isRead := func(operation errorfs.Op) bool { return operation.Kind.ReadOrWrite() == errorfs.OpIsRead }
	for _, injected := range []error{syscall.EMFILE, syscall.ENOMEM, syscall.EACCES, syscall.EIO} {
		for failingNumber, remainingCount := 1, 0; remainingCount <= 0; failingNumber++ {
			remainingCount = 0
			log := openLog(t, failNthOperation(vfs.NewMem(), &remainingCount, injected, isRead), "/", 0)
			entries := writeFixtureEntries(t, log)
			writePatch(t, log, entries[0])

			remainingCount = failingNumber
			_, readError := log.ReadEntry(entries[2].Address, len(entries[2].Payload))
			require.NotErrorIs(t, readError, ErrDamaged)
			unusedCount := remainingCount
			remainingCount = 0
			reader, err := log.segments.acquireSegment(entries[0].Address)
			require.NoError(t, err)
			require.Equal(t, entries[0].Address-reader.base, reader.patches[0].offset)
			remainingCount = unusedCount
		}
	}
}

func TestWriteIsRepeatedAfterItRanOutOfFileDescriptors(t *testing.T) {
	isOpen := func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpOpenDir
	}
	for failingNumber := 1; failingNumber <= 4; failingNumber++ {
		fs, remainingCount := vfs.NewCrashableMem(), 0
		log := openLog(t, failNthOperation(fs, &remainingCount, syscall.EMFILE, isOpen), "/", 0)
		entries := []Entry{appendEntry(log, 3*blockBytes), appendEntry(log, 3*blockBytes)}
		remainingCount = failingNumber
		require.True(t, durablefs.IsOutOfResources(writeLog(log)))
		require.NoError(t, writeLog(log))
		require.Equal(t, entries, replayLog(t, openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}), "/", 0), 0))
	}
}
