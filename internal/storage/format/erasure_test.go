package format

import (
	"bytes"
	"math/rand/v2"
	"slices"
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

// The items are growing parts of the first. Without that, each needs two literals besides its one match.
func TestReplaceItemsChangesOnlyThoseOrReportsGrowth(t *testing.T) {
	counts := map[bool]int{}
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		text := make([]byte, 100)
		for index := range text {
			text[index] = byte(random.Uint32())
		}
		items, count := [][]byte{text}, 1+random.IntN(40)
		for index := range count {
			items = append(items, text[45-index:55+index])
		}
		block, columns := buildItemBlock(t, items)
		original := bytes.Clone(block)
		result, fits, err := block.ReplaceItems(columns, []ItemLocation{columns.Events[0].Payload}, func(int, []byte) ([]byte, error) { return []byte("gone"), nil })
		require.NoError(t, err)
		require.Equal(t, original, []byte(block))
		require.Len(t, result, len(block))
		if counts[fits]++; fits {
			items = slices.Concat([][]byte{[]byte("gone")}, items[1:])
			require.False(t, bytes.Contains(result, text[:5]))
		}
		require.Equal(t, items, listItems(t, result))
	}
	require.Positive(t, counts[true])
	require.Positive(t, counts[false])
}
