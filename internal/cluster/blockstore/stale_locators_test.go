package blockstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// Two chains list one append: that of its home with the event, and that of its key without.
func TestRefreshedLocatorComesFromTheRowThatHasTheItem(t *testing.T) {
	for keyPartition := range 2 {
		clusterMap := &protocol.ClusterMap{Hasher: protocol.Hasher{PartitionCount: 2}, Partitions: make([]protocol.Partition, 2)}
		importer, err := NewImporter(Config{FS: vfs.NewMem()}, "/store", clusterMap, "a", protocol.HistoryPoint{}, protocol.LeaderSpan{})
		require.NoError(t, err)
		for partition := range 2 {
			var builder format.Builder
			partitions := protocol.PartitionSet{1 << partition}
			if builder.Reset(1, partitions); partition == keyPartition {
				builder.AddRow(format.RowHeader{Sequence: 1, HasKey: true}, []byte("header of the key"))
			} else {
				builder.AddRow(format.RowHeader{Sequence: 1, EventCount: 1, Home: uint16(partition)}, []byte("header of the home"))
				builder.AddEvent(format.Fingerprint{Low: 1}, 0, nil, []byte("payload"))
			}
			commit := protocol.Commit{Attempt: protocol.AttemptID{Lease: 1, Sequence: 1}, Position: 1}
			require.NoError(t, importer.AddRange(partitions, 0, 1, []format.Block{builder.Finish()}, []protocol.Commit{commit}))
		}
		require.NoError(t, importer.WriteLog())
		items, sections := itemReader{log: importer.log.NewSnapshot()}, importer.directory.listSections(protocol.PartitionSet{0b11}, 0, 1)
		for areKeys, expected := range map[bool]string{false: "payload", true: "header of the key"} {
			matches := []entryindex.Match{{Position: 1}}
			require.NoError(t, refreshLocators(items.log, sections, matches, areKeys, func(uint64, format.Fingerprint) {}))
			item, err := items.readItem(locator(matches[0].Locator))
			require.NoError(t, err)
			require.Equal(t, expected, string(item.Data))
		}
		require.NoError(t, importer.Close())
	}
}
