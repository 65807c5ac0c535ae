package protocol

import (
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
