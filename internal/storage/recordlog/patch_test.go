package recordlog

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPatchOfMissingSegmentOverlaysNoNewOne(t *testing.T) {
	disk := vfs.NewMem()
	log := openLog(t, disk, "/", 0)
	lost := appendEntry(log, 100)
	require.NoError(t, writeLog(log))
	requireRepaired(t, log, lost)
	require.NoError(t, disk.Remove(log.segments.getPath(lost.Address, framedSuffix)))

	log = openLog(t, disk, "/", 0)
	added := appendRandomEntry(log, 100)
	require.NoError(t, writeLog(log))
	require.Equal(t, []Entry{added}, replayLog(t, openLog(t, disk, "/", 0), 0))
}

func TestEntryOfMissingSegmentIsNotPatchedIntoThePreviousOne(t *testing.T) {
	disk := vfs.NewMem()
	log := openLog(t, disk, "/", 0)
	intact := appendEntry(log, 100)
	require.NoError(t, writeLog(log))

	log = openLog(t, disk, "/", 0)
	_, err := log.Repair(Entry{Address: intact.Address + 1<<32, Kind: 1, Payload: make([]byte, 100)})
	require.ErrorIs(t, err, ErrDamaged)
	requireReadable(t, log, []Entry{intact})
}

func TestPatchWithTruncatedOffsetIsIgnored(t *testing.T) {
	disk := vfs.NewMem()
	log := openLog(t, disk, "/", 0)
	intact := appendEntry(log, 100)
	require.NoError(t, writeLog(log))
	encoded := log.codec.appendEntry(binary.LittleEndian.AppendUint32(nil, 0), intact.Address+1<<32, 1, nil, make([]byte, 100))
	require.NoError(t, WriteCheckpoint(disk, log.segments.getPath(intact.Address, patchSuffix), encoded))
	requireReadable(t, openLog(t, disk, "/", 0), []Entry{intact})
}

func TestPatchesOfOneSegmentAreBoundedByBytes(t *testing.T) {
	log, err := Open(Config{FS: vfs.NewMem(), Directory: "/", SegmentBytes: 64 << 20}, 0)
	require.NoError(t, err)
	entries := []Entry{appendEntry(log, 9<<20), appendEntry(log, 9<<20)}
	require.NoError(t, writeLog(log))
	requireRepaired(t, log, entries[0])
	_, err = log.Repair(entries[1])
	require.ErrorIs(t, err, ErrDamaged)
}

func TestBatchCombinesTheReadsBetweenPatches(t *testing.T) {
	log := openLog(t, vfs.NewMem(), "/", 0)
	var pending []diskRead
	for index := range 5 {
		entry := appendEntry(log, 100)
		pending = append(pending, diskRead{address: entry.Address, read: &BatchedRead{Buffer: make([]byte, HeaderBytes+100)}})
		require.NoError(t, writeLog(log))
		if index == 2 {
			requireRepaired(t, log, entry)
		}
	}
	count, isRead := log.readExtent(pending)
	require.True(t, isRead)
	require.Equal(t, 2, count)
	_, isRead = log.readExtent(pending[2:])
	require.False(t, isRead)
}
