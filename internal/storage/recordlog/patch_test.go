package recordlog

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// writePatch adds entry to the patch file of its segment, as a repair of data formats 2 to 5 did.
func writePatch(t require.TestingT, log *Log, entry Entry) {
	base := log.FindSegment(entry.Address).Start
	path := log.segments.getPath(base, patchSuffix)
	encoded, _ := ReadCheckpoint(log.segments.fs, path) // The file may be absent.
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(entry.Address-base))
	require.NoError(t, WriteCheckpoint(log.segments.fs, path, log.codec.appendEntry(encoded, entry.Address, entry.Kind, nil, entry.Payload)))
	log.ForgetSegment(entry.Address)
}

func TestPatchOfMissingSegmentOverlaysNoNewOne(t *testing.T) {
	disk := vfs.NewMem()
	log := openLog(t, disk, "/", 0)
	lost := appendEntry(log, 100)
	require.NoError(t, writeLog(log))
	writePatch(t, log, lost)
	require.NoError(t, disk.Remove(log.segments.getPath(lost.Address, framedSuffix)))

	log = openLog(t, disk, "/", 0)
	added := appendRandomEntry(log, 100)
	require.NoError(t, writeLog(log))
	require.Equal(t, []Entry{added}, replayLog(t, openLog(t, disk, "/", 0), 0))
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
