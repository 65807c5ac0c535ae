package protocol

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// The record and its digest were produced by the encoder without receipts. Indexes on disk hold such digests.
func TestRecordWithoutExtensionKeepsItsEncodingAndDigest(t *testing.T) {
	events := []dcb.Event{{Type: "T", Tags: []string{"a"}, Data: []byte("1"), Metadata: map[string]string{"trace": "x"}}}
	require.Equal(t, "036b657901140f56923701540101610201057472616365017831", hex.EncodeToString(EncodeRecord("key", events)))
	require.Equal(t, uint64(0x16abdb7b0c92e2f1), Hasher{}.HashEvents(AppendEvents(nil, events)))
	require.Equal(t, "036b6579000107000000000000000172", hex.EncodeToString(EncodeRecordWithReceipt("key", events, dcb.Receipt{Result: []byte("r"), CommandHash: 7})[:16]))
}

func TestContentDigestIgnoresOnlyMetadata(t *testing.T) {
	computeDigest := func(events ...dcb.Event) uint64 { return ComputeContentDigest(Hasher{}, events) }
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
