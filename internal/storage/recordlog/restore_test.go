package recordlog

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestDeletedSegmentIsRestoredOnRealDisk(t *testing.T) {
	directory := t.TempDir()
	log := openLargeLog(t, vfs.Default, directory)
	var entries []Entry
	for range 3 {
		entries = append(entries, appendRandomEntry(log, 5000))
		require.NoError(t, writeLog(log))
		require.NoError(t, vfs.Default.Remove(log.segments.getPath(log.activeSegment, framedSuffix)))
	}
	entries = append(entries, appendEntry(log, 100))
	require.NoError(t, writeLog(log))
	require.Zero(t, countDamagedOnDevice(t, log, entries))
	require.NoError(t, log.Close())
	log = openLargeLog(t, vfs.Default, directory)
	requireContinuousReplay(t, log, entries)
	require.NoError(t, log.Close())
}

func TestInterruptedRestoreIsRepeated(t *testing.T) {
	for failingIndex := range 3 {
		disk, remainingCount := vfs.NewCrashableMem(), -1
		log := openLog(t, failNthOperation(disk, &remainingCount, syscall.EMFILE, func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpOpenDir || operation.Kind == errorfs.OpOpen
		}), "/", 0)
		entries := []Entry{appendEntry(log, 100)}
		require.NoError(t, writeLog(log))
		require.NoError(t, disk.Remove(log.segments.getPath(log.activeSegment, framedSuffix)))
		entries, remainingCount = append(entries, appendEntry(log, 200)), failingIndex+1
		require.ErrorIs(t, writeLog(log), syscall.EMFILE)
		require.NoError(t, writeLog(log))
		requireContinuousReplay(t, openLog(t, disk.CrashClone(vfs.CrashCloneCfg{}), "/", 0), entries)
	}
}
