package index

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestRecordParsedByAnotherPartitionGivesTheSameIndex(t *testing.T) {
	f, cache := newMemoryFixture(t), new(ParseCache)
	require.NoError(t, f.appendRandomRecords(newRandom(), 100))
	f.index.Close()
	f.index = newFixture(t, newSmallConfig(vfs.NewMem(), "empty")).index
	config := newSmallConfig(vfs.NewMem(), "other")
	config.Partition = 1
	other := newFixture(t, config).index
	failRead := func() (protocol.Record, error) { return nil, io.ErrUnexpectedEOF }
	for _, record := range f.records {
		require.ErrorIs(t, other.ApplyShared(cache, record.RecordLocation, failRead), io.ErrUnexpectedEOF)
		require.NoError(t, other.ApplyShared(cache, record.RecordLocation, func() (protocol.Record, error) {
			return f.log[record.Address:][:record.Length], nil
		}))
		require.NoError(t, f.index.ApplyShared(cache, record.RecordLocation, failRead))
	}
	require.NoError(t, f.checkAll())
}
