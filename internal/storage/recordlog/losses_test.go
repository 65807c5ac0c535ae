package recordlog

import (
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func requireSuspect(t *testing.T, log *Log, entry Entry) {
	require.Len(t, listIncompleteSegments(t, log), 1)
	require.True(t, log.segments.isInSuspectSegment(entry.Address))
}

func TestTruncationOfTheActiveSegmentIsFoundAfterTheNextWrite(t *testing.T) {
	// The longer payload starts another segment, so the next write is the footer.
	for _, payloadLength := range []int{100, 1 << 20} {
		for _, lostBytes := range []int64{1, blockBytes, 1 << 20} {
			t.Run(fmt.Sprint(payloadLength, " ", lostBytes), func(t *testing.T) {
				truncatedBytes := int64(-1)
				log := openLargeLog(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) (err error) {
					if operation.Kind == errorfs.OpFileWriteAt && truncatedBytes >= 0 {
						err, truncatedBytes = os.Truncate(operation.Path, truncatedBytes), -1
					}
					return err
				})), t.TempDir())
				entry := appendRandomEntry(log, 5000)
				require.NoError(t, writeLog(log))
				truncatedBytes = max(log.writer.nonzeroEnd-lostBytes, 0)
				appendEntry(log, payloadLength)
				require.NoError(t, writeLog(log))
				require.Equal(t, 1, countDamagedOnDevice(t, log, []Entry{entry}))
				requireSuspect(t, log, entry)
				require.NoError(t, log.Close())
			})
		}
	}
}

func TestClearLossesKeepsALossAfterTheListing(t *testing.T) {
	log := openLargeLog(t, vfs.Default, t.TempDir())
	truncateAndWrite := func() Entry {
		entry := appendEntry(log, 100)
		require.NoError(t, writeLog(log))
		require.NoError(t, os.Truncate(log.segments.getPath(log.activeSegment, framedSuffix), 0))
		appendEntry(log, 100)
		require.NoError(t, writeLog(log))
		return entry
	}
	truncateAndWrite()
	checked := listIncompleteSegments(t, log)
	entry := truncateAndWrite()
	log.ClearLosses(checked)
	requireSuspect(t, log, entry)

	checked = listIncompleteSegments(t, log)
	appendEntry(log, 100)
	require.NoError(t, writeLog(log))
	require.Equal(t, checked, listIncompleteSegments(t, log))
	log.ClearLosses(checked)
	require.Empty(t, listIncompleteSegments(t, log))
	require.NoError(t, log.Close())
}
