package raftlog

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestSnapshotWithoutSpaceDelaysNoEntry(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, snapshotFileName+temporarySuffix) {
			return syscall.ENOSPC
		}
		return nil
	})))
	log.saveEntries(1, 1, 1)
	log.completeWrite()
	log.StartCompaction(EntryID{Term: 1, Index: 2}, 2, func() []byte { return []byte("state") })
	log.env.CompleteTasks()
	require.Equal(t, 1, log.env.Probes["sequencer_disk_full"])

	log.saveEntries(3, 2)
	log.completeWrite()
	require.NoError(t, log.env.Failure)
	require.Equal(t, []uint64{1, 1, 2}, openLog(t, fs.CrashClone(vfs.CrashCloneCfg{})).listTerms())
}

// The directory of an earlier release has no peers file, and the disk has no space except the log's reserve.
func TestPeersFileIsCreatedInTheReserveOfTheLog(t *testing.T) {
	fs, isFull := vfs.NewCrashableMem(), true
	earlier := openLog(t, fs)
	earlier.saveEntries(1, 1)
	earlier.completeWrite()
	reservePath := fs.PathJoin(earlier.directory.path, logFileName+alternateSuffix)
	log := openLog(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path == reservePath {
			isFull = operation.Kind != errorfs.OpRemove
		}
		if isFull && operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	})))
	_, _, err := log.LoadPeers()
	require.NoError(t, err)
	info, err := fs.Stat(fs.PathJoin(log.directory.path, peersFileName))
	require.NoError(t, err)
	require.EqualValues(t, peersSlotCount*peersSlotBytes, info.Size())
	_, err = fs.Stat(reservePath)
	require.NoError(t, err)
}
