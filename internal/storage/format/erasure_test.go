package format

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildItemBlock(t *testing.T, items [][]byte) (Block, *Columns) {
	var builder Builder
	builder.Reset(1, []uint64{1})
	for index, item := range items {
		builder.AddRow(RowHeader{Sequence: uint64(index + 1), EventCount: 1}, nil)
		builder.AddEvent(Fingerprint{}, 1, nil, item)
	}
	block, columns := builder.Finish(), new(Columns)
	require.NoError(t, block.Decode(columns))
	return block, columns
}

func listItems(t *testing.T, block Block) (data [][]byte) {
	var columns Columns
	require.NoError(t, block.Decode(&columns))
	for _, event := range columns.Events {
		_, items, err := block.GetChunk(columns.Chunks[event.Payload.GetChunkIndex()]).Decode(nil, nil)
		require.NoError(t, err)
		data = append(data, items[event.Payload.GetOrdinal()].Data)
	}
	return data
}

func TestReplaceItemsChangesOnlyThoseOrReportsGrowth(t *testing.T) {
	var items [][]byte
	for index := range 300 {
		items = append(items, fmt.Appendf(nil, "a common text with the number %d", index))
	}
	block, columns := buildItemBlock(t, items)
	original := bytes.Clone(block)
	replaceFirst := func(data []byte) (Block, bool) {
		result, fits, err := block.ReplaceItems(columns, []ItemLocation{columns.Events[0].Payload}, func(int, []byte) ([]byte, error) { return data, nil })
		require.NoError(t, err)
		require.Equal(t, original, []byte(block))
		require.Len(t, result, len(block))
		return result, fits
	}

	result, fits := replaceFirst(block)
	require.False(t, fits)
	require.Equal(t, block, result)

	// The other items of the chunk were compressed against this one.
	items[0] = []byte("gone")
	result, fits = replaceFirst(items[0])
	require.True(t, fits)
	require.Equal(t, items, listItems(t, result))
}
