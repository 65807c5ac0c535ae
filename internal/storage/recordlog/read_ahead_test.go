package recordlog

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestReadAheadReturnsTheSameEntriesWithFewerReads(t *testing.T) {
	readCount := 0
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount++
		}
		return nil
	}))
	log := openLog(t, disk, "/", 0)
	var entries []Entry
	var garbage Entry
	for index := range 600 {
		if entries = append(entries, appendEntry(log, 100+index%7)); index == 50 {
			garbage = appendGarbage(log, 2*blockBytes)
		}
	}
	require.NoError(t, writeLog(log))
	compactLog(t, log, entries[300].Address)
	log = openLog(t, disk, "/", 0)
	countReads := func(bufferBytes int) int {
		reader, before := log.NewSnapshot(), readCount
		defer reader.StartReadAhead(make([]byte, bufferBytes))()
		var payloads [][]byte
		for _, entry := range entries {
			payload, err := reader.ReadEntry(entry.Address, len(entry.Payload))
			require.NoError(t, err)
			payloads = append(payloads, payload)
		}
		for index, entry := range entries {
			require.True(t, bytes.Equal(entry.Payload, payloads[index]), "buffer of %d bytes, entry %d", bufferBytes, index)
		}
		_, err := reader.ReadEntry(garbage.Address, len(garbage.Payload))
		require.ErrorIs(t, err, ErrDamaged)
		return readCount - before
	}
	require.GreaterOrEqual(t, countReads(0), len(entries))
	require.Less(t, countReads(maxExtentBytes+blockBytes), len(entries))
	require.Less(t, countReads(2*maxExtentBytes), len(entries)/10)
}
