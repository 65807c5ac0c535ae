package protocol

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func summarizeRecord(t *testing.T, record Record) *RecordSummary {
	t.Helper()
	summary, err := record.Summarize(Hasher{})
	require.NoError(t, err)
	return summary
}

// The record and its digest were produced by the encoder without receipts. Indexes on disk hold such digests.
func TestRecordWithoutExtensionKeepsItsEncodingAndDigest(t *testing.T) {
	events := []dcb.Event{{Type: "T", Tags: []string{"a"}, Data: []byte("1"), Metadata: map[string]string{"trace": "x"}}}
	require.Equal(t, "036b657901140f56923701540101610201057472616365017831", hex.EncodeToString(EncodeRecord("key", events)))
	for _, receipt := range []dcb.Receipt{{}, {CommandHash: 7}, {Result: []byte("bought"), CommandHash: 1 << 63}} {
		record := EncodeRecordWithReceipt("key", events, receipt)
		reader, err := record.Open()
		require.NoError(t, err)
		require.Equal(t, uint64(0x16abdb7b0c92e2f1), reader.ComputeDigest(Hasher{}))
		require.Equal(t, receipt, summarizeRecord(t, record).Receipt)
	}
}

func TestContentDigestIgnoresOnlyMetadata(t *testing.T) {
	computeDigest := func(events ...dcb.Event) uint64 { return summarizeRecord(t, EncodeRecord("key", events)).ContentDigest }
	original := dcb.Event{Type: "T", Tags: []string{"a"}, Data: []byte("1")}
	traced := original
	traced.Metadata = map[string]string{"trace": "x", "user": ""}
	require.Equal(t, computeDigest(original, original), computeDigest(traced, original))

	digests := map[uint64]bool{computeDigest(original): true, computeDigest(original, original): true}
	for _, change := range []func(*dcb.Event){
		func(e *dcb.Event) { e.Type = "U" },
		func(e *dcb.Event) { e.Tags = nil },
		func(e *dcb.Event) { e.Data = []byte("2") },
		func(e *dcb.Event) { e.Quantity = new(int64(2)) },
	} {
		changed := traced
		change(&changed)
		digests[computeDigest(changed)] = true
	}
	require.Len(t, digests, 6)
}
