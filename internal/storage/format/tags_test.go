package format

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// appendTestTags derives one tag from each byte of payload.
func appendTestTags(tags []Fingerprint, payload []byte) ([]Fingerprint, error) {
	for _, name := range payload {
		tags = append(tags, Fingerprint{Low: uint64(name)})
	}
	return tags, nil
}

// buildDerivableBlock alternates between home rows and others.
func buildDerivableBlock(t *testing.T, eventType Fingerprint, payloads ...string) (Block, *Columns) {
	var builder Builder
	builder.Reset(1, testPartitions)
	builder.HasDerivableTags = true
	for index, payload := range payloads {
		tags, _ := appendTestTags(nil, []byte(payload))
		builder.AddRow(RowHeader{Sequence: uint64(index + 1), EventCount: 1, Home: uint16(index % 2)}, nil)
		builder.AddEvent(eventType, 1, tags, []byte(payload))
	}
	block, columns := builder.Finish(), new(Columns)
	require.NoError(t, block.Decode(columns))
	return block, columns
}

func TestTrimmedTagsAreDerivedFromThePayloads(t *testing.T) {
	block, columns := buildDerivableBlock(t, Fingerprint{}, slices.Repeat([]string{"ab", "c", "def"}, MaxChunkItems)...)
	expected, trimmed := slices.Clone(columns.Tags), block.TrimTags(columns)
	require.Len(t, trimmed, len(block)-len(expected)*FingerprintBytes-tagChecksumBytes)
	require.NoError(t, trimmed.Decode(columns))
	require.Nil(t, columns.Tags, "the tags of the previous block remain")
	require.ErrorIs(t, trimmed.DeriveTags(columns, func(tags []Fingerprint, _ []byte) ([]Fingerprint, error) { return tags, nil }), ErrCorrupt)
	require.NoError(t, trimmed.DeriveTags(columns, appendTestTags))
	require.Equal(t, expected, columns.Tags)
	require.Equal(t, block, trimmed.RestoreTags(columns))

	fates := make([]RowFate, len(columns.Rows))
	fates[0] = RowRemoved
	edited, err := trimmed.RemoveRows(columns, testPartitions, fates)
	require.NoError(t, err)
	require.NoError(t, edited.Decode(columns))
	require.NoError(t, edited.DeriveTags(columns, appendTestTags))
	require.Equal(t, expected[2:], columns.Tags)
}

func TestTagsThatNoPayloadYieldsAreKept(t *testing.T) {
	block, columns := buildDerivableBlock(t, Fingerprint{High: ErasureTypeHigh}, "ab")
	require.Equal(t, block, block.TrimTags(columns), "a tombstone")
	block, columns = buildDerivableBlock(t, Fingerprint{}, "ab", "")
	require.Equal(t, block, block.TrimTags(columns), "an event without a payload")
}
