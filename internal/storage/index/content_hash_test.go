package index

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestIntactBytesOfAnotherAppendAreDamage(t *testing.T) {
	f := newFixture(t, newSmallConfig(vfs.NewMem(), "/index"))
	for !bytes.Contains(f.log, []byte("key:9")) {
		f.appendRecord(0, dcb.Event{Type: "A", Tags: localTags[:1], Data: []byte("appended")})
	}
	var otherLog []byte
	for _, record := range f.records {
		otherLog = append(otherLog, protocol.EncodeRecord(record.key, []dcb.Event{{Type: "A", Tags: localTags[:1], Data: []byte("replaced")}})...)
	}
	require.Len(t, otherLog, len(f.log))
	readOther := func(address uint64, buffer []byte) error { copy(buffer, otherLog[address:]); return nil }
	for range 2 {
		for _, lookup := range []protocol.Lookup{
			{Kind: protocol.LookupForward, Item: protocol.Item{Tags: []protocol.Fingerprint{testHasher.HashTag(localTags[0])}}},
			{Kind: protocol.LookupBackward},
			{Kind: protocol.LookupRecords},
			{Kind: protocol.LookupBackward, Summarizes: true},
		} {
			_, err := f.index.ExecuteLookup(&lookup, f.head, readOther)
			require.ErrorContains(t, err, "log is damaged", "%+v", lookup)
		}
		require.NoError(t, runJobs(f.index, true))
	}
}

func TestRunsRecordTheirHighestAddressThroughMerges(t *testing.T) {
	f := newFixture(t, newSmallConfig(vfs.NewMem(), "/index"))
	record := protocol.EncodeRecord("key", []dcb.Event{{Type: "A", Tags: localTags[:1]}})
	// A fetched record has a higher address than its successors.
	const highestAddress, flushCount = 1 << 50, 12
	for position := uint64(1); position <= flushCount; position++ {
		require.NoError(t, f.index.ApplyRecord(position, 0, highestAddress/position, record))
		require.NoError(t, runJobs(f.index, true))
	}
	require.Less(t, f.index.GetStatistics().RunCount, flushCount)
	require.NoError(t, f.openIndex())
	require.EqualValues(t, highestAddress+len(record), f.index.GetFlushedLogEnd())
}
