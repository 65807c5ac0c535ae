package backup

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// newStoredAppend returns an append of one event, whose timestamp grows with position.
func newStoredAppend(position uint64, key, eventType string) *storedAppend {
	return &storedAppend{
		IdempotencyKey: key, Events: []*tagstorev1.Event{{Type: eventType}}, Position: position, TimestampUnixMicros: 1_700_000_000_000_000 + int64(position),
	}
}

// writeBackupOf returns a backup directory that holds appends, which no current store would accept from clients.
func writeBackupOf(t *testing.T, appends []*storedAppend) string {
	d := &directory{path: t.TempDir(), FormatVersion: formatVersion, origin: origin{ClusterID: "source"}, Position: transfer.CountEvents(appends)}
	writer, err := d.createSegment(segment{})
	require.NoError(t, err)
	require.NoError(t, writer.writeAppends(appends))
	require.NoError(t, writer.finishFile())
	d.Segments = []segment{writer.segment}
	require.NoError(t, d.writeManifest())
	return d.path
}

func requireStoredAppends(t *testing.T, store *Store, expected []*storedAppend) {
	t.Helper()
	head, err := store.Client.Head(t.Context())
	require.NoError(t, err)
	require.Equal(t, transfer.CountEvents(expected), head)
	require.NoError(t, store.readAppends(t.Context(), 0, head, func(page []*storedAppend) error {
		for _, actual := range page {
			if !proto.Equal(actual, expected[0]) {
				return fmt.Errorf("the store has %v; expected %v", actual, expected[0])
			}
			expected = expected[1:]
		}
		return nil
	}))
}

// The third release committed a key again if a resend had a higher key_created_after.
func TestRepeatedKeysAreRestored(t *testing.T) {
	appends := []*storedAppend{
		newStoredAppend(1, "repeated", "Sold"), newStoredAppend(2, "repeated", "Sold"), newStoredAppend(3, "other", "Sold"),
		newStoredAppend(4, "repeated", "Refunded"), newStoredAppend(5, "last", "Sold"),
	}
	path := writeBackupOf(t, appends)
	t.Run("KeyInTheConflictWindow", func(t *testing.T) {
		target := startStore(t)
		_, err := target.RestoreBackup(t.Context(), path, RestoreOptions{})
		require.NoError(t, err)
		requireStoredAppends(t, target, appends)
		result, err := target.Client.Append(t.Context(), appends[2].ToDCB())
		require.NoError(t, err)
		require.Equal(t, dcb.AppendResult{FirstPosition: 3, LastPosition: 3, Duplicate: true}, result)
		_, err = target.Client.Append(t.Context(), newStoredAppend(6, "repeated", "Other").ToDCB())
		require.Equal(t, dcb.CodeIdempotencyKeyReused, dcb.GetCode(err))
	})
	t.Run("KeyOnlyInTheIndex", func(t *testing.T) {
		target := startRestartableNode(t)
		_, err := target.RestoreBackup(t.Context(), path, RestoreOptions{Through: 1})
		require.NoError(t, err)
		require.NoError(t, target.running.Stop())
		target.startNode()
		_, err = target.RestoreBackup(t.Context(), path, RestoreOptions{})
		require.NoError(t, err)
		requireStoredAppends(t, target.Store, appends)
	})
	t.Run("Export", func(t *testing.T) {
		source, target, continued := startStore(t), startStore(t), startStore(t)
		restoreTestBackup(t, source, path, RestoreOptions{})
		requireImport(t, target, exportText(t, source, 0), ImportOptions{KeepsPositions: true}, Summary{EventCount: 5, Position: 5})
		requireStoredAppends(t, target, appends)
		ofThirdRelease := regexp.MustCompile(`"export":{.*?},`).ReplaceAllString(exportText(t, source, 0), "")
		requireImport(t, startStore(t), ofThirdRelease, ImportOptions{KeepsPositions: true, ExpectedEventCount: 5}, Summary{EventCount: 5, Position: 5})
		restoreTestBackup(t, continued, path, RestoreOptions{Through: 1})
		later := exportText(t, source, 1)
		requireRefusedImport(t, continued, later, keepPositions, `line 3: the store has idempotencyKey "repeated" at position 1`)
		equalRepetition, _, _ := strings.Cut(later, "\n")
		requireImport(t, continued, equalRepetition, keepPositions, Summary{EventCount: 1, Position: 2})
	})
}

func TestResendOfARestoredAppendIsADuplicate(t *testing.T) {
	target, appends := startRestartableNode(t), []*storedAppend{newStoredAppend(1, "a", "Sold"), newStoredAppend(2, "b", "Sold")}
	writeAll := func() Summary {
		summary, err := target.writeAppends(t.Context(), writeFence{}, 2, func(emit func(*storedAppend) error) error {
			return errors.Join(emit(appends[0]), emit(appends[1]))
		})
		require.NoError(t, err)
		return summary
	}
	require.Equal(t, Summary{EventCount: 2}, writeAll())
	require.Equal(t, Summary{SkippedCount: 2}, writeAll())
	require.NoError(t, target.running.Stop())
	target.startNode()
	require.Equal(t, Summary{SkippedCount: 2}, writeAll())
}

// An import of the fourth release could mix the timestamps of two files.
func TestDecreasingTimestampsAreRestored(t *testing.T) {
	var appends []*storedAppend
	for index, offset := range []int64{5e9, 0, 7e9, 1, -3e9} {
		stored := newStoredAppend(uint64(index+1), fmt.Sprint("key-", index), "Sold")
		stored.TimestampUnixMicros += offset
		appends = append(appends, stored)
	}
	target := startRestartableNode(t)
	_, err := target.RestoreBackup(t.Context(), writeBackupOf(t, appends), RestoreOptions{})
	require.NoError(t, err)
	requireStoredAppends(t, target.Store, appends)
	require.NoError(t, target.running.Stop())
	target.startNode()
	requireStoredAppends(t, target.Store, appends)
}
