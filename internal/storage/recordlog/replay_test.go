package recordlog

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func openLargeLog(t *testing.T, fs vfs.FS, directory string) *Log {
	log, err := Open(Config{FS: fs, Directory: directory, Salt: 5, SegmentBytes: 1 << 20}, 0)
	require.NoError(t, err)
	return log
}

// writeMisleadingPadding ends a write with paddingBytes. Together with the start of
// the next entry, they form a header whose length leads to a later, valid entry.
func writeMisleadingPadding(t *testing.T, log *Log, paddingBytes int) []Entry {
	const fillerBytes, fillerCount = 11, 6000
	firstPayloadBytes := 256
	if paddingBytes == checksumBytes {
		// The low byte of this length is the false header's kind, which must not be 0.
		firstPayloadBytes++
	}
	entries := []Entry{appendEntry(log, blockBytes-HeaderBytes-paddingBytes)}
	require.NoError(t, writeLog(log))
	payload, encoded := make([]byte, firstPayloadBytes), make([]byte, paddingBytes)
	for nonce := uint64(0); ; nonce++ {
		binary.LittleEndian.PutUint64(payload, nonce)
		encoded = log.codec.appendEntry(encoded[:paddingBytes], log.GetEnd(), 1, nil, payload)
		fillerOffset := HeaderBytes + int(binary.LittleEndian.Uint32(encoded[checksumBytes:])) - len(encoded)
		if encoded[kindOffset] != 0 && fillerOffset > 0 && fillerOffset < fillerBytes*fillerCount && fillerOffset%fillerBytes == 0 {
			break
		}
	}
	entries = append(entries, Entry{Address: log.Append(1, nil, payload), Kind: 1, Payload: payload})
	for range fillerCount {
		entries = append(entries, appendEntry(log, fillerBytes-HeaderBytes))
	}
	require.NoError(t, writeLog(log))
	return entries
}

// requireContinuousReplay checks that log replays exactly expected, and reports no gap.
func requireContinuousReplay(t *testing.T, log *Log, expected []Entry) {
	t.Helper()
	replayed := replayLog(t, log, 0)
	require.Equal(t, len(expected), len(replayed), "entry count")
	require.Equal(t, expected, replayed)
	require.Empty(t, log.ListReplayGaps())
}

func TestShortPaddingIsNotReadAsHeader(t *testing.T) {
	// The false length of other padding sizes is 0, or exceeds this segment.
	for paddingBytes := 3; paddingBytes <= 6; paddingBytes++ {
		t.Run(fmt.Sprint("paddingBytes=", paddingBytes), func(t *testing.T) {
			disk := vfs.NewMem()
			entries := writeMisleadingPadding(t, openLargeLog(t, disk, "/"), paddingBytes)
			requireContinuousReplay(t, openLargeLog(t, disk, "/"), entries)
		})
	}
}

// The file in testdata is what writeMisleadingPadding left in release 76334a0. It must never change.
func TestShortPaddingOfDataFormat4IsReplayed(t *testing.T) {
	entries := writeMisleadingPadding(t, openLargeLog(t, vfs.NewMem(), "/"), 6)
	log := openFixtureLog(t, "short-padding")
	requireContinuousReplay(t, log, entries)
	require.NoError(t, log.Close())
}

func TestWritesThatEndAroundBlockBoundariesAreReplayed(t *testing.T) {
	for seed := range uint64(4) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
		var entries []Entry
		for range 3 {
			log := openLargeLog(t, disk, "/")
			requireContinuousReplay(t, log, entries)
			for _, index := range random.Perm(8 * HeaderBytes) {
				// Each entry ends within two headers of a block boundary.
				for _, excessBytes := range []int{random.IntN(4*HeaderBytes) - 2*HeaderBytes, index/2 - 2*HeaderBytes} {
					end := alignToBlock(log.GetEnd()+4*HeaderBytes) + uint64(random.IntN(2)*blockBytes+excessBytes)
					appendAny := []func(*Log, int) Entry{appendEntry, appendRandomEntry}[random.IntN(2)]
					entries = append(entries, appendAny(log, int(end-log.GetEnd())-HeaderBytes))
				}
				require.NoError(t, writeLog(log))
			}
		}
		requireContinuousReplay(t, openLargeLog(t, disk, "/"), entries)
	}
}

func TestDamagedLengthSkipsNoLaterWriteAndIsReported(t *testing.T) {
	disk := vfs.NewMem()
	log := openLargeLog(t, disk, "/")
	var entries []Entry
	for range 4 {
		entries = append(entries, appendRandomEntry(log, blockBytes-HeaderBytes))
		require.NoError(t, writeLog(log))
	}
	file, err := disk.OpenReadWrite(log.segments.getPath(entries[0].Address, framedSuffix), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	// The first entry now seems to end where the last one starts.
	_, err = file.WriteAt(binary.LittleEndian.AppendUint32(nil, 3*blockBytes-HeaderBytes), frameHeaderBytes+checksumBytes)
	require.NoError(t, err)

	log = openLargeLog(t, disk, "/")
	require.Equal(t, entries[1:], replayLog(t, log, 0))
	require.Equal(t, []Gap{{Start: entries[0].Address, End: entries[1].Address}}, log.ListReplayGaps())
}
