package protocol

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestSplitRecordReadsLikeTheWholeOne(t *testing.T) {
	hasher := Hasher{Secret: [2]uint64{1, 2}, PartitionCount: 64}
	events := []dcb.Event{{Type: "A", Tags: []string{"x"}, Data: []byte("data")}, {Type: "B"}}
	for _, key := range []string{"", "key"} {
		for _, receipt := range []dcb.Receipt{{}, {CommandHash: 9, Result: []byte("result")}} {
			whole := EncodeRecordWithReceipt(key, events, receipt)
			split := EncodeSplittableRecord(key, events, receipt).Split(300)
			require.Equal(t, RecordScope{}, whole.GetScope(hasher))
			require.Equal(t, RecordScope{Kind: SplitRecord, KeyPartition: hasher.GetPartition(hasher.HashKey(key))}, split.GetScope(hasher))
			require.Equal(t, whole, split.GetWhole())
			require.EqualValues(t, 300, split.GetHome())

			reader, err := split.Open()
			require.NoError(t, err)
			require.Equal(t, key, reader.Key)
			require.Equal(t, receipt, reader.Receipt)
			event, offset, err := reader.ReadEvent()
			require.NoError(t, err)
			require.EqualValues(t, event, split[offset:][:len(event)], "the offset includes the prefix")
		}
	}
}

func TestKeyEntryKeepsItsEncoding(t *testing.T) {
	const prefix = "000003" + "4100000000000000" + "0200000000000000" + "0300000000000000"
	for expected, summary := range map[string]RecordSummary{
		prefix + "0100": {EventCount: 1, ContentDigest: 3},
		prefix + "ac0203" + "0400000000000000" + "0500000000000000" + "0172": {
			EventCount: 300, ContentDigest: 4, Receipt: dcb.Receipt{CommandHash: 5, Result: []byte("r")},
		},
	} {
		fields := KeyEntryFields{Key: Fingerprint{High: 65, Low: 2}, Digest: 3, RecordSummary: summary}
		entry := fields.Encode()
		require.Equal(t, expected, hex.EncodeToString(entry))
		require.Equal(t, RecordScope{Kind: KeyEntry, KeyPartition: 1}, entry.GetScope(Hasher{PartitionCount: 64}))
		decoded, err := entry.DecodeKeyEntry()
		require.NoError(t, err)
		require.Equal(t, fields, decoded)
		require.Equal(t, &summary, summarizeRecord(t, entry))

		_, err = entry.Open()
		require.ErrorIs(t, err, ErrCorruptRecord, "a key entry has no events")
		for length := range len(entry) {
			_, err := entry[:length].Summarize(Hasher{})
			require.ErrorIs(t, err, ErrCorruptRecord, "length %d", length)
		}
	}
}

// A gateway relies on this equality to hash an append without metadata once.
func TestContentDigestEqualsDigestWithoutMetadata(t *testing.T) {
	hasher, event := Hasher{Secret: [2]uint64{1, 2}}, dcb.Event{Type: "A", Tags: []string{"y", "x", "y"}, Data: []byte("data")}
	reader, err := EncodeRecord("key", []dcb.Event{event}).Open()
	require.NoError(t, err)
	event.Metadata = map[string]string{"trace": "1"}
	require.Equal(t, reader.ComputeDigest(hasher), ComputeContentDigest(hasher, []dcb.Event{event}))
}
