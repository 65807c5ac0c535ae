package recordlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestWritesUsePageCacheOnlyWhileRecentSegmentsAreRead(t *testing.T) {
	log := openLog(t, vfs.Default, t.TempDir(), 0)
	entry := appendEntry(log, 100)
	appendEntry(log, 5*blockBytes)
	require.NoError(t, writeLog(log))
	readOften := func(reader *Reader) {
		for range minBufferedReadCount {
			_, err := reader.ReadEntry(entry.Address, len(entry.Payload))
			require.NoError(t, err)
		}
	}
	readOften(log.NewSnapshot())
	require.True(t, log.segments.chooseDirectWrites(), "the page cache would not hold that segment")
	log.segments.recentSegmentCount = len(log.segments.list)
	readOften(log.NewDiskReader())
	require.True(t, log.segments.chooseDirectWrites())
	readOften(log.NewSnapshot())
	require.False(t, log.segments.chooseDirectWrites())
	require.True(t, log.segments.chooseDirectWrites())
	require.NoError(t, log.Close())
}
