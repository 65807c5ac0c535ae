package format

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/golden"
)

func TestBlockMatchesItsGoldenFile(t *testing.T) {
	var rows []testRow
	for index, item := range newOrders(6) {
		number := uint64(index)
		event := testEvent{Fingerprint{1, number % 2}, int64(index) - 2, []Fingerprint{{3, number}, {4, 5}}, item.Data}
		rows = append(rows, testRow{RowHeader{Sequence: 6 + 2*number, EventCount: 2, Home: uint16(index % 2)}, nil, []testEvent{event, event}})
	}
	rows[0].HasKey, rows[0].Key, rows[0].Digest, rows[0].header = true, Fingerprint{7, 8}, 9, []byte("header")
	block, columns := buildBlock(new(Builder), rows), new(Columns)
	golden.RequireEqual(t, "testdata/block-1.bin", block)
	requireRoundTrip(t, block, rows)

	require.NoError(t, block.Decode(columns))
	block, err := block.RemoveRows(columns, testPartitions, []RowFate{RowKept, RowKept, RowKept, RowKept, RowUnstored, RowRemoved})
	require.NoError(t, err)
	golden.RequireEqual(t, "testdata/block-with-removed-rows-1.bin", block)
	block, columns = buildDerivableBlock(t, Fingerprint{}, "ab", "c")
	golden.RequireEqual(t, "testdata/block-without-tags-1.bin", block.TrimTags(columns))
}

// The output of the S2 encoder depends on the processor, so only the decoder is pinned.
func TestCompressedItemOfVersion1IsDecoded(t *testing.T) {
	chunk := Chunk("\x00\x00\x00\x00" + "\x0a\x00\x00\x00" + "\x06\x00\x00\x00" + "\x01" + "\x02\x00" + "\x05" + "\x06\x04ab\x0e\x02\x00")
	binary.LittleEndian.PutUint32(chunk, crc32.Checksum(chunk[lengthOffset:], castagnoliTable))
	_, items, err := chunk.Decode(nil, nil)
	require.NoError(t, err)
	require.Equal(t, []Item{{Data: []byte("ababab"), EndsAppend: true}}, items)
}
