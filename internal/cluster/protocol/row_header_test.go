package protocol

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/storage/format"
)

func TestRowHeaderSurvivesItsEncodingAndRefusesTruncation(t *testing.T) {
	const digest = 7
	summary := RecordSummary{EventCount: 300, ContentDigest: 8, Receipt: dcb.Receipt{CommandHash: 9, Result: []byte("result")}}
	encoded := AppendRowSummary(nil, &summary, digest)
	decoded, key, err := DecodeRowHeader(append(encoded, "key"...), digest)
	require.NoError(t, err)
	require.Equal(t, summary, decoded)
	require.Equal(t, "key", string(key))
	for length := 1; length < len(encoded); length++ {
		_, _, err := DecodeRowHeader(encoded[:length], digest)
		require.ErrorIs(t, err, format.ErrCorrupt)
	}
	_, _, err = DecodeRowHeader([]byte{rowFlagLimit}, digest)
	require.ErrorIs(t, err, format.ErrCorrupt)
}

func FuzzDecodeRowHeader(f *testing.F) {
	const digest = 7
	summary := RecordSummary{EventCount: 3, ContentDigest: 9, ErasedEvents: []byte{1}, Receipt: dcb.Receipt{CommandHash: 5, Result: []byte("result")}}
	f.Add(append(AppendRowSummary(nil, &summary, digest), "key"...))
	f.Add([]byte{rowFlagErasedReceipt})
	f.Fuzz(func(t *testing.T, header []byte) {
		summary, key, err := DecodeRowHeader(header, digest)
		if err != nil {
			require.ErrorIs(t, err, format.ErrCorrupt)
			return
		}
		require.True(t, bytes.HasSuffix(header, key))
		erased, err := EraseRowReceipt(header)
		require.NoError(t, err)
		erasedSummary, erasedKey, err := DecodeRowHeader(erased, digest)
		require.NoError(t, err)
		require.Equal(t, string(key), string(erasedKey))
		require.Equal(t, summary.EventCount, erasedSummary.EventCount)
		require.Empty(t, erasedSummary.Receipt.Result)
	})
}
